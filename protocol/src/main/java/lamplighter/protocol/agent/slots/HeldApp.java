package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.JobResult;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.app.Symptoms;
import lamplighter.protocol.state.beat.Routed;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.DeathChain;
import lamplighter.protocol.state.binding.DefinitionEdit;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.budget.Priority;
import lamplighter.protocol.state.catalog.RouteProofs;
import lamplighter.protocol.state.move.MoveInSight;
import org.jspecify.annotations.Nullable;

/** An app of a {@link Holding} that has been asked for. */
final class HeldApp implements AppTenure {
    private final OwnershipContext ownership;
    private final Holding holding;
    private final AppRef app;

    /** Edges hear of a raise at different times, so the highest that any has said stands. */
    private final AtomicLong generation = new AtomicLong();

    /** Commits that have yet to reach the protocol thread. */
    private final AtomicInteger onTheirWay = new AtomicInteger();

    private volatile LocalTick roseAt = LocalTick.LONG_AGO;
    private volatile @Nullable Route latest;
    private volatile @Nullable LocalTick readyAt;
    private volatile @Nullable LocalTick readingSince;

    /** When its start began, while that needs a turn. */
    private volatile @Nullable LocalTick turnOwedSince;

    private volatile boolean awaitsTurn;
    private volatile @Nullable JobResult lastJob;
    private volatile @Nullable Definition workingTrial;

    /** The trial that an earlier agent began. Its tag may name another build by now, so it is not looked up again. */
    private @Nullable Definition inheritedTrial;

    private volatile long strayedVersion = -1;
    private volatile boolean admits = true;
    private volatile boolean mayCommit = true;
    private volatile boolean isKept;
    private volatile boolean isSuspended;

    HeldApp(OwnershipContext ownership, Holding holding, AppRef app) {
        this.ownership = ownership;
        this.holding = holding;
        this.app = app;
    }

    record Saved(
            AppRef app,
            long generation,
            @Nullable Route latest,
            @Nullable Definition workingTrial) {}

    HeldApp(OwnershipContext ownership, Holding holding, Saved saved) {
        this(ownership, holding, saved.app());
        latest = saved.latest();
        workingTrial = saved.workingTrial();
        inheritedTrial = workingTrial;
        raiseTo(saved.generation());
    }

    Saved saved() {
        return new Saved(app, generation(), latest, workingTrial);
    }

    @Nullable
    Definition inheritedTrial() {
        return inheritedTrial;
    }

    @Override
    public @Nullable Definition workingTrial() {
        return workingTrial;
    }

    @Override
    public void setWorkingTrial(@Nullable Definition version) {
        workingTrial = version;
    }

    @Override
    public AppRef app() {
        return app;
    }

    @Override
    public Holding tenure() {
        return holding;
    }

    @Override
    public long generation() {
        return generation.get();
    }

    @Override
    public boolean isOpen() {
        return admits && holding.isOpen();
    }

    @Override
    public boolean hasEnded() {
        return !mayCommit;
    }

    @Override
    public void readState(Consumer<State> reply) {
        SavedState state = holding.binding().stateOf(app.id());
        if (state != null && !state.hasRecord()) {
            reply.accept(StatePages.asRead(state));
        } else {
            ownership.pages().find(holding, app.id(), this::wasRead, reply);
        }
    }

    @Override
    public boolean isSuspended() {
        return isSuspended;
    }

    /** On the protocol thread, where a lookup ends only with what is current. So no older answer can follow a newer. */
    void noteSuspension(SavedState state) {
        isSuspended = state.versions().isSuspended();
    }

    private void wasRead(SavedState state) {
        noteSuspension(state);
        lastJob = holding.jobs().latest(app.id(), state);
        Symptoms symptoms = state.versions().symptoms();
        if (symptoms != null && symptoms.strayBytes()) {
            strayedVersion = symptoms.version();
        }
    }

    @Override
    public boolean isRehearsal() {
        return ownership.startGate().isRehearsal();
    }

    @Override
    public void readToStart(BooleanSupplier isOnTrial, Consumer<State> reply) {
        readyAt = null;
        turnOwedSince = null;
        ownership.startGate().read(this, isOnTrial, reply);
    }

    void owesTurn(@Nullable LocalTick since) {
        turnOwedSince = since;
    }

    @Override
    public boolean takeTurn() {
        LocalTick since = turnOwedSince;
        if (since != null && !awaitsTurn) {
            awaitsTurn = true;
            ownership
                    .context()
                    .scheduler()
                    .execute(() -> ownership.trials().awaitTurn(this, since, () -> {
                        turnOwedSince = null;
                        awaitsTurn = false;
                    }));
        }
        return since == null;
    }

    @Override
    public boolean awaitsTurn() {
        return awaitsTurn && turnOwedSince != null;
    }

