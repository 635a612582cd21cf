package lamplighter.runner.network;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import lamplighter.node.Netlink;
import lamplighter.node.NetworkNamespace;
import lamplighter.node.SystemCall;

/**
 * Finds a container whose keeper has let go of its queue of packets, and left the rule that fills it. The kernel then drops every packet
 * for good. The keeper's is the only rule there, since a container may make none.
 */
final class DeadGate {
    private static final int GET_RULES = 0xa07;
    private static final byte[] OF_IPV4 = {2, 0, 0, 0};

    private DeadGate() {}

    /** False if the kernel does not say. */
    static boolean isIn(SystemCall.Descriptor namespace) {
        try {
            // In this order, since a gate that opens removes its rule before its queue.
            return NetworkNamespace.inside(namespace, () -> SentPackets.queues().isEmpty() && hasRule());
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean hasRule() throws IOException {
        var found = new AtomicBoolean();
        try (var kernel = new Netlink(Netlink.NETFILTER)) {
            kernel.ask(GET_RULES, Netlink.DUMP, _ -> found.set(true), OF_IPV4);
        }
        return found.get();
    }
}
