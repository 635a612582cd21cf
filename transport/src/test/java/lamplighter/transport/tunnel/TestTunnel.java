package lamplighter.transport.tunnel;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import lamplighter.node.HostPort;
import lamplighter.transport.tls.Identity;

/** An edge's port, and the one member of its fleet, connected. */
public final class TestTunnel implements EdgePort.Host, EdgeDialer.Host, AutoCloseable {
    static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    static final int MOST_STRANGERS = 8;
    static final long DIGEST = 42;

    public final EdgePort port;
    final InetSocketAddress address;
    final EdgeDialer dialer;
    final BlockingQueue<String> connected = new LinkedBlockingQueue<>();
    final BlockingQueue<Boolean> lastSeemedOpen = new LinkedBlockingQueue<>();
    final CompletableFuture<Long> heard = new CompletableFuture<>();
    volatile Runnable onPing = () -> {};
    volatile boolean published = true;
    private final Identity edge;
    private final Identity box;
    private final Consumer<Channel> callBacks;

    public TestTunnel(Identity edge, Identity box, Consumer<Channel> callBacks) throws IOException {
        this.edge = edge;
        this.box = box;
        this.callBacks = callBacks;
        port = new EdgePort(edge, this, MOST_STRANGERS);
        address = port.listen(ANY_PORT);
        dialer = dialAs(box, address);
        heard.orTimeout(30, SECONDS).join();
    }

    EdgeDialer dialAs(Identity own, InetSocketAddress target) {
        var another = new EdgeDialer(own, this);
        another.follow(Set.of(HostPort.of(target).toString()));
        return another;
    }

    @Override
    public boolean isPublished() {
        return published;
    }

    @Override
    public boolean isMember(String key) {
        return key.equals(box.fingerprint());
    }

    @Override
    public void connected(String key, boolean lastSeemsOpen) {
        lastSeemedOpen.add(lastSeemsOpen);
        connected.add(key);
    }

    @Override
    public long edgeAddresses() {
        onPing.run();
        return DIGEST;
    }

    @Override
    public void isEdge(String key, Consumer<Boolean> verdict) {
        verdict.accept(key.equals(edge.fingerprint()));
    }

    @Override
    public void heard(long addresses) {
        heard.complete(addresses);
    }

    @Override
    public void adopt(Channel connection) {
        callBacks.accept(connection);
    }

    @Override
    public void close() {
        dialer.close();
        port.close();
    }
}
