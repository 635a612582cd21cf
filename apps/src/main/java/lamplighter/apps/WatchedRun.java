package lamplighter.apps;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.Waits;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.app.StopTimeout;
import lamplighter.volume.Excuse;
import org.jspecify.annotations.Nullable;

/**
 * One run of an {@link App} with the requests that it has been given, watched from its launch until it is gone.
 *
 * <pre>
 * WAKING -> READY    it accepts a connection, and passes its {@link ReadyCheck} if it has one
 * READY  -> WAKING   it refused a connection or failed its check, so it is given a moment to be ready again
 * any    -> ENDING   told to stop, killed, too slow to be ready, or hung
 * </pre>
 */
final class WatchedRun implements AppRun.Listener, ListenWait.Waiter, RunTenure.Signs {
    private enum State {
        WAKING,
        READY,
        ENDING
    }

    final Activity activity;
    final LocalTick launchedAt;

    private final App app;
    private final AppHost host;
    private final Scheduler traffic;
    private final RunTenure tenure;
    private final boolean onTrial;
    private final Set<AppRequest> forwarded = new LinkedHashSet<>();

    private State state = State.WAKING;
    private @Nullable AppRun run;
    private @Nullable Start start;
    private @Nullable ListenWait listenWait;
    private @Nullable ReadyCheck check;
    private @Nullable HangDetector hangs;
    private @Nullable UnfinishedRequests unfinished;
    private LocalTick endingSince = LocalTick.LONG_AGO;
    private Excuse sinceLaunch = Excuse.none();

    /** The most that an earlier agent may have excused. */
    private Duration excusedBefore = Duration.ZERO;

    /** Since it began to wait to be ready, or to end. */
    private Excuse inState = Excuse.none();

    /** Since somebody began to wait for it to be done with some routes. */
    private @Nullable Excuse whileAwaited;

    private boolean lapsed;
    private boolean wasEarly;

    /** Why the box ended it, if that was the app's fault. */
    private @Nullable String failure;

    WatchedRun(App app, AppHost host, AppTenure ofApp, AppTenure.State.Known state, boolean onTrial) {
        this.app = app;
        this.onTrial = onTrial;
        this.host = host;
        traffic = host.traffic();
        activity = new Activity(traffic);
        launchedAt = traffic.now();
        tenure = new RunTenure(ofApp, state, this);
    }

    /** One that an earlier agent launched. */
    WatchedRun(App app, AppHost host, AppTenure ofApp, SavedApp saved) {
        this.app = app;
        onTrial = ofApp.workingTrial() != null; // An upgrade waits for every other deploy.
        this.host = host;
        traffic = host.traffic();
        activity = new Activity(traffic);
        activity.restore(saved.times());
        launchedAt = saved.launchedAt();
        tenure = new RunTenure(ofApp, saved.firstGeneration(), saved.running(), this);
    }

    /**
     * False if the box has no place for another run.
     *
     * @param isWorking whether it is an inherited job whose start is over
     */
    boolean launch(Habits habits, boolean isWorking) {
        tenure.setUrgency(app.demand.urgency());
        tenure.mounts(app.volume.forRunOf(definition()));
        run = host.starter().start(tenure, this);
        if (run == null) {
            return false;
        }
        check = habits.readyPath() == null ? null : new ReadyCheck(run, habits.readyPath(), traffic);
        watch(run, habits, isWorking);
        return true;
    }

    /** Its start's time limit counts from now. */
    void adopt(EarlyRun early, Habits habits) {
        run = early.run();
        check = early.check();
        wasEarly = true;
        tenure.setUrgency(app.demand.urgency());
        tenure.mounts(early.volume);
        early.passTo(this, tenure);
        watch(run, habits, false);
    }

    /** An adopted run had been found ready while it waited. */
    void wasReady() {
        if (state == State.WAKING) {
            ready();
        }
    }

