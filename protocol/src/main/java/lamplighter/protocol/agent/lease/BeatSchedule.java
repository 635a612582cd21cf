package lamplighter.protocol.agent.lease;

import java.time.Duration;
import java.util.random.RandomGenerator;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;

/**
 * Gives a box one turn in each period, at a random phase. A beat out of turn leaves the phase alone, so boxes that were admitted
 * together, or came back from an outage together, do not beat in waves.
 */
final class BeatSchedule {
    /** A beat that leaves this much before its turn has used it. */
    private static final Duration EARLY = Duration.ofMillis(20);

    /** Of a period. A box returns to its turn by beating this much sooner each time, so a run of news costs no further beats. */
    private static final double CATCHING_UP = 0.08;

    private final RandomGenerator random;
    private LocalTick turn = LocalTick.LONG_AGO;
    private Duration spreadOver = Duration.ZERO;

    BeatSchedule(RandomGenerator random) {
        this.random = random;
    }

    LocalTick turnAfter(LocalTick sent, Duration period) {
        if (period.isZero()) {
            return sent;
        }
        // Phases that fill a short period would fill only the start of a long one.
        boolean stretched = period.compareTo(Spans.times(spreadOver, 1.1)) > 0;
        if (stretched) {
            turn = sent.plus(Spans.times(period, random.nextDouble()));
        }
        spreadOver = period;
        LocalTick used = sent.plus(EARLY);
        turn = used.plus(period.minusNanos(Math.floorMod(used.since(turn).toNanos(), period.toNanos())));
        return stretched ? turn : turn.orLater(sent.plus(Spans.times(period, 1 - CATCHING_UP)));
    }
}
