package lamplighter.apps;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.DeployFailure;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.routing.RoutedRequest;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Resources;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.link.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * One app under one tenure, woken by its first request or with none. It has at most one {@link WatchedRun} at a time. It gets one
 * when it is wanted, is not pausing after a failure, has had its state read, may run on this box, and is given its turn by the
 * {@link StartQueue}.
 */
final class App {
    /** A run that is stopping may commit as often as it likes, while the bucket settles each within this time. */
    private static final Duration SLOW_BUCKET = Duration.ofMillis(750);

    private static final Duration SAVING_POLL = Duration.ofMillis(20);

    /** Finding that it cannot start may take bucket requests, so its visitors cause that no more often. */
    private static final Duration BARRED_FOR = Duration.ofSeconds(1);

    /** Of an edge's reply timeout, so that the answer can still say that no app saw the request. */
    private static final double LONGEST_WAIT = 0.75;

    /** In the order of starts, a visitor who waits is worth a request a second. */
    private static final int PER_MINUTE_FOR_A_VISITOR = 60;

    /** An edge sends a request that it was given back again within about a second. */
    private static final Duration COMES_BACK_WITHIN = Duration.ofSeconds(2);

    static final String APP_FAILED = "app-failed";

    /** Why it cannot start, through no fault of this box's. */
    private record Bar(String reason, String why, LocalTick foundAt) {}

    private final BoxContext box;
    private final AppHost host;
    private final Scheduler traffic;
    private final AppTenure tenure;
    private final Runnable changed;
    private final AppHealth health;
    private final Footprint footprint;
    private final Versions versions = new Versions();

    /** Paces the starts that nobody waits for. */
    private final RestartBackoff unasked = new RestartBackoff();

    private final Set<AppRequest> waiting = new LinkedHashSet<>();

    private final List<Runnable> whenGone = new ArrayList<>(0);

    private Habits habits;
    private @Nullable WatchedRun run;
    /** Until then, requests that were given back for the start that is awaited still want it. */
    private LocalTick awaitedAtEdgesUntil = LocalTick.LONG_AGO;

    private boolean runIsOnTrial;
    private boolean lapsed;

    /** It is owed a run even if no request waits, and whatever becomes of a deploy. */
    private boolean summoned;

    /** Its last run was ended only so that the next could begin. */
    private boolean returning;

    /** No visitor sees a build before the bucket names it, or an heir could run the same version on another. */
    private int awaitedPins;

    private boolean hasLeft;

    private boolean readingState;

    private AppTenure.State.@Nullable Known stateToStartFrom;
    private @Nullable Bar bar;

    /** The first request or failure after its last answer. */
    private @Nullable LocalTick unansweredSince;

    /** When a request was first given back for the last run's commit. */
    private @Nullable LocalTick awaitsCommitSince;

    /** @param changed is called whenever {@link #isAwake} has changed */
    App(BoxContext box, AppTenure tenure, Runnable changed) {
        this.box = box;
        this.tenure = tenure;
        this.changed = changed;
        host = box.host;
        traffic = host.traffic();
        health = new AppHealth(tenure, traffic);
        footprint = box.footprintOf(tenure.app());
        habits = box.habitsOf(Definition.NONE);
    }

    /** Gives the request to its run, waking first if need be. */
    void serve(AppRequest request) {
        noteUnanswered();
        if (run != null && awaitedPins == 0 && run.takesRequests()) {
            forward(request, run);
        } else if (!tenure.isOpen() || box.retired) {
            request.turnAway(Refusal.MOVING);
        } else if (lapsed) {
            request.turnAway(Refusal.LEASE_LAPSED);
        } else if (run == null && health.isPausing()) {
            request.refuseForApp(APP_FAILED, "The app failed, and is started again soon.");
        } else if (bar != null && traffic.now().isBefore(bar.foundAt().plus(BARRED_FOR))) {
            request.refuseForApp(bar.reason(), "The app cannot start: " + bar.why() + ".");
        } else {
            waiting.add(request);
            giveBackIfWaitIsLong(
                    request, isAwaitedAtEdges() && awaitsStart() ? Duration.ZERO : RoutedRequest.HELD_AT_A_BOX);
            refuseIfTurnIsLate(request);
            queueIfWanted();
        }
    }

