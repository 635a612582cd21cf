package lamplighter.operator.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.operator.ConditionCheck;
import lamplighter.operator.FreshTags;
import lamplighter.operator.LostSlots;
import lamplighter.operator.Meanwhile;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.operator.Slots;
import lamplighter.operator.StoredVolumes;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Branch;
import lamplighter.protocol.state.binding.DefinitionEdit;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * The apps whose state the bucket has lost. Boxes refuse such an app until an operator gives it a state, or accepts that it starts empty.
 *
 * <p>The mark in its slot is what counts. Recoveries and moves also note such slots in {@link LostSlots}.
 */
public final class LostApps {
    public static final String ADVICE =
            "give them their state with 'lamplighter restore DIR --lost-only', or let them start empty with 'lamplighter apps confirm-lost APP...'";

    private final Session session;
    private final HostChanges changes;
    private final Slots slots;
    private final SortedSet<Integer> mendedSlots = new TreeSet<>();

    public LostApps(Session session) {
        this.session = session;
        changes = new HostChanges(session.context());
        slots = session.slots();
    }

    /** Those in the slots that are noted, and those there that still wait for a definition, in order of name. */
    public static CompletableFuture<SortedMap<AppRow, SavedState>> refused(Session session) {
        return LostSlots.read(session.context()).thenCompose(noted -> refusedIn(session, noted, _ -> {}));
    }

    /** Those whose loss nobody has accepted yet. */
    public static List<AppRow> lostAmong(SortedMap<AppRow, SavedState> refused) {
        return List.copyOf(Maps.filterValues(refused, SavedState::hasLoss).keySet());
    }

    /** Reads every slot, since a page can be lost with no recovery to note it. Fails if one that has apps has no binding. */
    public static CompletableFuture<List<AppRow>> search(Session session) {
        return session.roster()
                .thenCompose(roster -> refusedIn(
                        session,
                        new TreeSet<>(IntStream.range(0, roster.slots()).boxed().toList()),
                        slot -> {
                            throw OperatorException.damage(Slots.damageTo(slot));
                        }))
                .thenApply(LostApps::lostAmong);
    }

    private static CompletableFuture<SortedMap<AppRow, SavedState>> refusedIn(
            Session session, Set<Integer> slots, Consumer<Integer> missing) {
        SortedMap<AppRow, SavedState> refused = new TreeMap<>(Row.BY_KEY);
        if (slots.isEmpty()) {
            return completedFuture(refused);
        }
        BiConsumer<AppRow, SavedState> note = (app, state) -> {
            if (state.hasLoss() || (state.awaitsOperator() && !app.isBeingCreated())) {
                refused.put(app, state);
            }
        };
        return session.catalogs()
                .read(slots.stream().map(Range::ofSlot).toList())
                .thenCompose(catalog -> Fanout.each(
                        SlotApps.of(catalog, slots::contains),
                        SlotContents.SLOTS_AT_ONCE,
                        slot -> session.slots()
                                .find(slot.slot())
                                .thenCompose(stored -> stored.isEmpty()
                                        ? Futures.done().thenRun(() -> missing.accept(slot.slot()))
                                        : SlotContents.current(
                                                        session, stored.get().binding())
                                                .thenAccept(contents -> slot.apps()
                                                        .forEach(
                                                                app -> note.accept(app, contents.stateOf(app.id())))))))
                .thenApply(_ -> refused);
    }

    /**
     * Lets these apps start empty, if their state is lost. Completes with the names of those whose state was.
     *
     * @param names null for all that {@link #search} finds
     */
    public static CompletableFuture<List<String>> confirm(Context context, @Nullable List<String> names) {
        return Session.once(context, session -> {
            var lost = new LostApps(session);
            var confirmed = new TreeSet<String>();
            return (names == null ? search(session) : named(session, names))
                    .thenApply(apps -> {
                        Meanwhile.checkAwaited(context.sender());
                        Meanwhile.checkNotRecovered(
                                context.sender(),
                                session.rosters().roster().floor(),
                                session.rosters().storeClock());
                        apps.forEach(app ->
                                ConditionCheck.requireSameApp(context.sender().conditions(), app.name(), app));
                        return apps;
                    })
                    .thenCompose(apps -> session.each(
                            apps,
                            app -> lost.give(app.ref(), SavedState.NONE)
                                    .thenApply(wasLost -> wasLost && confirmed.add(app.name()))))
                    .thenCompose(_ -> lost.tidy())
                    .thenApply(_ -> List.copyOf(confirmed));
        });
    }

    /**
     * Gives the app that state if its own is lost, and that definition if its own is. Completes with whether either was. An app that may
     * have had a definition, and is given none, does not run until an operator defines it.
     */
    public CompletableFuture<Boolean> give(AppRef ref, SavedState state) {
        return session.catalog(List.of(Range.ofName(ref.name()))).thenCompose(catalog -> {
            AppRow app = catalog.app(ref.name());
            if (app == null || app.isDeleting() || !app.id().equals(ref.id())) {
                return completedFuture(false);
            } else if (app.isUnsettled()) {
                return changes.settle(List.of(app)).thenCompose(_ -> give(ref, state));
            }
            mendedSlots.add(app.slot());
            return whileLost(app, changes.orders()::stateOf).thenCompose(binding -> {
                if (binding.isEmpty()) {
                    return giveDefinitions(app, catalog.head().version(), state);
                }
                // It is placed only if it is still due, so a late one cannot replace a newer commit.
                var adopt = new Order.Adopt(app.id(), binding.get().fenceOf(app.id()), state.alone());
                return changes.orders()
                        .give(
                                app.slot(),
                                adopt,
                                Order.USUAL_LIMIT,
                                () -> whileLost(app, slots::stateOf)
                                        .thenCombine(
                                                changes.orders().isIn(ref, app.slot()),
                                                (lost, isHere) -> isHere && lost.isPresent()))
                        .thenCompose(_ -> give(ref, state)) // A move may have taken the mark along first.
                        .thenApply(_ -> true);
            });
        });
    }

