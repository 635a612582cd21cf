package lamplighter.operator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.volume.VolumeId;
import lamplighter.volume.VolumeStore;

/**
 * Deletes the volumes of deleted apps. A note is stored before the app's record is dropped, and stays until a sweep long afterwards, so any
 * edge finishes what a command began, and finds the puts that landed late.
 *
 * <p>A sweep lists the app's volumes, and deletes them only if a roster and a catalog that it reads <em>afterwards</em> show a running fleet
 * without that app. A restore never writes to a volume of an app that has a note, but makes another. So a sweep may pause anywhere.
 */
public final class DeletedVolumes {
    /** No volume's id has a dot. */
    private static final String NOTES = AppVolume.KEYS + ".deleted/";

    /** No put that is on its way, and no box that has yet to hear of the deletion, takes as long. */
    private static final Duration LAST_SWEEP_AFTER = Duration.ofHours(1);

    private static final Duration BETWEEN_LOOKS = Duration.ofMinutes(1);
    private static final int APPS_AT_ONCE = 4;

    /** @param buckets where its volumes may be, besides the cluster's own */
    record Note(AppRef app, List<String> buckets) {}

    private record Stored(String key, Duration age) {
        boolean isOld() {
            return age.compareTo(LAST_SWEEP_AFTER) >= 0;
        }
    }

    private final Context context;

    /** For each note that this node has swept, its age then. */
    private final Map<String, Duration> sweptAt = new HashMap<>();

    public DeletedVolumes(Context context) {
        this.context = context;
    }

    /** Before each attempt to drop the state of an app that is being deleted. An owner that makes a volume meanwhile defeats that attempt. */
    static CompletableFuture<Void> note(Session session, AppRow app, int slot) {
        return session.slots()
                .find(slot)
                .thenCompose(stored -> stored.isEmpty()
                        ? completedFuture(SavedState.LOST)
                        : session.slots().stateOf(app.id(), stored.get().binding()))
                .thenCompose(state -> {
                    AppVolume volume = state.versions().volume();
                    if (volume == null && !state.hasLoss()) {
                        return Futures.done();
                    }
                    // A volume that was lost, and replaced, may lie in an earlier bucket.
                    return session.roster()
                            .thenCompose(roster -> write(
                                    session,
                                    app,
                                    Stream.concat(
                                                    Stream.ofNullable(volume)
                                                            .map(AppVolume::bucket)
                                                            .filter(Objects::nonNull),
                                                    roster.settings().volumeBuckets().stream())
                                            .distinct()
                                            .toList()));
                });
    }

    private static CompletableFuture<Void> write(Session session, AppRow app, List<String> buckets) {
        String key = notesOf(app.id()) + app.version();
        return Futures.write(session.context(), new Write(key, null, Json.encode(new Note(app.ref(), buckets))))
                .thenRun(() -> {});
    }

    /**
     * The apps whose present volumes a sweep may yet delete.
     *
     * @param ids how the ids of the volumes in question begin
     */
    static CompletableFuture<Set<AppId>> noted(Context context, String ids) {
        return Futures.list(context, NOTES + ids)
                .thenApply(notes -> notes.entries().stream()
                        .flatMap(note -> AppVolume.appOf(note.key().substring(NOTES.length())).stream())
                        .collect(Collectors.toSet()));
    }

    /** For a command that has just deleted the app. It also makes a few last sweeps, since no edge may have the right to. */
    public CompletableFuture<Void> sweep(AppId app) {
        return notes().thenCompose(notes -> {
            Map<Boolean, List<Stored>> byOwn = notes.stream()
                    .collect(Collectors.partitioningBy(note -> note.key().startsWith(notesOf(app))));
            return Fanout.each(requireNonNull(byOwn.get(true)), 1, this::sweep)
                    .thenCompose(_ -> sweepEach(requireNonNull(byOwn.get(false)).stream()
                            .filter(Stored::isOld)
                            .limit(APPS_AT_ONCE)
                            .toList()));
        });
    }

    /** For an edge. It sweeps for each note when it first sees it, and again whenever the note has become twice as old. */
    public void keepSweeping() {
        context.after(context.jitter(BETWEEN_LOOKS), () -> {
            var _ = notes().thenCompose(notes -> {
                        sweptAt.keySet()
                                .retainAll(notes.stream().map(Stored::key).collect(Collectors.toSet()));
                        List<Stored> due = notes.stream()
                                .filter(note -> note.age()
                                                .compareTo(sweptAt.getOrDefault(note.key(), Duration.ZERO)
                                                        .multipliedBy(2))
                                        >= 0)
                                .toList();
                        due.forEach(note -> sweptAt.put(note.key(), note.age()));
                        return sweepEach(due);
                    })
                    .whenComplete((_, _) -> keepSweeping());
        });
    }