    /** A wake takes time, so the lease is checked once more before the app sees a byte (rule 12). */
    private void forward(AppRequest request, WatchedRun to) {
        if (request.isAllowed()) {
            to.serve(request);
        } else {
            request.turnAway(Refusal.LEASE_LAPSED);
        }
    }

    /** As if it had had a visitor. */
    void wake() {
        if (run != null && run.isReady()) {
            run.activity.used();
        } else if (!isWaking() || isStarting()) {
            summoned = true;
            queueIfWanted();
        }
    }

    private void queueIfWanted() {
        if (run == null && !readingState && !host.starts().has(this) && !health.isPausing()) {

            readState();
        }
    }

    /** A commit of the last run must not land after the next has read its state. */
    private void readState() {
        readingState = isWanted();
        if (readingState && tenure.isSaving()) {
            tenure.giveUpUnsentCommits();
            traffic.after(SAVING_POLL, this::readState);
        } else if (readingState) {
            tenure.readToStart(versions::hasTrial, read -> traffic.execute(() -> stateWasRead(read)));
        }
    }

    /** An app whose state cannot be had is never started empty, and no box is blamed for it. */
    private void stateWasRead(AppTenure.State read) {
        readingState = false;
        switch (read) {
            case AppTenure.State.Known known -> {
                stateToStartFrom = known;
                versions.wasRead(known.definition());
                if (reviewDefinition()) {
                    host.starts().add(this);
                }
            }
            case AppTenure.State.Lost _ ->
                bar(
                        "state-lost",
                        "the bucket has lost its state, or it lacks its definition; 'lamplighter apps show %s' says what to do"
                                .formatted(tenure.app().name()));
            case AppTenure.State.HeldBack(String why) -> {
                boolean owesARun = summoned; // Its definition may not be known yet.
                bar("held-back", why);
                summoned = owesARun;
            }
            case AppTenure.State.Unavailable _ -> {
                failTrial(DeployFailure.ofBox("its state cannot be read from the bucket"));
                takeWaiting().forEach(request -> request.turnAway(Refusal.BUCKET_AWAY));
            }
        }
    }

    /** Returns whether it may run on this box. */
    private boolean reviewDefinition() {
        habits = box.habitsOf(versions.settled());
        String objection = box.objectionTo(versions.next());
        bar = null;
        if (objection != null) {
            bar("wrong-box", objection);
        }
        return objection == null;
    }

    private void bar(String reason, String why) {
        bar = new Bar(reason, why, traffic.now());
        giveUp(why);
        serveWaiting();
    }

    /** No run is to be had now. One that a schedule asks for stays owed. */
    private void giveUp(String why) {
        failTrial(DeployFailure.ofBox(why));
        summoned &= versions.settled().runsUnasked();
        returning = false;
        unasked.failed(traffic.now(), traffic.now(), false);
    }

    /** Does nothing if no version is on trial. The run that made way for it is owed again. */
    private void failTrial(DeployFailure failure) {
        if (versions.hasTrial()) {
            summoned |= returning;
            versions.endTrial(Optional.of(failure));
        }
    }

    /**
     * The start may wait through a whole outage for the bucket to settle the last run's commit, or to give its state. It may also
     * take minutes. Either way its visitors must leave the places of the box and of its edges to the apps that run (rule 14).
     */
    private void giveBackIfWaitIsLong(AppRequest request, Duration after) {
        traffic.after(after, () -> {
            if (!waiting.contains(request)) {
                return;
            }
            if (!isWaking() && (isEnding() ? tenure.isStuckSaving(SLOW_BUCKET) : tenure.isSaving())) {
                awaitsCommitSince = awaitsCommitSince == null ? traffic.now() : awaitsCommitSince;
                request.turnAway(Refusal.BUCKET_AWAY);
            } else if (readingState && tenure.isStuckReading(SLOW_BUCKET)) {
                request.turnAway(Refusal.BUCKET_AWAY);
            } else if ((readingState && !isPutOff()) || isEnding()) {
                giveBackIfWaitIsLong(
                        request, readingState ? SLOW_BUCKET : RoutedRequest.HELD_AT_A_BOX); // It may yet commit.
            } else {
                awaitedAtEdgesUntil = traffic.now().plus(COMES_BACK_WITHIN);
                if (!request.isPatient() || !request.takePlace(true)) {
                    request.turnAway(Refusal.WAKING);
                }
            }
        });
    }

