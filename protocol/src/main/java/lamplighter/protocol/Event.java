package lamplighter.protocol;

import static java.lang.System.Logger.Level.DEBUG;
import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.INFO;

import java.lang.System.Logger.Level;

/** The transitions of the protocol. Each is logged at its level, and counted. */
public enum Event {
    BUCKET_REJECTED(ERROR),
    DAMAGE_FOUND(ERROR),
    BUCKET_UNUSABLE(ERROR),
    WRITE_RECOGNISED(DEBUG),
    SNAPSHOT_READ(DEBUG),
    SEALED_SELF(INFO),
    JOINED(INFO);

    private final Level level;

    Event(Level level) {
        this.level = level;
    }

    public Level level() {
        return level;
    }
}
