package lamplighter.box.cloud;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.net.URI;
import java.time.DateTimeException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Stops a box once its cloud says that the machine is about to go. Its supervisor will start it again, so it does not join while the
 * notice stands. A service that cannot be asked neither stops a box nor keeps one out.
 */
public final class ReclaimWatch {
    private static final System.Logger LOG = System.getLogger(ReclaimWatch.class.getName());

    /** The shortest notice is 30 s. */
    private static final Duration PERIOD = Duration.ofSeconds(1);

    private final Cloud cloud;
    private final URI address;
    private final Runnable stop;
    private final CompletableFuture<Void> mayJoin = new CompletableFuture<>();
    private boolean waiting;
    private boolean failing;

    private ReclaimWatch(Cloud cloud, URI address, Runnable stop) {
        this.cloud = cloud;
        this.address = address;
        this.stop = stop;
    }

    /** The future completes when the box may join, which is at once if it takes over from an agent that has. */
    public static CompletableFuture<Void> start(Cloud cloud, URI address, boolean hasJoined, Runnable stop) {
        var watch = new ReclaimWatch(cloud, address, stop);
        if (hasJoined) {
            watch.mayJoin.complete(null);
        }
        Thread.ofPlatform().name("reclaim-watch").daemon().start(watch::run);
        return watch.mayJoin;
    }

    private void run() {
        var service = new Metadata(address);
        try {
            while (goesOnAfterAsking(service)) {
                Thread.sleep(PERIOD);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean goesOnAfterAsking(Metadata service) throws InterruptedException {
        try {
            Optional<String> notice = cloud.notice(service);
            failing = false;
            if (notice.isPresent() && mayJoin.isDone()) {
                LOG.log(INFO, "the cloud is about to take this machine (" + notice.get() + "), so the box stops");
                stop.run();
                return false;
            } else if (notice.isPresent() && !waiting) {
                LOG.log(
                        INFO,
                        "the cloud is about to take this machine (" + notice.get() + "), so the box does not join");
            }
            waiting = notice.isPresent();
        } catch (IOException | DateTimeException | IllegalArgumentException e) {
            if (!failing) {
                LOG.log(WARNING, "cannot ask %s for the cloud's notices (%s); check --cloud".formatted(address, e));
            }
            failing = true;
        }
        if (!waiting) {
            mayJoin.complete(null);
        }
        return true;
    }
}