    private boolean awaitsStart() {
        return isWaking() || host.starts().has(this) || isPutOff();
    }

    /** As a suspect is until its turn. */
    private boolean isPutOff() {
        return readingState && !tenure.isSaving() && !tenure.isStuckReading(Duration.ZERO);
    }

    private boolean isAwaitedAtEdges() {
        return traffic.now().isBefore(awaitedAtEdgesUntil);
    }

    /** The start goes on, for the visitors who come later. */
    private void refuseIfTurnIsLate(AppRequest request) {
        Timer late = traffic.after(Spans.times(request.edgesReplyTimeout(), LONGEST_WAIT), () -> {
            Start start = start();
            if (waiting.contains(request)
                    && (host.starts().has(this) || isPutOff() || (start != null && start.hasWaited()))) {
                request.refuse(Refusal.OVERLOADED, "The app's turn to start did not come in time.");
            }
        });
        request.whenEnded(late::cancel);
    }

    /** Its limits and its check change with its next run. Returns whether the run that it has may go on. */
    boolean redefine(Definition next) {
        versions.wasTold(next);
        habits = box.habitsOf(versions.settled());
        boolean allowed = box.objectionTo(versions.settled()) == null;
        if (allowed) {
            bar = null;
        } else if (host.starts().has(this)) {
            reviewDefinition();
        }
        return allowed;
    }

    /** Its next run is of that version, and must follow at once. If that run does not become ready, the one before it returns. */
    void tryOut(Definition next, Consumer<Optional<DeployFailure>> outcome) {
        running().ifPresent(tenure::makesWay);
        versions.tryOut(next, outcome);
    }

    /** Ready or not: a run that is coming back from one failed deploy must come back from the next too. */
    Optional<Definition> running() {
        return run != null && !run.isEnding() ? Optional.of(run.definition()) : Optional.empty();
    }

    boolean runs(Definition definition) {
        return run != null && run.isReady() && run.definition().version() == definition.version();
    }

    boolean isWanted() {
        return !waiting.isEmpty()
                || ((summoned || versions.hasTrial() || isAwaitedAtEdges()) && !hasLeft && tenure.isOpen());
    }

    /** The greater goes first. */
    double want() {
        return returning ? Double.MAX_VALUE : perMinute() + (double) PER_MINUTE_FOR_A_VISITOR * waiting.size();
    }

    /** False while something of its own must finish first. */
    boolean mayStart() {
        Preparer preparer = host.preparer();
        return tenure.isOpen()
                && bar == null
                && box.leaseRuns()
                && (preparer == null || !preparer.isPreparing(tenure.app()));
    }

    boolean failedLastTime() {
        return health.failedLastTime();
    }

    Definition nextVersion() {
        return versions.next();
    }

    AwaitedImage awaitImage(Runnable imageChanged) {
        return new AwaitedImage(tenure.app(), versions.next(), host.preparer(), imageChanged);
    }

    /** Counts as a start that failed. */
    void foundNoImage(String why, LocalTick began) {
        if (box.retired || hasLeft || !tenure.isOpen()) {
            serveWaiting();
            return;
        }
        runIsOnTrial = versions.hasTrial();
        if (!runIsOnTrial) {
            tenure.ranOut();
        }
        health.foundNoImage(versions.next());
        unasked.failed(began, traffic.now(), false);
        failed(why, AppRun.Exit.UNAVAILABLE, began, false, false);
        reviseUnanswered();
        serveWaiting();
        if (returning) {
            queueIfWanted();
        }
    }

    /** False if the box has no place for another run. */
    boolean launch(Definition definition) {
        var next = new WatchedRun(
                this,
                host,
                tenure,
                new AppTenure.State.Known(requireNonNull(stateToStartFrom).bytes(), definition));
        if (!next.launch(box.habitsOf(definition))) {
            return false;
        }
        run = next;
        runIsOnTrial = versions.hasTrial();
        stateToStartFrom = null;
        awaitsCommitSince = null;
        health.launched(definition);
        setAwake(true);
        return true;
    }