    /** The read of {@link #readToStart}, once nothing puts it off. */
    void readForStart(Consumer<State> reply) {
        readingSince = ownership.context().now();
        Consumer<State> answer = state -> {
            readingSince = null;
            reply.accept(state);
        };
        readState(state -> {
            if (holding.binding().fences().left().containsKey(app.id())) {
                answer.accept(SlotMembers.ELSEWHERE);
            } else if (state instanceof State.Known known
                    && known.bytes() == null
                    && known.definition().version() == 0
                    && !isProvenHere()) {
                holding.members().check(app.id(), () -> holding.binding().fences(), state, answer);
            } else {
                answer.accept(state);
            }
        });
    }

    /** No app leaves a slot without a fence above every version that had it there. */
    private boolean isProvenHere() {
        Route route = latest;
        return route != null
                && RouteProofs.proves(route)
                && route.catalog() >= holding.binding().fences().of(app.id());
    }

    @Override
    public boolean isStuckReading(Duration span) {
        LocalTick since = readingSince;
        return since != null && ownership.context().elapsed(since, span);
    }

    @Override
    public void commit(byte[] state, Consumer<Commit> outcome) {
        if (state.length > SavedState.MAX_BYTES) {
            throw new IllegalArgumentException(
                    "a state of %d bytes is over the limit of %d".formatted(state.length, SavedState.MAX_BYTES));
        }
        onTheirWay.incrementAndGet();
        ownership.agentsThread().execute(() -> {
            if (!mayCommit || !holding.isOwned()) {
                outcome.accept(Commit.FENCED);
            } else if (ownership.isRidingOut()) {
                outcome.accept(Commit.UNKNOWN);
            } else {
                holding.commits().add(app.id(), SavedState.of(app.name(), state), outcome);
                holding.proceed();
            }
            onTheirWay.decrementAndGet();
        });
    }

    @Override
    public boolean isSaving() {
        return onTheirWay.get() > 0 || holding.commits().has(app.id()); // In this order, which is a commit's.
    }

    @Override
    public void giveUpUnsentCommits() {
        ownership.agentsThread().execute(() -> {
            if (ownership.isRidingOut()) {
                holding.commits().giveUp(app.id());
            }
        });
    }

    @Override
    public boolean isStuckSaving(Duration span) {
        return holding.commits().isStuck(app.id(), span);
    }

    @Override
    public List<String> failedOn() {
        return holding.startFailures().earlier(holding.binding(), app.id());
    }

    @Override
    public void cannotStart(long version, Duration took, String why, boolean lacksImage) {
        LocalTick began = ownership.context().now().minus(took);
        StartFailures failures = holding.startFailures();
        Runnable count = () -> {
            if (isOpen() && failures.isSuspected(app.id())) {
                ownership.startReport().failed(app.id(), failures.add(app, version, why), lacksImage);
            }
        };
        ownership.context().scheduler().execute(() -> {
            if (isOpen()) {
                ownership.startReport().ifNoOutageSince(began, failures.suspect(app.id()), count);
            }
        });
    }

    /** An app that is stopped in order to leave has not had a fresh start. */
    @Override
    public void noteFault(@Nullable String why) {
        if (isOpen() && why != null) {
            holding.faults().note(app, why);
        } else if (isOpen()) {
            holding.faults().mended(app.id(), holding.binding());
        }
    }

    @Override
    public void foundNoRoom() {
        ownership.context().scheduler().execute(() -> {
            if (isOpen()
                    && holding.startFailures()
                            .foundNoRoom(app, ownership.context().now())) {
                ownership.startReport().turnedAway();
            }
        });
    }

    @Override
    public void started(long version) {
        noteFault(null);
        ownership.context().scheduler().execute(() -> {
            holding.startFailures()
                    .started(
                            holding.binding(), app, version, ownership.context().now());
            ownership.startReport().started();
        });
    }

    @Override
    public void served(Definition definition) {
        readyAt = ownership.context().now();
        if (holding.inquest().mayConcern(app.id())) {
            ownership.context().scheduler().execute(() -> ownership.trials().isReady(this));
        }
        if (definition.version() > 0) {
            ownership.context().scheduler().execute(() -> holding.definitions().served(app, definition));
        }
    }

    @Override
    public void failed(Definition definition, String cause) {
        ownership.context().scheduler().execute(() -> holding.definitions().failed(app, definition, cause));
    }

    @Override
    public void showed(long version, Symptoms.Kind kind) {
        if (kind == Symptoms.Kind.STRAY_BYTES) {
            strayedVersion = version;
        }
        ownership.context().scheduler().execute(() -> {
            if (mayCommit) { // Or the app has left the slot, which would keep a record of it for good.
                holding.definitions().showed(app, version, kind);
            }
        });
    }

