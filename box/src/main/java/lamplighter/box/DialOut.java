package lamplighter.box;

import io.netty.channel.Channel;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import lamplighter.protocol.agent.Box;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.link.EdgeFinder;
import lamplighter.transport.BoxPort;
import lamplighter.transport.tls.Identity;
import lamplighter.transport.tunnel.EdgeDialer;

/** {@code --dial-out}, wired up: the edges that the protocol finds are dialled, and their call-backs go to the port that never listened. */
final class DialOut implements EdgeDialer.Host {
    private final Executor protocol;
    private final Box box;
    private final BoxPort port;
    private final EdgeDialer dialer;
    private final EdgeFinder finder;

    DialOut(Context context, Box box, BoxPort port, Identity identity) {
        protocol = context.scheduler();
        this.box = box;
        this.port = port;
        dialer = new EdgeDialer(identity, this);
        finder = new EdgeFinder(context, box.edges(), box::roster, dialer::follow);
    }

    /** An edge asks on the newest control connection of a key, so only the agent that acts for the box may dial. */
    void start() {
        protocol.execute(finder::start);
    }

    void stop() {
        dialer.close();
        protocol.execute(finder::stop);
    }

    @Override
    public void isEdge(String key, Consumer<Boolean> verdict) {
        protocol.execute(() -> box.edges().check(key, verdict));
    }

    @Override
    public void heard(long addresses) {
        protocol.execute(() -> finder.heard(addresses));
    }

    @Override
    public void adopt(Channel connection) {
        port.adopt(connection);
    }
}
