package lamplighter.protocol.witness;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.roster.Member;

/**
 * Whether a seal could land. A withdrawal that leads to none only stops its box until the bucket is back. An edge hardly
 * writes, so it asks the boxes that it heard last to beat. See journal/bugs/F56-throttling-ends-a-ride-out.md.
 */
final class WriteCheck {
    static final Duration ASK_AGAIN = Duration.ofMillis(200);

    private static final Duration LONGEST_LEAD = Duration.ofMillis(250);

    /** So that one slow write delays no failover. */
    private static final int BOXES_ASKED = 2;

    private final Context context;
    private final BiConsumer<Member, ToBox> tell;
    private final SequencedMap<Integer, Member> heardLast = new LinkedHashMap<>();
    private LocalTick askedAt = LocalTick.LONG_AGO;
    private LocalTick landedAt = LocalTick.LONG_AGO;

    WriteCheck(Context context, BiConsumer<Member, ToBox> tell) {
        this.context = context;
        this.tell = tell;
    }

    /** How long before a short lease ends the check begins, so that it has usually passed by then. */
    static Duration lead(Duration lease) {
        return Spans.min(LONGEST_LEAD, lease.dividedBy(4));
    }

    void heardFrom(Member box) {
        heardLast.putLast(box.number(), box);
        if (heardLast.size() > BOXES_ASKED) {
            heardLast.pollFirstEntry();
        }
    }

    void landed() {
        landedAt = context.now();
        askedAt = LocalTick.LONG_AGO;
    }

    /** Asks for a beat, unless one has landed since then. */
    boolean passesSince(LocalTick moment) {
        if (landedAt.isBefore(moment) && context.elapsed(askedAt, ASK_AGAIN)) {
            askedAt = context.now();
            heardLast.values().forEach(box -> tell.accept(box, new ToBox.BeatQuery()));
        }
        return !landedAt.isBefore(moment) && !context.bucketHealth().isAway(context.now());
    }
}
