package lamplighter.simulator.fleet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lamplighter.apps.AppEvents;
import lamplighter.apps.AppGuard;
import lamplighter.apps.AppHost;
import lamplighter.apps.AppRun;
import lamplighter.apps.AppTimeouts;
import lamplighter.apps.HostedApps;
import lamplighter.apps.Keeper;
import lamplighter.apps.LoadedVolume;
import lamplighter.apps.Preparer;
import lamplighter.apps.RunTenure;
import lamplighter.apps.StartQueue;
import lamplighter.protocol.agent.lease.Lease;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.ImageLookup;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.agent.slots.Tenure;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.simulator.kernel.SeededRandom;
import lamplighter.simulator.kernel.Timeline;
import org.jspecify.annotations.Nullable;

/**
 * The processes of one agent's apps, and the guard's hold over them. When they start and stop is decided by the
 * {@link HostedApps} that ship.
 *
 * <p>The guard is as slow as it is allowed to be: it freezes the apps only at the end of the stop margin. Apps run
 * beside the agent, so they go on while it alone is paused or dead.
 */
public final class ModelApps implements AppGuard, AppRun.Starter {

    final Agent agent;
    final Scheduler traffic;
    final SeededRandom random;
    HostedApps hosted;

    private final BoxMachine machine;
    private final Timeline timeline;
    private final Map<Tenure, Set<ModelRun>> runs = new LinkedHashMap<>();
    private final Set<ModelRun> sealed = new LinkedHashSet<>();
    private @Nullable String incarnation;
    private @Nullable String killed;
    private LocalTick frozenFrom = LocalTick.LONG_AGO;
    private boolean frozen;
    private Duration closingLead = Duration.ZERO;
    private long longRequestsUntil;
    private long hangUpsUntil;
    private long startsFailUntil;
    private @Nullable Duration nextStopTakes;
    private final Map<String, Duration> stopsTake = new HashMap<>();
    private final List<String> prepared = new ArrayList<>();
    private final Map<AppRef, Long> firstReadyAt = new HashMap<>();
    private final List<Runnable> unheard = new ArrayList<>();
    private long guardHearsFrom;
    private final Set<Commit> unanswered = new LinkedHashSet<>();
    private final Map<AppRef, ModelRun> inherited = new HashMap<>();

    private record Commit(RunTenure app, long count, byte[] state, Consumer<AppTenure.Commit> then) {}

    ModelApps(Agent agent, BoxMachine machine) {
        this.agent = agent;
        this.machine = machine;
        timeline = machine.world.timeline();
        random = machine.world.forkRandom();
        traffic = new TrafficThread(agent);
        hosted = newHosted();
    }

    HostedApps newHosted() {
        AppEvents unlogged = new AppEvents() {
            @Override
            public void noticed(String app) {
                machine.fleet.observer().noticed(agent, app);
            }

            @Override
            public void gaveWay(String app) {
                allRuns().stream()
                        .filter(run -> run.tenure().app().name().equals(app))
                        .forEach(ModelRun::giveWay);
            }
        };

        var images = new Preparer.Fetch() {
            @Override
            public void fetch(
                    AppRef app,
                    Definition definition,
                    Urgency urgency,
                    Consumer<ImageLookup.Found> resolved,
                    Consumer<Optional<String>> ended) {
                if (definition.lacksDigest()) {
                    resolved.accept(new ImageLookup.Found(latestBuild()));
                }
                prepared.add(app.name());
                traffic.after(random.seconds(0.001, 0.1), () -> ModelApps.this.fetch(app, definition, ended));
            }

            @Override
            public void look(AppRef app, Definition definition, Consumer<Boolean> isAtHand) {
                if (!Release.of(definition).canBeFetched()) { // This start will fail.
                    machine.fleet.observer().mayMove(app.name());
                }
                isAtHand.accept(hasImage(app, definition));
            }
        };
        AppTimeouts usual = AppTimeouts.DEFAULT;
        var host = new AppHost(
                this,
                new StartQueue(machine.hardware(), traffic),
                areReal() ? new Preparer(null, images, machine.fleet.prepareLead(), traffic, unlogged) : null,
                usual.start(),
                AppHost.DEFAULT_HANG_TIMEOUT,
                traffic,
                unlogged);
        return new HostedApps(
                host,
                new AppTimeouts(usual.start(), machine.fleet.workload().idleTimeout(), usual.drain(), usual.stop()),
                this);
    }

    /** Commits the next count as a run would, with the checkers watching. */
    public void commit(RunTenure app, Consumer<AppTenure.Commit> then) {
        SimulatedFleet fleet = machine.fleet;
        long count = fleet.nextCount();
        fleet.observer().committing(app, count);
        send(new Commit(app, count, AppState.of(app.app().id(), count, fleet.drawStateSize(random)), then));
    }

