package lamplighter.protocol.routing;

import java.time.Duration;
import java.util.Objects;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.catalog.CatalogFollower;
import lamplighter.protocol.state.roster.DamageReport;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.RosterHead;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an edge's roster and catalog on its disk, and starts from them if the bucket is away. The edge is then like one that has
 * been cut off since it saved them. However long ago that was, boxes say what they hold now, and refuse what an outdated catalog routes.
 * A bucket that answers, and is behind the saved roster, has gone backwards (rule 3). Proof of that is kept too, until a recovery.
 */
final class RouteKeeper {
    private static final Duration PATIENCE = Duration.ofMillis(1500);

    private final Context context;
    private final EdgeDisk disk;
    private final RosterFollower follower;
    private final CatalogFollower catalog;
    private final EdgeKeyPublisher publisher;
    private final Runnable resumed;
    private boolean hasRecalled;
    private boolean isUnchecked;
    private long keptEpoch;
    private long keptCatalog;
    private long keptRecovery;
    private @Nullable DamageReport keptReport;

    RouteKeeper(
            Context context,
            EdgeDisk disk,
            RosterFollower follower,
            CatalogFollower catalog,
            EdgeKeyPublisher publisher,
            Runnable resumed) {
        this.context = context;
        this.disk = disk;
        this.follower = follower;
        this.catalog = catalog;
        this.publisher = publisher;
        this.resumed = resumed;
        disk.lastSeen().ifPresent(follower::rememberRouting);
        disk.lastFound().ifPresent(follower::rememberFinding);
    }

    /** Whether the edge runs on a catalog from its disk, of unknown age. */
    boolean isUnchecked() {
        return isUnchecked && !catalog.hasRead(1);
    }

    void review() {
        RosterHead head = follower.head();
        var view = catalog.view();
        if (follower.damage() != null || catalog.damage() != null) {
            if (keptEpoch >= 0 || !Objects.equals(keptReport, follower.report())) {
                keptEpoch = -1;
                keptReport = follower.report();
                disk.discard(keptReport);
            }
        } else if (head == null || view == null || !publisher.isPublished()) {
            if (!hasRecalled && follower.unanswered().compareTo(PATIENCE) >= 0) {
                hasRecalled = true;
                disk.recall(this::resume);
            }
        } else if (head.epoch() != keptEpoch
                || catalog.version() != keptCatalog
                || catalog.recoveredUpTo() != keptRecovery) {
            keptEpoch = head.epoch();
            keptCatalog = catalog.version();
            keptRecovery = catalog.recoveredUpTo();
            disk.keep(new EdgeDisk.Kept(head, follower.roster(), view, keptRecovery));
        }
    }

    /** The outage may have begun when the edge had read a part. */
    private void resume(EdgeDisk.Kept kept) {
        RosterHead read = follower.head();
        if (keptEpoch < 0 || (read != null && !read.cluster().equals(kept.head().cluster()))) {
            return;
        }
        context.report(
                Event.STATE_CHANGED,
                "the bucket does not answer, so this edge starts from its --data, at epoch "
                        + kept.head().epoch());
        isUnchecked = true;
        catalog.resume(kept.catalog(), kept.recoveredUpTo());
        follower.resume(kept.head(), kept.roster());
        publisher.assumePublished();
        resumed.run();
    }
}
