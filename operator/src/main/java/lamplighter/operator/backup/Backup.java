package lamplighter.operator.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import lamplighter.operator.Beats;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.Slots;
import lamplighter.operator.StatedMarks;
import lamplighter.operator.StoredVolumes;
import lamplighter.operator.recovery.RiderCheck;
import lamplighter.operator.recovery.SlotApps;
import lamplighter.operator.recovery.SlotContents;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.catalog.RequestRow;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterChoices;
import org.jspecify.annotations.Nullable;

/**
 * Copies a running fleet, and only reads a bucket that has lost nothing. The copy has every commit and change that was confirmed before it began.
 *
 * <p>It reads the catalog, then the state and the volume of each app in it, and then the catalog again. That last version is the one that is kept, so
 * the hostnames are those of one moment, and no app that was deleted meanwhile comes back without its state. An app that was
 * created meanwhile is in it as it was created, or with its definition if it has one.
 */
public final class Backup {
    /** @param lostApps the names of the apps whose state or volume the bucket had lost */
    public record Result(StoreTime at, long apps, long hostnames, long bytes, List<String> lostApps) {}

    private static final int ROWS_IN_A_FILE = 50_000;

    private final Session session;
    private final Slots slots;
    private final RepairedSlots repaired;
    private final BackupWriter writer;
    private final VolumesOut volumes;
    private final Progress progress;
    private final @Nullable BucketAddress origin;

    /** For each slot, how far boxes had seen its binding come before any was read. */
    private final Map<Integer, Long> reached = new HashMap<>();

    private final StatedMarks marks = new StatedMarks();
    private final SortedSet<Integer> wentBack = new TreeSet<>();
    private long highest;

    /** The defined apps that had no state by the time that their slots were read. A restore may bring one back before the backup ends. */
    private final Set<AppId> wereDeleted = new HashSet<>();

    private int slotsDone;

    private Backup(Context outer, Session session, @Nullable BucketAddress origin, Archive archive, Progress progress) {
        this.origin = origin;
        this.session = session;
        this.progress = progress;
        slots = new Slots(session, progress);
        repaired = new RepairedSlots(outer, session, progress);
        writer = new BackupWriter(archive);
        volumes = new VolumesOut(outer, session, writer, progress);
    }

    /** Of a bucket that has no address. */
    public static CompletableFuture<Result> run(Context context, Archive archive, Progress progress) {
        return run(context, null, archive, progress);
    }

    public static CompletableFuture<Result> run(
            Context context, @Nullable BucketAddress origin, Archive archive, Progress progress) {
        return Session.once(
                context,
                session -> session.catalog(List.of(Range.SLOTS))
                        .thenCompose(new Backup(context, session, origin, archive, progress)::run));
    }

    private CompletableFuture<Result> run(Catalog first) {
        StoreTime began = session.rosters().storeNow();
        long floor = session.rosters().roster().floor();
        return learnSequences()
                .thenCompose(_ -> Fanout.each(
                        SlotApps.of(first, _ -> true),
                        SlotContents.SLOTS_AT_ONCE,
                        slot -> copy(slot, first.head().version())))
                .thenCompose(_ -> volumes.copy())
                .thenCompose(_ -> session.catalogs().head())
                .thenCompose(last -> session.catalogs().pages(last, List.of(Range.SLOTS), first))
                .thenCompose(last -> copyNewcomers(first, last)
                        .thenCompose(_ -> volumes.copy())
                        .thenCompose(_ -> checkNoneRestored(last))
                        .thenCompose(_ -> session.roster())
                        .thenApply(roster -> {
                            CatalogHead head = last.head();
                            if (head.recovered() > first.head().version() || roster.floor() != floor) {
                                throw OperatorException.unavailable(
                                        "the bucket was recovered or restored meanwhile; make a new backup");
                            } else if (!wentBack.isEmpty()) {
                                throw OperatorException.damage(Binding.key(wentBack.first())
                                        + " went back to an older version than a box has seen");
                            }
                            volumes.reportLosses(last);
                            last.rowsIn(Range.SLOTS)
                                    .filter(row -> !(row instanceof RequestRow))
                                    .gather(Gatherers.windowFixed(ROWS_IN_A_FILE))
                                    .forEach(writer::rows);
                            return writer.finish(new Manifest.Fleet(
                                    began,
                                    roster.longestRide().isPositive()
                                            ? null
                                            : RiderCheck.currentAt(requireNonNull(
                                                            session.rosters().head()))
                                                    .orElse(null),
                                    RosterChoices.of(roster),
                                    roster.slots(),
                                    head.slotLimit(),
                                    head.splitting(),
                                    head.apps(),
                                    LongStream.of(head.version(), head.mark(), roster.epoch(), roster.generations())
                                            .reduce(highest, Math::max),
                                    origin,
                                    requireNonNull(session.rosters().head()).cluster(),
                                    roster.format()));
                        }));
    }

    /** A volume is copied after its app's state. If {@code restore --app} came between, they are of two times that the app never had together. */
    private CompletableFuture<Void> checkNoneRestored(Catalog last) {
        return Fanout.each(SlotApps.of(last, _ -> true), SlotContents.SLOTS_AT_ONCE, slot -> {
            List<AppRow> apps = slot.apps().stream()
                    .filter(app -> volumes.noted(app.id()) != null)
                    .toList();
            return apps.isEmpty()
                    ? Futures.done()
                    : repaired.read(slot.slot())
                            .thenCompose(contents -> Fanout.each(
                                    apps,
                                    1,
                                    app -> follow(
                                                    app,
                                                    last.head().version(),
                                                    contents.binding(),
                                                    contents.stateOf(app.id()))
                                            .thenAccept(now -> {
                                                if (now.versions()
                                                        .wasRestoredSince(requireNonNull(volumes.noted(app.id())))) {
                                                    throw OperatorException.unavailable(
                                                            "app %s was restored meanwhile; make a new backup"
                                                                    .formatted(app.name()));
                                                }
                                            })));
        });
    }

