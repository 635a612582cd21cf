package lamplighter.transport.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import lamplighter.node.NetworkNamespace;

/**
 * Enters other network namespaces, to make sockets there. Finding and checking one for each request was a tenth of a box's relay, so a loop holds each
 * open for a second (journal/giving-the-core-back.md). If its app has ended meanwhile, nothing listens there, and the dial is refused.
 */
final class OpenDoors {
    private static final ThreadLocal<Map<NetworkNamespace, NetworkNamespace.Door>> OPEN =
            ThreadLocal.withInitial(HashMap::new);

    private OpenDoors() {}

    static <T> T inside(NetworkNamespace namespace, EventLoop loop, NetworkNamespace.Action<T> action)
            throws IOException {
        if (!loop.inEventLoop()) {
            return namespace.inside(action);
        }
        NetworkNamespace.Door door = OPEN.get().get(namespace);
        if (door == null) {
            door = namespace.door();
            OPEN.get().put(namespace, door);
            var _ = loop.schedule(() -> close(namespace), 1, SECONDS);
        }
        return door.inside(action);
    }

    private static void close(NetworkNamespace namespace) {
        try (var _ = OPEN.get().remove(namespace)) {
            // It is only closed.
        } catch (IOException _) {
            // The descriptors are gone all the same.
        }
    }
}
