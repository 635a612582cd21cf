package lamplighter.transport.link;

import io.netty.channel.EventLoopGroup;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import lamplighter.protocol.routing.Links;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.link.Link;
import lamplighter.protocol.state.link.LinkListener;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.link.Wire;
import lamplighter.protocol.state.roster.Member;
import lamplighter.transport.net.BoxDialer;
import lamplighter.transport.net.Sockets;
import lamplighter.transport.tls.Identity;
import lamplighter.transport.tls.MutualTls;

/** An edge's links: one connection to each box, pinned to the key that the roster gives for it. */
public final class TlsLinks implements Links {
    private final EventLoopGroup group;
    private final Executor protocol;
    private final BoxDialer dialer;
    private final CompletableFuture<MutualTls> tls;
    private final Function<ToBox, byte[]> encoder = Wire.encoderOfAnEdge();

    public TlsLinks(EventLoopGroup group, Executor protocol, Identity own, BoxDialer dialer) {
        this.dialer = dialer;
        this.group = group;
        this.protocol = protocol;
        // Loading the native library takes a good part of an edge's start, which need not wait for it here.
        tls = CompletableFuture.supplyAsync(() -> MutualTls.client(own, MutualTls.LINK), group);
    }

    @Override
    public Link<ToBox> open(Member member, LinkListener<ToEdge> listener) {
        Profile box = member.profile();
        return LinkChannel.open(
                group.next(),
                protocol,
                loop -> dialer.dial(loop, box.address(), Sockets.CONNECT_TIMEOUT, tls.join(), box.key()),
                encoder,
                listener);
    }
}
