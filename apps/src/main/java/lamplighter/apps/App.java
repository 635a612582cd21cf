package lamplighter.apps;

import java.time.Duration;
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
 * has {@link Visitors} or {@link Wants}, and is not pausing after a failure. {@link Outcomes} judges how each run went.
 */
final class App {
    private static final Duration SAVING_POLL = Duration.ofMillis(20);

    /** Finding that it cannot start may take bucket requests, so its visitors cause that no more often. */
    private static final Duration BARRED_FOR = Duration.ofSeconds(1);

    static final String APP_FAILED = "app-failed";
    static final String IS_SUSPENDED = "it is suspended";

    /** Why it cannot start, through no fault of this box's. */
    private record Bar(String reason, String why, LocalTick foundAt) {}

    final AppTenure tenure;
    final NextVersion versions = new NextVersion();
    final AppHealth health;
    final Wants wants = new Wants();
    final Job job;
    final Visitors visitors;
    final Footprint footprint;
    final Demand demand;
    final HeldVolume volume;

    private final BoxContext box;
    private final AppHost host;
    private final Scheduler traffic;
    private final Runnable changed;
    private final Outcomes outcomes;
    private final NextImage nextImage;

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
        job = new Job(box, tenure, versions);
        visitors = new Visitors(this, tenure, traffic);
        footprint = box.footprintOf(tenure.app());
        demand = new Demand(this, footprint, traffic);
        volume = new HeldVolume(box.volumes, tenure, traffic, this::volumeEnded);
        outcomes = new Outcomes(this, host);
        nextImage = new NextImage(tenure, versions, host);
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
            Duration waited = host.starts().remove(this);
            if (wants.has(Want.FAILOVER)) {
                host.events().leftQueue(tenure.app().name(), waited);
            }
        } else if (next instanceof Phase.Queued) {
            host.starts().add(this);
        }
        if (next instanceof Phase.Asleep) {
            volume.rest();
        }
        tenure.setWorkingTrial(
                next instanceof Phase.Working(WatchedRun run) && run.isOnTrial() ? run.definition() : null);
        box.early.follow(this);
    }

    /** In place of any step, for a new app whose run an earlier agent launched. */
    void beginIn(Phase.Awake inherited) {
        phase = inherited;
        habits = box.habitsOf(versions.settled());
        health.launched(inherited.run().definition());
        volume.runLaunched(inherited.run().definition());
        host.starts().inherit(this);
        setAwake(true);
    }

    // What makes it wanted.

    /** Gives the request to its run, waking first if need be. */
    void serve(AppRequest request) {
        if (tenure.isSuspended()) {
            request.refuseForApp("suspended", "The app is suspended.");
            return;
        }
        if (request.isExec() && !(phase instanceof Phase.Serving) && job.isKnownToBe(versions.settled())) {
            request.refuseForApp(
                    APP_FAILED,
                    "The app has a schedule and has never listened, so it is a job, and a command does not start it.");
            return;
        }
        visitors.noteUnanswered();
        if (volume.mustNotChange() && !request.isRead()) {
            request.turnAway(Refusal.BUCKET_AWAY);
        } else if (phase instanceof Phase.Serving(WatchedRun run) && run.takesRequests()) {
            if (request.isAllowed()) { // A wake takes time, so the lease is checked once more (rule 12).
                run.serve(request);
            } else {
                request.turnAway(Refusal.LEASE_LAPSED);
            }
        } else if (!tenure.isOpen() || box.retired) {
            request.turnAway(Refusal.MOVING);
        } else if (lapsed) {
            request.turnAway(Refusal.LEASE_LAPSED);
        } else if (isBehindAnOlderJob() && !request.isExec()) {
            visitors.add(request);
            stopThen(() -> {});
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
        if (isAwake()) { // Otherwise its launch will review them.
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
            nextImage.fetch();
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
        volume.tend(versions.settled());
        if (!isAwake()) {
            if (!isWanted()) {
                nextImage.forgetOldFailure();
                versions.forgetMissingImage();
            }
            if (!outcomes.isPausingUnasked()) {
                wantIfAlwaysOn();
                wakeIfWanted();
            }
        } else if (!isEnding() && job.isOverdue(run())) {
            run().stopFor(Job.timedOut(run().definition()));
        } else if (isBehindAnOlderJob() && isAlwaysOn()) {
            stopThen(() -> {});
        } else if (phase instanceof Phase.Working(WatchedRun run)) {
            run.measure();
        } else if (phase instanceof Phase.Serving(WatchedRun run) && run.isReady()) {
            if (versions.settled().startsAs(run.definition())) {
                job.listensAs(versions.settled()); // It may have got its schedule as it served.
            }
            if (!hasRequests
                    && !mustStayAwake()
                    && !nextImage.isOnItsWay()
                    && run.activity.isIdleFor(habits.idleTimeout())) {
                run.stop();
            } else if (!lapsed) {
                run.tend();
                if (!hasRequests && health.hasRunUnaskedSince(run.launchedAt)) {
                    answering();
                }
            }
        }
    }

    /** Such a job may hang for an hour. A {@code set} lets it finish, unless the version that was set is wanted meanwhile. */
    private boolean isBehindAnOlderJob() {
        return phase instanceof Phase.Working(WatchedRun run) && versions.hasOvertaken(run.definition());
    }

    private void wantIfAlwaysOn() {
        if (isAlwaysOn()) {
            wants.add(Want.ALWAYS_ON);
        }
    }

    // From Asleep to Serving.

    void wakeIfWanted() {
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
        if (tenure.isSuspended()) {
            callOffStart();
            standDownIfSuspended();
            return;
        }
        switch (read) {
            case AppTenure.State.Known known -> {
                versions.wasRead(known.nextRun());
                habits = box.habitsOf(versions.settled());
                job.stateWasRead();
                dropWhatIsNoReasonToRun();
                String objection = box.objectionTo(versions.next());
                bar = null;
                box.early.review(this);
                if (objection == null && !versions.next().folders().isEmpty()) {
                    openVolume(known);
                } else {
                    queue(known);
                }
            }
            case AppTenure.State.Lost _ -> {
                callOffStart();
                giveUpAndBar(
                        "state-lost",
                        "the bucket has lost its state, or it lacks its definition; 'lamplighter apps show %s' says what to do"
                                .formatted(tenure.app().name()));
            }
            case AppTenure.State.HeldBack(String why) -> {
                callOffStart();
                outcomes.putOff(why);
                bar("held-back", why);
            }
            case AppTenure.State.Unavailable _ -> {
                callOffStart();
                outcomes.failTrial(DeployFailure.ofBox("its state cannot be read from the bucket"));
                visitors.takeAll().forEach(request -> request.turnAway(Refusal.BUCKET_AWAY));
            }
        }
    }

    private void openVolume(AppTenure.State.Known known) {
        LocalTick began = traffic.now();
        volume.open(known.volume(), opening -> {
            switch (opening) {
                case HeldVolume.Opening.Open(LoadedVolume opened)
                when lacksCheckpoint() -> snapshotFirst(known, opened);
                case HeldVolume.Opening.Open _ -> queue(known);
                case HeldVolume.Opening.Unavailable _ -> stateWasRead(new AppTenure.State.Unavailable());
                case HeldVolume.Opening.Lost(String why) -> {
                    callOffStart();
                    String loss = "the bucket has lost a part of its volume: " + why;
                    tenure.noteFault(loss);
                    giveUpAndBar("state-lost", loss);
                }
                case HeldVolume.Opening.Failed(String why) -> startFailed(() -> outcomes.foundNoVolume(why, began));
            }
        });
    }

    private void snapshotFirst(AppTenure.State.Known known, LoadedVolume opened) {
        if (box.early.giveWayToSnapshot(this, opened)) {
            traffic.execute(() -> openVolume(known));
            return;
        }
        volume.checkpoint.take(versions.next(), opened, isTaken -> {
            if (isTaken) {
                queue(known);
            } else {
                stateWasRead(new AppTenure.State.Unavailable());
            }
        });
    }

    /** Its definition may have changed while its volume was opened. */
    private void queue(AppTenure.State.Known known) {
        String objection = box.objectionTo(versions.next());
        step(objection == null ? new Phase.Queued(known) : new Phase.Asleep());
        barIfObjected(objection);
    }

    private boolean lacksCheckpoint() {
        Definition next = versions.next();
        return !next.folders().isEmpty() && versions.isUntried(next) && !volume.checkpoint.isTakenFor(next);
    }

    /** A scheduled try gives a result even if it fails. So its writes are provisional only if new folders must be stored before they stay. */
    private LoadedVolume.Terms termsFor(Definition version) {
        boolean isProvisional = box.volumes.canTakeBack
                && (versions.hasTrial() || !job.wouldTry(version) || versions.bringsFolders(version));
        return new LoadedVolume.Terms(
                versions.foldersToCheck(version), isProvisional ? volume.checkpoint.idFor(version) : null);
    }

    /** While it is queued, its volume may end, or its next version get folders. It then begins again, and the answer is false. */
    boolean hasVolumeFor(Definition version) {
        if (volume.isReadyFor(version)
                && version.folders().equals(versions.next().folders())
                && !lacksCheckpoint()) {
            return true;
        }
        versions.completed(version);
        callOffStart();
        wakeIfWanted();
        return false;
    }

    /** The gate before every launch: whatever has woken it, a job runs only if it is owed a run. Its state must have been read. */
    void dropWhatIsNoReasonToRun() {
        job.review(wants, versions.settled());
        if (job.isKnownToBe(versions.settled())) {
            for (AppRequest command : visitors.takeCommands()) {
                serve(command);
                reviseUnanswered();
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
        return mayRun()
                && !tenure.awaitsTurn()
                && !box.early.has(tenure.app().id())
                && (preparer == null || !preparer.isPreparing(tenure.app()));
    }

    boolean mayRun() {
        return tenure.isOpen() && !tenure.isSuspended() && bar == null && box.leaseRuns();
    }

    AwaitedImage awaitImage(Runnable imageChanged) {
        return new AwaitedImage(tenure, versions, host, nextImage, imageChanged);
    }

    /** False if the box has no place for another run. */
    boolean launch(Definition definition) {
        WatchedRun run = newRun(definition);
        Optional.ofNullable(volume.forRunOf(definition)).ifPresent(files -> files.setNextMount(termsFor(definition)));
        if (!run.launch(box.habitsOf(definition), false)) {
            return false;
        }
        launched(run, definition);
        return true;
    }

    /** In place of a launch. */
    void adopt(EarlyRun early) {
        Definition definition = versions.next();
        WatchedRun run = newRun(definition);
        run.adopt(early, box.habitsOf(definition));
        launched(run, definition);
        host.starts().inherit(this);
    }

    private WatchedRun newRun(Definition definition) {
        var state = new AppTenure.State.Known(((Phase.Queued) phase).state().bytes(), definition);
        return new WatchedRun(this, host, tenure, state, versions.hasTrial());
    }

    private void launched(WatchedRun run, Definition definition) {
        step(new Phase.Starting(run));
        if (!run.isOnTrial()) {
            job.tryIfOwed(definition);
        }
        volume.runLaunched(definition);
        volume.checkpoint.runLaunched(definition, versions.bringsFolders(definition));
        visitors.runLaunched();
        health.launched(definition);
        setAwake(true);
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
        outcomes.ready(run, checked);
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
        outcomes.giveUp(why);
        bar(reason, why);
    }

    private void bar(String reason, String why) {
        bar = new Bar(reason, why, traffic.now());
        serveWaiting();
    }

    void foundNoImage(String why, LocalTick began) {
        startFailed(() -> outcomes.foundNoImage(why, began));
    }

    private void startFailed(Runnable judge) {
        callOffStart();
        if (box.retired || !isStaying()) {
            serveWaiting();
            return;
        }
        judge.run();
        reviseUnanswered();
        carryOn();
    }

    /** Repeated while that lasts. */
    void foundNoRoom(String why) {
        if (!health.foundNoRoom(why)) {
            return;
        }
        if (outcomes.foundNoRoom(why, host.starts().isTooLarge(this))) {
            callOffStart();
            wakeIfWanted();
        } else {
            visitors.refuseAll();
        }
    }

    // From Starting or Serving to Asleep.

    /** Goes on once a stop would keep no visitor waiting for an image that was set. One that does not serve gains nothing by waiting. */
    void awaitNextImage(Runnable then) {
        if (phase instanceof Phase.Serving && trouble() == null) {
            nextImage.await(then);
        } else {
            then.run();
        }
    }

    /** Fails a deploy whose job has outlasted the start timeout. A trial that is merely stopped would be tried again. */
    void endWorkingTrial() {
        if (phase instanceof Phase.Working(WatchedRun run) && run.isOnTrial()) {
            run.stop();
            whenGone(() -> outcomes.failTrial(
                    DeployFailure.ofBox("a later command ended its job" + volume.checkpoint.whatStays())));
        }
    }

    /** Only while it is stopping. */
    private void whenGone(Runnable then) {
        ((Phase.Stopping) phase).whenGone().add(then);
    }

    /** Stops, and forgets its failures. Done once the run that it had is gone. */
    void stopThen(Runnable done) {
        Runnable afresh = () -> {
            outcomes.forgetFailures();
            volume.forgetLoss();
            reviseUnanswered();
            done.run();
            wakeIfWanted();
        };
        if (isAwake()) {
            wants.setMadeWay(!isEnding());
            wantIfAlwaysOn();
            stop();
            whenGone(afresh);
        } else {
            afresh.run();
        }
    }

    /** Once it has no run. It drops its reasons to start and what was held against it, so that it is resumed afresh. */
    void standDownIfSuspended() {
        if (tenure.isSuspended()) {
            outcomes.failTrial(DeployFailure.ofBox(IS_SUSPENDED));
            outcomes.forgetFailures();
            health.forgetLackOfRoom();
            wants.clear();
            bar = null;
            serveWaiting();
            reviseUnanswered();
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
        volume.release();
    }

    private void volumeEnded(String why) {
        if (phase instanceof Phase.Awake awake) {
            awake.run().kill("its volume has ended: " + why);
        }
    }

    /** A deploy that has cost the last run its writes must not look like a success. */
    void lostWrites(String loss) {
        if (!run().isOnTrial()) {
            outcomes.failTrial(DeployFailure.ofBox(loss));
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
        step(new Phase.Asleep());
        if (box.retired) {
            return;
        }
        host.starts().gone(this);
        footprint.ended();
        outcomes.ended(stopping.run(), why, fault, asPlanned, exit);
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

    private void setAwake(boolean awake) {
        Preparer preparer = host.preparer();
        if (preparer != null) {
            preparer.setAwake(tenure.app(), awake);
        }
        changed.run();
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

    /** The newest of which its run is a run, or 0 if it has none. */
    long versionOfRun() {
        if (!isAwake()) {
            return 0;
        }
        Definition running = run().definition();
        return (versions.settled().startsAs(running) ? versions.settled() : running).version();
    }

    Definition nextVersion() {
        return versions.next();
    }

    boolean isWanted() {
        return !tenure.isSuspended()
                && (visitors.count() > 0 || ((!wants.isEmpty() || visitors.areAtEdges()) && isStaying()));
    }

    /** Whether it may still be started with no visitor. */
    boolean isStaying() {
        return !hasLeft && tenure.isOpen();
    }

    boolean isReturning() {
        return wants.hasMadeWay() && isWanted();
    }

    boolean isAlwaysOn() {
        return habits.alwaysOn() && !tenure.isSuspended() && !job.is(versions.settled());
    }

    /** After a commit that is not settled, as in an outage, its next run could not start. And a run that stops may write. */
    boolean mustStayAwake() {
        return habits.alwaysOn() || tenure.isSaving() || volume.mustNotChange();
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
        if (tenure.isSuspended()) {
            return null;
        } else if (bar != null) {
            return bar.why();
        }
        if (host.hangTimeout().isPositive()
                && visitors.haveAwaitedCommitFor(host.hangTimeout().dividedBy(2))) {
            return "it cannot start, since the bucket has not answered its last commit; if other boxes are well, evict this one";
        }
        String ofRun = phase instanceof Phase.Awake awake ? awake.run().trouble() : null;
        String ofVolume = volume.trouble();
        return ofVolume != null ? ofVolume : ofRun != null ? ofRun : health.trouble();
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
