package lamplighter.keeper.cache;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Scope;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppVolume;

/**
 * Erases what is cached of deleted apps, also on boxes that owned them long ago or only stood by. It lists the deletions' notes. Those
 * do not last, so a box that may have missed one erases every volume that it is not using.
 */
public final class Eraser {
    private static final System.Logger LOG = System.getLogger(Eraser.class.getName());

    /** A fleet of 600 boxes lists once a second. */
    static final Duration BETWEEN_LOOKS = Duration.ofMinutes(10);

    private final DiskCache cache;
    private final Supplier<Context> bucket;

    /** Holds the store's time at the last look. */
    private final Path stamp;

    /** @param bucket the cluster's own, wherever that is at the time. Files are deleted on its scheduler. */
    public Eraser(DiskCache cache, Supplier<Context> bucket) {
        this.cache = cache;
        this.bucket = bucket;
        stamp = cache.folder().resolve(".looked");
    }

    /** On that scheduler. */
    public void keepLooking() {
        Context context = bucket.get();
        var scope = new Scope(context);
        Futures.then(context.scheduler(), Futures.list(scope.context(), AppVolume.DELETIONS), this::erase);
        context.after(BETWEEN_LOOKS, () -> {
            scope.close(); // The cluster may have left that bucket.
            keepLooking();
        });
    }

    private void erase(ListResult.Page notes) {
        Set<AppId> deleted = notes.entries().stream()
                .flatMap(note -> AppVolume.appOf(note.key().substring(AppVolume.DELETIONS.length())).stream())
                .collect(toSet());
        boolean mayHaveMissedOne =
                notes.now().since(lastLook()).compareTo(AppVolume.DELETION_NOTED_FOR.minus(BETWEEN_LOOKS)) > 0;
        cache.eraseUnused(volume -> mayHaveMissedOne
                || AppVolume.appOf(volume).filter(deleted::contains).isPresent());
        try {
            DiskCache.makeFolder(cache.folder());
            Files.writeString(stamp, Long.toString(notes.now().epochMillis()));
        } catch (IOException e) {
            LOG.log(WARNING, "the cache will keep only the volumes that are in use: " + e);
        }
    }

    private StoreTime lastLook() {
        try {
            return new StoreTime(Long.parseLong(Files.readString(stamp)));
        } catch (IOException | NumberFormatException _) {
            return new StoreTime(0);
        }
    }
}
