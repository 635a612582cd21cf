package lamplighter.protocol.routing;

import java.time.Duration;
import lamplighter.protocol.Context;
import lamplighter.protocol.Event;
import lamplighter.protocol.link.EdgeProfile;
import lamplighter.protocol.link.EdgeRegistration;

/** Boxes accept an edge only once its key is in the bucket. This puts it there, and back if a restore has lost it. */
final class EdgeKeyPublisher {
    private static final Duration REPEAT = Duration.ofSeconds(30);

    private final Context context;
    private final EdgeProfile profile;
    private final Runnable firstPublished;
    private boolean begun;
    private volatile boolean published;
    private volatile boolean refused;

    EdgeKeyPublisher(Context context, EdgeProfile profile, Runnable firstPublished) {
        this.context = context;
        this.profile = profile;
        this.firstPublished = firstPublished;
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

    /** Whether the directory had no room at the last try. Any thread may ask. */
    boolean isRefused() {
        return refused;
    }

    private void publish() {
        EdgeRegistration.renew(context, profile, listed -> {
            refused = !listed;
            if (refused) {
                context.report(Event.TOO_MANY_EDGES, EdgeRegistration.FULL);
            } else if (!published) {
                published = true;
                firstPublished.run();
            }
            context.after(REPEAT, this::publish);
        });
    }
}