    private void send(Commit commit) {
        unanswered.add(commit);
        commit.app.commit(commit.state, outcome -> {
            if (unanswered.remove(commit) && agent.process().isAlive()) {
                machine.world.counters().add(outcome);
                machine.fleet.observer().committed(commit.app, commit.count, outcome);
                traffic.execute(() -> commit.then.accept(outcome));
            }
        });
    }

    /** In an upgrade. As through the state API, the next agent makes the commits that the last had not answered. */
    void passTo(HostedApps next, Runnable restore) {
        hosted = next;
        var byTenure = new HashMap<RunTenure, ModelRun>();
        for (ModelRun run : allRuns()) {
            byTenure.put(run.tenure(), run);
            inherited.put(run.tenure().app(), run);
        }
        runs.clear();
        restore.run();
        if (!inherited.isEmpty()) {
            throw new IllegalStateException("an upgrade lost the runs of " + inherited.keySet());
        }
        List<Commit> commits = List.copyOf(unanswered);
        unanswered.clear();
        for (Commit commit : commits) {
            ModelRun run = byTenure.get(commit.app);
            if (run != null) {
                send(new Commit(run.tenure(), commit.count, commit.state, commit.then));
            }
        }
    }

    /** The incarnation that the guard last heard of. */
    public @Nullable String incarnation() {
        return incarnation;
    }

    /** Whether that incarnation could still serve: it is the latest, and its apps have not been killed for good. */
    public boolean belongTo(String one) {
        return one.equals(incarnation) && !one.equals(killed);
    }

    /** For this long the guard hears nothing of the lease, as when the thread that writes to it does not run. */
    public void delayGuard(Duration period) {
        guardHearsFrom = timeline.now() + period.toNanos();
        timeline.after(period, this::guardCatchesUp);
    }

    /** The tenures under which some app is executing at this instant. */
    public List<Tenure> running() {
        return mayRun() ? List.copyOf(runs.keySet()) : List.of();
    }

    @Override
    public void leaseExtended(String newIncarnation, LocalTick until) {
        if (agent.process().reach("guard")) {
            if (!newIncarnation.equals(incarnation)) {
                guardCatchesUp(); // The guard has confirmed that the last one's apps are gone.
            }
            incarnation = newIncarnation;
            agent.upgrade.leaseExtended(newIncarnation, until);
            tellGuard(() -> frozenFrom = until.plus(Lease.STOP_MARGIN));
        }
    }

    /** It asks for that lead, as a library box does. */
    public void needToClose(Duration lead) {
        closingLead = lead;
    }

    @Override
    public Duration closingLead() {
        return closingLead;
    }

    public Duration servingLeft() {
        return frozenFrom.minus(Lease.STOP_MARGIN).leftAt(machine.clock().now());
    }

    @Override
    public void setLapsed(boolean lapsed) {
        if (agent.process().reach(lapsed ? "freeze" : "thaw")) {
            tellGuard(() -> frozen = lapsed);
        }
    }

    @Override
    public void leaseGivenUp() {
        killed = incarnation;
    }

    /** For that long, every app that has visitors has a long request open. */
    public void holdLongRequests(Duration period) {
        longRequestsUntil = timeline.now() + period.toNanos();
        allRuns().forEach(ModelRun::openLongRequest);
    }

    /** For that long, each visitor also sends a slow request, and hangs up on it. */
    public void loseVisitors(Duration period) {
        hangUpsUntil = timeline.now() + period.toNanos();
    }

    /** For that long, every run exits before it listens, and one that is awake at its next request. */
    public void failStarts(Duration period) {
        startsFailUntil = timeline.now() + period.toNanos();
    }

    /** The next app that is asked to stop takes that long, and commits nothing meanwhile. */
    public void stopSlowly(Duration length) {
        nextStopTakes = length;
    }

    /** The same, for every stop of that app. */
    public void stopSlowly(String app, Duration length) {
        stopsTake.put(app, length);
    }

    /** The apps that were prepared here, in order. */
    public List<String> prepared() {
        return List.copyOf(prepared);
    }

    @Override
    public AppRun start(RunTenure tenure, AppRun.Listener listener) {
        ModelRun known = inherited.remove(tenure.app());
        var run = known != null ? known : new ModelRun(this, tenure, listener);
        runs.computeIfAbsent(tenure.slot(), _ -> new LinkedHashSet<>()).add(run);
        if (known != null) {
            run.passTo(tenure, listener);
        } else {
            agent.startsAnApp();
            run.begin();
        }
        return run;
    }

    @Override
    public boolean fetchesDefaultImage() {
        return areReal() && machine.fleet.hasDefaultImages();
    }

    @Override
    public boolean canStartEarly() {
        return areReal();
    }

    @Override
    public AppRun startEarly(Notice notice, @Nullable LoadedVolume volume, AppRun.Listener listener) {
        var run = new ModelRun(this, notice, volume, listener);
        sealed.add(run);
        machine.fleet.observer().startedEarly(agent, notice);
        run.begin();
        return run;
    }