    /** Only while it is awake. */
    SavedApp save(CarriedRequests carried) {
        WatchedRun current = requireNonNull(run);
        return new SavedApp(
                tenure.tenure().slot(),
                tenure.app().id(),
                current.definition(),
                versions.settled(),
                current.firstGeneration(),
                current.launchedAt,
                current.isEnding(),
                current.activity.save(),
                (int) Math.round(perMinute()),
                uses(),
                current.toCarry().stream().map(carried::add).toList());
    }

    boolean isOwedARun() {
        return summoned && !hasLeft && tenure.isOpen();
    }

    /** An earlier agent owed it. {@link #tend} starts it, unless the run that is inherited serves. */
    void inheritOwedRun() {
        summoned = true;
    }

    /** Takes over the run that an earlier agent had. */
    WatchedRun restore(SavedApp saved) {
        versions.wasRead(saved.settled());
        habits = box.habitsOf(saved.settled());
        footprint.expect(saved.perMinute(), saved.cost(), traffic.now());
        var inherited = new WatchedRun(this, host, tenure, saved);
        if (!inherited.launch(box.habitsOf(saved.running()))) {
            throw new IllegalStateException("the run of app " + tenure.app().name() + " was not handed over");
        }
        run = inherited;
        health.launched(saved.running());
        host.starts().inherit(this);
        setAwake(true);
        if (saved.ending()) {
            inherited.stop();
        } else if (inherited.activity.hasBegun()) {
            tenure.served(saved.running());
        } else if (saved.running().version() > 0) {
            tenure.readState(_ -> {}); // So that the slot knows whether this run is coming back from a deploy.
        }
        return inherited;
    }

    /** Another agent looks after its run from now on. Returns the requests that stay. */
    List<AppRequest> retire() {
        host.starts().gone(this);
        if (run == null) {
            return List.of();
        }
        run.stopWatching();
        return run.toCarry();
    }

    /** Repeated while that lasts. */
    void foundNoRoom(String why) {
        if (!health.foundNoRoom(why)) {
            return;
        }
        if (versions.hasTrial()) { // The version before it may fit.
            failTrial(host.starts().isTooLarge(this) ? DeployFailure.ofVersion(why) : DeployFailure.ofBox(why));
            health.forgetLackOfRoom();
            host.starts().remove(this);
            queueIfWanted();
        } else {
            giveUp(why);
            takeWaiting()
                    .forEach(request -> request.refuse(Refusal.OVERLOADED, "The box has no room for another app."));
        }
    }

    /** @param checked whether it has passed a check, which counts as an answer */
    void woke(Definition definition, Duration took, boolean checked) {
        host.starts().ready(this);
        host.events().woke(tenure.app().name(), tenure.generation(), took);
        summoned = false;
        returning = false;
        if (checked) {
            answering();
        }
        tenure.served(definition);
        if (!runIsOnTrial) {
            tenure.cameBack();
        }
        if (runIsOnTrial) {
            runIsOnTrial = false;
            redefine(definition);
            versions.endTrial(Optional.empty());
        } else if (definition.digest() != null && versions.next().digest() == null) {
            awaitedPins++;
            tenure.awaitPin(() -> traffic.execute(() -> {
                awaitedPins--;
                serveWaiting();
            }));
        }
    }

    void serveWaiting() {
        takeWaiting().forEach(this::serve);
    }

    /** The app has not seen the request, so it may wait for this run or the next. */
    void takeBack(AppRequest request, boolean connectionRefused) {
        if (run != null) {
            run.takeBack(request, connectionRefused);
        }
        serve(request);
    }

    /** For a request that would be given back, if it could be. */
    void keep(AppRequest request) {
        waiting.add(request);
        traffic.after(RoutedRequest.HELD_AT_A_BOX, () -> {
            if (waiting.remove(request)) {
                serve(request);
            }
        });
    }

    /** As {@link WatchedRun#mayStillHandle}. */
    boolean mayStillHandle(Predicate<Route> routes, LocalTick waitBegan) {
        return run != null && run.mayStillHandle(routes, waitBegan);
    }

    boolean isHeldUp() {
        return box.holdsUp(tenure);
    }

