package lamplighter.apps;

import java.time.Duration;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.Definition;
import org.jspecify.annotations.Nullable;

/**
 * What all the apps of one box share.
 *
 * @param hangTimeout zero if no run is ever taken for hung
 * @param defaults the keys that hold for an app whose definition lacks them
 */
public record AppHost(
        AppRun.Starter starter,
        StartQueue starts,

        @Nullable Preparer preparer,
        Duration startTimeout,
        Duration hangTimeout,
        Scheduler traffic,
        AppEvents events,
        Definition defaults) {
    /** As long as an edge waits for a reply by default. */
    public static final Duration DEFAULT_HANG_TIMEOUT = Duration.ofSeconds(60);

    public AppHost {
        if (preparer != null) {
            preparer.takeTurnsWith(starts);
        }
    }

    /** With no defaults of the box's own. */
    public AppHost(
            AppRun.Starter starter,
            StartQueue starts,
            @Nullable Preparer preparer,
            Duration startTimeout,
            Duration hangTimeout,
            Scheduler traffic,
            AppEvents events) {
        this(starter, starts, preparer, startTimeout, hangTimeout, traffic, events, Definition.NONE);
    }
}
