package lamplighter.protocol.kernel;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.time.StoreTime;

/**
 * Whoever gave a command. The command may stall for any time, while its sender repeats it elsewhere and goes on to others.
 *
 * @param waits whether the sender still waits for the answer
 * @param age how long ago the command was given
 */
public record Sender(BooleanSupplier waits, Supplier<Duration> age, Conditions conditions) {
    /** For a node's own work, which is never late. */
    public static final Sender SELF = new Sender(() -> true, () -> Duration.ZERO);

    public Sender(BooleanSupplier waits, Supplier<Duration> age) {
        this(waits, age, Conditions.NONE);
    }

    public Sender with(Conditions others) {
        return new Sender(waits, age, others);
    }

    /**
     * Whether the command was given before that moment, by more than the store's clock can blur. A time in the future is from a
     * clock that has since been set back, or from another store's, and says nothing.
     */
    public boolean cameBefore(StoreTime moment, StoreTime now) {
        Duration stalled = age.get().minus(StoreTime.WOBBLE);
        Duration ago = now.since(moment);
        return stalled.isPositive()
                && ago.compareTo(stalled) < 0
                && ago.plus(StoreTime.WOBBLE).isPositive();
    }

    /** For the part of a command that is meant to follow that wait. */
    public Sender after(Duration wait) {
        return new Sender(waits, () -> age.get().minus(wait), conditions);
    }
}