    private CompletableFuture<Boolean> giveDefinitions(AppRow app, long readAt, SavedState given) {
        // The record of its volume was lost with them, but the volume was not. Its box's image gives even an app with
        // none a volume.
        Roster roster = session.rosters().roster();
        Versions versions = app.defined() || given.isDefined()
                ? FreshTags.give(given.isDefined() ? given.versions() : Versions.AWAITED, roster.format(), session)
                : Versions.NONE;
        AppVolume recorded = versions.volume();
        // A volume in a bucket that is not this cluster's is another fleet's.
        AppVolume usable = recorded != null
                        && recorded.bucket() != null
                        && !roster.settings().volumeBuckets().contains(recorded.bucket())
                ? new AppVolume(recorded.id(), null, recorded.mark())
                : recorded;
        return StoredVolumes.takeBackLatest(session.context(), roster, app.id())
                .thenCompose(found -> giveDefinitions(
                        app,
                        readAt,
                        given,
                        versions.withVolume(found.filter(
                                        stored -> usable == null || !stored.id().equals(usable.id()))
                                .orElse(usable))));
    }

    private CompletableFuture<Boolean> giveDefinitions(AppRow app, long readAt, SavedState given, Versions versions) {
        boolean[] isLost = {false};
        return changes.orders()
                .giveWith(
                        app,
                        readAt,
                        new Order.Define(app.id(), session.context().uniqueId()),
                        Order.USUAL_LIMIT,
                        (binding, state, catalog) -> {
                            isLost[0] = state.versions().status() == Versions.Status.LOST;
                            return Optional.of(List.<DefinitionEdit>of(new DefinitionEdit.Replace(app.ref(), versions)))
                                    .filter(_ -> isLost[0] && binding.fenceOf(app.id()) <= catalog);
                        })
                .thenCompose(_ -> isLost[0] ? give(app.ref(), given).thenApply(_ -> true) : completedFuture(false));
    }

    /** Writes off the lost pages that no app needs any more, and forgets the slots that have no refused app left. */
    public CompletableFuture<?> tidy() {
        return Fanout.each(mendedSlots, 1, this::writeOffPages)
                .thenCompose(_ -> LostSlots.note(session.context(), mendedSlots))
                .thenCompose(_ -> LostSlots.prune(
                        session.context(),
                        noted -> refusedIn(session, noted, _ -> {})
                                .thenApply(apps -> apps.keySet().stream()
                                        .flatMapToInt(AppRow::slots)
                                        .boxed()
                                        .collect(toSet()))));
    }

    /** Whether the app stays refused until an operator defines it. */
    public CompletableFuture<Boolean> awaitsDefinition(AppRef ref) {
        return session.catalog(List.of(Range.ofName(ref.name()))).thenCompose(catalog -> {
            AppRow app = catalog.app(ref.name());
            return app == null
                    ? completedFuture(false)
                    : slots.read(app.slot())
                            .thenCompose(stored -> slots.stateOf(ref.id(), stored.binding()))
                            .thenApply(state -> !state.versions().mayRun());
        });
    }

    /** A page has only apps that the catalog knew before it was missed. One that is moving in is listed in the slot that it leaves. */
    private CompletableFuture<Void> writeOffPages(int slot) {
        return slots.read(slot)
                .thenCompose(stored -> SlotContents.current(session, stored.binding()))
                .thenCompose(contents -> contents.isWhole()
                        ? Futures.done()
                        : session.catalogs()
                                .read(List.of(Range.NAMES, Range.ofSlot(slot)))
                                .thenCompose(catalog -> {
                                    boolean isNeeded = Stream.concat(
                                                    catalog.rowsOfSlots(Set.of(slot)).stream(),
                                                    catalog.unsettled().stream())
                                            .anyMatch(row -> row instanceof AppRow app
                                                    && !app.isDeleting()
                                                    && app.slots().anyMatch(other -> other == slot)
                                                    && contents.stateOf(app.id())
                                                            .hasLoss());
                                    return Fanout.each(
                                            isNeeded ? List.of() : contents.lostPages(),
                                            1,
                                            page -> writeOff(
                                                    slot, page, catalog.head().version()));
                                }));
    }

    /** Not after a recovery, which may have come with a bucket that has the page again. */
    private CompletableFuture<?> writeOff(int slot, Branch page, long catalog) {
        return changes.orders()
                .give(
                        slot,
                        new Order.WriteOff(page),
                        Order.USUAL_LIMIT,
                        () -> session.catalogs()
                                .head()
                                .thenApply(now -> now.head().recovered() <= catalog));
    }

    private static CompletableFuture<List<AppRow>> named(Session session, List<String> names) {
        return session.catalog(Range.ofNames(names.stream()))
                .thenApply(catalog -> names.stream()
                        .distinct()
                        .map(name -> Optional.ofNullable(catalog.app(name))
                                .orElseThrow(() -> OperatorException.notFound("there is no app " + name
                                        + "; 'lamplighter status' names those whose state is lost")))
                        .toList());
    }

    /** The app's binding, if its state there is lost. */
    private CompletableFuture<Optional<Binding>> whileLost(
            AppRow app, BiFunction<AppId, Binding, CompletableFuture<SavedState>> stateOf) {
        return slots.read(app.slot())
                .thenCompose(stored -> stateOf.apply(app.id(), stored.binding())
                        .thenApply(state -> Optional.of(stored.binding()).filter(_ -> state.lost())));
    }
}
