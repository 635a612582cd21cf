package lamplighter.operator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.volume.Tombstone;
import lamplighter.volume.VolumeStore;

/**
 * Deletes the volumes of deleted apps. A note is stored before the app's record is dropped, and stays until a sweep long afterwards, so any
 * edge finishes what a command began, and finds the puts that landed late.
 *
 * <p>A sweep reads a volume's head, then a catalog without its app, and then a roster that shows the same running fleet as at the deletion.
 * Only then does it lay a {@link Tombstone} over that head. Whoever brings the app back first adds its row or halts the fleet, and then
 * rewrites the head. So a sweep may pause anywhere, and a note may come or go at any time.
 */
public final class DeletedVolumes {
    private static final String NOTES = AppVolume.DELETIONS;

    private static final Duration BETWEEN_LOOKS = Duration.ofMinutes(1);
    private static final int APPS_AT_ONCE = 4;

    /**
     * @param ids the volume's id and a slash. A note of 0.7.0 may have only the app's part of the id.
     * @param buckets where they may be, besides the cluster's own
     * @param floor the roster's. After a restore or a recovery, an app may be missing for another reason.
     * @param isOfOrphan whether the volume is to go though its app may live. A release that does not know this keeps the volume.
     */
    record Note(
            AppId app,
            String ids,
            List<String> buckets,
            long floor,
            @JsonSetter(nulls = Nulls.AS_EMPTY) boolean isOfOrphan) {}

    private record Stored(String key, Duration age) {
        boolean isOld() {
            return age.compareTo(AppVolume.DELETION_NOTED_FOR) >= 0;
        }
    }

    private final Context context;

    /** For each note that this node has swept, its age then. */
    private final Map<String, Duration> sweptAt = new HashMap<>();

    public DeletedVolumes(Context context) {
        this.context = context;
    }

    /** Before each attempt to drop the state of an app that is being deleted. An owner that makes a volume meanwhile defeats that attempt.
     * Any other volume with the app's id stays as an orphan, and so does one whose record is lost. */
    static CompletableFuture<Void> note(Session session, AppRow app, int slot) {
        // The roster first, so that the floor is no later than the state.
        return session.roster()
                .thenCompose(roster -> session.slots()
                        .find(slot)
                        .thenCompose(stored -> stored.isEmpty()
                                ? completedFuture(SavedState.LOST)
                                : session.slots().stateOf(app.id(), stored.get().binding()))
                        .thenCompose(state -> {
                            AppVolume volume = state.versions().volume();
                            return volume == null
                                    ? Futures.done()
                                    : note(session, app.id(), volume, roster.floor(), app.version(), false);
                        }));
    }

    /** For one volume that has no app. */
    public static CompletableFuture<Void> note(Session session, StoredVolumes.Listed orphan, long floor) {
        return note(session, orphan.app(), orphan.volume(), floor, floor, true);
    }

    /** @param occasion tells it from an earlier note of the volume, which a restore has made void */
    private static CompletableFuture<Void> note(
            Session session, AppId app, AppVolume volume, long floor, long occasion, boolean isOrphan) {
        return write(
                session.context(),
                NOTES + volume.id() + (isOrphan ? "-orphan-" : "-") + occasion,
                new Note(
                        app,
                        volume.id() + "/",
                        Stream.ofNullable(volume.bucket()).toList(),
                        floor,
                        isOrphan));
    }

    private static CompletableFuture<Void> write(Context context, String key, Note note) {
        return Futures.write(context, new Write(key, null, Json.encode(note))).thenRun(() -> {});
    }

    /** For a move. A note that is made later goes along with its maker's next call. */
    public static CompletableFuture<Void> copyNotes(Context from, Context to) {
        return Futures.list(from, NOTES)
                .thenCompose(notes -> Fanout.each(
                        notes.entries(),
                        APPS_AT_ONCE,
                        entry -> Futures.decoded(from, entry.key(), Note.class)
                                .thenCompose(note -> note.map(found -> write(to, entry.key(), found))
                                        .orElse(Futures.done()))));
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
                        .thenCompose(note ->
                                note.isEmpty() ? completedFuture(true) : sweep(session, note.get(), stored.isOld()))
                        .thenCompose(isSettled -> isSettled && stored.isOld()
                                ? Futures.delete(session.context(), stored.key())
                                : Futures.done()));
    }

    /** Completes with whether the note may go. An app that has been restored keeps all that has no tombstone. */
    private static CompletableFuture<Boolean> sweep(Session session, Note note, boolean isLast) {
        var found = new ArrayList<Tombstone>();
        boolean[] hasChanged = {false};
        return StoredVolumes.list(session.context(), note.buckets(), note.ids(), true)
                .thenCompose(listed -> Fanout.each(
                        listed,
                        1,
                        one -> Tombstone.over(VolumeStore.of(session.context(), one.volume()))
                                .thenAccept(found::add)))
                .thenCompose(_ -> found.stream().allMatch(Tombstone::wasLaid)
                        ? completedFuture(Verdict.KEEP)
                        : verdictOn(session, note))
                .thenCompose(verdict -> Fanout.each(
                                found.stream()
                                        .filter(one -> one.wasLaid() || verdict == Verdict.DELETE)
                                        .toList(),
                                1,
                                one -> one.bury().thenCompose(isBuried -> {
                                    hasChanged[0] |= !isBuried;
                                    // A tombstone of just now must still keep a first head from landing.
                                    return isBuried && isLast && one.wasLaid() ? one.remove() : Futures.done();
                                }))
                        .thenCompose(_ -> hasChanged[0]
                                ? sweep(session, note, isLast)
                                : completedFuture(verdict == Verdict.KEEP)));
    }

    private enum Verdict {
        DELETE,
        KEEP,
        WAIT
    }

    private static CompletableFuture<Verdict> verdictOn(Session session, Note note) {
        return VolumeRecords.read(session)
                .thenCompose(records -> {
                    AppRow app = records.app(note.app());
                    if (app == null || app.isDeleting()) {
                        return completedFuture(app == null ? Verdict.DELETE : Verdict.WAIT);
                    }
                    return (note.isOfOrphan()
                                    ? records.mayName(app.id(), note.ids().replace("/", ""))
                                    : completedFuture(true))
                            .thenApply(isNamed -> isNamed ? Verdict.KEEP : Verdict.DELETE);
                })
                .thenCompose(verdict ->
                        session.roster().thenApply(roster -> roster.floor() == note.floor() ? verdict : Verdict.KEEP));
    }

    private static String notesOf(AppId app) {
        return NOTES + AppVolume.idPrefix(app);
    }
}
