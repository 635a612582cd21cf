package lamplighter.simulator.fleet;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import lamplighter.apps.AppRequest;
import lamplighter.apps.AppRun;
import lamplighter.apps.LoadedVolume;
import lamplighter.apps.RunTenure;
import lamplighter.apps.RunUsage;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.simulator.kernel.VirtualProcess;
import org.jspecify.annotations.Nullable;

/**
 * The process of one app: a counter that commits when it is asked to, now and then by itself, and sometimes as it stops.
 * Every commit in a fleet has a higher count than any before it, so a count names its commit.
 */
final class ModelRun implements AppRun {
    /** A start waits and computes in turn. */
    private static final int START_STEPS = 4;

    /** On a request whose client has gone. It is well within the drain timeout. */
    private static final double LONGEST_WORK_SECONDS = 5;

    private static final Duration WORK_STEP = Duration.ofMillis(250);

    private final ModelApps apps;
    private final SimulatedFleet fleet;
    private final Scheduler traffic;

    private final AppRef ref;
    private final Definition definition;
    private final @Nullable LoadedVolume volume;
    private final AppCost cost;
    private final Release release;
    private final Duration idleTimeout;
    private final Hardware.Share share;
    private final RunFiles files;

    private final Set<BoxRequest> inFlight = new LinkedHashSet<>();
    private @Nullable BoxRequest longRequest;
    private LocalTick visitedAt = LocalTick.LONG_AGO;
    private @Nullable BoxRequest lastVisit;
    private @Nullable RunTenure app;
    private @Nullable Notice notice;
    private boolean waitsForState;
    private Listener listener;
    private @Nullable Long startingSince;
    private long readyAt = Long.MAX_VALUE;
    private boolean executing;
    private boolean fetching;
    private boolean listening;
    private boolean ending;
    private boolean gone;

    ModelRun(ModelApps apps, RunTenure app, Listener listener) {
        this(apps, app.app(), app.definition(), app.volume(), app.urgency(), listener);
        this.app = app;
    }

    /** An early run. The kernel's seal is taken for granted: until it is adopted it only computes, writes files and does harm. */
    ModelRun(ModelApps apps, Notice notice, @Nullable LoadedVolume volume, Listener listener) {
        this(apps, notice.app(), notice.definition(), volume, Urgency.ORPHAN, listener);
        this.notice = notice;
        waitsForState = apps.random.nextBoolean();
        if (waitsForState && apps.random.chance(0.2)) {
            traffic.after(upTo(8), () -> {
                if (isSealed()) {
                    exit(Exit.INTERRUPTED, "it gave up waiting for its state");
                }
            });
        }
    }

    private ModelRun(
            ModelApps apps,
            AppRef ref,
            Definition definition,
            @Nullable LoadedVolume volume,
            Urgency urgency,
            Listener listener) {
        this.apps = apps;
        this.ref = ref;
        this.definition = definition;
        this.volume = volume;
        this.listener = listener;
        fleet = apps.agent.machine().fleet;
        traffic = apps.traffic;
        files = new RunFiles(apps, ref);
        cost = fleet.costOf(ref.name());
        release = Release.of(definition);
        idleTimeout = definition.idleTimeout().orElse(fleet.workload().idleTimeout());
        share = apps.agent.machine().hardware().open(cost, urgency, this::killForMemory);
    }

    void begin() {
        startingSince = fleet.world().now();
        trace((isSealed() ? "starts early" : "starts") + ", to take " + cost.mebibytes() + " MiB");
        if (!isSealed()) {
            readState();
        }
        traffic.after(upTo(0.05), () -> {
            if (apps.startsFail()) {
                crash();
            } else if (!gone && apps.hasImage(ref, definition)) {
                execute();
            } else if (!gone) {
                fetch();
            }
        });
        if (apps.areReal()) {
            workByItself();
        }
    }

    private void readState() {
        tenure().readState(
                        state -> fleet.observer().woke(apps.agent, tenure(), ((AppTenure.State.Known) state).bytes()));
    }

    /** It can act from this instant, which is as soon as a guard could let it. */
    @Override
    public void adopt(RunTenure tenure, Runnable then) {
        trace("is adopted");
        app = tenure;
        apps.adopted(this);
        fleet.observer().adopted(apps.agent, requireNonNull(notice), tenure);
        readState();
        traffic.execute(() -> {
            if (!gone) {
                then.run();
            }
        });
    }

    boolean isSealed() {
        return app == null;
    }

    @Nullable
    Notice notice() {
        return notice;
    }

    /** To the next agent, which hears again how far its start has come. */
    void passTo(RunTenure tenure, Listener next) {
        app = tenure;
        listener = next;
        boolean hasStarted = executing;
        traffic.execute(() -> {
            if (!gone) {
                listener.heldBack(fetching);
                if (hasStarted) {
                    listener.started();
                }
            }
        });
    }