    /** The roster is read after the beats, so it speaks for a member whose beat has gone meanwhile. */
    private CompletableFuture<Void> learnSequences() {
        Roster first = session.rosters().roster();
        return session.each(
                        first.members(),
                        member -> new Beats(session)
                                .read(member.box())
                                .thenAccept(stored -> stored.ifPresent(found -> {
                                    marks.note(found.beat(), first.floor());
                                    Optional.ofNullable(found.beat().sequences())
                                            .ifPresent(said -> said.under(first.floor(), first.slots())
                                                    .forEach(this::noteReached));
                                })))
                .thenCompose(_ -> session.roster())
                .thenAccept(roster -> IntStream.range(0, roster.slots())
                        .forEach(slot -> noteReached(slot, roster.sequenceReached(slot))));
    }

    private void noteReached(int slot, long sequence) {
        reached.merge(slot, sequence, Math::max);
    }

    /** Without its definition, such an app would come back with the boxes' defaults. */
    private CompletableFuture<Void> copyNewcomers(Catalog first, Catalog last) {
        var newcomers = new TreeMap<AppId, AppRow>();
        SlotApps.of(last, _ -> true)
                .forEach(slot -> slot.apps().stream()
                        .filter(app ->
                                app.defined() && (app.version() > first.head().version() || app.isBeingCreated()))
                        .forEach(app -> newcomers.put(app.id(), app)));
        if (newcomers.isEmpty()) {
            return Futures.done();
        }
        SlotApps.of(first, _ -> true)
                .forEach(slot -> slot.apps().stream()
                        .filter(app -> !app.isBeingCreated() && !wereDeleted.contains(app.id()))
                        .forEach(app -> newcomers.remove(app.id())));
        var states = new HashMap<AppId, SavedState>();
        return Fanout.each(
                        newcomers.values(),
                        SlotContents.SLOTS_AT_ONCE,
                        app -> repaired.binding(app.slot())
                                .thenCompose(binding -> slots.stateOf(app.id(), binding)
                                        .thenCompose(
                                                found -> follow(app, last.head().version(), binding, found)))
                                .thenAccept(state -> states.put(
                                        app.id(),
                                        asKept(
                                                app,
                                                app.isBeingCreated() && !state.isDefined()
                                                        ? state.with(Versions.AWAITED)
                                                        : state))))
                .thenRun(() -> {
                    writer.slot(Manifest.NEWCOMERS, states);
                    volumes.note(states);
                });
    }

    /** No deploy or job outlives a restore. */
    private SavedState asKept(AppRow app, SavedState state) {
        Versions versions = state.versions().endDeploy(Versions.Ending.INTERRUPTED, "the fleet was restored");
        return marks.addTo((state.isDefined() ? state.alone().with(versions) : state.alone()).named(app.name()));
    }

    /** An app that was never defined has lost no definition with its record, but may have had a volume from its box's image. */
    private CompletableFuture<SavedState> withoutNeedlessLoss(AppRow app, SavedState state) {
        return app.defined() || state.versions().status() != Versions.Status.LOST
                ? completedFuture(state)
                : StoredVolumes.list(
                                session.context(),
                                session.rosters().roster().settings().volumeBuckets(),
                                AppVolume.idPrefix(app.id()))
                        .thenApply(found -> state.with(Versions.NONE.withVolume(StoredVolumes.latest(found)
                                .map(StoredVolumes.Listed::volume)
                                .orElse(null))));
    }

    private CompletableFuture<Void> copy(SlotApps slot, long catalog) {
        var states = new HashMap<AppId, SavedState>();
        return repaired.read(slot.slot())
                .thenCompose(contents -> Fanout.each(
                        slot.apps().stream()
                                .filter(app -> !app.isBeingCreated())
                                .toList(),
                        1,
                        app -> follow(app, catalog, contents.binding(), contents.stateOf(app.id()))
                                .thenCompose(state -> withoutNeedlessLoss(app, state))
                                .thenAccept(state -> {
                                    if (app.defined() && state.isNone()) {
                                        wereDeleted.add(app.id());
                                    }
                                    states.put(app.id(), asKept(app, state));
                                })))
                .thenRun(() -> {
                    writer.slot(slot.slot(), states);
                    volumes.note(states);
                    progress.update(
                            "Copying state",
                            ++slotsDone,
                            session.rosters().roster().slots());
                });
    }

    /**
     * The app's state, given what its slot had. An app that has moved away looks empty there, so a reader obeys the fence as an edge
     * does, and asks the catalog again.
     */
    private CompletableFuture<SavedState> follow(AppRow app, long catalog, Binding binding, SavedState found) {
        highest = Math.max(highest, binding.generation());
        if (binding.ownersSequence() < reached.getOrDefault(binding.slot(), 0L)) {
            wentBack.add(binding.slot());
        }
        if (!found.isNone() || binding.fenceOf(app.id()) <= catalog) {
            return completedFuture(found);
        }
        return session.catalogs().read(List.of(Range.ofName(app.name()))).thenCompose(later -> {
            AppRow now = later.app(app.name());
            if (now == null
                    || now.isDeleting()
                    || !now.id().equals(app.id())
                    || (now.slot() == app.slot() && Objects.equals(now.move(), app.move()))) {
                return completedFuture(found);
            }
            return repaired.read(now.slot())
                    .thenCompose(
                            there -> follow(now, later.head().version(), there.binding(), there.stateOf(now.id())));
        });
    }
}