    Duration drainTimeout() {
        return box.timeouts.drain();
    }

    /** The head of a reply is leaving, or more of one that is no stream. */
    void answering() {
        health.answered();
        reviseUnanswered();
        if (run != null) {
            run.answering();
        }
    }

    void ended(AppRequest request) {
        waiting.remove(request);
        if (run != null && run.ended(request)) {
            health.leftUnanswered();
        }
    }

    /**
     * About once a second.
     *
     * @param hasRequests even ones that are held
     */
    void tend(boolean hasRequests) {
        WatchedRun current = run;
        if (current == null) {
            if ((summoned || habits.alwaysOn() || versions.hasTrial()) && !unasked.isWaiting(traffic.now())) {
                summoned |= habits.alwaysOn();
                queueIfWanted();
            }
        } else if (current.isReady()) {
            if (!hasRequests && !mustStayAwake() && current.activity.isIdleFor(habits.idleTimeout())) {
                current.stop();
            } else if (!lapsed) {
                current.tend();
                if (!hasRequests && health.hasRunUnaskedSince(current.launchedAt)) {
                    answering();
                }
            }
        }
    }

    /**
     * @param fault null if its end says nothing against the app
     * @param asPlanned whether the box had meant it to sleep
     * @param exit {@code OTHER} if it was told to end
     */
    void gone(String why, @Nullable String fault, boolean asPlanned, AppRun.Exit exit) {
        WatchedRun last = requireNonNull(run);
        run = null;
        if (box.retired) {
            return;
        }
        if (!asPlanned) {
            unasked.failed(last.launchedAt, traffic.now(), last.activity.hasBegun());
        }
        host.starts().gone(this);
        footprint.ended();
        if (tenure.isOpen() && !hasLeft && !versions.hasTrial()) {
            tenure.ranOut();
        }
        if (last.activity.hasBegun()) {
            versions.served(last.definition());
        }
        if (fault == null) {
            host.events().fellAsleep(tenure.app().name(), why);
        } else if (exit == AppRun.Exit.CLEAN && !runIsOnTrial && mayBeJob(last.definition())) {
            jobIsDone(why, last.launchedAt);
        } else {
            failed(fault, exit, last.launchedAt, last.activity.hasBegun(), last.hasRequests());
        }
        reviseUnanswered();
        List.copyOf(whenGone).forEach(Runnable::run);
        whenGone.clear();
        setAwake(false);
        serveWaiting();
        if (returning) {
            queueIfWanted();
        }
    }

    private boolean mayBeJob(Definition definition) {
        return definition.schedule().isPresent() && !habits.alwaysOn();
    }

    /** It never listened, which fails only its visitors. No other box is asked for, since that would do the work again. */
    private void jobIsDone(String why, LocalTick began) {
        summoned = false;
        returning &= versions.hasTrial();
        unasked.reset();
        if (waiting.isEmpty() && !isAwaitedAtEdges()) {
            health.forgetFailures();
            health.answered();
            host.events().fellAsleep(tenure.app().name(), why);
        } else {
            host.events().failed(tenure.app().name(), why, health.pauseAfter(why, began, false));
        }
    }

    /** A version that fails its trial says nothing about the box, or about the version that returns. */
    private void failed(String fault, AppRun.Exit exit, LocalTick began, boolean hadListened, boolean hadRequests) {
        if (runIsOnTrial) {
            host.events().failed(tenure.app().name(), fault, Duration.ZERO);
            failTrial(exit == AppRun.Exit.UNAVAILABLE ? DeployFailure.ofBox(fault) : DeployFailure.ofVersion(fault));
        } else {
            Duration pause = health.failed(fault, began, hadListened, hadRequests);
            host.events().failed(tenure.app().name(), fault, pause);
            summoned &= versions.settled().runsUnasked();
            returning &= versions.hasTrial();
        }
    }

    private void setAwake(boolean awake) {
        Preparer preparer = host.preparer();
        if (preparer != null) {
            preparer.setAwake(tenure.app(), awake);
        }
        changed.run();
    }

    void setLapsed(boolean isLapsed) {
        lapsed = isLapsed;
        if (run != null) {
            run.setLapsed(isLapsed);
        }
    }

