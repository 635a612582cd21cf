package lamplighter.keeper;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Memory that all volumes share. Each may grow only while it holds less than is still free. So the largest stop first, and however many
 * take all that they can, some is left for the small.
 */
final class Pool {
    private final long bytes;
    private final AtomicLong free;

    Pool(long bytes) {
        this.bytes = bytes;
        free = new AtomicLong(bytes);
    }

    Part newPart() {
        return new Part();
    }

    /** One volume's, for its thread. */
    final class Part {
        private long held;

        private Part() {}

        void set(long now) {
            if (now != held) {
                free.addAndGet(held - now);
                held = now;
            }
        }

        /** The size of the whole pool. */
        long poolBytes() {
            return bytes;
        }

        /** The most that it may hold, while the others hold what they do. */
        long most() {
            return (held + free.get()) / 2;
        }

        /** One that holds nothing may always begin, so that it never waits for a neighbour. */
        boolean mayGrow() {
            return held == 0 || held < most();
        }
    }
}
