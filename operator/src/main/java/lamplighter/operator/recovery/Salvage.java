package lamplighter.operator.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Fences;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.CatalogHead;
import org.jspecify.annotations.Nullable;

/**
 * Restarts a fleet with what is left in its bucket. The catalog and the slots may be from different times, so they are matched by
 * the apps' ids. An app is put where its state is, and state that has no app gets one. An app that has no state, and may have
 * had some, is marked as lost, so that it never starts empty by itself.
 *
 * <p>No state is copied, and the copy that is chosen is never dropped. So an interrupted salvage leaves the next the same choice. A
 * stalled move may still go on, until both its slots are written. So of its two copies we keep the one that it would keep.
 */
final class Salvage {
    private static final int MOST_NAMED = 20;

    private static final String APPS_FORGOTTEN =
            "some apps may have been lost with both their hostnames and their state, so they cannot be named: restore a backup, or"
                    + " import with --start-empty to accept that";

    /**
     * An app's state, or the mark of its loss, in one slot.
     *
     * @param left the version at which a move stopped the app here, if one has
     */
    private record Copy(
            int slot,
            String name,
            boolean isLost,
            long fence,
            @Nullable Long left,
            Definitions definitions) {
        static Copy lost(AppRow app) {
            return new Copy(app.slot(), app.name(), true, 0, null, Definitions.NONE);
        }

        /** The last version of the catalog at which it is known to have been the app's only copy, or its newer one. */
        long currentAt() {
            return left == null ? fence : left - 1;
        }
    }

    private enum Definitions {
        NONE,
        AWAITED,
        KEPT,
        LOST;

        static Definitions of(SavedState state) {
            return switch (state.versions().status()) {
                case LOST -> LOST;
                case AWAITED, RESTORING -> AWAITED;
                case UNTRIED, SERVED -> state.isDefined() ? KEPT : NONE;
            };
        }
    }

    private final Session session;
    private final Progress progress;
    private final Rebuild rebuild;
    private final SettledRows rows = new SettledRows();
    private final SortedMap<AppId, List<Copy>> copies = new TreeMap<>();
    private final Set<AppId> inDoubt = new HashSet<>();
    /** By slot that lacks a page: the apps that have state in it. */
    private final SortedMap<Integer, List<AppId>> lackingPages = new TreeMap<>();

    private final Map<Integer, Map<AppId, SavedState>> changes = new HashMap<>();
    private final Map<Integer, Map<AppRef, Versions>> definitions = new HashMap<>();

    /** With their slots. They have lost no definition, but may have lost the record of a volume. */
    private final Map<AppId, Integer> undefinedWithNoRecord = new HashMap<>();

    private final List<String> revived = new ArrayList<>();
    private final List<String> setBack = new ArrayList<>();

    Salvage(Session session, Progress progress, Rebuild rebuild) {
        this.session = session;
        this.progress = progress;
        this.rebuild = rebuild;
    }

    CompletableFuture<Void> run() {
        DamagedCatalog catalog = rebuild.catalog();
        return catalog.saveCopy()
                .thenCompose(_ -> catalog.readRows(rows, progress))
                .thenCompose(_ -> {
                    Map<Integer, List<AppRow>> bySlot = rows.apps().stream().collect(groupingBy(AppRow::slot));
                    return rebuild.eachSlot(
                            slotsInUse(), "Checking state", slot -> check(slot, bySlot.getOrDefault(slot, List.of())));
                })
                .thenCompose(_ -> {
                    List.copyOf(rows.apps()).forEach(this::settle);
                    copies.forEach(this::settleUnlisted);
                    return UnrecordedVolumes.takeBack(session, undefinedWithNoRecord.keySet());
                })
                .thenCompose(volumes -> {
                    volumes.forEach((id, volume) -> {
                        AppRow app = requireNonNull(rows.app(id));
                        redefine(requireNonNull(undefinedWithNoRecord.get(id)), app, Versions.NONE.withVolume(volume));
                    });
                    return rebuild.losses().add(losses());
                })
                // A missing binding is made last. Should a stalled move drop its other copy meanwhile, that loss still
                // shows.
                .thenCompose(_ -> writeSlots(true))
                .thenCompose(_ -> writeSlots(false))
                .thenCompose(_ -> rebuild.losses().includes(APPS_FORGOTTEN))
                .thenCompose(lacksApps -> rebuild.writeCatalog(
                        rows,
                        catalog.head()
                                .map(CatalogHead::slotLimit)
                                .orElse(Math.max(slotsInUse(), CatalogHead.DEFAULT_SLOTS)),
                        catalog.head().filter(CatalogHead::splitting).isPresent(),
                        catalog.head().map(CatalogHead::apps).orElse(0L),
                        // A whole catalog may be an old disk's, which looks like any other.
                        lacksApps
                                || catalog.isWhole()
                                || catalog.head()
                                        .filter(CatalogHead::mayLackApps)
                                        .isPresent()));
    }

