package lamplighter.transport.tunnel;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.DomainSocketReadMode;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import io.netty.channel.unix.UnixChannelOption;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import java.io.IOException;
import java.util.UUID;
import java.util.function.Consumer;
import lamplighter.node.SystemCall;
import lamplighter.transport.net.DiscardingHandler;
import lamplighter.transport.net.Sockets;
import org.jspecify.annotations.Nullable;

/**
 * Passes call-backs between the processes of one edge. Around an upgrade several need connections to boxes, and only one has the
 * port. So another asks that one for each call, over a Unix socket, and is sent the connection's descriptor. The connection then
 * outlives the process that accepted it.
 */
final class Siblings {
    private static final int MOST_REQUEST_BYTES = 256;

    private final String name = "lamplighter-edge-" + UUID.randomUUID();
    private final EventLoop loop;
    private final Consumer<Call> asked;
    private volatile @Nullable Channel listener;

    /** @param asked is given the calls that other processes ask for */
    Siblings(EventLoop loop, Consumer<Call> asked) {
        this.loop = loop;
        this.asked = asked;
    }

    String name() {
        return name;
    }

    /** Without epoll there are no upgrades, and so no siblings. */
    void listen() {
        if (Epoll.isAvailable()) {
            listener = new ServerBootstrap()
                    .group(loop)
                    .channel(EpollServerDomainSocketChannel.class)
                    .childHandler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel asker) {
                            asker.pipeline()
                                    .addLast(
                                            new LengthFieldBasedFrameDecoder(MOST_REQUEST_BYTES, 0, 1, 0, 1),
                                            new RequestReader(),
                                            new DiscardingHandler());
                        }
                    })
                    .bind(addressOf(name))
                    .syncUninterruptibly()
                    .channel();
        }
    }

    /** A sibling that has exited just never answers. The call may still come to this process. */
    void ask(String sibling, Call call) {
        ChannelFuture connecting = new Bootstrap()
                .group(loop)
                .channel(EpollDomainSocketChannel.class)
                .option(UnixChannelOption.DOMAIN_SOCKET_READ_MODE, DomainSocketReadMode.FILE_DESCRIPTORS)
                .handler(new LengthFieldPrepender(1))
                .connect(addressOf(sibling));
        var _ = connecting.addListener(connected -> {
            Channel channel = connecting.channel();
            if (connected.isSuccess() && isSameUser(channel)) {
                call.result().addListener(_ -> Sockets.closeNow(channel));
                channel.pipeline().addLast(new DescriptorReader(call), new DiscardingHandler());
                var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(
                        Tickets.encode(call.ticket()), Unpooled.copiedBuffer(call.key(), UTF_8)));
            } else if (connected.isSuccess()) {
                Sockets.closeNow(channel);
            }
        });
    }

    void close() {
        Channel channel = listener;
        if (channel != null) {
            var _ = channel.close();
        }
    }

    /** An abstract name leaves no file behind, but has no permissions either. */
    private static DomainSocketAddress addressOf(String name) {
        return new DomainSocketAddress("\0" + name);
    }

    private static boolean isSameUser(Channel channel) {
        try {
            return ((EpollDomainSocketChannel) channel).peerCredentials().uid() == (int) SystemCall.GETEUID.call();
        } catch (IOException _) {
            return false;
        }
    }

    private final class RequestReader extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            if (!isSameUser(context.channel())) {
                Sockets.closeNow(context.channel());
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf request) {
            var call = new Call(Tickets.read(request), request.toString(UTF_8), loop.newPromise());
            var _ = context.channel()
                    .closeFuture()
                    .addListener(_ -> call.result().cancel(false));
            call.result().addListener(answered -> {
                if (answered.isSuccess()) {
                    passOn(call.result().getNow(), context.channel());
                }
            });
            asked.accept(call);
        }

        /** It leaves this process's loop first, or that could read the box's half of the handshake. */
        private static void passOn(Channel connection, Channel asker) {
            var _ = connection
                    .deregister()
                    .addListener(_ -> asker.writeAndFlush(((UnixChannel) connection).fd())
                            .addListener(_ -> Sockets.closeNow(connection)));
        }
    }

    private final class DescriptorReader extends SimpleChannelInboundHandler<FileDescriptor> {
        private final Call call;

        DescriptorReader(Call call) {
            this.call = call;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FileDescriptor descriptor) {
            var connection = new EpollSocketChannel(descriptor.intValue());
            connection.pipeline().addLast(new DiscardingHandler());
            var _ = loop.register(connection).addListener(_ -> call.answer(connection));
        }
    }
}