    @Override
    public boolean hasStrayed(long version) {
        return strayedVersion == version;
    }

    @Override
    public void pin(Definition found, Consumer<Definition> stored) {
        ownership.context().scheduler().execute(() -> holding.definitions().pin(this, found, stored));
    }

    @Override
    public void makeVolume(Consumer<@Nullable AppVolume> stored) {
        ownership.context().scheduler().execute(() -> {
            var made = new AppVolume(
                    AppVolume.newId(app.id(), ownership.context()),
                    ownership.roster().settings().volumeBucket(),
                    0);
            holding.definitions().storeVolume(this, new DefinitionEdit.VolumeMade(app, made), stored);
        });
    }

    @Override
    public void volumeSaved(AppVolume saved, Consumer<@Nullable AppVolume> stored) {
        ownership
                .context()
                .scheduler()
                .execute(() ->
                        holding.definitions().storeVolume(this, new DefinitionEdit.VolumeSaved(app, saved), stored));
    }

    @Override
    public void volumeBegun(AppVolume saved, LocalTick loadedAt, Consumer<@Nullable AppVolume> stored) {
        if (saved.bucket() != null) {
            volumeSaved(saved, stored);
            return;
        }
        Context context = ownership.context();
        context.scheduler()
                .execute(() -> MoveInSight.since(context, loadedAt, isInSight -> {
                    if (isInSight) {
                        stored.accept(null);
                    } else {
                        volumeSaved(saved, stored);
                    }
                }));
    }

    @Override
    public void awaitTurnToSave(LocalTick lastSaved, Runnable turn) {
        ownership
                .context()
                .scheduler()
                .execute(() -> ownership.budget().enqueue(Priority.COMMIT, lastSaved, job -> {
                    job.end();
                    turn.run();
                }));
    }

    @Override
    public void saveWasThrottled(LocalTick sent) {
        Context context = ownership.context();
        context.scheduler().execute(() -> context.bucketHealth().saveThrottled(sent, context.now()));
    }

    @Override
    public void awaitVerdict(Runnable stored) {
        ownership.context().scheduler().execute(() -> holding.definitions().awaitVerdict(this, stored));
    }

    @Override
    public void keepFolders(Definition run, Consumer<Boolean> isStored) {
        ownership.context().scheduler().execute(() -> holding.definitions().keepFolders(this, run, isStored));
    }

    @Override
    public @Nullable JobResult lastJob() {
        return lastJob;
    }

    @Override
    public void volumeIsNearlyFull(OptionalLong roomAt) {
        ownership.context().scheduler().execute(() -> {
            if (isOpen()) {
                holding.noteFullness(app, roomAt);
            }
        });
    }

    @Override
    public void jobChanged(JobResult result) {
        ownership.context().scheduler().execute(() -> {
            if (mayCommit) {
                holding.jobs().note(app.id(), result);
                holding.proceed();
            }
        });
    }

    /**
     * One that was raised here stays, since an edge may yet come with its old generation. Only the ceiling tells, and the owner
     * is not told when that is lifted.
     */
    @Override
    public void forget() {
        boolean knowsCeiling = holding.wasCurrentAfter(roseAt); // Before the binding is taken.
        Binding binding = holding.binding();
        if (generation() == binding.generation() || (knowsCeiling && generation() > binding.ceiling())) {
            holding.forgetIdle(this);
        }
    }

    @Override
    public @Nullable Routed routed(long version) {
        Route route = latest;
        LocalTick ready = readyAt;
        long age = ready == null
                ? 0
                : Math.min(ownership.context().now().since(ready).toSeconds(), DeathChain.LONGEST_GAP.toSeconds());
        return route == null
                ? null
                : Routed.by(
                        route,
                        holding.binding(),
                        (int) age,
                        version,
                        holding.inquest().endedAt(app.id()),
                        holding.inquest().provenVersion(app.id()),
                        holding.inquest().handedOverAt(app.id()));
    }

    void admitted(Route route) {
        Route before = latest;
        if (before == null
                || before.catalog() < route.catalog()
                || before.generation() < route.generation()
                || (before.proof() == Route.NO_PROOF
                        && route.proof() != Route.NO_PROOF
                        && before.catalog() == route.catalog()
                        && before.generation() == route.generation())) {
            latest = route;
        }
        raiseTo(route.generation());
    }

    void raiseTo(long said) {
        if (said > generation()) {
            roseAt = ownership.context().now();
            generation.accumulateAndGet(said, Math::max);
        }
    }

    HeldApp kept() {
        isKept = true;
        return this;
    }

    boolean endUnlessKept() {
        if (!isKept) {
            end();
        }
        return !isKept;
    }

    /** It may still commit as it stops. */
    void close() {
        admits = false;
    }

    void end() {
        close();
        mayCommit = false;
    }
}
