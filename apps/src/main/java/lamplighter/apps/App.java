package lamplighter.apps;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.DeployFailure;
import lamplighter.protocol.agent.slots.NextRun;
import lamplighter.protocol.agent.slots.Want;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.JobResult;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.link.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * One app under one tenure: a state machine with one {@link Phase}, which only {@link #step} changes. It leaves its sleep when it
 * has {@link Visitors} or {@link Wants}, and is not pausing after a failure.
 */
final class App {
    private static final Duration SAVING_POLL = Duration.ofMillis(20);

    /** Finding that it cannot start may take bucket requests, so its visitors cause that no more often. */
    private static final Duration BARRED_FOR = Duration.ofSeconds(1);

    static final String APP_FAILED = "app-failed";

    /** Why it cannot start, through no fault of this box's. */
    private record Bar(String reason, String why, LocalTick foundAt) {}

    final Wants wants = new Wants();
    final Job job;
    final Visitors visitors;
    final Footprint footprint;
    final Demand demand;

    private final BoxContext box;
    private final AppHost host;
    private final Scheduler traffic;
    private final AppTenure tenure;
    private final Runnable changed;
    private final AppHealth health;
    private final Versions versions = new Versions();

    /** Paces the starts that nobody waits for. */
    private final RestartBackoff unasked = new RestartBackoff();

    private Phase phase = new Phase.Asleep();
    private Habits habits;
    private @Nullable Bar bar;
    private boolean lapsed;
    private boolean hasLeft;

    /** @param changed is called whenever {@link #isAwake} has changed */
    App(BoxContext box, AppTenure tenure, Runnable changed) {
        this.box = box;
        this.tenure = tenure;
        this.changed = changed;
        host = box.host;
        traffic = host.traffic();
        health = new AppHealth(tenure, traffic);
        job = new Job(box, tenure);
        visitors = new Visitors(this, tenure, traffic);
        footprint = box.footprintOf(tenure.app());
        demand = new Demand(this, footprint, traffic);
        habits = box.habitsOf(Definition.NONE);
    }

    /** Makes every transition. An illegal one throws, since it could give the app a second run, or a stale state. */
    private void step(Phase next) {
        Phase last = phase;
        if (!last.leadsTo(next)) {
            throw new IllegalStateException("app %s, at generation %d and wanted for %s, cannot go from %s to %s"
                    .formatted(tenure.app(), tenure.generation(), wants, last.name(), next.name()));
        }
        phase = next;
        if (last instanceof Phase.Queued) {
            host.starts().remove(this);
        } else if (next instanceof Phase.Queued) {
            host.starts().add(this);
        }
    }

    // What makes it wanted.

    /** Gives the request to its run, waking first if need be. */
    void serve(AppRequest request) {
        visitors.noteUnanswered();
        if (phase instanceof Phase.Serving(WatchedRun run) && run.takesRequests()) {
            if (request.isAllowed()) { // A wake takes time, so the lease is checked once more (rule 12).
                run.serve(request);
            } else {
                request.turnAway(Refusal.LEASE_LAPSED);
            }
        } else if (!tenure.isOpen() || box.retired) {
            request.turnAway(Refusal.MOVING);
        } else if (lapsed) {
            request.turnAway(Refusal.LEASE_LAPSED);
        } else if (phase instanceof Phase.Working) {
            request.refuseForApp(APP_FAILED, "The app was started by its schedule, and does not listen.");
        } else if (!isAwake() && health.isPausing()) {
            request.refuseForApp(APP_FAILED, "The app failed, and is started again soon.");
        } else if (bar != null && traffic.now().isBefore(bar.foundAt().plus(BARRED_FOR))) {
            request.refuseForApp(bar.reason(), "The app cannot start: " + bar.why() + ".");
        } else {
            visitors.add(request);
            wakeIfWanted();
        }
    }

    void serveWaiting() {
        visitors.takeAll().forEach(this::serve);
    }

    /** A run that is serving meets the want at once, and stays awake as if it had had a visitor. */
    void want(Want reason) {
        if (phase instanceof Phase.Serving(WatchedRun run)) {
            job.met(JobResult.Status.LISTENED, run);
            run.activity.used();
            return;
        }
        wants.add(reason);
        if (phase instanceof Phase.Starting(WatchedRun run) && !run.isOnTrial()) {
            job.tryIfOwed(run.definition());
        }
        if (phase instanceof Phase.Queued || isAwake()) { // Its state has been read, so its job's result is known.
            job.review(wants, versions.settled());
        }
        wakeIfWanted();
    }

    /** Its next run is of that version, and must follow at once. If that run does not become ready, the one before it returns. */
    void tryOut(Definition next, Consumer<Optional<DeployFailure>> outcome) {
        versions.tryOut(next, outcome);
        wants.add(Want.DEPLOY);
    }

    /** Its limits and its check change with its next run. Returns whether the run that it has may go on. */
    boolean redefine(NextRun next) {
        versions.wasTold(next);
        habits = box.habitsOf(versions.settled());
        if (versions.settled().schedule().isEmpty()) {
            job.callOff();
            wants.remove(Want.SCHEDULE);
        }
        boolean allowed = box.objectionTo(versions.settled()) == null;
        if (allowed) {
            bar = null;
        } else if (phase instanceof Phase.Queued) {
            barIfObjected(box.objectionTo(versions.next()));
        }
        return allowed;
    }

    /**
     * About once a second.
     *
     * @param hasRequests even ones that are held
     */
    void tend(boolean hasRequests) {
        if (!isAwake()) {
            if (!unasked.isWaiting(traffic.now()) && !job.isPausing()) {
                wantIfAlwaysOn();
                wakeIfWanted();
            }
        } else if (!isEnding() && job.isOverdue(run())) {
            run().stopFor(Job.timedOut(run().definition()));
        } else if (phase instanceof Phase.Working(WatchedRun run)) {
            run.measure();
        } else if (phase instanceof Phase.Serving(WatchedRun run) && run.isReady()) {
            if (!hasRequests && !mustStayAwake() && run.activity.isIdleFor(habits.idleTimeout())) {
                run.stop();
            } else if (!lapsed) {
                run.tend();
                if (!hasRequests && health.hasRunUnaskedSince(run.launchedAt)) {
                    answering();
                }
            }
        }
    }

    private void wantIfAlwaysOn() {
        if (habits.alwaysOn()) {
            wants.add(Want.ALWAYS_ON);
        }
    }

    // From Asleep to Serving.

    private void wakeIfWanted() {
        if (phase instanceof Phase.Asleep && !health.isPausing() && isWanted()) {
            readOnceSaved();
        }
    }

    /** A commit of the last run must not land after the next has read its state. */
    private void readOnceSaved() {
        if (!tenure.isSaving()) {
            step(new Phase.Reading());
            tenure.readToStart(versions::hasTrial, read -> traffic.execute(() -> stateWasRead(read)));
            return;
        }
        if (phase instanceof Phase.Asleep) {
            step(new Phase.Saving());
        }
        tenure.giveUpUnsentCommits();
        traffic.after(SAVING_POLL, () -> {
            if (isWanted()) {
                readOnceSaved();
            } else {
                callOffStart();
            }
        });
    }

    /** An app whose state cannot be had is never started empty, and no box is blamed for it. */
    private void stateWasRead(AppTenure.State read) {
        switch (read) {
            case AppTenure.State.Known known -> {
                versions.wasRead(known.nextRun());
                habits = box.habitsOf(versions.settled());
                job.stateWasRead();
                job.review(wants, versions.settled());
                String objection = box.objectionTo(versions.next());
                bar = null;
                step(objection == null ? new Phase.Queued(known) : new Phase.Asleep());
                barIfObjected(objection);
            }
            case AppTenure.State.Lost _ -> {
                callOffStart();
                giveUpAndBar(
                        "state-lost",
                        "the bucket has lost its state, or it lacks its definition; 'lamplighter apps show %s' says what to do"
                                .formatted(tenure.app().name()));
            }
            case AppTenure.State.HeldBack(String why) -> { // Its wants stay, for when the hold is over.
                callOffStart();
                loseTurn(why);
                bar("held-back", why);
            }
            case AppTenure.State.Unavailable _ -> {
                callOffStart();
                failTrial(DeployFailure.ofBox("its state cannot be read from the bucket"));
                visitors.takeAll().forEach(request -> request.turnAway(Refusal.BUCKET_AWAY));
            }
        }
    }

    /** Only before it has a run. */
    void callOffStart() {
        step(new Phase.Asleep());
    }

    /** False while something of its own must finish first. */
    boolean mayStart() {
        Preparer preparer = host.preparer();
        return tenure.isOpen()
                && bar == null
                && box.leaseRuns()
                && (preparer == null || !preparer.isPreparing(tenure.app()));
    }

    AwaitedImage awaitImage(Runnable imageChanged) {
        return new AwaitedImage(tenure, versions.next(), host, imageChanged);
    }

    /** False if the box has no place for another run. */
    boolean launch(Definition definition) {
        var state = new AppTenure.State.Known(((Phase.Queued) phase).state().bytes(), definition);
        var run = new WatchedRun(this, host, tenure, state, versions.hasTrial());
        if (!run.launch(box.habitsOf(definition), false)) {
            return false;
        }
        step(new Phase.Starting(run));
        if (!run.isOnTrial()) {
            job.tryIfOwed(definition);
        }
        visitors.runLaunched();
        health.launched(definition);
        setAwake(true);
        return true;
    }

    /** Its job has outlasted the start timeout. */
    void works(WatchedRun run) {
        step(new Phase.Working(run));
        host.starts().ready(this);
        serveWaiting();
    }

    /** @param checked whether the run has passed a check, which counts as an answer */
    void woke(WatchedRun run, boolean checked) {
        step(new Phase.Serving(run));
        host.starts().ready(this);
        host.events()
                .woke(tenure.app().name(), tenure.generation(), traffic.now().since(run.launchedAt));
        wants.met();
        job.met(JobResult.Status.LISTENED, run);
        if (checked) {
            answering();
        }
        served(run);
    }

    /** The run has become ready, or has finished its job. */
    private void served(WatchedRun run) {
        tenure.served(run.definition());
        versions.served(run.definition()).ifPresent(setback -> tenure.failed(setback.failed(), setback.cause()));
        if (run.isOnTrial()) {
            redefine(new NextRun(run.definition(), null));
            endTrial(Optional.empty());
        }
    }

    // Starts that come to nothing.

    private void barIfObjected(@Nullable String objection) {
        if (objection == null) {
            bar = null;
        } else {
            giveUpAndBar("wrong-box", objection);
        }
    }

    private void giveUpAndBar(String reason, String why) {
        giveUp(why);
        bar(reason, why);
    }

    private void bar(String reason, String why) {
        bar = new Bar(reason, why, traffic.now());
        serveWaiting();
    }

    /** No run is to be had now. */
    private void giveUp(String why) {
        loseTurn(why);
        wants.startFailed(versions.settled());
    }

    private void loseTurn(String why) {
        failTrial(DeployFailure.ofBox(why));
        wants.setMadeWay(false);
        unasked.failed(traffic.now(), traffic.now(), false);
    }

    /** Counts as a start that failed. */
    void foundNoImage(String why, LocalTick began) {
        callOffStart();
        if (box.retired || hasLeft || !tenure.isOpen()) {
            serveWaiting();
            return;
        }
        boolean onTrial = versions.hasTrial();
        health.foundNoImage(versions.next());
        unasked.failed(began, traffic.now(), false);
        if (onTrial) {
            trialFailed(why, AppRun.Exit.UNAVAILABLE);
        } else {
            failed(why, began, false, false);
        }
        reviseUnanswered();
        carryOn();
    }

    /** Repeated while that lasts. */
    void foundNoRoom(String why) {
        if (!health.foundNoRoom(why)) {
            return;
        }
        boolean isTooLarge = host.starts().isTooLarge(this);
        if (versions.hasTrial()) {
            failTrial(isTooLarge ? DeployFailure.ofVersion(why) : DeployFailure.ofBox(why));
        } else if (!isTooLarge || !versions.fallBack(versions.next(), why)) {
            giveUp(why);
            visitors.takeAll()
                    .forEach(request -> request.refuse(Refusal.OVERLOADED, "The box has no room for another app."));
            return;
        }
        health.forgetLackOfRoom(); // The version before it may fit.
        callOffStart();
        wakeIfWanted();
    }

    // From Starting or Serving to Asleep.

    /** Stops, and forgets its failures. Done once the run that it had is gone. */
    void stopThen(Runnable done) {
        Runnable afresh = () -> {
            health.forgetFailures();
            unasked.reset();
            reviseUnanswered();
            done.run();
            wakeIfWanted();
        };
        if (isAwake()) {
            wants.setMadeWay(!isEnding());
            wantIfAlwaysOn();
            stop();
            ((Phase.Stopping) phase).whenGone().add(afresh);
        } else {
            afresh.run();
        }
    }

    /** Sleeps to make room. */
    void giveWay() {
        host.events().gaveWay(tenure.app().name());
        stop();
    }

    /** It is never again started with no visitor. */
    void leave() {
        hasLeft = true;
    }

    /** Undoes {@link #leave}, since its move is off. */
    void stay() {
        hasLeft = false;
    }

    void stop() {
        if (phase instanceof Phase.Awake awake) {
            awake.run().stop();
        }
    }

    void kill() {
        if (phase instanceof Phase.Awake awake) {
            awake.run().kill("it had to stop");
        }
    }

    /** The run has been told to end, or has ended by itself. */
    void ending(WatchedRun run) {
        step(new Phase.Stopping(run));
    }

    /**
     * @param fault null if its end says nothing against the app
     * @param asPlanned whether the box had meant it to sleep
     * @param exit {@code OTHER} if it was told to end
     */
    void gone(String why, @Nullable String fault, boolean asPlanned, AppRun.Exit exit) {
        var stopping = (Phase.Stopping) phase;
        WatchedRun last = stopping.run();
        step(new Phase.Asleep());
        if (box.retired) {
            return;
        }
        if (!asPlanned) {
            unasked.failed(last.launchedAt, traffic.now(), last.activity.hasBegun());
        }
        host.starts().gone(this);
        footprint.ended();
        boolean triedInVain = job.isRunning() && exit != AppRun.Exit.CLEAN;
        String cause = requireNonNullElse(fault, why);
        Duration untilNextTry = triedInVain ? job.tryFailed(last, cause, fault == null, exit) : Duration.ZERO;
        if (triedInVain && (fault == null || (exit != AppRun.Exit.UNAVAILABLE && !visitors.areWaiting()))) {
            // A job that fails by itself says nothing against its box, so no other is asked for.
            host.events().failed(tenure.app().name(), cause, untilNextTry);
            wants.startFailed(versions.settled());
        } else if (fault == null) {
            host.events().fellAsleep(tenure.app().name(), why);
        } else if (exit == AppRun.Exit.CLEAN && job.mayBe(last.definition())) {
            jobSucceeded(why, last);
        } else if (last.isOnTrial() && !last.activity.hasBegun()) {
            trialFailed(fault, exit);
        } else if (blamesItsVersion(last, exit) && versions.fallBack(last.definition(), fault)) {
            fellBack(fault);
        } else {
            failed(fault, last.launchedAt, last.activity.hasBegun(), last.hasRequests());
        }
        job.review(wants, versions.settled());
        reviseUnanswered();
        stopping.whenGone().forEach(Runnable::run);
        setAwake(false);
        carryOn();
    }

    private void carryOn() {
        serveWaiting();
        if (wants.hasMadeWay()) {
            wakeIfWanted();
        }
    }

    /** A job that fails may have done half its work, so an older build is no remedy. It is only tried again. */
    private boolean blamesItsVersion(WatchedRun run, AppRun.Exit exit) {
        return !run.activity.hasBegun()
                && exit != AppRun.Exit.UNAVAILABLE
                && (visitors.areWaiting() || !job.mayBe(run.definition()));
    }

    /** As after a failed trial, nobody is blamed or refused, and the next start follows at once. */
    private void fellBack(String fault) {
        host.events()
                .failed(
                        tenure.app().name(),
                        "%s, so version %d is tried"
                                .formatted(fault, versions.next().version()),
                        Duration.ZERO);
        wants.setMadeWay(true);
    }

    /** It never listened, which fails only its visitors. No other box is asked for, since that would do the work again. */
    private void jobSucceeded(String why, WatchedRun run) {
        wants.met();
        job.met(JobResult.Status.SUCCEEDED, run);
        if (!run.activity.hasBegun()) {
            served(run);
        }
        unasked.reset();
        if (visitors.areWaiting()) {
            host.events().failed(tenure.app().name(), why, health.pauseAfter(why, run.launchedAt, false));
        } else {
            health.forgetFailures();
            health.answered();
            host.events().fellAsleep(tenure.app().name(), why);
        }
    }

    private void failed(String fault, LocalTick began, boolean hadListened, boolean hadRequests) {
        String cause = versions.endFallback(fault);
        host.events().failed(tenure.app().name(), cause, health.failed(cause, began, hadListened, hadRequests));
        wants.startFailed(versions.settled());
    }

    /** That says nothing about the box, or about the version that returns. */
    private void trialFailed(String fault, AppRun.Exit exit) {
        host.events().failed(tenure.app().name(), fault, Duration.ZERO);
        failTrial(exit == AppRun.Exit.UNAVAILABLE ? DeployFailure.ofBox(fault) : DeployFailure.ofVersion(fault));
    }

    /** Does nothing if no version is on trial. */
    private void failTrial(DeployFailure failure) {
        if (versions.hasTrial()) {
            endTrial(Optional.of(failure));
        }
    }

    private void endTrial(Optional<DeployFailure> failure) {
        wants.deployEnded(failure.isEmpty());
        versions.endTrial(failure);
    }

    private void setAwake(boolean awake) {
        Preparer preparer = host.preparer();
        if (preparer != null) {
            preparer.setAwake(tenure.app(), awake);
        }
        changed.run();
    }

    // An upgrade in place.

    /** Only while it is awake. */
    SavedApp save(CarriedRequests carried) {
        WatchedRun run = run();
        return new SavedApp(
                tenure.tenure().slot(),
                tenure.app().id(),
                run.definition(),
                versions.settled(),
                run.firstGeneration(),
                run.launchedAt,
                isEnding(),
                run.activity.save(),
                (int) Math.round(demand.perMinute()),
                demand.uses(),
                run.toCarry().stream().map(carried::add).toList(),
                life());
    }

    /** Empty if it is awake, or if a new {@code App} would be just like it. */
    Optional<SavedApp.Asleep> saveIfAsleep() {
        boolean matters = !wants.isEmpty() || wants.hasMadeWay() || job.hasResult();
        return isAwake() || !matters || hasLeft || !tenure.isOpen()
                ? Optional.empty()
                : Optional.of(
                        new SavedApp.Asleep(tenure.tenure().slot(), tenure.app().id(), life()));
    }

    private SavedApp.Life life() {
        return new SavedApp.Life(phase.name(), wants.save(), job.save());
    }

    /** A start that the earlier agent had not launched begins again with its read. */
    void restore(SavedApp.Life life) {
        wants.restore(life.wants());
        job.restore(life.job());
        if (life.phase() != Phase.Name.ASLEEP) {
            traffic.execute(this::wakeIfWanted);
        }
    }

    /** Takes over the run that an earlier agent had, in the phase that it had. */
    WatchedRun restore(SavedApp saved) {
        versions.wasRead(new NextRun(saved.settled(), null));
        habits = box.habitsOf(saved.settled());
        footprint.expect(saved.perMinute(), saved.cost(), traffic.now());
        var run = new WatchedRun(this, host, tenure, saved);
        if (!run.launch(box.habitsOf(saved.running()), saved.phase() == Phase.Name.WORKING)) {
            throw new IllegalStateException("the run of app " + tenure.app().name() + " was not handed over");
        }
        phase = switch (saved.phase()) {
            case STARTING -> new Phase.Starting(run);
            case WORKING -> new Phase.Working(run);
            case SERVING, STOPPING -> new Phase.Serving(run); // One that was stopping is told to again, below.
            case ASLEEP, SAVING, READING, QUEUED ->
                throw new IllegalStateException("app %s has a run while %s".formatted(tenure.app(), saved.phase()));
        };
        Optional.ofNullable(saved.life()).ifPresent(this::restore);
        health.launched(saved.running());
        host.starts().inherit(this);
        setAwake(true);
        if (saved.ending()) {
            run.stop();
        } else if (run.activity.hasBegun()) {
            tenure.served(saved.running());
        }
        return run;
    }

    /** Another agent looks after its run from now on. Returns the requests that stay. */
    List<AppRequest> retire() {
        host.starts().gone(this);
        if (!isAwake()) {
            return List.of();
        }
        run().stopWatching();
        return run().toCarry();
    }

    // News of its requests, and of the lease.

    /** The app has not seen the request, so it may wait for this run or the next. */
    void takeBack(AppRequest request, boolean connectionRefused) {
        if (phase instanceof Phase.Awake awake) {
            awake.run().takeBack(request, connectionRefused);
        }
        serve(request);
    }

    /** The head of a reply is leaving, or more of one that is no stream. */
    void answering() {
        health.answered();
        reviseUnanswered();
        if (phase instanceof Phase.Awake awake) {
            awake.run().answering();
        }
    }

    void ended(AppRequest request) {
        visitors.remove(request);
        if (phase instanceof Phase.Awake awake && awake.run().ended(request)) {
            health.leftUnanswered();
        }
    }

    void setLapsed(boolean isLapsed) {
        lapsed = isLapsed;
        if (phase instanceof Phase.Awake awake) {
            awake.run().setLapsed(isLapsed);
        }
    }

    private void reviseUnanswered() {
        visitors.reviseUnanswered(health.trouble() != null);
    }

    // Questions.

    Phase phase() {
        return phase;
    }

    /** False only once nothing of it can run. */
    boolean isAwake() {
        return phase instanceof Phase.Awake;
    }

    boolean isStarting() {
        return phase instanceof Phase.Starting;
    }

    boolean isEnding() {
        return phase instanceof Phase.Stopping;
    }

    /** Null unless it is starting. */
    @Nullable
    Start start() {
        return phase instanceof Phase.Starting(WatchedRun run) ? run.start() : null;
    }

    /** Only while it is awake. */
    private WatchedRun run() {
        return ((Phase.Awake) phase).run();
    }

    /** Of the run that it has. */
    Activity activity() {
        return run().activity;
    }

    boolean runs(Definition definition) {
        return phase instanceof Phase.Serving(WatchedRun run)
                && run.isReady()
                && run.definition().version() == definition.version();
    }

    Definition nextVersion() {
        return versions.next();
    }

    boolean isWanted() {
        return visitors.count() > 0 || ((!wants.isEmpty() || visitors.areAtEdges()) && !hasLeft && tenure.isOpen());
    }

    boolean isReturning() {
        return wants.hasMadeWay() && isWanted();
    }

    boolean isAlwaysOn() {
        return habits.alwaysOn();
    }

    /** After a commit that is not settled, as in an outage, its next run could not start. */
    boolean mustStayAwake() {
        return habits.alwaysOn() || tenure.isSaving();
    }

    boolean asksToStayAwake() {
        return job.isRunning() || (isAwake() && activity().asksToStayAwake());
    }

    /** Whether it has room on the box, or would take some. */
    boolean takesRoom() {
        return isAwake() || (isWanted() && bar == null) || isTurnedAway();
    }

    boolean isTurnedAway() {
        return !hasLeft && health.isTurnedAway();
    }

    boolean failedLastTime() {
        return health.failedLastTime();
    }

    /** As {@link WatchedRun#mayStillHandle}. */
    boolean mayStillHandle(Predicate<Route> routes, LocalTick waitBegan) {
        return phase instanceof Phase.Awake awake && awake.run().mayStillHandle(routes, waitBegan);
    }

    boolean isHeldUp() {
        return box.holdsUp(tenure);
    }

    Duration drainTimeout() {
        return box.timeouts.drain();
    }

    /** Why its requests fail, or null. */
    @Nullable
    String trouble() {
        if (bar != null) {
            return bar.why();
        }
        if (host.hangTimeout().isPositive()
                && visitors.haveAwaitedCommitFor(host.hangTimeout().dividedBy(2))) {
            return "it cannot start, since the bucket has not answered its last commit; if other boxes are well, evict this one";
        }
        String ofRun = phase instanceof Phase.Awake awake ? awake.run().trouble() : null;
        return ofRun != null ? ofRun : health.trouble();
    }

    /** For how long it has owed an answer. It means something only while it has {@link #trouble}. */
    Duration failingFor() {
        Duration unanswered = visitors.unansweredFor();
        if (unanswered != null) {
            return unanswered;
        }
        return phase instanceof Phase.Awake awake ? awake.run().stuckFor() : Duration.ZERO;
    }
}
