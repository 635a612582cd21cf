package lamplighter.protocol.routing;

import java.time.Duration;
import lamplighter.protocol.Context;
import lamplighter.protocol.link.EdgeDirectory;
import lamplighter.protocol.link.EdgeProfile;

/** Boxes accept an edge only once its key is in the bucket. This puts it there, and back if a restore has lost it. */
final class Announcement {
    private static final Duration REPEAT = Duration.ofSeconds(30);

    private final Context context;
    private final EdgeProfile profile;
    private final Runnable firstPublished;
    private boolean begun;
    private volatile boolean published;

    Announcement(Context context, EdgeProfile profile, Runnable firstPublished) {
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

    private void publish() {
        EdgeDirectory.publish(context, profile, () -> {
            if (!published) {
                published = true;
                firstPublished.run();
            }
            context.after(REPEAT, this::publish);
        });
    }
}
