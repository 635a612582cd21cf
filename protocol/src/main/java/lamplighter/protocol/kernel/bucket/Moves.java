package lamplighter.protocol.kernel.bucket;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;

/** The two things that a node's {@link Bucket} cannot hide of a move to another store: its clock changes, and deletes do nothing. */
public final class Moves {
    private int begun;
    private int underWay;
    private Duration clockLead = Duration.ZERO;
    private LocalTick endedAt = LocalTick.LONG_AGO;

    /** Every stamp that the node is given from now on is by a clock that is so far ahead. */
    public void begin(Duration lead) {
        begun++;
        underWay++;
        clockLead = clockLead.plus(lead);
    }

    public void end(LocalTick now) {
        underWay--;
        endedAt = now;
    }

    public boolean wasUnderWaySince(LocalTick then) {
        return isUnderWay() || (begun > 0 && !endedAt.isBefore(then));
    }

    public boolean isUnderWay() {
        return underWay > 0;
    }

    /** How many this process has followed. */
    public int begun() {
        return begun;
    }

    /** Of all of those together. */
    public Duration clockLead() {
        return clockLead;
    }
}
