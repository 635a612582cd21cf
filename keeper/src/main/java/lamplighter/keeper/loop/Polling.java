package lamplighter.keeper.loop;

import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Looks for an app's next call for a moment before the loop sleeps. On a virtual machine, to wake an idle core takes several times as long as
 * to serve a call (journal/volume-writes.md). Each look in vain doubles the number of waits that go without one, so an app whose calls are far
 * apart costs almost nothing.
 */
final class Polling {
    /** About what the app takes to be woken, and to make its next call. */
    static final long LONGEST_NANOS = 150_000;

    private static final int MOST_SKIPPED = 255;

    private final LongSupplier nanos;
    private int penalty;
    private int toSkip;

    Polling(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** Returns the first result of {@code look} that is not zero, or zero if the loop should sleep. */
    int poll(IntSupplier look) {
        if (toSkip > 0) {
            toSkip--;
            return 0;
        }
        for (long began = nanos.getAsLong(); nanos.getAsLong() - began < LONGEST_NANOS; ) {
            int ready = look.getAsInt();
            if (ready != 0) {
                penalty = 0;
                return ready;
            }
        }
        penalty = Math.min(MOST_SKIPPED, 2 * penalty + 1);
        toSkip = penalty;
        return 0;
    }
}
