package lamplighter.e2e.containers;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import lamplighter.node.NetworkNamespace;
import lamplighter.runner.network.Router;

/** Finds out since when a container can act, by connecting from inside it to its name server. That waits while it is an early run. */
final class WayOut {
    private volatile long closedAt;
    private volatile boolean isOpen;

    WayOut(ProcessHandle init) throws IOException {
        SocketChannel probe = NetworkNamespace.of(init.pid()).inside(SocketChannel::open);
        probe.configureBlocking(false);
        probe.connect(new InetSocketAddress(Router.NAME_SERVER, 53));
        Thread.ofPlatform().daemon().start(() -> {
            try (probe) {
                for (long before = System.currentTimeMillis();
                        !probe.finishConnect();
                        before = System.currentTimeMillis()) {
                    closedAt = before;
                    if (!init.isAlive()) {
                        return;
                    }
                    LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
                }
            } catch (IOException _) {
                // A refusal has come from outside too.
            }
            isOpen = true;
        });
    }

    boolean isOpen() {
        return isOpen;
    }

    /** The last moment at which it was seen to be closed, or 0. */
    long closedAt() {
        return closedAt;
    }
}
