package lamplighter.simulator.fleet;

import java.time.Duration;
import lamplighter.simulator.kernel.Timeline;

/** Where boxes fetch the images that they lack. Looking a tag up is not affected. */
public final class Registry {
    private final Timeline timeline;
    private long awayUntil;
    private long slowUntil;
    private Duration extra = Duration.ZERO;

    Registry(Timeline timeline) {
        this.timeline = timeline;
    }

    /** For that long, every fetch fails. */
    public void goAway(Duration length) {
        awayUntil = timeline.now() + length.toNanos();
    }

    /** For that long, each fetch that begins takes that much longer. */
    public void slow(Duration more, Duration length) {
        extra = more;
        slowUntil = timeline.now() + length.toNanos();
    }

    boolean isAway() {
        return timeline.now() < awayUntil;
    }

    Duration timeFor(AppCost app) {
        return timeline.now() < slowUntil ? app.fetch().plus(extra) : app.fetch();
    }
}