    @Override
    public void dial(Consumer<Boolean> listens) {
        traffic.execute(() -> {
            if (apps.startsFail()) {
                crash();
            }
            listens.accept(listening && !gone && !(waitsForState && isSealed()));
        });
    }

    @Override
    public RunUsage usage() {
        return cost.equals(AppCost.FREE) ? RunUsage.UNKNOWN : share.usage();
    }

    @Override
    public void startIsOver() {
        trace("is ready");
        startingSince = null;
        readyAt = fleet.world().now();
        share.startIsOver();
        apps.noteReady(ref);
    }

    @Override
    public boolean stillListens() {
        return !apps.startsFail();
    }

    @Override
    public void serve(AppRequest admitted) {
        var request = (BoxRequest) admitted;
        inFlight.add(request);
        request.reachApp();
        if (request.is(BoxRequest.Kind.LONG_POLL)) {
            answerInTheEnd(request);
            return;
        }
        if (request.is(BoxRequest.Kind.ABANDONED)) {
            traffic.after(upTo(0.2), request::hangUp);
            workOn(request, Spans.ofSeconds(0.2).plus(upTo(LONGEST_WORK_SECONDS)));
            return;
        }
        if (apps.visitorsHangUp()) {
            traffic.execute(() -> request.followWith(BoxRequest.Kind.ABANDONED));
        }
        visitedAt = traffic.now();
        lastVisit = request;
        openLongRequest();
        Runnable work = request.is(BoxRequest.Kind.WRITE)
                ? () -> commit(outcome -> answer(request, outcome == AppTenure.Commit.SAVED))
                : () -> answer(request, true);
        if (cost.requestCpu().isPositive()) {
            share.compute(cost.requestCpu(), () -> traffic.execute(work));
        } else if (apps.areReal()) {
            traffic.after(upTo(0.5), work);
        } else {
            work.run();
        }
    }

    @Override
    public Timer probe(String path, @Nullable AppRequest like, IntConsumer answered) {
        return traffic.after(upTo(0.5), () -> answered.accept(200));
    }

    @Override
    public void stop() {
        noteEnding();
        Duration slowly = apps.takeSlowStop(ref);
        if (slowly != null) {
            traffic.after(slowly, this::kill);
        } else if (apps.areReal() && isInUse() && apps.random.nextBoolean()) {
            commit(_ -> kill());
        } else {
            kill();
        }
    }

    @Override
    public void kill() {
        noteEnding();
        VirtualProcess agent = apps.agent.process();
        agent.execute(() -> {
            if (agent.reach("stop")) {
                traffic.after(upTo(1), () -> exit(Exit.OTHER, "it was stopped"));
            }
        });
    }

    /** Zero once it is ready. */
    Duration startingFor() {
        return Duration.ofNanos(startingSince == null ? 0 : fleet.world().now() - startingSince);
    }

    RunTenure tenure() {
        return requireNonNull(app);
    }

    /** It is about to be stopped for want of room. */
    void giveWay() {
        trace("gives way");
        if (!ending) {
            fleet.observer().gaveWay(apps.agent, ref);
            ending = true;
        }
    }

    void vanish() {
        share.close();
    }

    void commitUnasked() {
        if (apps.areReal() && !isSealed()) {
            trace("commits unasked");
            traffic.execute(() -> commit(_ -> {}));
        }
    }

    void openLongRequest() {
        if (lastVisit != null
                && apps.longRequestsLeft().isPositive()
                && (longRequest == null || longRequest.hasEnded())) {
            BoxRequest visit = lastVisit;

            traffic.execute(() -> {
                if (longRequest == null || longRequest.hasEnded()) {
                    longRequest = visit.followWith(BoxRequest.Kind.LONG_POLL);
                }
            });
        }
    }

    private void fetch() {
        fetching = true;
        listener.heldBack(true);
        apps.fetch(ref, definition, failure -> {
            if (failure.isPresent()) {
                mayMove();
                exit(Exit.UNAVAILABLE, failure.get());
            } else if (!gone) {
                listener.heldBack(false);
                execute();
            }
        });
    }

    private void execute() {
        fetching = false;
        executing = true;
        files.mount(volume, definition, this::loseVolume);
        files.writeByChance(0.3);
        startUp(cost.start().isZero() ? 0 : START_STEPS);
        if (!gone) {
            listener.started();
        }
    }

    private void startUp(int stepsLeft) {
        if (gone) {
            return;
        }
        if (stepsLeft > 0) {
            Runnable next = () -> traffic.execute(() -> startUp(stepsLeft - 1));
            traffic.after(
                    cost.startWait().dividedBy(START_STEPS),
                    () -> share.compute(cost.startCpu().dividedBy(START_STEPS), next));
            return;
        }
        listening = release.starts();
        switch (release) {
            case CRASHES -> crash();
            case NEVER_LISTENS -> mayMove();
            case JOB, FAILING_JOB -> traffic.after(JobSpec.lengthOf(definition), this::finishJob);
            case HARMFUL -> fleet.world().timeline().after(apps.random.seconds(1, 5), this::harm);
            case GOOD, MISSING, UNKNOWN -> {}
        }
    }

