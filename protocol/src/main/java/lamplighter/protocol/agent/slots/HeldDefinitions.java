package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.BindingEdit;
import lamplighter.protocol.state.binding.DefinitionEdit;
import lamplighter.protocol.state.binding.DefinitionEdit.Served;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.roster.Member;
import org.jspecify.annotations.Nullable;

/**
 * The owner's part in its apps' definitions. It hands new versions to the apps, and keeps for the holding's next write what only the
 * box can know: which have served, and how a deploy ended. So no commit of a deployed version is saved before its verdict.
 *
 * <p>The box acts on what is stored together with those edits, so an app's next run is the same whether or not they have been written.
 */
final class HeldDefinitions {
    /** An edit that the bucket may not have yet. */
    private static final class Unwritten {
        final DefinitionEdit edit;

        /** The order whose verdict it is. It counts for as long as that is in the binding. */
        final Order.@Nullable Deploy ends;

        /** One that may be stored already calls for no write of its own. */
        boolean isNews;

        /** A failure counts at once, but is written only together with its {@linkplain #addResult result}. */
        boolean awaitsResult;

        Unwritten(DefinitionEdit edit, Order.@Nullable Deploy ends) {
            this.edit = edit;
            this.ends = ends;
        }
    }

    /** A run that a deploy is about to move. It has made way only once it leaves, so nothing is stored before that write. */
    private record Announced(Order.Define by, Served edit, Constraint from, LocalTick at) {}

    /** A deploy has given its move up by then. */
    private static final Duration LONGEST_MOVE = Order.USUAL_LIMIT.multipliedBy(2);

    private static final Duration PIN_POLL = Duration.ofMillis(20);

    private final OwnershipContext ownership;
    private final Holding holding;
    private final List<Unwritten> unwritten = new ArrayList<>(0);

    /** For each app with a run that is to return, the edit that calls that off. Any thread may read it. */
    private final Map<AppId, Served> returning = new ConcurrentHashMap<>(0);

    private final Map<AppId, Announced> announced = new TreeMap<>();

    private List<Unwritten> beingWritten = List.of();
    private List<AppId> beingMoved = List.of();

    HeldDefinitions(OwnershipContext ownership, Holding holding) {
        this.ownership = ownership;
        this.holding = holding;
    }

    /** The app's state, with the definitions that the next write will leave. */
    CompletableFuture<SavedState> lookUp(AppId app) {
        return ownership.pages().lookUp(holding, app).thenApply(state -> {
            Versions versions = edited(app, state.versions(), unwritten);
            if (versions.returning() == null) {
                returning.remove(app);
            } else {
                returning.put(app, Served.returned(new AppRef(app, state.app()), versions.next()));
            }
            return versions.equals(state.versions()) ? state : state.with(versions);
        });
    }

    void define(Order.Define order, Runnable done) {
        announced.remove(order.app());
        read(order.app(), state -> {
            Versions versions = state.versions();
            noteIfRepeat(new AppRef(order.app(), state.app()), versions);
            HeldApp app = holding.held(order.app());
            if (app == null) {
                done.run();
            } else if (!versions.mayRun()) {
                ownership.apps().restart(app, done);
            } else if (order.movesForDeploy() == null) {
                ownership.apps().redefine(app, versions.next(), done);
            } else if (order.movesForDeploy()) {
                noteRun(app, order, done);
            } else {
                // A run that is still starting must find its slot's class restored.
                ownership.afterRosterRead(() -> noteRun(app, order, done));
            }
        });
    }

    /** The next run is of the current version, even if an older one was to return, or already waits for its turn to start. */
    void restart(HeldApp app, Runnable done) {
        forgetReturn(app);
        read(app.app().id(), state -> {
            if (state.versions().status() == Versions.Status.UNTRIED) {
                ownership.apps().redefine(app, state.versions().current(), () -> {});
            }
            ownership.apps().restart(app, done);
        });
    }

    /** Any thread may call. Its run has ended, and not for a deploy. */
    void ranOut(HeldApp app) {
        ownership.context().scheduler().execute(() -> forgetReturn(app));
    }

    private void forgetReturn(HeldApp app) {
        announced.remove(app.app().id());
        Optional.ofNullable(returning.remove(app.app().id())).ifPresent(this::note);
    }

    private void noteRun(HeldApp app, Order.Define order, Runnable done) {
        Constraint from = constraintOf(holding.slot());
        ownership
                .apps()
                .findRun(
                        app,
                        run -> ownership.context().scheduler().execute(() -> {
                            if (run.isPresent() && Boolean.TRUE.equals(order.movesForDeploy())) {
                                Served edit = Served.madeWay(app.app(), run.get());
                                announced.put(
                                        order.app(),
                                        new Announced(
                                                order,
                                                edit,
                                                from,
                                                ownership.context().now()));
                            } else if (app.wasReady()) {
                                run.ifPresent(version -> note(Served.returned(app.app(), version)));
                            }
                            done.run();
                        }));
    }