    /** Stops, and forgets its failures. Done once the run that it had is gone. */
    void stopThen(Runnable done) {
        Runnable afresh = () -> {
            health.forgetFailures();
            unasked.reset();
            reviseUnanswered();
            done.run();
            queueIfWanted();
        };
        if (run == null) {
            afresh.run();
        } else {
            returning = !run.isEnding();
            summoned |= habits.alwaysOn();
            whenGone.add(afresh);
            run.stop();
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

    void stop() {
        if (run != null) {
            run.stop();
        }
    }

    void kill() {
        if (run != null) {
            run.kill("it had to stop");
        }
    }

    /** False only once nothing of it can run. */
    boolean isAwake() {
        return run != null;
    }

    /** Whether it has a run that is yet to be ready. */
    boolean isStarting() {
        return start() != null;
    }

    boolean isEnding() {
        return run != null && run.isEnding();
    }

    private boolean isWaking() {
        return run != null && run.isWaking();
    }

    private @Nullable Start start() {
        return run == null ? null : run.start();
    }

    boolean isReturning() {
        return returning && isWanted();
    }

    boolean isAlwaysOn() {
        return habits.alwaysOn();
    }

    /** After a commit that is not settled, as in an outage, its next run could not start. */
    private boolean mustStayAwake() {
        return habits.alwaysOn() || tenure.isSaving() || awaitedPins > 0;
    }

    boolean asksToStayAwake() {
        return run != null && run.activity.asksToStayAwake();
    }

    /** Whether it has room on the box, or would take some. */
    boolean takesRoom() {
        return isAwake() || (isWanted() && bar == null) || isTurnedAway();
    }

    Activity.Use use() {
        if (run == null || !run.isReady() || run.hasRequests()) {
            return Activity.Use.SERVING;
        }
        return mustStayAwake() ? Activity.Use.AT_WORK : run.activity.use(footprint.visits.at(traffic.now()));
    }

    /** Of the run that it has. */
    Activity activity() {
        return requireNonNull(run).activity;
    }

    boolean isTurnedAway() {
        return !hasLeft && health.isTurnedAway();
    }

    Footprint footprint() {
        return footprint;
    }

    double perMinute() {
        return footprint.perMinute.at(traffic.now());
    }

    double usualRate() {
        return footprint.usual.at(traffic.now());
    }

    /** 0 if that is not known. */
    long neededBytes() {
        return footprint.neededBytes(versions.next());
    }

    long leastBytes() {
        return footprint.leastBytes(versions.next());
    }

    /** 0 if that is not known. */
    long heldBytes() {
        Start start = start();
        return start != null ? start.peakBytes() : footprint.heldBytes();
    }

    Duration startCpu() {
        return footprint.startCpu();
    }

    Resources uses() {
        return footprint.uses(versions.next());
    }

    /** Why its requests fail, or null. */
    @Nullable
    String trouble() {
        if (bar != null) {
            return bar.why();
        }
        if (awaitsCommitSince != null
                && host.hangTimeout().isPositive()
                && traffic.now()
                                .since(awaitsCommitSince)
                                .compareTo(host.hangTimeout().dividedBy(2))
                        > 0
                && tenure.isSaving()) {
            return "it cannot start, since the bucket has not answered its last commit; if other boxes are well, evict this one";
        }
        String ofRun = run == null ? null : run.trouble();
        return ofRun != null ? ofRun : health.trouble();
    }

    /** For how long it has owed an answer. It means something only while it has {@link #trouble}. */
    Duration failingFor() {
        if (unansweredSince != null) {
            return traffic.now().since(unansweredSince);
        }
        return run == null ? Duration.ZERO : run.stuckFor();
    }

    /** The date stays for as long as its cause does. */
    private void reviseUnanswered() {
        if (health.trouble() == null && waiting.isEmpty()) {
            unansweredSince = null;
        } else {
            noteUnanswered();
        }
    }

    private void noteUnanswered() {
        if (unansweredSince == null) {
            unansweredSince = traffic.now();
        }
    }

    private List<AppRequest> takeWaiting() {
        awaitedAtEdgesUntil = LocalTick.LONG_AGO;
        List<AppRequest> taken = List.copyOf(waiting);
        waiting.clear();
        return taken;
    }
}
