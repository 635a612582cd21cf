package lamplighter.protocol.kernel;

import static java.lang.System.Logger.Level.DEBUG;
import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.lang.System.Logger.Level;

/** The transitions of the protocol. Each is logged at its level, and counted. */
public enum Event {
    BUCKET_REJECTED(ERROR),
    DAMAGE_FOUND(ERROR),
    BUCKET_UNUSABLE(ERROR),
    BUCKET_MOVING(INFO),
    BUCKET_MOVED(WARNING),
    WRITE_RECOGNISED(DEBUG),
    SNAPSHOT_READ(DEBUG),
    SEALED_SELF(INFO),
    SEALED_PREDECESSOR(INFO),
    JOINED(INFO),
    BEAT_RECOGNISED(DEBUG),
    NAME_TAKEN(WARNING),
    STATE_CHANGED(INFO),
    LAPSED(WARNING),
    CUT_OFF(WARNING),
    RESUMED(INFO),
    LEASE_OVERRUN(WARNING),
    DIED(WARNING),
    LEFT(INFO),
    WARDEN_ON_DUTY(INFO),
    WARDEN_OFF_DUTY(INFO),
    SEALED(WARNING),
    SEALED_BY_WITNESS(WARNING),
    BARRED_UNREADABLE(ERROR),
    SEAL_LOST(DEBUG),
    ROSTER_WRITTEN(INFO),
    ROSTER_CONTENDED(DEBUG),
    SNAPSHOT_WRITTEN(DEBUG),
    BEAT_COLLECTED(DEBUG),
    REBALANCING(INFO),
    CLAIMED(INFO),
    CLAIM_BLOCKED(DEBUG),
    CLAIM_LOST(INFO),
    HANDOVER_PUT_OFF(INFO),
    RELEASED(INFO),
    DISOWNED(WARNING),
    FENCED(WARNING),
    UPKEEP_FAILED(WARNING),
    SLOT_DAMAGED(ERROR),
    SLOT_RESTORED(ERROR),
    APP_AWAITS_TRIAL(WARNING),
    APP_HELD_BACK(ERROR),
    WITNESS_WITHDREW(DEBUG),
    WITNESS_DROPPED(INFO),
    BOX_SUSPECTED(DEBUG),
    BOX_ABANDONED(INFO),
    TOO_MANY_EDGES(ERROR);

    private final Level level;

    Event(Level level) {
        this.level = level;
    }

    public Level level() {
        return level;
    }
}