    private void watch(AppRun run, Habits habits, boolean isWorking) {
        if (habits.keepAlive()) {
            run.reuseConnections();
        }
        sinceLaunch = excuseFromNow();
        excusedBefore = Spans.min(waits().waited(), traffic.now().since(launchedAt));
        Excuse ofStart = Excuse.forStart(this::waits, definition().volumeBytes());
        start = activity.hasBegun() || isWorking
                ? null
                : new Start(run, tenure.urgency(), app.demand::worth, ofStart, host, this::startIsOverdue);
        hangs = new HangDetector(
                run, host.hangTimeout(), traffic, this::hasCarriedReply, this::excuseFromNow, this::hung);
        unfinished = new UnfinishedRequests(run, traffic, app.drainTimeout(), app::isHeldUp, this::answering);
        if (activity.hasBegun()) {
            unfinished.inherit(activity.save().usedAt());
        }
        awaitReady();
    }

    private Excuse excuseFromNow() {
        return tenure.volume() == null
                ? Excuse.none()
                : Excuse.fromNow(this::waits, definition().volumeBytes());
    }

    private Waits waits() {
        LoadedVolume volume = tenure.volume();
        return volume == null ? Waits.NONE : volume.waits();
    }

    /** For how long a job's time limit has stood still. */
    Duration excusedSinceLaunch() {
        return excusedBefore.plus(sinceLaunch.soFar());
    }

    @Override
    public Duration waitedForVolume() {
        return inState.soFar();
    }

    /** Whether it may be given a request at this instant. */
    boolean takesRequests() {
        if (state == State.READY && run().wasKilled()) {
            end();
        } else if (state == State.READY && !run().stillListens()) {
            awaitReady().poll();
        }
        return state == State.READY && !app.volume.awaitsVerdict();
    }

    void serve(AppRequest request) {
        forwarded.add(request);
        request.gateBy(tenure.volume());
        request.handToApp(traffic.now());
        if (!request.isExec()) {
            hangs().asked(request);
        }
        run().serve(request);
    }

    /** A request that it was given by an earlier agent. */
    void inherit(AppRequest request, LocalTick since) {
        forwarded.add(request);
        request.handToApp(since);
    }

    /** The requests that cannot be given back to their edges in an upgrade. */
    List<AppRequest> toCarry() {
        return forwarded.stream()
                .filter(request -> request.isAnswered() || request.hasReply() || !run().isInsideAgent())
                .toList();
    }

    /** Another agent judges it from now on. */
    void stopWatching() {
        hangs().clear();
        if (state == State.WAKING) {
            end();
        }
    }

    long firstGeneration() {
        return tenure.firstGeneration();
    }

    /** The app has not seen the request. */
    void takeBack(AppRequest request, boolean connectionRefused) {
        if (forwarded.remove(request) && connectionRefused && state == State.READY) {
            awaitReady().poll();
        }
    }

    void answering() {
        unfinished().noteLife();
        hangs().clear();
    }

    /** Returns whether the run had the request, and left it with no answer. */
    boolean ended(AppRequest request) {
        if (!forwarded.remove(request)) {
            return false;
        }
        activity.used();
        if (forwarded.isEmpty()) {
            app.volume.fellIdle(this::hasRequests);
        }
        if (request.isExec()) {
            return false;
        }
        unfinished().ended(request);
        boolean unanswered = !request.hasReply() || request.isBadGateway();
        if (unanswered) {
            hangs().givenUp();
        }
        return unanswered;
    }

    /**
     * Whether it may yet read, or work on, a request on one of these routes that has ended. Asked until it is false. A run that
     * takes no connection and sends nothing for the hang timeout is hung, unless it may be working on a client's answer.
     * So is one that reads nothing of such a request for as long.
     */
    boolean mayStillHandle(Predicate<Route> routes, LocalTick waitBegan) {
        boolean may = unfinished().include(routes, waitBegan);
        Excuse excuse = whileAwaited == null ? excuseFromNow() : whileAwaited;
        whileAwaited = may ? excuse : null;
        Duration timeout = host.hangTimeout().plus(excuse.soFar());
        boolean silent = unfinished().silentFor().compareTo(timeout) > 0
                && forwarded.stream().allMatch(AppRequest::hasReply);
        if (may && host.hangTimeout().isPositive() && (silent || unfinished().isOneLeftBehind(routes, timeout))) {
            hung();
        }
        return may;
    }

