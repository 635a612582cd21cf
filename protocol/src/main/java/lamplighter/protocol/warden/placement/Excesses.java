package lamplighter.protocol.warden.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.beat.Measure;

/**
 * Tells an excess of load that will last from one that comes and goes. It adds up each box's excess over time, and calls it lasting once
 * that is half as much again as the largest sum that has lately gone away by itself, on any box. So a steady fleet is evened out soon, a large shift
 * sooner than a small one, and a fleet whose loads wander comes to rest.
 */
final class Excesses {
    /** A burst that is over by then has cost no restart. */
    private static final Duration SHORTEST = Duration.ofSeconds(10);

    private static final double OUTGROWS_BY = 1.5;
    private static final Duration HALF_FORGOTTEN_IN = Duration.ofMinutes(3);

    /** One lasting excess shows that the load has shifted. For this long, the others need less proof. */
    private static final Duration SHIFT_LASTS = Duration.ofSeconds(30);

    private static final int ROUNDS_FOR_A_SHIFT = 2;
    private static final Duration SETTLED_AFTER = Duration.ofMinutes(1);

    /** Steps are put off in a failover, and nobody watches meanwhile. */
    private static final Duration LONGEST_STEP = Duration.ofSeconds(3);

    private static final class Excess {
        Duration watched = Duration.ZERO;

        /** Shares of the box's size, times seconds. */
        double sum;

        /** The most of its size that the box has used meanwhile. */
        double peak;

        boolean lasting;
    }

    private final Measure measure;

    /** By member number. */
    private final Map<Integer, Excess> excesses = new HashMap<>();

    private double passing;
    private int rounds;
    private LocalTick shiftedUntil = LocalTick.LONG_AGO;
    private LocalTick lastedAt = LocalTick.LONG_AGO;
    private LocalTick watchedAt = LocalTick.LONG_AGO;

    Excesses(Measure measure) {
        this.measure = measure;
    }

    /** An excess is one over a box's limit. Once it has lasted, it ends only at the box's target. */
    void watch(List<Seat> seats, LocalTick now) {
        Duration step = Spans.min(LONGEST_STEP, now.since(watchedAt));
        watchedAt = now;
        passing *= Math.pow(0.5, Spans.seconds(step) / Spans.seconds(HALF_FORGOTTEN_IN));
        var before = new HashMap<>(excesses);
        excesses.clear();
        for (Seat seat : seats) {
            Excess excess = before.get(seat.member.number());
            if (excess == null && seat.excess(measure, Seat.LIMIT) > 0) {
                excess = new Excess();
            } else if (excess == null) {
                continue;
            } else if (seat.excess(measure, excess.lasting ? Seat.TARGET : Seat.LIMIT) <= 0) {
                // If the other boxes have only caught up, as in a fleet that is waking, nothing has gone away.
                boolean fell = seat.shareUsed(measure) < excess.peak - Seat.TARGET.trifle();
                passing = fell && !excess.lasting ? Math.max(passing, excess.sum) : passing;
                continue;
            } else {
                excess.watched = excess.watched.plus(step);
                excess.sum += seat.excess(measure, Seat.TARGET) * Spans.seconds(step);
            }
            excess.peak = Math.max(excess.peak, seat.shareUsed(measure));
            boolean outlastsBursts = excess.watched.compareTo(SHORTEST) >= 0;
            if (!excess.lasting
                    && outlastsBursts
                    && excess.sum >= OUTGROWS_BY * passing
                    && shiftedUntil.isBefore(now)) {
                // By when it began, or a bar that takes long to reach would pass for a fleet that had settled.
                rounds = now.minus(excess.watched)
                                .isBefore(shiftedUntil.orLater(lastedAt).plus(SETTLED_AFTER))
                        ? rounds + 1
                        : 1;
                // Moves that have not settled the fleet by now are answering noise, and hide how large that gets.
                passing = rounds > ROUNDS_FOR_A_SHIFT ? OUTGROWS_BY * excess.sum : passing;
                shiftedUntil = now.plus(SHIFT_LASTS);
                excess.lasting = true;
            }
            // A box that is running out does not wait.
            excess.lasting |= seat.isShortOf(measure, Seat.LIMIT) || (outlastsBursts && isPartOfAShift(excess, now));
            lastedAt = excess.lasting ? now : lastedAt;
            excesses.put(seat.member.number(), excess);
        }
    }

    /** Traffic shifts on many boxes at once. But memory leaps with each wake, so some boxes are always over by chance. */
    private boolean isPartOfAShift(Excess excess, LocalTick now) {
        return !shiftedUntil.isBefore(now) && (measure != Measure.MEMORY || excess.sum >= passing);
    }

    boolean isLasting(Seat seat) {
        Excess excess = excesses.get(seat.member.number());
        return excess != null && excess.lasting;
    }

    /** Nothing could be done about it, so it must prove itself anew. */
    void forget(Seat seat) {
        excesses.remove(seat.member.number());
    }
}
