package lamplighter.protocol.routing;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.link.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Paces the requests of one {@link Line} that its box gave back for a move, its lease or the bucket. While the box keeps saying the same,
 * only so many ask again each second, and the rest take its word for their own (rule 34). A newcomer is always sent, since the reason
 * may hold only for some methods or paths.
 */
final class Resends {
    private static final Duration GAP = Duration.ofMillis(20);
    private static final Duration BURST = GAP.multipliedBy(25);

    /** A box gives a request back within this time, if it is going to. */
    private static final Duration WORD_LASTS = RoutedRequest.HELD_AT_A_BOX.multipliedBy(2);

    private @Nullable Refusal word;
    private LocalTick heardAt = LocalTick.LONG_AGO;
    private LocalTick bookedUntil = LocalTick.LONG_AGO;

    void refused(Refusal reason, LocalTick now) {
        word = reason;
        heardAt = now;
    }

    /** One that had been given back has reached its app. */
    void passed() {
        word = null;
    }

    boolean mayAskAgain(Refusal reason, LocalTick now) {
        if (reason != word || heardAt.plus(WORD_LASTS).isBefore(now)) {
            return true;
        } else if (now.plus(BURST).isBefore(bookedUntil)) {
            return false;
        }
        bookedUntil = bookedUntil.orLater(now).plus(GAP);
        return true;
    }
}
