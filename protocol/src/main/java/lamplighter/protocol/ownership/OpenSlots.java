package lamplighter.protocol.ownership;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import lamplighter.protocol.Context;
import lamplighter.protocol.cluster.Deadlines;
import lamplighter.protocol.roster.Roster;
import lamplighter.protocol.time.LocalTick;

/**
 * Picks the slots that this box tries, of those that are {@linkplain Roster#isOpenToAll open to all}. Every box reads what
 * it picks, so it picks only a few, and only slots that have changed heir lately: no other is an unclaimed orphan.
 */
final class OpenSlots {
    /** Edges tell the standby at once. The rest come later, and spread out, so that few race for a slot. */
    private static final Duration STANDBY_FIRST = Duration.ofSeconds(2);

    private final Context context;
    private final IntConsumer tryToClaim;
    private BitSet moved = new BitSet();
    private BitSet movedBefore = new BitSet();
    private LocalTick movedSince;

    OpenSlots(Context context, IntConsumer tryToClaim) {
        this.context = context;
        this.tryToClaim = tryToClaim;
        movedSince = context.now();
    }

    /** @param standbys the slots that have a new standby in this roster */
    void follow(Roster roster, List<Roster.Move> moves, int[] standbys) {
        if (context.elapsed(movedSince, Deadlines.REBOUND)) {
            movedBefore = context.elapsed(movedSince, Deadlines.REBOUND.multipliedBy(3)) ? new BitSet() : moved;
            moved = new BitSet();
            movedSince = context.now();
        }
        moves.stream().filter(move -> move.from() != 0).forEach(move -> moved.set(move.slot()));
        var open = new ArrayList<>(IntStream.of(standbys)
                .filter(slot -> roster.isOpenToAll(slot) && (moved.get(slot) || movedBefore.get(slot)))
                .boxed()
                .toList());
        Collections.shuffle(open, context.random());
        // Twice what a box holds, so that every box tries all the slots of one death.
        open.stream()
                .limit(2L
                        * Math.ceilDiv(
                                roster.slots(), Math.max(1, roster.members().size())))
                .forEach(slot -> context.after(context.jitter(STANDBY_FIRST), () -> tryToClaim.accept(slot)));
    }
}
