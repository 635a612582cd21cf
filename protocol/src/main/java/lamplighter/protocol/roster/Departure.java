package lamplighter.protocol.roster;

import static java.util.Objects.requireNonNull;

import lamplighter.protocol.time.StoreTime;

/** A member that has left the roster: in which epoch, when, and why. */
public record Departure(int number, String box, String incarnation, long epoch, StoreTime at, String cause) {
    public Departure {
        requireNonNull(box);
        requireNonNull(incarnation);
        requireNonNull(at);
        requireNonNull(cause);
    }
}