    private CompletableFuture<Void> writeSlots(boolean readable) {
        return rebuild.eachSlot(
                slotsInUse(),
                readable ? "Writing slots" : "Replacing lost slots",
                slot -> rebuild.isReadable(slot) == readable,
                this::write);
    }

    private int slotsInUse() {
        return rows.apps().stream()
                .mapToInt(app -> app.slot() + 1)
                .reduce(session.rosters().roster().slots(), Math::max);
    }

    private CompletableFuture<Void> check(int slot, List<AppRow> listed) {
        Binding binding = rebuild.found(slot);
        if (binding == null) {
            listed.forEach(app -> note(app.id(), Copy.lost(app)));
            return Futures.done();
        }
        return SlotContents.of(session.context(), binding).thenAccept(contents -> {
            SortedMap<AppId, SavedState> states = contents.readable();
            if (!contents.isWhole()) {
                lackingPages.put(slot, List.copyOf(states.keySet()));
                listed.stream()
                        .filter(app -> contents.stateOf(app.id()).lost())
                        .forEach(app -> states.put(app.id(), contents.stateOf(app.id())));
            }
            states.forEach((app, state) -> note(
                    app,
                    new Copy(
                            slot,
                            state.app(),
                            state.lost(),
                            binding.fenceOf(app),
                            binding.fences().left().get(app),
                            Definitions.of(state))));
            listed.stream().filter(app -> isOutOfStep(app, binding)).forEach(app -> inDoubt.add(app.id()));
        });
    }

    private void note(AppId app, Copy copy) {
        copies.computeIfAbsent(app, _ -> new ArrayList<>(1)).add(copy);
    }

    /**
     * Whether the binding is from before the app arrived in it, or from after a change to the app that the catalog lacks, which may have
     * dropped its state. The fence of an interrupted recovery is no such change: that recovery has marked what it doubted.
     */
    private boolean isOutOfStep(AppRow app, Binding binding) {
        long fence = binding.fenceOf(app.id());
        AppRow.Move move = app.move();
        return (move != null && app.status() != AppRow.Status.MOVING && fence < move.began())
                || (fence > rebuild.catalog().head().orElseThrow().version() && !Rebuild.isRestarted(binding));
    }

    private void settle(AppRow app) {
        List<Copy> found = copies.getOrDefault(app.id(), List.of());
        Optional<Copy> listed = found.stream()
                .filter(copy -> hasArrived(copy, app))
                .findAny()
                .or(() ->
                        found.stream().filter(copy -> copy.slot() == app.slot()).findAny());
        Copy chosen = latest(found)
                .filter(copy -> hasMovedOnTo(copy, app, listed.map(Copy::fence).orElse(0L)))
                .or(() -> listed)
                .or(() -> latest(found))
                .orElse(inDoubt.contains(app.id()) || (app.defined() && !app.isBeingCreated()) ? Copy.lost(app) : null);
        if (mayHaveRunInALostSlot(app) && (chosen == null || chosen.slot() == app.slot())) {
            setBack.add(app.name());
        }
        if (chosen != null) {
            keep(app, chosen, found);
        } else if (app.isBeingCreated()) {
            change(app.slot(), app.id(), SavedState.NONE.named(app.name()).with(Versions.AWAITED));
        }
    }

