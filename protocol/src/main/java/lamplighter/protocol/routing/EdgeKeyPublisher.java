package lamplighter.protocol.routing;

import java.time.Duration;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.link.EdgeProfile;
import lamplighter.protocol.state.link.EdgeRegistration;

/** Boxes accept an edge only once its key is in the bucket. This puts it there, and back if a restore has lost it. */
final class EdgeKeyPublisher {
    private static final Duration REPEAT = Duration.ofSeconds(30);

    private final Context context;
    private final EdgeProfile whole;
    private final Runnable firstPublished;
    private final EdgeRegistration registration;
    private EdgeProfile profile;
    private boolean begun;
    private boolean waiting;
    private Scheduler.Timer next = Scheduler.Timer.NONE;
    private LocalTick hurriedAt = LocalTick.LONG_AGO;
    private volatile boolean published;
    private volatile boolean refused;

    EdgeKeyPublisher(Context context, EdgeProfile profile, Runnable firstPublished) {
        this.context = context;
        whole = profile;
        this.profile = profile;
        registration = new EdgeRegistration(context, profile);
        this.firstPublished = firstPublished;
    }

    /** Before {@link #begin}, and at each change of the roster. The listing is mended when it is next seen. */
    void formatIs(int format) {
        profile = whole.inFormat(format);
        registration.restate(profile);
    }

    /** Idempotent. */
    void begin() {
        if (!begun) {
            begun = true;
            publish();
        }
    }

    /** Any thread may ask. */
    boolean isPublished() {
        return published;
    }

    /** The key is in the bucket, or was when this edge last ran, so boxes know it. */
    void assumePublished() {
        if (!published) {
            published = true;
            firstPublished.run();
        }
    }

    /** Whether the directory had no room at the last try. Any thread may ask. */
    boolean isRefused() {
        return refused;
    }

    /** Puts the key back at once if the directory has lost it, but only once in each period. */
    void saw(EdgeDirectory.Listing listing) {
        if (waiting && !listing.edges().contains(profile) && context.elapsed(hurriedAt, REPEAT)) {
            hurriedAt = context.now();
            next.cancel();
            publish();
        }
    }

    private void publish() {
        waiting = false;
        registration.renew(listed -> {
            refused = !listed;
            if (refused) {
                context.report(Event.TOO_MANY_EDGES, EdgeRegistration.FULL);
            } else {
                assumePublished();
            }
            waiting = true;
            next = context.after(REPEAT, this::publish);
        });
    }
}