    void deploy(Order.Deploy order, Runnable done) {
        announced.remove(order.app().id());
        read(order.app().id(), state -> {
            if (isDecided(order) || !mayGoOn(order)) {
                return;
            }
            Versions.Attempt attempt = state.versions().deploying();
            if (attempt == null) {
                failed(order, DeployFailure.ofBox("the bucket has lost its definition"), done);
                return;
            } else if ((noteIfRepeat(order.app(), state.versions()) || hasUnwrittenRepeat(order.app()))
                    && attempt.rollsBack()) {
                decide(order, Versions.Ending.INTERRUPTED, "its target was the present version over again", null);
                done.run();
                return;
            }
            // An order is placed above the app's fence, so its offset is as good as an edge's.
            HeldApp app = holding.keep(order.app());
            app.raiseTo(Math.max(
                    holding.generation(), order.offset() + holding.binding().claims()));
            Definition tried = attempt.definition();
            Consumer<Optional<DeployFailure>> ended = failure -> failure.ifPresentOrElse(
                    why -> failed(order, why, done),
                    () -> applied(order, tried, state.versions().lastServed(), done));
            ownership
                    .apps()
                    .deploy(
                            app,
                            tried,
                            state.versions()::buildToTry,
                            failure -> ownership.context().scheduler().execute(() -> ended.accept(failure)));
        });
    }

    /** Whether the next write has it. */
    boolean hasVerdict(Order.Deploy order) {
        return unwritten.stream().anyMatch(one -> order.equals(one.ends) && !one.awaitsResult);
    }

    private boolean isDecided(Order.Deploy order) {
        return unwritten.stream().anyMatch(one -> order.equals(one.ends));
    }

    /** Any thread may call. A run that is started on the app's way back to a slot of its own class will be ended again. */
    void cameBack(HeldApp app) {
        if (returning.containsKey(app.app().id())) {
            ownership.context().scheduler().execute(() -> {
                // No read comes between, or this could undo the next deploy's mark.
                Served back = returning.get(app.app().id());
                if (back != null
                        && constraintOf(holding.slot()).equals(back.definition().constraint())) {
                    note(back);
                }
            });
        }
    }

    /** It counts at once: a deploy's verdict may follow, and must not be written without the image's digest. */
    void note(Served edit) {
        AppId app = edit.app().id();
        if (edit.news() == Served.News.MADE_WAY) {
            if (holding.binding().orders().stream()
                    .anyMatch(order -> order instanceof Order.Restart restart
                            && restart.app().equals(app))) {
                return;
            }
            returning.put(app, Served.returned(edit.app(), edit.definition()));
        }
        var noted = new Unwritten(edit, null);
        unwritten.add(noted);
        var checked = ownership.pages().lookUp(holding, app).thenAccept(state -> {
            int index = unwritten.indexOf(noted);
            if (index >= 0) {
                Versions before = edited(app, state.versions(), unwritten.subList(0, index));
                noted.isNews = !edit.applyTo(before).equals(before);
                if (!noted.isNews) {
                    unwritten.remove(index);
                }
            }
        });
        Futures.then(ownership.context().scheduler(), checked.thenApply(_ -> noted.isNews), isNews -> {
            if (isNews) {
                read(app, state -> {
                    if (state.versions().deploying() == null) {
                        noteIfRepeat(edit.app(), state.versions());
                    }
                    holding.proceed();
                });
            }
        });
    }

    /** Apps must wake during a ride, in which nothing can be stored. */
    void awaitPin(AppId app, Runnable done) {
        if (!holding.isOwned()) {
            return;
        }
        if (ownership.isRidingOut()
                || unwritten.stream()
                        .noneMatch(
                                one -> one.ends == null && one.edit.app().id().equals(app))) {
            done.run();
        } else {
            ownership.context().after(PIN_POLL, () -> awaitPin(app, done));
        }
    }

    boolean hasNews() {
        return unwritten.stream().anyMatch(one -> one.isNews);
    }

    /** @param leaving the apps that leave this box with that write */
    BindingEdit addTo(BindingEdit next, Predicate<AppId> leaving) {
        unwritten.removeIf(one -> !counts(one));
        unwritten.stream().filter(one -> !one.awaitsResult).forEach(one -> next.edit(one.edit));
        beingWritten = unwritten.stream().filter(one -> one.ends == null).toList();
        announced.values().removeIf(this::isCalledOff);
        beingMoved = announced.keySet().stream().filter(leaving).toList();
        announced.values().stream()
                .filter(move -> leaving.test(move.by().app()) && changesItsPlace(move))
                .forEach(move -> next.edit(move.edit()));
        return next;
    }

    /** The app has stopped, to leave the slot. Only a new roster surely has the class of the slot that it goes to. */
    void leaves(AppId app, Runnable done) {
        if (announced.containsKey(app)) {
            ownership.afterRosterRead(done);
        } else {
            done.run();
        }
    }

