package lamplighter.runner.network;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.net.InetAddress;

/**
 * Runs containers' lookups, only so many at once. Each container is sure of a few, whatever its neighbours do. It gets more only up to a
 * share of the places that are still free, so those whose names get no answer always leave room for the rest.
 */
final class Lookups {
    private static final int FREE_FOR_EACH_TAKEN = 2;

    private final int assured;
    private final int shared;
    private final Multiset<InetAddress> open = HashMultiset.create();

    @FunctionalInterface
    interface Lookup {
        void run() throws IOException;
    }

    Lookups(int assured, int shared) {
        this.assured = assured;
        this.shared = shared;
    }

    /** False if there is no room for it. */
    synchronized boolean start(InetAddress container, Lookup lookup) {
        int own = open.count(container);
        if (own >= assured && own * FREE_FOR_EACH_TAKEN >= shared - open.size()) {
            return false;
        }
        open.add(container);
        Thread.startVirtualThread(() -> {
            try {
                lookup.run();
            } catch (IOException _) {
                // The container's resolver asks again, or gives up.
            } finally {
                ended(container);
            }
        });
        return true;
    }

    private synchronized void ended(InetAddress container) {
        open.remove(container);
    }
}
