package lamplighter.protocol.agent.slots;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Symptoms;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.app.VolumeKeys;
import lamplighter.protocol.state.binding.BindingEdit;
import lamplighter.protocol.state.binding.DefinitionEdit;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * The owner's part in its apps' definitions. It completes the versions that operators ask for, hands them to the apps, and keeps for the
 * holding's next write what only the box can know: what a tag names, which versions have served or failed, and how a deploy ended. So no
 * commit of a deployed version is saved before its verdict.
 *
 * <p>How a run has fared counts at once, so an app's next run is the same whether or not that has been written. A digest that no run has
 * tried counts only once it is stored, or an heir could run another build as the same version.
 */
final class HeldDefinitions {
    /** An edit that the bucket may not have yet. */
    private static final class Unwritten {
        final DefinitionEdit edit;

        /** The order whose verdict it is. It holds for as long as that is in the binding. */
        final Order.@Nullable Deploy ends;

        /** One that may be stored already calls for no write of its own. */
        boolean isNews;

        Unwritten(DefinitionEdit edit, Order.@Nullable Deploy ends) {
            this.edit = edit;
            this.ends = ends;
        }

        boolean countsAtOnce() {
            return !(edit instanceof DefinitionEdit.Pinned
                    || edit instanceof DefinitionEdit.SetNext
                    || edit instanceof DefinitionEdit.VolumeMade
                    || edit instanceof DefinitionEdit.VolumeSaved);
        }
    }

    private static final Duration PIN_POLL = Duration.ofMillis(20);

    private static final Duration FETCH_POLL = Duration.ofSeconds(1);

    /** Of the image of a version that is to be set. It is completed on the protocol thread. */
    private record Fetch(long version, CompletableFuture<Void> ended) {}

    private final OwnershipContext ownership;
    private final Holding holding;
    private final List<Unwritten> unwritten = new ArrayList<>(0);

    private List<Unwritten> beingWritten = List.of();

    /** A version on trial may get more folders once its image is at hand. */
    private final Map<Order.Deploy, Definition> onTrial = new HashMap<>();

    private final Map<Order.Deploy, Fetch> fetching = new HashMap<>();

    HeldDefinitions(OwnershipContext ownership, Holding holding) {
        this.ownership = ownership;
        this.holding = holding;
    }

    /** The app's state, with what has become of its versions here. */
    CompletableFuture<SavedState> lookUp(AppId app) {
        return ownership.pages().lookUp(holding, app).thenApply(state -> {
            Versions versions = edited(app, state.versions(), unwritten);
            return versions.equals(state.versions()) ? state : state.with(versions);
        });
    }

    void define(Order.Define order, Runnable done) {
        read(order.app(), state -> {
            Versions versions = state.versions();
            HeldApp app = holding.held(order.app());
            if (order.overtakes() > 0) {
                overtake(order, done);
                return;
            } else if (app == null) {
                done.run();
                return;
            }
            app.noteSuspension(state);
            if (versions.isSuspended()) {
                ownership
                        .apps()
                        .suspend(
                                app,
                                () -> onProtocolThread(() -> {
                                    holding.startFailures().left(order.app());
                                    done.run();
                                }));
            } else if (versions.mayRun()) {
                ownership.apps().redefine(app, NextRun.of(versions), done);
            } else {
                ownership.apps().endRun(app, done);
            }
        });
    }

    /** A set is stored without its image, since the next change builds on it. A deploy whose job is long fails. */
    private void overtake(Order.Define order, Runnable done) {
        Map.copyOf(fetching).forEach((set, fetch) -> {
            if (set.app().id().equals(order.app()) && fetch.version() == order.overtakes()) {
                fetch.ended().complete(null);
            }
        });
        HeldApp app = holding.held(order.app());
        Definition job = app == null ? null : app.workingTrial();
        if (app != null && job != null && job.version() == order.overtakes()) {
            ownership.apps().restart(app, done);
        } else {
            done.run();
        }
    }