    /** A deploy moves an app only to give it another constraint, so a move that this does not call for is somebody else's. */
    private boolean changesItsPlace(Announced move) {
        Member self = ownership.roster().member(ownership.self().number());
        Constraint now = constraintOf(holding.slot());
        return (!now.equals(move.from()) && self != null && !self.profile().meets(now))
                || holding.binding().orders().stream()
                        .anyMatch(order -> order instanceof Order.Stop(AppId app, long _, Integer to)
                                && app.equals(move.by().app())
                                && (to == null || !constraintOf(to).equals(move.from())));
    }

    private Constraint constraintOf(int slot) {
        return ownership.roster().classOf(slot).constraint();
    }

    /** A holding that is closing begins no orders, though its release carries them out. */
    private boolean isCalledOff(Announced move) {
        AppId app = move.by().app();
        return ownership.context().elapsed(move.at(), LONGEST_MOVE)
                || holding.binding().orders().stream().anyMatch(order -> switch (order) {
                    case Order.Restart restart -> restart.app().equals(app);
                    case Order.Define define ->
                        define.app().equals(app)
                                && !define.request().equals(move.by().request());
                    default -> false;
                });
    }

    /** What was last added need not be again. */
    void written() {
        unwritten.removeAll(beingWritten);
        beingMoved.forEach(announced::remove);
    }

    private Versions edited(AppId app, Versions stored, List<Unwritten> edits) {
        Versions versions = stored;
        for (Unwritten one : edits) {
            if (one.edit.app().id().equals(app) && counts(one)) {
                versions = one.edit.applyTo(versions);
            }
        }
        return versions;
    }

    private boolean counts(Unwritten one) {
        return one.ends == null || holding.binding().orders().contains(one.ends);
    }

    private void applied(Order.Deploy order, Definition tried, @Nullable Definition before, Runnable done) {
        if (decide(order, Versions.Ending.APPLIED, null, null).isPresent() && isRepeat(order.app(), before, tried)) {
            unwritten.add(new Unwritten(Served.repeated(order.app(), tried), null));
        }
        done.run();
    }

    /** A run that was stopped for a move has not failed. The write that lets the app go says that it was interrupted. */
    private void failed(Order.Deploy order, DeployFailure failure, Runnable done) {
        if (mayGoOn(order)) {
            decide(order, Versions.Ending.FAILED, failure.cause(), failure.fault())
                    .ifPresent(verdict -> addResult(verdict, done));
        }
    }

    /**
     * Each reader of a binding applies its edits by the rules of its own release, and those differ on what a failure takes back. So
     * the versions that it leaves are stored too.
     */
    private void addResult(Unwritten verdict, Runnable done) {
        AppRef app = verdict.edit.app();
        verdict.awaitsResult = true;
        var added = ownership.pages().lookUp(holding, app.id()).thenApply(state -> {
            int after = unwritten.indexOf(verdict) + 1;
            if (after > 0 && state.versions().status() == Versions.Status.UNTRIED) {
                Versions result = edited(app.id(), state.versions(), unwritten.subList(0, after));
                unwritten.add(after, new Unwritten(new DefinitionEdit.Replace(app, result), verdict.ends));
            }
            verdict.awaitsResult = false;
            return state;
        });
        Futures.then(ownership.context().scheduler(), added, _ -> done.run());
    }

    /** Empty unless it is the first verdict, which is the one that counts. */
    private Optional<Unwritten> decide(
            Order.Deploy order, Versions.Ending ending, @Nullable String cause, Versions.@Nullable Fault fault) {
        if (isDecided(order)) {
            return Optional.empty();
        }
        unwritten.add(new Unwritten(new DefinitionEdit.EndDeploy(order.app(), ending, cause, fault), order));
        return Optional.of(unwritten.getLast());
    }

    private boolean noteIfRepeat(AppRef app, Versions versions) {
        Definition current = versions.current();
        if (versions.repeated(current.version()).equals(versions) || !isRepeat(app, versions.earlier(), current)) {
            return false;
        }
        unwritten.add(new Unwritten(Served.repeated(app, current), null));
        unwritten.getLast().isNews = true;
        return true;
    }

    private boolean hasUnwrittenRepeat(AppRef app) {
        return unwritten.stream()
                .anyMatch(one -> one.edit instanceof Served served
                        && served.news() == Served.News.REPEATED
                        && served.app().equals(app));
    }

    private boolean isRepeat(AppRef app, @Nullable Definition before, Definition next) {
        return before != null
                && next.mayRepeat(before)
                && (next.keys().equals(before.keys()) || ownership.apps().haveSameSecrets(app.id(), before, next));
    }

    private boolean mayGoOn(Order.Deploy order) {
        List<Order> waiting = holding.binding().orders();
        return holding.isOpen()
                && waiting.contains(order)
                && waiting.stream().noneMatch(other -> other.evicts(order.app().id()));
    }

    private void read(AppId app, Consumer<SavedState> then) {
        Futures.then(ownership.context().scheduler(), lookUp(app), then);
    }
}