    void adopted(ModelRun run) {
        sealed.remove(run);
        runs.computeIfAbsent(run.tenure().slot(), _ -> new LinkedHashSet<>()).add(run);
        agent.startsAnApp();
    }

    /** Those of the early runs that exist, and have not been adopted. */
    public List<Notice> early() {
        return sealed.stream().map(ModelRun::notice).toList();
    }

    /** Somebody pushes to every tag between any two lookups. */
    @Override
    public void lookUpImage(AppRef app, Definition definition, Consumer<ImageLookup> answer) {
        traffic.after(
                random.seconds(0.001, 0.3),
                () -> answer.accept(
                        Release.of(definition) == Release.UNKNOWN
                                ? new ImageLookup.Missing("the registry has no such tag")
                                : new ImageLookup.Found(latestBuild())));
    }

    @Override
    public @Nullable Keeper keeper() {
        return machine.fleet.keepsVolumes() ? agent.keeper() : null;
    }

    private String latestBuild() {
        return "pushed-at-" + timeline.now();
    }

    public boolean hasImage(AppRef app, Definition definition) {
        return Release.of(definition).canBeFetched()
                && (machine.fleet.costOf(app.name()).fetch().isZero()
                        || machine.images.contains(imageOf(app, definition)));
    }

    void fetch(AppRef app, Definition definition, Consumer<Optional<String>> failure) {
        if (hasImage(app, definition)) {
            failure.accept(Optional.empty());
            return;
        }
        Registry registry = machine.fleet.registry();
        traffic.after(registry.timeFor(machine.fleet.costOf(app.name())), () -> {
            if (registry.isAway()) {
                machine.fleet.observer().couldNotFetch(agent, app, definition);
                failure.accept(Optional.of("the registry does not answer"));
                return;
            }
            machine.images.add(imageOf(app, definition));
            failure.accept(
                    hasImage(app, definition) ? Optional.empty() : Optional.of("the registry has no such image"));
        });
    }

    private static String imageOf(AppRef app, Definition definition) {
        return definition.image().orElse(app.name());
    }

    void ended(ModelRun run) {
        if (run.isSealed()) {
            sealed.remove(run);
        } else {
            runs.computeIfPresent(
                    run.tenure().slot(), (_, ofTenure) -> ofTenure.remove(run) && ofTenure.isEmpty() ? null : ofTenure);
        }
    }

    /** The whole machine has woken, and the apps get an instant before the guard does: each tries to commit. */
    void lurch() {
        allRuns().forEach(ModelRun::commitUnasked);
    }

    /** By the guard, or by a loss of power. */
    void vanish() {
        allRuns().forEach(ModelRun::vanish);
        sealed.forEach(ModelRun::vanish);
        sealed.clear();
        runs.clear();
    }

    boolean startsFail() {
        return timeline.now() < startsFailUntil;
    }

    boolean visitorsHangUp() {
        return timeline.now() < hangUpsUntil;
    }

    Duration longRequestsLeft() {
        return Duration.ofNanos(longRequestsUntil - timeline.now());
    }

    @Nullable
    Duration takeSlowStop(AppRef app) {
        Duration length = stopsTake.getOrDefault(app.name(), nextStopTakes);
        nextStopTakes = null;
        return length;
    }

    boolean mayRun() {
        return !frozen && !machine.isPaused() && machine.clock().now().isBefore(frozenFrom);
    }

    boolean areReal() {
        return machine.fleet.spec().realApps();
    }

    /** Whether a run of the app became ready under this agent, at least that long ago. */
    public boolean hasMeasured(AppRef app, Duration ago) {
        return firstReadyAt.getOrDefault(app, Long.MAX_VALUE) <= timeline.now() - ago.toNanos();
    }

    /** The runs that have been ready since that time. */
    public List<RunTenure> servingSince(long time) {
        return allRuns().stream()
                .filter(run -> run.readyAt() <= time)
                .map(ModelRun::tenure)
                .toList();
    }

    public Duration ageOfOldestStart() {
        return Stream.concat(allRuns().stream(), sealed.stream())
                .map(ModelRun::startingFor)
                .max(Duration::compareTo)
                .orElse(Duration.ZERO);
    }

    void noteReady(AppRef app) {
        firstReadyAt.putIfAbsent(app, timeline.now());
    }

    public boolean isExecuting(RunTenure run) {
        return mayRun() && runs.getOrDefault(run.slot(), Set.of()).stream().anyMatch(one -> one.tenure() == run);
    }

    /** The runs that exist, frozen or not. */
    public List<RunTenure> awake() {
        return allRuns().stream().map(ModelRun::tenure).toList();
    }

    private List<ModelRun> allRuns() {
        return runs.values().stream().flatMap(Set::stream).toList();
    }

    private void tellGuard(Runnable message) {
        unheard.add(message);
        if (timeline.now() >= guardHearsFrom) {
            guardCatchesUp();
        }
    }

    private void guardCatchesUp() {
        unheard.forEach(Runnable::run);
        unheard.clear();
    }
}