    void deploy(Order.Deploy order, Runnable done) {
        read(order.app().id(), state -> {
            Versions.Attempt asked = state.versions().deploying();
            if (!mayGoOn(order)) {
                return;
            } else if (asked == null) {
                fail(order, "the bucket has lost its definition", done);
                return;
            } else if (order.mayMove() && mustLeaveFor(asked.definition().constraint())) {
                move(order, asked.definition(), done);
                return;
            }
            Optional<Definition> inherited = Optional.ofNullable(
                            holding.held(order.app().id()))
                    .map(HeldApp::inheritedTrial)
                    .filter(trial -> trial.version() == asked.definition().version());
            if (inherited.isPresent()) {
                carryOut(order, asked.with(inherited.get()), done);
                return;
            }
            Definition draft = withKnownSecrets(
                    order.app(), asked.definition(), state.versions().current());
            boolean mayGetFolders = draft.takesFoldersFromImage()
                    && !asked.rollsBack()
                    && !(asked.onlySets() && draft.isIncomplete()) // Its first start reads them.
                    && ownership.apps().keepsVolumes();
            if (!draft.lacksDigest() && !mayGetFolders) {
                carryOut(order, asked.with(draft), done);
                return;
            }
            ownership
                    .apps()
                    .lookUpImage(
                            order.app(),
                            draft,
                            answer -> onProtocolThread(() -> {
                                switch (answer) {
                                    case ImageLookup.Found found ->
                                        found.objectionTo(draft)
                                                .ifPresentOrElse(
                                                        why -> fail(order, why, done),
                                                        () -> carryOut(
                                                                order, asked.with(completed(draft, found)), done));
                                    case ImageLookup.Missing(String why) -> fail(order, why, done);
                                }
                            }));
        });
    }

    private Definition completed(Definition draft, ImageLookup.Found found) {
        Definition next = found.complete(draft);
        return found.hasNestedFolders() ? next.withFoldersUnread() : next;
    }

    /** With no box to go to, the deploy fails here, and says what this box lacks. */
    private boolean mustLeaveFor(Constraint constraint) {
        Roster roster = ownership.roster();
        Member self = roster.member(ownership.self().number());
        return self != null && !self.profile().meets(constraint) && roster.hasBoxFor(constraint);
    }

    private void move(Order.Deploy order, Definition version, Runnable done) {
        var _ = ownership
                .mover()
                .moveToDeploy(order, version)
                .whenComplete((_, failure) -> onProtocolThread(() -> {
                    if (failure != null) {
                        fail(order, String.valueOf(Futures.cause(failure).getMessage()), done);
                    }
                }));
    }

    /** A secret is never sealed alike twice, and only a box can open it. Without this, a repeat would become its own rollback's target. */
    private Definition withKnownSecrets(AppRef app, Definition draft, Definition current) {
        return !draft.sealedSecrets().isEmpty()
                        && draft.sealedSecrets()
                                .keySet()
                                .equals(current.sealedSecrets().keySet())
                        && ownership.apps().haveSameSecrets(app.id(), current, draft)
                ? draft.withSecretsOf(current)
                : draft;
    }

    private void carryOut(Order.Deploy order, Versions.Attempt attempt, Runnable done) {
        List<String> folders = attempt.definition().folders();
        if (!mayGoOn(order)) {
            return;
        } else if (!folders.isEmpty() && ownership.roster().format() < Format.V4) {
            ownership.afterRosterRead(
                    () -> { // The format may only just have been raised.
                        if (ownership.roster().format() >= Format.V4) {
                            carryOut(order, attempt, done);
                        } else {
                            fail(order, VolumeKeys.needsFormat4(folders), done);
                        }
                    });
            return;
        } else if (!folders.isEmpty() && !ownership.apps().keepsVolumes()) {
            fail(order, VolumeKeys.needsContainers(ownership.self().box()), done);
            return;
        } else if (attempt.onlySets()) {
            setOnceFetched(order, attempt, done);
            return;
        }
        // An order is placed above the app's fence, so its offset is as good as an edge's.
        HeldApp app = holding.keep(order.app());
        app.raiseTo(Math.max(
                holding.generation(), order.offset() + holding.binding().claims()));
        Definition tried = attempt.definition();
        Consumer<Optional<DeployFailure>> ended = failure -> {
            Definition ran = requireNonNullElse(onTrial.remove(order), tried);
            if (failure.isEmpty()) {
                decide(
                        order,
                        done,
                        new DefinitionEdit.BeginDeploy(order.app(), attempt.with(ran)),
                        new DefinitionEdit.EndDeploy(order.app(), Versions.Ending.APPLIED, null));
                return;
            } else if (failure.get().fault() == DeployFailure.Fault.VERSION && mayGoOn(order)) {
                failed(order.app(), tried, failure.get().cause()); // It may have been the first try of what was set.
            }
            fail(order, failure.get().cause(), done);
        };
        onTrial.put(order, tried);
        ownership.apps().deploy(app, tried, failure -> onProtocolThread(() -> ended.accept(failure)));
    }

