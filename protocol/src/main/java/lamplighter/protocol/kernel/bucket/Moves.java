package lamplighter.protocol.kernel.bucket;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;

/** The two things that a node's {@link Bucket} cannot hide of a move to another store: its clock changes, and deletes do nothing. */
public final class Moves {
    /**
     * The target's clock.
     *
     * @param lead how far it is ahead
     * @param keptUpTo stamps of the source up to this one are shown as they are, and later ones by the target's clock
     */
    public record Clock(Duration lead, StoreTime keptUpTo) {
        public boolean keeps(StoreTime stamp) {
            return !stamp.since(keptUpTo).isPositive();
        }
    }

    private final List<Clock> begun = new ArrayList<>();
    private int underWay;
    private LocalTick endedAt = LocalTick.LONG_AGO;

    /** Every stamp that the node is given from now on is by that clock. */
    public void begin(Clock clock) {
        begun.add(clock);
        underWay++;
    }

    public void end(LocalTick now) {
        underWay--;
        endedAt = now;
    }

    public boolean wasUnderWaySince(LocalTick then) {
        return isUnderWay() || (!begun.isEmpty() && !endedAt.isBefore(then));
    }

    public boolean isUnderWay() {
        return underWay > 0;
    }

    /** Of each move that this process has followed, in order. */
    public List<Clock> begun() {
        return Collections.unmodifiableList(begun);
    }
}
