package lamplighter.box.process;

import static java.lang.System.Logger.Level.WARNING;

import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import lamplighter.box.process.Linux.Signal;
import lamplighter.box.process.MarkedProcesses.Census;
import lamplighter.protocol.time.Scheduler;
import lamplighter.protocol.time.Scheduler.Timer;

/**
 * Runs {@code --app-command}. A run is every process that carries its mark, and it ends when its first process does.
 *
 * <p>Each call only notes what is wanted. A sweep of the process table then brings all runs there at once, and is
 * repeated, ever more slowly, while anything is frozen or on its way out.
 */
final class CommandRunner implements Runner {
    private static final System.Logger LOG = System.getLogger(CommandRunner.class.getName());
    private static final Duration FIRST_PAUSE = Duration.ofMillis(4);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(250);

    private final RunnerSettings settings;
    private final Scheduler scheduler;
    private final Listener listener;
    private final MarkedProcesses processes;
    private final DeadMansSwitch lastResort;
    private final Map<Integer, Life> lives = new HashMap<>();
    private final List<Runnable> awaitingLeftovers = new ArrayList<>();
    private boolean frozen;
    private Timer nextSweep = Timer.NONE;

    private enum Phase {
        RUNNING,
        TO_BE_ASKED,
        ASKED,
        KILLING
    }

    private static final class Life {
        Phase phase = Phase.RUNNING;
        Ending ending = Ending.other("stopped");
    }

    CommandRunner(RunnerSettings settings, Scheduler scheduler, Listener listener) {
        this.settings = settings;
        this.scheduler = scheduler;
        this.listener = listener;
        this.processes = new MarkedProcesses(settings.identity());
        this.lastResort = DeadMansSwitch.ofMarks(settings, processes.markOf(0), processes.markOf(Run.ID_LIMIT - 1));
    }

    @Override
    public void start(Run run) {
        var builder = new ProcessBuilder(commandLine(run))
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true);
        builder.environment().clear();
        builder.environment().putAll(run.environment());
        Process process;
        try {
            lastResort.arm();
            process = builder.start();
        } catch (IOException e) {
            forget(run.id(), Ending.other("could not be started: " + e.getMessage()));
            return;
        }
        processes.markEarly(process, run.id());
        var life = new Life();
        lives.put(run.id(), life);
        listener.started(run.id(), "127.0.0.1:" + run.port());
        AppOutput.log(run.app(), process.getInputStream());
        var _ = process.onExit().thenRunAsync(() -> exited(life, process.exitValue()), scheduler);
    }

    /** Three tools of util-linux, each of which replaces itself with the next. */
    private List<String> commandLine(Run run) {
        long mark = processes.markOf(run.id());
        var line = new ArrayList<>(
                List.of("prlimit", "--locks=" + mark + ":" + mark, "setsid", "setpriv", "--pdeathsig=KILL"));
        AppUser user = settings.user();
        if (user != null) {
            line.addAll(user.setprivOptions(run));
        }
        line.addAll(List.of("--", settings.program()));
        return line;
    }

    private void exited(Life life, int status) {
        if (life.phase == Phase.RUNNING) {
            life.phase = Phase.KILLING;
            life.ending = Ending.exited(status);
        }
        sweepSoon();
    }

    @Override
    public void adopt(Run run) {
        lives.put(run.id(), new Life());
    }

    @Override
    public void stop(int run) {
        Life life = lives.get(run);
        if (life != null && life.phase == Phase.RUNNING) {
            life.phase = Phase.TO_BE_ASKED;
            scheduler.after(settings.stopTimeout(), () -> kill(run));
            sweepSoon();
        }
    }

    @Override
    public void kill(int run) {
        Life life = lives.get(run);
        if (life != null && life.phase != Phase.KILLING) {
            life.ending = Ending.other(life.phase == Phase.ASKED ? "killed, as it did not exit when asked" : "killed");
            life.phase = Phase.KILLING;
            sweepSoon();
        }
    }

    @Override
    public void confirm(int run, Consumer<Boolean> stillRuns) {
        stillRuns.accept(lives.containsKey(run));
    }

    @Override
    public void setFrozen(boolean frozen) {
        this.frozen = frozen;
        if (lives.isEmpty()) {
            return;
        }
        if (!frozen) {
            processes.sweep(run -> {
                Life life = lives.get(run);
                return life == null || life.phase == Phase.KILLING ? Signal.NONE : Signal.CONT;
            });
        }
        sweep(FIRST_PAUSE);
    }

    @Override
    public void killLeftovers(Runnable done) {
        awaitingLeftovers.add(done);
        sweepSoon();
    }

    @Override
    public Duration freezeTime() {
        return Duration.ofMillis(100);
    }

    /** Queues behind the calls that are already waiting, so that they share one sweep. */
    private void sweepSoon() {
        nextSweep.cancel();
        nextSweep = scheduler.after(Duration.ZERO, () -> sweep(FIRST_PAUSE));
    }

    private void sweep(Duration pause) {
        nextSweep.cancel();
        Census membershipDiff = processes.sweep(this::signalFor);
        if (!awaitingLeftovers.isEmpty()) {
            confirmLeftovers(membershipDiff, pause.equals(FIRST_PAUSE));
        }
        Map.copyOf(lives).forEach((run, life) -> {
            if (life.phase != Phase.RUNNING && membershipDiff.provesGone(run)) {
                forget(run, life.ending);
            } else if (life.phase == Phase.TO_BE_ASKED && !frozen) {
                life.phase = Phase.ASKED;
            }
        });
        if (!awaitingLeftovers.isEmpty() || lives.values().stream().anyMatch(l -> frozen || l.phase != Phase.RUNNING)) {
            Duration longer = pause.compareTo(LONGEST_PAUSE) < 0 ? pause.multipliedBy(2) : pause;
            nextSweep.cancel();
            nextSweep = scheduler.after(pause, () -> sweep(longer));
        }
    }

    private void forget(int run, Ending ending) {
        lives.remove(run);
        if (lives.isEmpty()) {
            lastResort.disarm();
        }
        listener.gone(run, ending);
    }

    private Signal signalFor(int run) {
        Life life = lives.get(run);
        if (life == null) {
            // Unless asked, leave it be: it may belong to a live agent of the same name.
            return awaitingLeftovers.isEmpty() ? Signal.NONE : Signal.KILL;
        }
        return switch (life.phase) {
            case KILLING -> Signal.KILL;
            case TO_BE_ASKED -> frozen ? Signal.STOP : Signal.TERM;
            case RUNNING, ASKED -> frozen ? Signal.STOP : Signal.NONE;
        };
    }

    private void confirmLeftovers(Census membershipDiff, boolean firstLook) {
        long left = membershipDiff.runsAlive().stream()
                .filter(run -> !lives.containsKey(run))
                .count();
        if (left > 0 && firstLook) {
            LOG.log(WARNING, "killing " + left + " apps that an earlier agent left running");
        } else if (left == 0 && membershipDiff.complete()) {
            awaitingLeftovers.forEach(scheduler::execute);
            awaitingLeftovers.clear();
        }
    }
}
