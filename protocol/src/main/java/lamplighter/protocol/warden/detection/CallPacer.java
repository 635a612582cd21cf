package lamplighter.protocol.warden.detection;

import java.time.Duration;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.WorkingTime;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;

/** Spaces out a warden's calls. A brown-out would refuse most of a burst, and refusals slow the {@link WorkingTime}. */
final class CallPacer {
    private static final Duration BURST = Duration.ofMillis(50);

    private final Context context;
    private final Runnable tryAgain;
    private LocalTick nextTurn = LocalTick.LONG_AGO;
    private boolean waiting;

    /** @param tryAgain runs when there are turns again, after one was refused */
    CallPacer(Context context, Runnable tryAgain) {
        this.context = context;
        this.tryAgain = tryAgain;
    }

    boolean takeTurn(double callsPerSecond) {
        LocalTick now = context.now();
        if (!now.isBefore(nextTurn)) {
            nextTurn = nextTurn.orLater(now.minus(BURST)).plus(Spans.ofSeconds(1 / callsPerSecond));
            return true;
        } else if (!waiting) {
            waiting = true;
            context.at(nextTurn.plus(BURST.dividedBy(2)), () -> {
                waiting = false;
                tryAgain.run();
            });
        }
        return false;
    }
}
