package lamplighter.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import lamplighter.protocol.state.link.Link;
import lamplighter.protocol.state.link.LinkListener;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.transport.call.CallServices;
import lamplighter.transport.http.Answers;
import lamplighter.transport.http.Relay;
import lamplighter.transport.link.LinkChannel;
import lamplighter.transport.net.DiscardingHandler;
import lamplighter.transport.net.EventLoops;
import lamplighter.transport.net.Sockets;
import lamplighter.transport.tls.Identity;
import lamplighter.transport.tls.MutualTls;

/** A box's {@code --listen} port: links, calls and requests, from known edges only. No byte is acted on before that check. */
public final class BoxPort {
    private static final int CHECK_SECONDS = 10;

    /** Links and calls leave the thread that accepted them, so that neither traffic nor a call can hold up a vouch. */
    private static final EventLoopGroup LINKS = EventLoops.create("link", 1);

    private final CallServices calls = new CallServices();
    private final MutualTls tls;
    private final Relay relay;
    private final Executor protocol;
    private final BiConsumer<String, Consumer<Boolean>> isEdge;
    private final Function<Link<ToEdge>, LinkListener<ToBox>> links;

    /**
     * @param protocol the thread on which the next two are called
     * @param isEdge judges a key's fingerprint: {@code EdgeDirectory::check}
     * @param links takes a new link: {@code Box::accept}
     */
    public BoxPort(
            Identity own,
            Relay relay,
            Executor protocol,
            BiConsumer<String, Consumer<Boolean>> isEdge,
            Function<Link<ToEdge>, LinkListener<ToBox>> links) {
        this.tls = MutualTls.server(own);
        this.relay = relay;
        this.protocol = protocol;
        this.isEdge = isEdge;
        this.links = links;
    }

    public CallServices calls() {
        return calls;
    }

    /** Returns the bound address. Draining or closing the relay closes the port; links stay until they are closed. */
    public InetSocketAddress listen(InetSocketAddress address) throws IOException {
        return relay.listen(address, this::accepted);
    }

    /** For a box that dials out: takes a connection that it made to an edge as if the port had accepted it. */
    public void adopt(Channel channel) {
        relay.adopt(channel, this::accepted);
    }

    private void accepted(Channel channel) {
        var lobby = new Lobby(channel);
        channel.pipeline().addLast(lobby, new DiscardingHandler());
        Future<String> peer = tls.handshake(channel);
        peer.addListener(_ -> {
            if (peer.isSuccess()) {
                lobby.check(peer.getNow());
            } else {
                Sockets.closeNow(channel);
            }
        });
    }

    /** Keeps what arrived with the handshake, at most one read's worth, until the key has been judged. */
    private final class Lobby extends ChannelInboundHandlerAdapter {
        private final Channel channel;
        private final List<Object> early = new ArrayList<>();
        private boolean judged;

        Lobby(Channel channel) {
            this.channel = channel;
        }

        void check(String key) {
            Future<?> timeout = channel.eventLoop().schedule(() -> judge(false), CHECK_SECONDS, TimeUnit.SECONDS);
            protocol.execute(() -> isEdge.accept(key, known -> {
                timeout.cancel(false);
                channel.eventLoop().execute(() -> judge(known));
            }));
        }

        private void judge(boolean known) {
            if (judged || !channel.isActive()) {
                return;
            }
            judged = true;
            boolean isCall = MutualTls.isCall(channel);
            if (!isCall && !MutualTls.isLink(channel)) {
                if (known) {
                    relay.serve(channel);
                } else {
                    relay.turnAway(channel, Answers.UNTRUSTED);
                }
                resume();
            } else if (known) {
                Sockets.move(channel, LINKS.next(), () -> {
                    if (MutualTls.isCall(channel)) {
                        calls.accept(channel);
                    } else {
                        LinkChannel.accept(channel, protocol, links);
                    }
                    resume();
                });
            } else {
                Sockets.closeNow(channel);
            }
        }

        private void resume() {
            channel.config().setAutoRead(true);
            ChannelHandlerContext context = channel.pipeline().context(this);
            List<Object> bytes = List.copyOf(early);
            early.clear();
            bytes.forEach(context::fireChannelRead);
            context.fireChannelReadComplete();
            channel.pipeline().remove(this);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            early.add(bytes);
            channel.config().setAutoRead(false);
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            early.forEach(ReferenceCountUtil::release);
        }
    }
}