    private CompletableFuture<List<Stored>> notes() {
        return Session.once(context, session -> Futures.list(session.context(), NOTES))
                .thenApply(listing -> listing.entries().stream()
                        .map(note -> new Stored(note.key(), listing.now().since(note.modified())))
                        .toList());
    }

    /** A bucket that is away holds up no other's. */
    private CompletableFuture<Void> sweepEach(List<Stored> notes) {
        return Fanout.each(
                notes,
                APPS_AT_ONCE,
                note -> sweep(note).exceptionally(failure -> {
                    context.report(
                            Event.UPKEEP_FAILED,
                            "could not delete the volume that %s names: %s"
                                    .formatted(
                                            note.key(), Futures.cause(failure).getMessage()));
                    return null;
                }));
    }

    private CompletableFuture<Void> sweep(Stored stored) {
        return Session.once(
                context,
                session -> Futures.decoded(session.context(), stored.key(), Note.class)
                        .thenCompose(note -> note.isEmpty() ? completedFuture(true) : sweep(session, note.get()))
                        .thenCompose(isSettled -> isSettled && stored.isOld()
                                ? Futures.delete(session.context(), stored.key())
                                : Futures.done()));
    }

    /** Completes with whether the note may go. An app that has been restored keeps all that it has. */
    private static CompletableFuture<Boolean> sweep(Session session, Note note) {
        var found = new ArrayList<VolumeStore>();
        List<Context> buckets = Stream.concat(
                        Stream.of(session.context()),
                        note.buckets().stream().map(bucket -> VolumeStore.inBucket(session.context(), bucket)))
                .toList();
        return Fanout.each(
                        buckets,
                        1,
                        bucket -> Futures.list(
                                        bucket,
                                        AppVolume.KEYS
                                                + AppVolume.idPrefix(note.app().id()))
                                .thenAccept(listing -> listing.entries().stream()
                                        .flatMap(entry -> VolumeId.ofKey(entry.key()).stream())
                                        .distinct()
                                        .forEach(id -> found.add(new VolumeStore(bucket, id)))))
                .thenCompose(_ -> session.roster())
                .thenCompose(_ -> found.isEmpty()
                        ? byName(session, note.app())
                        : byId(session, note.app().id()))
                .thenCompose(living -> {
                    if (living.isPresent()) {
                        AppRow app = living.get();
                        return app.isDeleting() ? completedFuture(false) : areAllInUse(session, app, found);
                    }
                    return Fanout.each(found, 1, volume -> {
                                var deleted = new CompletableFuture<Void>();
                                volume.delete(() -> deleted.complete(null));
                                return deleted;
                            })
                            .thenApply(_ -> true);
                });
    }

    /** A restore may have given the app another name. */
    private static CompletableFuture<Optional<AppRow>> byId(Session session, AppId id) {
        return session.catalogs()
                .read(List.of(Range.NAMES))
                .thenApply(catalog -> catalog.rows()
                        .filter(AppRow.class::isInstance)
                        .map(AppRow.class::cast)
                        .filter(app -> app.id().equals(id) && !app.isGone())
                        .findAny());
    }

    /** It reads far less, and will do where there is nothing to delete. */
    private static CompletableFuture<Optional<AppRow>> byName(Session session, AppRef ref) {
        return session.catalogs()
                .read(List.of(Range.ofName(ref.name())))
                .thenApply(catalog -> Optional.ofNullable(catalog.app(ref.name()))
                        .filter(app -> app.id().equals(ref.id())));
    }

    /** A paused sweep may yet delete any other, and only the note keeps a restore away from that. */
    private static CompletableFuture<Boolean> areAllInUse(Session session, AppRow app, List<VolumeStore> volumes) {
        return session.slots()
                .read(app.slot())
                .thenCompose(stored -> session.slots().stateOf(app.id(), stored.binding()))
                .thenApply(state -> volumes.stream()
                        .allMatch(
                                volume -> state.versions().hasVolume(volume.id().value())));
    }

    private static String notesOf(AppId app) {
        return NOTES + AppVolume.idPrefix(app);
    }
}