    private void finishJob() {
        if (release == Release.FAILING_JOB) {
            exit(Exit.OTHER, "exited with status 1");
        } else if (!gone && !ending) {
            fleet.observer().jobSucceeded(tenure());
            exit(Exit.CLEAN, "exited with status 0");
        }
    }

    private void harm() {
        if (!gone && apps.agent.process().isAlive() && !fleet.isHarmOver()) {
            if (isSealed()) {
                fleet.observer().harmedEarly(apps.agent, requireNonNull(notice));
            }
            fleet.observer().harmed(apps.agent, ref);
            apps.agent.machine().powerOff();
        }
    }

    private void loseVolume() {
        mayMove();
        ending = true;
        traffic.after(upTo(0.05), () -> exit(Exit.INTERRUPTED, "its volume has ended"));
    }

    private void killForMemory() {
        fleet.observer().killedForMemory(apps.agent, ref);
        ending = true;
        traffic.execute(() -> exit(Exit.INTERRUPTED, "the kernel killed it, since the box was out of memory"));
    }

    /** Its client leaves with the app's other visitors. */
    private void answerInTheEnd(BoxRequest request) {
        Duration left =
                Spans.min(apps.longRequestsLeft(), visitedAt.plus(idleTimeout).leftAt(traffic.now()));
        if (left.isPositive()) {
            traffic.after(left, () -> answerInTheEnd(request));
        } else {
            answer(request, true);
        }
    }

    /** Some never write a reply to a client that has gone. */
    private void workOn(BoxRequest request, Duration left) {
        traffic.after(WORK_STEP, () -> {
            if (gone) {
                return;
            } else if (!apps.mayRun()) {
                workOn(request, left);
                return;
            }
            request.workOn();
            if (left.compareTo(WORK_STEP) > 0) {
                workOn(request, left.minus(WORK_STEP));
            } else if (!request.hasEnded() || apps.random.nextBoolean()) {
                answer(request, true);
            } else {
                inFlight.remove(request);
            }
        });
    }

    private void answer(BoxRequest request, boolean success) {
        if (inFlight.remove(request)) {
            files.writeByChance(request.is(BoxRequest.Kind.WRITE) ? 1 : 0.1);
            request.reply(success, files.output(request.reachedAppAt()));
        }
    }

    private void workByItself() {
        fleet.world().timeline().after(apps.random.seconds(2, 20), () -> {
            if (!gone && apps.agent.process().isAlive()) {
                if (apps.mayRun() && apps.random.chance(0.2)) {
                    commitUnasked();
                }
                files.writeByChance(0.5);
                workByItself();
            }
        });
    }

    /** A run's token dies with it. */
    private void commit(Consumer<AppTenure.Commit> then) {
        if (!gone) {
            files.writeByChance(0.5);
            // A deploy that never becomes ready may commit, and its folder then goes with it.
            Runnable shown = startingSince == null ? files.output(fleet.world().now()) : () -> {};
            apps.commit(tenure(), outcome -> {
                if (outcome == AppTenure.Commit.SAVED) {
                    shown.run();
                }
                then.accept(outcome);
            });
        }
    }

    private void noteEnding() {
        if (!ending
                && !gone
                && isInUse()
                && !apps.startsFail()
                && apps.agent.box().gate().leaseRunning()) {
            fleet.observer().stoppedInUse(apps.agent, tenure().slot(), ref);
        }
        ending = true;
    }

    long readyAt() {
        return readyAt;
    }

    private boolean isInUse() {
        return traffic.now().isBefore(visitedAt.plus(idleTimeout));
    }

    /** An early run's failure is no reason to. */
    private void mayMove() {
        if (!isSealed()) {
            fleet.observer().mayMove(ref.name());
        }
    }

    private void crash() {
        mayMove();
        exit(Exit.OTHER, "exited with status 1");
    }

    private void exit(Exit how, String why) {
        if (!gone) {
            trace("is gone: " + why);
            if (isSealed()) {
                fleet.observer().lostEarlyRun(apps.agent, requireNonNull(notice), files.written());
            } else if (startingSince != null) {
                fleet.observer().neverReady(tenure());
            }
            gone = true;
            files.writeByChance(0.3);
            files.unmount();
            share.close();
            apps.ended(this);
            listener.gone(how, why);
            List.copyOf(inFlight).forEach(request -> request.endAsFailed("the app is gone"));
        }
    }

    private void trace(String what) {
        fleet.world()
                .trace(
                        apps.agent.machine().name(),
                        () -> "version %d of %s %s".formatted(definition.version(), ref, what));
    }

    /** Demo apps take no time. */
    private Duration upTo(double seconds) {
        return apps.areReal() ? apps.random.seconds(0.001, seconds) : Duration.ZERO;
    }
}
