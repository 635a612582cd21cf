package lamplighter.operator.volumes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.operator.Slots;
import lamplighter.operator.StatedMarks;
import lamplighter.operator.recovery.LostApps;
import lamplighter.operator.status.AppReport;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.volume.Ending;
import lamplighter.volume.ReadResult;
import lamplighter.volume.Snapshot;
import lamplighter.volume.View;
import lamplighter.volume.tree.Damage;
import lamplighter.volume.tree.Index;
import org.jspecify.annotations.Nullable;

/**
 * An app's volume, as the bucket has it. It takes one read of the head and one of the owner's beat, and asks no box.
 *
 * @param folders empty if {@code volume=} has taken them all away, which keeps their data
 * @param bucket null for the cluster's own
 * @param saves how often its head has been written
 * @param savedAt null if it has yet to be made, or is lost
 * @param damage why the app is refused, as far as the head shows
 */
public record VolumeReport(
        List<String> folders,
        long quotaBytes,
        @Nullable String id,
        @Nullable String bucket,
        Index.Size size,
        long saves,
        @Nullable StoreTime savedAt,
        List<Snapshot> snapshots,
        @Nullable String damage) {
    public static CompletableFuture<VolumeReport> of(Context context, String name) {
        return appWithOne(context, name)
                .thenCompose(app -> of(context, app.versions()))
                .thenApply(Optional::orElseThrow);
    }

    /**
     * What a report on a whole app says of its volume.
     *
     * @param volume empty if the app has none, or if it could not be read
     * @param error why it could not be read
     */
    public record OfApp(
            Optional<VolumeReport> volume, @Nullable String error) {}

    /** A volume bucket that is away does not keep the rest of the app from being shown. */
    public static CompletableFuture<OfApp> of(Context context, AppReport app) {
        return withStatedMark(context, app)
                .thenCompose(marked -> of(context, marked.versions())
                        .thenApply(report -> new OfApp(report, null))
                        .exceptionallyCompose(failure -> {
                            AppVolume volume = marked.versions().volume();
                            return volume != null
                                            && volume.bucket() != null
                                            && OperatorException.is(OperatorException.Kind.UNAVAILABLE, failure)
                                    ? completedFuture(new OfApp(
                                            Optional.empty(),
                                            Futures.cause(failure).getMessage()))
                                    : CompletableFuture.failedFuture(failure);
                        }));
    }

    private static CompletableFuture<AppReport> withStatedMark(Context context, AppReport app) {
        return Session.once(context, session -> StatedMarks.byOwner(session, app.binding(), app.state()))
                .thenApply(state ->
                        new AppReport(app.app(), app.hosts(), app.binding(), state, app.slotStatus(), app.now()));
    }

    /** Fails unless the app has a volume, or is to get one at its first run. */
    static CompletableFuture<AppReport> appWithOne(Context context, String name) {
        return AppReport.ofApp(context, name).thenCompose(app -> {
            if (app.app().isGone() || app.app().isDeleting()) {
                throw OperatorException.notFound("there is no app " + name);
            } else if (app.binding() == null) {
                throw OperatorException.damage(Slots.damageTo(app.app().slot()));
            }
            requireOne(name, app.state());
            return withStatedMark(context, app);
        });
    }

    static void requireOne(String app, SavedState state) {
        Versions versions = state.versions();
        if (versions.status() == Versions.Status.LOST) {
            throw OperatorException.conflict("the bucket has lost the state of %s; %s".formatted(app, LostApps.ADVICE));
        } else if (versions.volume() == null && versions.next().folders().isEmpty()) {
            throw none(app);
        }
    }

    static CompletableFuture<Optional<VolumeReport>> of(Context context, Versions versions) {
        AppVolume volume = versions.volume();
        if (volume == null) {
            return completedFuture(Optional.of(unread(versions, null)).filter(report -> !report.folders.isEmpty()));
        }
        return Session.once(context, session -> new Heads(session, volume).read())
                .thenApply(read -> Optional.of(
                        switch (read) {
                            case ReadResult.Found(View view) -> of(versions, volume, view);
                            case ReadResult.Absent() -> unread(versions, null);
                            case Ending.StateLost lost -> unread(versions, lost.reason());
                        }));
    }

    static OperatorException none(String app) {
        return OperatorException.notFound(
                "app %s has no volume; give it one with 'lamplighter apps deploy %s volume=FOLDER'"
                        .formatted(app, app));
    }

    private static VolumeReport of(Versions versions, AppVolume volume, View view) {
        try {
            return new VolumeReport(
                    versions.next().folders(),
                    versions.next().volumeBytes(),
                    volume.id(),
                    volume.bucket(),
                    Index.sizeOf(view.root()),
                    view.mark().sequence(),
                    view.savedAt(),
                    view.snapshots(),
                    null);
        } catch (Damage damage) {
            return unread(versions, "its index is corrupt: " + damage.getMessage());
        }
    }

    private static VolumeReport unread(Versions versions, @Nullable String damage) {
        AppVolume volume = versions.volume();
        return new VolumeReport(
                versions.next().folders(),
                versions.next().volumeBytes(),
                volume == null ? null : volume.id(),
                volume == null ? null : volume.bucket(),
                new Index.Size(0, 0),
                0,
                null,
                List.of(),
                damage);
    }
}