    /** Until the version is stored, a wake is of the last one, so no visitor waits for the fetch. */
    private void setOnceFetched(Order.Deploy order, Versions.Attempt attempt, Runnable done) {
        Definition next = attempt.definition();
        var fetched = new CompletableFuture<Void>();
        var fetch = new Fetch(next.version(), fetched);
        fetching.put(order, fetch);
        var _ = fetched.thenRun(() -> {
            if (fetching.remove(order, fetch) && mayGoOn(order)) {
                decide(order, done, new DefinitionEdit.SetNext(order.app(), attempt));
            }
        });
        read(order.app().id(), state -> {
            Versions versions = state.versions();
            Definition last = versions.next();
            if (!versions.mayRun()
                    || versions.isSuspended()
                    || next.digest() == null
                    || next.digest().equals(last.digest())) {
                fetched.complete(null);
                return;
            }
            ownership
                    .apps()
                    .fetchAhead(
                            order.app(),
                            last,
                            next,
                            () -> !fetched.isDone(),
                            () -> onProtocolThread(() -> fetched.complete(null)));
            callOffOnceUnordered(order, fetched);
        });
    }

    private void callOffOnceUnordered(Order.Deploy order, CompletableFuture<Void> fetched) {
        if (!mayGoOn(order)) {
            fetched.complete(null);
        } else if (!fetched.isDone()) {
            ownership.context().after(FETCH_POLL, () -> callOffOnceUnordered(order, fetched));
        }
    }

    /** A run that was stopped for a move has not failed. The write that lets the app go says that it was interrupted. */
    private void fail(Order.Deploy order, String cause, Runnable done) {
        if (mayGoOn(order)) {
            decide(order, done, new DefinitionEdit.EndDeploy(order.app(), Versions.Ending.FAILED, cause));
        }
    }

    /** The first verdict is the one that counts. */
    private void decide(Order.Deploy order, Runnable done, DefinitionEdit... verdict) {
        if (!hasVerdict(order)) {
            for (DefinitionEdit edit : verdict) {
                unwritten.add(new Unwritten(edit, order));
            }
        }
        done.run();
    }

    /** Whether that order is a deploy which waits only for the end of a long job, or a set that waits for its image. */
    boolean mayTakeLong(Order order) {
        HeldApp app =
                order instanceof Order.Deploy deploy ? holding.held(deploy.app().id()) : null;
        return (app != null && app.workingTrial() != null)
                || (order instanceof Order.Deploy set && fetching.containsKey(set));
    }

    /** Whether the next write has it. */
    boolean hasVerdict(Order.Deploy order) {
        return unwritten.stream().anyMatch(one -> order.equals(one.ends));
    }

    /** As {@link AppTenure#awaitVerdict}. */
    void awaitVerdict(HeldApp app, Runnable stored) {
        boolean isUnwritten = unwritten.stream()
                .filter(one -> one.ends != null
                        || one.edit instanceof DefinitionEdit.Served
                        || one.edit instanceof DefinitionEdit.FoldersStay)
                .anyMatch(one -> one.edit.app().id().equals(app.app().id()) && holds(one));
        if (isUnwritten && isHeld(app)) {
            ownership.context().after(PIN_POLL, () -> awaitVerdict(app, stored));
        } else {
            stored.run();
        }
    }

    /** As {@link AppTenure#keepFolders}. The edit is dropped if a verdict makes it needless, so that is awaited too. */
    void keepFolders(HeldApp app, Definition run, Consumer<Boolean> isStored) {
        if (isHeld(app)) {
            note(new DefinitionEdit.FoldersStay(app.app(), run.version(), run.folders()));
        }
        awaitVerdict(app, () -> isStored.accept(isHeld(app)));
    }

    void served(AppRef app, Definition run) {
        onTrial.replaceAll(
                (order, tried) -> order.app().id().equals(app.id()) && tried.version() == run.version() ? run : tried);
        note(new DefinitionEdit.Served(app, run));
    }

    /** Before format 4 that cannot be stored, so each start tries the version again before its fallback. */
    void failed(AppRef app, Definition run, String cause) {
        if (ownership.roster().format() >= Format.V4) {
            note(new DefinitionEdit.Failed(app, run, cause));
        }
    }

    /** Before format 4 that cannot be stored. */
    void showed(AppRef app, long version, Symptoms.Kind kind) {
        if (ownership.roster().format() >= Format.V4) {
            note(new DefinitionEdit.Showed(
                    app, version, kind, ownership.follower().storeClock()));
        }
    }