    private boolean mayHaveRunInALostSlot(AppRow app) {
        if (app.status() != AppRow.Status.MOVING || !rebuild.catalog().isFromCopy()) {
            return false;
        }
        int to = requireNonNull(app.move()).other();
        return !rebuild.isReadable(to) || lackingPages.containsKey(to);
    }

    /** Whether the app's move has made that copy. The catalog's next version, which may be lost or on its way, lets the app commit there. */
    private static boolean hasArrived(Copy copy, AppRow app) {
        AppRow.Move move = app.move();
        return app.status() == AppRow.Status.MOVING
                && copy.slot() == requireNonNull(move).other()
                && !copy.isLost()
                && copy.fence() >= move.began();
    }

    /**
     * Whether the copy came by a move that the catalog has lost. In the slot that the app was leaving, only its own fence shows that: the
     * whole slot's may have risen over a copy that is yet to be dropped.
     */
    private boolean hasMovedOnTo(Copy copy, AppRow app, long listedFence) {
        if (copy.isLost()) {
            return false;
        }
        boolean wasLeaving = app.status() == AppRow.Status.MOVING
                ? app.slot() == copy.slot()
                : app.status() == AppRow.Status.MOVED
                        && requireNonNull(app.move()).other() == copy.slot();
        long arrived = wasLeaving
                ? requireNonNull(rebuild.found(copy.slot())).fences().apps().getOrDefault(app.id(), 0L)
                : copy.fence();
        return arrived
                > Math.max(listedFence, rebuild.catalog().head().orElseThrow().version());
    }

    private void settleUnlisted(AppId id, List<Copy> found) {
        AppRow deleted = rows.gone(id);
        if (deleted != null
                && rebuild.catalog().isWhole()
                && found.stream().noneMatch(copy -> mayFollow(deleted, copy))) {
            found.forEach(copy -> change(copy.slot(), id, SavedState.DROPPED));
        } else if (rows.app(id) == null) {
            Copy chosen = latest(found).orElseThrow();
            AppRow app =
                    rows.revive(id, chosen.name(), chosen.slot()).withDefined(chosen.definitions() != Definitions.NONE);
            revived.add(app.name());
            keep(app, chosen, found);
        }
    }

    /** Whether the copy may be of a later restore or import under the same id, which this catalog has lost. A deletion leaves a fence in its slot. */
    private boolean mayFollow(AppRow deleted, Copy copy) {
        CatalogHead head = rebuild.catalog().head().orElseThrow();
        if (copy.isLost()) {
            return false;
        } else if (deleted.isGone()) {
            return copy.slot() != deleted.slot() || copy.fence() > head.recovered();
        }
        // The deletion was under way. It is finished only in its own slots, and only if they show nothing that came
        // after it.
        Fences fences = requireNonNull(rebuild.found(copy.slot())).fences();
        boolean isItsSlot = copy.slot() == deleted.slot()
                || (deleted.move() != null && copy.slot() == deleted.move().other());
        return !isItsSlot
                || fences.highest() > head.version()
                || fences.show(new Order.Drop(deleted.id(), deleted.version()));
    }

    private static Optional<Copy> latest(List<Copy> found) {
        return found.stream()
                .max(Comparator.comparing((Copy copy) -> !copy.isLost()).thenComparingLong(Copy::currentAt));
    }