    /** About once a second, while it is ready. */
    void tend() {
        unfinished().forgetSettled();
        measure();
        if (check != null && check.isDue()) {
            check.ask(status -> {
                // A server with one thread is silent while it works.
                boolean excused = status == ReadyCheck.SILENT && (hasRequests() || activity.isAtWork());
                if (state == State.READY && !ReadyCheck.isReady(status) && !excused) {
                    awaitReady().poll();
                }
            });
        }
    }

    void measure() {
        app.footprint.sample(run(), traffic.now());
    }

    /** While the lease has lapsed the app is frozen, so no time counts against it. */
    void setLapsed(boolean isLapsed) {
        lapsed = isLapsed;
        unfinished().noteLapse(isLapsed);
        endingSince = traffic.now(); // A frozen app cannot stop.
        hangs().clear();
        if (start != null) {
            start.setLapsed(isLapsed);
        }
    }

    void stop() {
        if (state != State.ENDING) {
            end();
            app.volume.runStops();
            run().stop();
        }
    }

    /** As {@link #stop}, but the run is at fault. */
    void stopFor(String fault) {
        stop();
        failure = fault;
    }

    /** Fails its requests first, or a reply that ends with its connection would look whole. */
    void kill(String why) {
        LoadedVolume volume = tenure.volume();
        boolean hasLostVolume = volume != null && volume.end() != null;
        forwarded.stream()
                .filter(AppRequest::hasReachedApp)
                .toList()
                .forEach(hasLostVolume ? request -> request.failUnsaved(why) : request -> request.fail(why));
        end();
        run().kill();
    }

    @Override
    public void commits() {
        traffic.execute(() -> activity.committed(hasRequests()));
    }

    @Override
    public void keepAwake(Duration span) {
        traffic.execute(() -> activity.keepAwake(span));
    }

    @Override
    public boolean hasRepliesToFinish() {
        return forwarded.stream().anyMatch(request -> request.hasReachedApp() && !request.isReopenedByClient());
    }

    @Override
    public boolean isLapsed() {
        return lapsed;
    }

    @Override
    public void heldBack(boolean isHeld) {
        if (start != null) {
            start.setHeld(isHeld);
        }
    }

    @Override
    public void started() {
        host.events().running(tenure, run(), launchedAt);
        if (!activity.hasBegun()) {
            requireNonNull(listenWait).poll();
        } else if (state == State.WAKING) { // It is inherited, and may be too busy to pass a check.
            run().startIsOver();
            ready();
        }
    }

    @Override
    public void ready() {
        host.events().running(tenure, run(), launchedAt); // An adopted run may have started long ago.
        state = State.READY;
        if (!activity.hasBegun()) {
            activity.began(start == null ? host.startTimeout() : endStart());
            confirmWrites();
            app.woke(this, check != null);
        }
        app.serveWaiting();
    }

    /** A job that listens, and only fails its check, is a server. */
    private void startIsOverdue() {
        if (app.job.hasOwnLimit(definition()) && !requireNonNull(listenWait).listens()) {
            var _ = endStart();
            app.works(this);
        } else {
            notReady(host.startTimeout());
        }
    }

    /** Returns the time that the start took. */
    private Duration endStart() {
        Start over = requireNonNull(start);
        start = null;
        over.end();
        run().startIsOver();
        app.footprint.started(definition(), over, run().usage(), traffic.now());
        return over.ownTime();
    }

    @Override
    public boolean isWorking() {
        return app.phase() instanceof Phase.Working;
    }

    @Override
    public void notReady(Duration within) {
        ListenWait wait = requireNonNull(listenWait);
        if (run().wasKilled()) {
            end();
            return;
        }
        String complaint = wait.complaint(within); // While its sockets are still there.
        if (wait.listens()) {
            stop();
        } else {
            kill("it stopped listening and is being restarted");
        }
        failure = complaint;
    }