    /** It is written only if it changes what is stored. */
    private void note(DefinitionEdit edit) {
        AppId app = edit.app().id();
        var noted = new Unwritten(edit, null);
        unwritten.add(noted);
        var checked = ownership.pages().lookUp(holding, app).thenApply(state -> {
            int index = unwritten.indexOf(noted);
            if (index >= 0) {
                Versions before = edited(app, state.versions(), unwritten.subList(0, index));
                noted.isNews = !edit.applyTo(before).equals(before);
                if (!noted.isNews) {
                    unwritten.remove(index);
                }
            }
            return noted.isNews;
        });
        Futures.then(ownership.context().scheduler(), checked, isNews -> {
            if (isNews) {
                holding.proceed();
            }
        });
    }

    /** As {@link AppTenure#pin}. An earlier start's digest may be on its way to the bucket, and the first to arrive stands. */
    void pin(HeldApp app, Definition fetched, Consumer<Definition> stored) {
        // Before format 4 the app runs as it always has, and gets its folders at its next deploy.
        Definition found = ownership.roster().format() >= Format.V4
                ? fetched
                : new Definition(fetched.version(), fetched.keys(), fetched.digest());
        if (!isHeld(app)) {
            return;
        }
        var edit = new DefinitionEdit.Pinned(app.app(), found);
        read(app.app().id(), state -> {
            Versions versions = state.versions();
            if (edit.applyTo(versions).equals(versions)) {
                Definition next = versions.next();
                stored.accept(next.version() == found.version() && !next.isIncomplete() ? next : found);
                return;
            } else if (unwritten.stream().noneMatch(one -> one.edit.equals(edit))) {
                note(edit);
            }
            ownership.context().after(PIN_POLL, () -> pin(app, found, stored));
        });
    }

    /** As {@link AppTenure#makeVolume}. The edit is noted at once, so that a release which follows has it. */
    void storeVolume(HeldApp app, DefinitionEdit edit, Consumer<@Nullable AppVolume> stored) {
        if (isHeld(app)) {
            note(edit);
        }
        awaitVolume(app, edit, stored);
    }

    private void awaitVolume(HeldApp app, DefinitionEdit edit, Consumer<@Nullable AppVolume> stored) {
        if (!isHeld(app)) {
            stored.accept(null);
        } else if (unwritten.stream().anyMatch(one -> one.edit.equals(edit))) {
            ownership.context().after(PIN_POLL, () -> awaitVolume(app, edit, stored));
        } else {
            read(app.app().id(), state -> {
                Versions versions = state.versions();
                stored.accept(edit.applyTo(versions).equals(versions) ? versions.volume() : null);
            });
        }
    }

    private boolean isHeld(HeldApp app) {
        return holding.isOwned() && holding.held(app.app().id()) == app;
    }

    boolean hasNews() {
        return unwritten.stream().anyMatch(one -> one.isNews);
    }

    /** @param leaving the apps that leave this box with that write, which may not be folded */
    BindingEdit addTo(BindingEdit next, Predicate<AppId> leaving) {
        unwritten.removeIf(one -> !holds(one));
        for (Unwritten one : unwritten) {
            AppId app = one.edit.app().id();
            if (!(one.edit instanceof DefinitionEdit.Finding && leaving.test(app))) {
                next.edit(one.edit);
            }
            if (one.ends != null && one.edit instanceof DefinitionEdit.SetNext) {
                next.order(new Order.Define(app, one.ends.request())); // The app hears of it once it is stored.
            }
        }
        beingWritten = unwritten.stream().filter(one -> one.ends == null).toList();
        return next;
    }

    /** What was last added need not be again. */
    void written() {
        unwritten.removeAll(beingWritten);
    }

    private Versions edited(AppId app, Versions stored, List<Unwritten> edits) {
        Versions versions = stored;
        for (Unwritten one : edits) {
            if (one.edit.app().id().equals(app) && one.countsAtOnce() && holds(one)) {
                versions = one.edit.applyTo(versions);
            }
        }
        return versions;
    }

    private boolean holds(Unwritten one) {
        return one.ends == null || holding.binding().orders().contains(one.ends);
    }

    private boolean mayGoOn(Order.Deploy order) {
        List<Order> waiting = holding.binding().orders();
        return holding.isOpen()
                && !hasVerdict(order)
                && waiting.contains(order)
                && waiting.stream().noneMatch(other -> other.evicts(order.app().id()));
    }

    private void onProtocolThread(Runnable task) {
        ownership.context().scheduler().execute(task);
    }

    private void read(AppId app, Consumer<SavedState> then) {
        Futures.then(ownership.context().scheduler(), lookUp(app), then);
    }
}