    private void keep(AppRow app, Copy chosen, List<Copy> found) {
        boolean hasDefinitions =
                chosen.definitions() == Definitions.KEPT || chosen.definitions() == Definitions.AWAITED;
        // A missing page does not say which of its apps were defined. The catalog does, if it has the app.
        boolean lostDefinitions = !hasDefinitions && app.defined();
        rows.place(app, chosen.slot(), hasDefinitions || lostDefinitions, chosen.definitions() == Definitions.AWAITED);
        found.stream()
                .filter(copy -> !copy.equals(chosen))
                .forEach(copy -> change(copy.slot(), app.id(), SavedState.DROPPED));
        if (chosen.isLost()) {
            change(chosen.slot(), app.id(), SavedState.lostBy(app.name()));
        }
        if (lostDefinitions || chosen.definitions() == Definitions.LOST) {
            redefine(chosen.slot(), app, lostDefinitions ? Versions.LOST : Versions.NONE);
        }
        if (!hasDefinitions && !lostDefinitions && (chosen.isLost() || chosen.definitions() == Definitions.LOST)) {
            undefinedWithNoRecord.put(app.id(), chosen.slot());
        }
        if (chosen.isLost() || lostDefinitions) {
            rebuild.noteLost(app.name(), chosen.slot());
        } else if (chosen.definitions() == Definitions.AWAITED) {
            rebuild.noteRefused(chosen.slot());
        }
    }

    private void redefine(int slot, AppRow app, Versions versions) {
        definitions.computeIfAbsent(slot, _ -> new HashMap<>()).put(app.ref(), versions);
    }

    private void change(int slot, AppId app, SavedState state) {
        changes.computeIfAbsent(slot, _ -> new HashMap<>()).put(app, state);
    }

    /** A tree that lacks a page is built anew, or every app to come whose id fell in that page would be lost too. */
    private CompletableFuture<?> write(int slot) {
        Map<AppId, SavedState> changed = changes.getOrDefault(slot, Map.of());
        Map<AppRef, Versions> redefined = definitions.getOrDefault(slot, Map.of());
        if (!lackingPages.containsKey(slot)) {
            return rebuild.amend(slot, changed, redefined);
        }
        return SlotContents.of(session.context(), requireNonNull(rebuild.found(slot)))
                .thenCompose(contents -> {
                    var states = new HashMap<AppId, SavedState>();
                    requireNonNull(lackingPages.get(slot)).forEach(app -> states.put(app, contents.stateOf(app)));
                    changed.forEach((app, state) -> states.merge(
                            app, state, (old, _) -> state.definitions() == null ? state.with(old.versions()) : state));
                    redefined.forEach(
                            (app, versions) -> states.computeIfPresent(app.id(), (_, state) -> state.with(versions)));
                    return rebuild.replace(slot, states);
                });
    }

    private List<String> losses() {
        var losses = new ArrayList<>(rebuild.catalog().losses());
        int[] missing = IntStream.range(0, slotsInUse())
                .filter(slot -> !rebuild.isReadable(slot))
                .toArray();
        if (missing.length > 0) {
            losses.add("%d slots were missing or corrupt, starting with %s: their apps have lost their committed state"
                    .formatted(missing.length, Binding.key(missing[0])));
        }
        if (!lackingPages.isEmpty()) {
            losses.add("%d slots had lost pages of state, starting with %s"
                    .formatted(lackingPages.size(), Binding.key(lackingPages.firstKey())));
        }
        if (!rebuild.catalog().isWhole() && (slotsInUse() == 0 || missing.length > 0 || !lackingPages.isEmpty())) {
            losses.add(APPS_FORGOTTEN);
        }
        if (!revived.isEmpty()) {
            losses.add(
                    "%d apps had state and were not in the catalog, and are back with no hostname: %s. Import their hostnames, or delete them"
                            .formatted(revived.size(), some(revived)));
        }
        if (!setBack.isEmpty()) {
            losses.add("%d apps were moving to a slot that has lost state, and lack whatever they committed there: %s"
                    .formatted(setBack.size(), some(setBack)));
        }
        return losses;
    }

    private static String some(List<String> names) {
        return String.join(", ", names.stream().sorted().limit(MOST_NAMED).toList())
                + (names.size() > MOST_NAMED ? ", ..." : "");
    }
}
