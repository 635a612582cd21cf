package lamplighter.drill.fleet;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/**
 * The wire between the edges and one box. While it is cut, nothing crosses, not even a close. What was sent arrives once
 * it is mended, as it would after TCP's retransmissions. Each direction holds at most one read.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class Relay {
    private final EventLoop loop;
    private final InetSocketAddress box;
    private final List<Runnable> heldBack = new ArrayList<>();
    private final Channel listener;
    private int cuts;

    Relay(EventLoop loop, InetSocketAddress listen, InetSocketAddress box) {
        this.loop = loop;
        this.box = box;
        listener = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel fromEdge) {
                        cross(() -> connect(fromEdge));
                    }
                })
                .bind(listen)
                .syncUninterruptibly()
                .channel();
    }

    void cut() {
        loop.submit(() -> {
                    cuts++;
                    listener.config().setAutoRead(false);
                })
                .syncUninterruptibly();
    }

    void mend() {
        loop.submit(() -> {
                    cuts--;
                    listener.config().setAutoRead(cuts == 0);
                    List<Runnable> waiting = List.copyOf(heldBack);
                    heldBack.clear();
                    waiting.forEach(this::cross);
                })
                .syncUninterruptibly();
    }

    private void cross(Runnable crossing) {
        if (cuts > 0) {
            heldBack.add(crossing);
        } else {
            crossing.run();
        }
    }

    private void connect(Channel fromEdge) {
        ChannelFuture connecting = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.AUTO_READ, false)
                .handler(new Forward(fromEdge))
                .connect(box);
        connecting.addListener(_ -> {
            if (connecting.isSuccess()) {
                fromEdge.pipeline().addLast(new Forward(connecting.channel()));
                fromEdge.read();
                connecting.channel().read();
            } else {
                fromEdge.close();
            }
        });
    }

    private final class Forward extends ChannelInboundHandlerAdapter {
        private final Channel to;

        Forward(Channel to) {
            this.to = to;
        }

        @Override
        public void channelRead(ChannelHandlerContext from, Object bytes) {
            cross(() -> to.writeAndFlush(bytes).addListener(_ -> from.read()));
        }

        @Override
        public void channelInactive(ChannelHandlerContext from) {
            cross(() -> to.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext from, Throwable cause) {
            from.close();
        }
    }
}