    @Override
    public void gone(AppRun.Exit exit, String why) {
        host.events().gone(run());
        // An adopted run may still fail of having waited. Only the start that follows at once can tell.
        if (wasEarly && !activity.hasBegun() && state != State.ENDING) {
            app.wants.setMadeWay(true);
            end();
        }
        boolean wasTold = state == State.ENDING;
        boolean blameless = exit == AppRun.Exit.INTERRUPTED || (exit == AppRun.Exit.CLEAN && activity.hasBegun());
        if (start != null && exit == AppRun.Exit.INTERRUPTED) {
            app.footprint.startWasInterrupted(definition(), start.peakBytes());
        }
        String fault = wasTold ? failure : blameless ? null : why;
        end();
        hangs().clear();
        unfinished().cancelProbes();
        forwarded.forEach(AppRequest::noteRunIsGone);
        boolean hasFinished = exit == AppRun.Exit.CLEAN && !wasTold && app.job.mayFinish(definition());
        if (hasFinished || (app.job.isRunning() && exit != AppRun.Exit.UNAVAILABLE)) {
            confirmWrites();
        }
        app.volume.awaitLastSave(isSaved -> {
            if (isSaved || wasTold || exit != AppRun.Exit.CLEAN) {
                app.volume.onceLossIsTold(loss -> {
                    loss.ifPresent(app::lostWrites);
                    app.gone(why, fault, wasTold && fault == null, wasTold ? AppRun.Exit.OTHER : exit);
                });
            } else { // A job is not done until its writes are saved (rule 25).
                app.gone(why + ", but what it wrote is not known to be saved", null, false, AppRun.Exit.INTERRUPTED);
            }
        });
    }

    /** It has become ready, or its job has a result. */
    private void confirmWrites() {
        Optional.ofNullable(tenure.volume()).ifPresent(LoadedVolume::confirm);
    }

    Definition definition() {
        return tenure.definition();
    }

    /** Whether it was launched as a deploy's trial. */
    boolean isOnTrial() {
        return onTrial;
    }

    boolean isReady() {
        return state == State.READY;
    }

    boolean isWaking() {
        return state == State.WAKING;
    }

    private boolean isEnding() {
        return state == State.ENDING;
    }

    boolean hasRequests() {
        return !forwarded.isEmpty();
    }

    /** Null once it has been ready, or is ending. */
    @Nullable
    Start start() {
        return start;
    }

    /** For how long it has been ending, or has seemed hung. */
    Duration stuckFor() {
        return isEnding() ? traffic.now().since(endingSince) : requireNonNullElse(hangs().suspectFor(), Duration.ZERO);
    }

    @Nullable
    String trouble() {
        Duration ownTime = StopTimeout.longestStop(definition().stopTimeout().orElse(Duration.ZERO));
        if (isEnding()
                && !lapsed
                && stuckFor().compareTo(host.startTimeout().plus(ownTime).plus(inState.soFar())) > 0) {
            return "its last run has not stopped after " + stuckFor().toSeconds() + " s";
        }
        Duration silent = hangs().suspectFor();
        return silent == null ? null : "it has answered nothing for " + silent.toSeconds() + " s";
    }

    private ListenWait awaitReady() {
        state = State.WAKING;
        inState = excuseFromNow();
        listenWait = new ListenWait(host, run(), check, activity.hasBegun(), this);
        return listenWait;
    }

    private boolean hasCarriedReply() {
        return forwarded.stream()
                .anyMatch(request ->
                        request instanceof Carrier.StandIn && request.hasReply() && !request.isReopenedByClient());
    }

    private void hung() {
        if (state == State.READY) {
            kill("it hung and is being restarted");
            host.events().hung();
            failure = "hung: it answered nothing for " + Spans.text(host.hangTimeout());
        }
    }

    private void end() {
        if (isEnding()) {
            return;
        }
        endingSince = traffic.now();
        state = State.ENDING;
        inState = excuseFromNow();
        requireNonNull(listenWait).cancel();
        if (start != null) {
            start.end();
            start = null;
        }
        app.ending(this);
    }

    private AppRun run() {
        return requireNonNull(run);
    }

    private UnfinishedRequests unfinished() {
        return requireNonNull(unfinished);
    }

    private HangDetector hangs() {
        return requireNonNull(hangs);
    }
}
