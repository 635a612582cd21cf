package lamplighter.simulator.kernel;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * One process and its protocol thread. It can be killed or paused, between two tasks or in the middle of one.
 *
 * <p>The middle of a task is any {@link #reach point} at which it touches the outside: reading the clock, calling the
 * bucket, sending on a link. So a pause can fall between a check and the write that relies on it. What falls due
 * during a pause waits; afterwards timers and input are interleaved at random, each in its own order.
 *
 * <p>Tasks take no time, unless the process {@linkplain #runOn has cores}. The next then waits until the last has been paid for.
 */
public final class VirtualProcess implements Scheduler {
    /** The point that a task reaches by reading the clock. */
    public static final String CLOCK = "clock";

    private record Trap(Predicate<String> where, Runnable sprung) {}

    private final World world;
    private final String name;
    private final MachineClock clock;
    private final SeededRandom random;
    private final Queue<Runnable> overdueTimers = new ArrayDeque<>();
    private final Queue<Runnable> overdueInput = new ArrayDeque<>();
    private Runnable afterEachTask = () -> {};
    private final Queue<Runnable> awaitingCore = new ArrayDeque<>();
    private @Nullable Cores cores;
    private long unpaid;
    private boolean computing;
    private boolean starting;
    private @Nullable Trap trap;
    private boolean alive = true;
    private boolean paused;
    private boolean inTask;
    private long pausedUntil = -1;
    private long runningSince;

    public VirtualProcess(World world, String name, MachineClock clock) {
        this.world = world;
        this.name = name;
        this.clock = clock;
        this.random = world.forkRandom();
        this.runningSince = world.now();
    }

    public String name() {
        return name;
    }

    public boolean isAlive() {
        return alive;
    }

    public boolean isRunning() {
        return alive && !paused && !starting;
    }

    /** When it started, or last woke. */
    public long runningSince() {
        return runningSince;
    }

    /** Waiting for these is no pause, so it puts off no deadline. */
    public void runOn(Cores shared) {
        cores = shared;
    }

    public boolean hasCores() {
        return cores != null;
    }

    public void spend(CpuCost cost, double times) {
        if (cores != null) {
            unpaid += (long) (cost.nanos * times);
        }
    }

    /** Nothing runs until that has been paid for. */
    public void startAfter(CpuCost cost) {
        starting = cores != null;
        spend(cost, 1);
        pay();
    }

    public void afterEachTask(Runnable check) {
        afterEachTask = check;
    }

    @Override
    public LocalTick now() {
        reach(CLOCK);
        spend(CpuCost.CLOCK_READING, inTask ? 1 : 0);
        return clock.now();
    }

    @Override
    public void execute(Runnable task) {
        deliverAt(world.now(), task);
    }

    /** Hands the process some input at a true time. */
    public void deliverAt(long time, Runnable task) {
        world.timeline().at(time, () -> runOrQueue(task, overdueInput));
    }

    @Override
    public Timer after(Duration delay, Runnable task) {
        var timer = new VirtualTimer(clock.nanos() + delay.toNanos(), task);
        world.timeline().at(clock.trueTimeOf(timer.due), timer);
        return timer;
    }

    /** If a task is under way it runs to its end, but nothing that it does gets out. */
    public void kill() {
        alive = false;
        overdueTimers.clear();
        overdueInput.clear();
        awaitingCore.clear();
    }

    /** Stops the process. Called from a {@link #trap}, it stops the current task where it stands. */
    public void pause(Duration length) {
        pausedUntil = Math.max(pausedUntil, world.now() + length.toNanos());
        paused = true;
        world.timeline().at(pausedUntil, this::wakeIfDue);
    }

    /** Springs once, inside the first task that reaches a matching point. Replaces any earlier trap. */
    public void trap(Predicate<String> where, Runnable sprung) {
        trap = new Trap(where, sprung);
    }

    public void removeTrap() {
        trap = null;
    }

    /** Called wherever a task touches the outside. Returns whether the process is still there to do so. */
    public boolean reach(String point) {
        Trap set = trap;
        if (set != null && inTask && alive && !world.hasSuspendedTask() && set.where.test(point)) {
            trap = null;
            inTask = false;
            world.trace(name, () -> "is caught in mid-task, at: " + point);
            set.sprung.run();
            for (long end = 0; alive && paused && end < pausedUntil; ) { // Another fault may lengthen the pause.
                end = pausedUntil;
                world.suspendTaskUntil(end);
            }
            inTask = true;
        }
        return alive;
    }

    /** Asks the process something as another thread would, in one instant: no trap springs meanwhile. */
    public <T> T inspect(Supplier<T> question) {
        boolean wasInTask = inTask;
        inTask = false;
        T answer = question.get();
        inTask = wasInTask;
        return answer;
    }

    private void wakeIfDue() {
        if (paused && world.now() >= pausedUntil) {
            paused = false;
            runningSince = world.now();
            // A nanosecond later, so that a task that was stopped half way finishes first.
            world.timeline().at(world.now() + 1, this::catchUp);
        }
    }

    private void catchUp() {
        while (alive && !paused && !(overdueTimers.isEmpty() && overdueInput.isEmpty())) {
            Runnable task = random.oneOf(List.of(overdueTimers, overdueInput)).poll();
            if (task != null) {
                run(task);
            }
        }
    }

    private void runOrQueue(Runnable task, Queue<Runnable> overdue) {
        if (!alive) {
            return;
        }
        if (paused || !overdue.isEmpty() || world.now() == pausedUntil) {
            overdue.add(task);
        } else {
            run(task);
        }
    }

    private void run(Runnable task) {
        if (computing) {
            awaitingCore.add(task);
        } else {
            spend(CpuCost.WAKE, 1);
            perform(task);
        }
    }

    private void perform(Runnable task) {
        inTask = true;
        task.run();
        inTask = false;
        afterEachTask.run();
        spend(CpuCost.TASK, 1);
        pay();
    }

    private void pay() {
        if (cores != null) {
            computing = true;
            cores.compute(unpaid, this::paid);
            unpaid = 0;
        }
    }

    private void paid() {
        runningSince = starting ? world.now() : runningSince;
        starting = false;
        if (paused) {
            world.timeline().at(pausedUntil + 1, this::paid);
        } else if (awaitingCore.isEmpty()) {
            computing = false;
        } else {
            perform(awaitingCore.remove());
        }
    }

    private final class VirtualTimer implements Timer, Runnable {
        private final long due;
        private @Nullable Runnable task;

        VirtualTimer(long due, Runnable task) {
            this.due = due;
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public void run() {
            if (task != null) {
                runOrQueue(this::fire, overdueTimers);
            }
        }

        private void fire() {
            if (task == null) {
                return;
            }
            if (clock.nanos() < due) { // The clock slowed down or stood still since the timer was set.
                world.timeline().at(Math.max(world.now() + 1, clock.trueTimeOf(due)), this);
            } else {
                task.run();
            }
        }
    }
}
