package lamplighter.keeper.bucket;

import java.util.function.BooleanSupplier;

/**
 * How many transfers may be in flight. On a full link more of them move no more bytes. They only make each other late, and fill the link's queue, in
 * which the box's beats and claims must wait too. So the window shrinks by one for each transfer that ends while the link is full, and otherwise
 * grows by one if calls are waiting.
 */
final class Window {
    /** One moves while another waits for its reply. */
    private static final int LEAST = 2;

    private final int first;
    private final int most;
    private final BooleanSupplier isLinkFull;
    private int size;

    /** @param first its size after a quiet time, when nothing is known of the link */
    Window(int first, int most, BooleanSupplier isLinkFull) {
        this.first = first;
        this.most = most;
        this.isLinkFull = isLinkFull;
        size = first;
    }

    boolean admits(int inFlight) {
        return inFlight < size;
    }

    /** A transfer has been answered, and that many others are in flight. */
    void answered(int inFlight, boolean callsWait) {
        if (isLinkFull.getAsBoolean()) {
            size = Math.max(LEAST, Math.min(size - 1, inFlight));
        } else if (callsWait) {
            size = Math.min(most, size + 1);
        } else if (inFlight == 0) {
            size = first;
        }
    }
}
