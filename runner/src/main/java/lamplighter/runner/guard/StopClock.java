package lamplighter.runner.guard;

import java.time.Duration;
import java.util.function.Supplier;
import lamplighter.volume.Excuse;

/** A run's own time since it was asked to stop. It stands still while the run is frozen, or waits for its volume (rule 29). */
final class StopClock implements Supplier<Duration> {
    private final Supplier<Duration> thawedTime;
    private final Excuse excuse;
    private Duration readAt;
    private Duration own = Duration.ZERO;

    StopClock(Supplier<Duration> thawedTime, Excuse excuse) {
        this.thawedTime = thawedTime;
        this.excuse = excuse;
        readAt = thawedTime.get();
    }

    @Override
    public Duration get() {
        Duration now = thawedTime.get();
        own = own.plus(excuse.deductFrom(now.minus(readAt)));
        readAt = now;
        return own;
    }
}
