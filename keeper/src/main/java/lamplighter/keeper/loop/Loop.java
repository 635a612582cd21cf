package lamplighter.keeper.loop;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lamplighter.node.BootClock;
import lamplighter.node.Descriptors;
import lamplighter.node.SystemCall;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;

/**
 * One volume's thread. It runs the volume's tasks and timers, and serves its device between them. So a volume needs no locks, a save
 * sees the tree between two calls, and whatever one volume waits for, the kernel runs the others.
 */
public final class Loop implements Scheduler {
    private static final int EFD_NONBLOCK = 04000;
    private static final short POLLIN = 1;
    private static final long BELL = 16;

    /** A mount, and the packets of its run. */
    private static final int MOST_SOURCES = 2;

    /** Far more than the longest step takes, which is to flatten the largest index. */
    private static final int MOST_LOOKS_AT_ONE_STEP = 30;

    private static final int STACK_BYTES = 256 << 10;

    /** A lone core is never idle while an app waits for it. */
    private static final boolean MAY_POLL = Runtime.getRuntime().availableProcessors() > 1;

    /** A descriptor to wait for. */
    public interface Source {
        /** Asked before every wait. A negative one is not waited for. */
        int descriptor();

        /** It has input, or has failed. */
        void ready();
    }

    private final class Due implements Timer {
        private final long nanos;
        private final long serial = timersMade.incrementAndGet();
        private final Runnable task;
        private volatile boolean cancelled;

        Due(long nanos, Runnable task) {
            this.nanos = nanos;
            this.task = task;
        }

        @Override
        public void cancel() {
            cancelled = true;
            execute(() -> timers.remove(this));
        }
    }

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicLong timersMade = new AtomicLong();
    private final TreeSet<Due> timers =
            new TreeSet<>(Comparator.<Due>comparingLong(due -> due.nanos).thenComparingLong(due -> due.serial));
    private final Syscalls calls = new Syscalls();
    private final Polling polling = new Polling(System::nanoTime);

    /** For other threads, under this object's lock. */
    private final Syscalls wakingCalls = new Syscalls();

    /** The number one, room for a number, and a {@code struct pollfd} for the bell and for each source. */
    private final MemorySegment memory = Arena.ofAuto().allocate(JAVA_LONG, 3 + MOST_SOURCES);

    /** How often another thread has found this one in its present step; negative while it waits for work. */
    private final AtomicInteger looks = new AtomicInteger();

    private final int bell;
    private final Thread thread;
    private Consumer<Throwable> failed = _ -> {};
    private Source[] sources = {};
    private boolean hasJustServed;
    private volatile boolean stopped;

    public Loop(String name) throws IOException {
        bell = calls.eventfd(EFD_NONBLOCK | SystemCall.O_CLOEXEC);
        if (bell < 0) {
            throw new IOException("eventfd failed with error " + -bell);
        }
        memory.set(JAVA_LONG, 0, 1);
        memory.set(JAVA_INT, BELL, bell);
        for (long entry = BELL; entry < memory.byteSize(); entry += Long.BYTES) {
            memory.set(JAVA_SHORT, entry + 4, POLLIN);
        }
        thread = Thread.ofPlatform().daemon().name(name).stackSize(STACK_BYTES).unstarted(this::run);
    }

    /** @param onFailure told on the loop's thread of a task that threw. The loop then stops. */
    public void start(Consumer<Throwable> onFailure) {
        failed = onFailure;
        thread.start();
    }

    /** Only on the loop's thread, like {@link #watch} and {@link #calls}. No task runs after the present one. */
    public synchronized void stop() {
        if (!stopped) {
            stopped = true;
            Descriptors.close(bell);
        }
    }

    public void watch(Source source) {
        sources = ObjectArrays.concat(sources, source);
    }

    public void unwatch(Source source) {
        sources = Stream.of(sources).filter(other -> !other.equals(source)).toArray(Source[]::new);
    }

    /** Any thread may ask, about once a second. It counts questions, not time, so that a pause is not held against the loop. */
    public boolean hangs() {
        return looks.updateAndGet(count -> count < 0 ? count : count + 1) > MOST_LOOKS_AT_ONE_STEP;
    }

    /** The descriptor that {@link #execute} needs on another thread. */
    public int bell() {
        return bell;
    }

    public Syscalls calls() {
        return calls;
    }

    @Override
    public LocalTick now() {
        return BootClock.now();
    }

    @Override
    public void execute(Runnable task) {
        if (stopped) {
            return;
        }
        tasks.add(task);
        if (Thread.currentThread() != thread) {
            ring();
        }
    }

    /** Under the lock, since a closed bell's number may by now be another volume's device. */
    private synchronized void ring() {
        if (!stopped) {
            wakingCalls.write(bell, memory.address(), Long.BYTES);
        }
    }

    @Override
    public Timer after(Duration delay, Runnable task) {
        var due = new Due(now().plus(delay).nanos(), task);
        execute(() -> timers.add(due));
        return due;
    }

    private void run() {
        try {
            while (!stopped) {
                Runnable next = tasks.poll();
                if (next != null) {
                    next.run();
                }
                int millis = stopped ? 0 : runTimer();
                if (!stopped) {
                    await(millis);
                }
            }
        } catch (RuntimeException | Error e) {
            failed.accept(e);
        } finally {
            stop();
        }
    }

    /** Returns how long there is no need to call it again, or -1 for ever. */
    private int runTimer() {
        if (timers.isEmpty()) {
            return -1;
        }
        long left = timers.first().nanos - now().nanos();
        if (left > 0) {
            return Math.clamp(Math.ceilDiv(left, 1_000_000), 1, Integer.MAX_VALUE);
        }
        Due due = timers.removeFirst();
        if (!due.cancelled) {
            due.task.run();
        }
        return 0;
    }

    private void await(int millis) {
        Source[] watched = sources;
        for (int i = 0; i < watched.length; i++) {
            memory.set(JAVA_INT, pollEntry(i), watched[i].descriptor());
        }
        looks.set(-1);
        int ready = poll(1 + watched.length, tasks.isEmpty() ? millis : 0);
        looks.set(0);
        if (ready < 0 && ready != -Syscalls.EINTR) {
            throw new IllegalStateException("poll failed with error " + -ready);
        }
        if (ready > 0 && memory.get(JAVA_SHORT, BELL + 6) != 0) {
            calls.read(bell, memory.address() + Long.BYTES, Long.BYTES);
        }
        // One source may close another, whose number could then be another volume's.
        for (int i = 0; ready > 0 && i < watched.length && Arrays.equals(watched, sources); i++) {
            if (memory.get(JAVA_SHORT, pollEntry(i) + 6) != 0) {
                hasJustServed = true;
                watched[i].ready();
            }
        }
    }

    private int poll(int count, int millis) {
        long entries = memory.address() + BELL;
        int ready = 0;
        if (MAY_POLL && hasJustServed && millis != 0) {
            hasJustServed = false;
            ready = polling.poll(() -> lookOnce(entries, count));
        }
        return ready != 0 ? ready : calls.poll(entries, count, millis);
    }

    /** Whoever else wants this core may have it meanwhile, which usually ends the polling. */
    @SuppressWarnings("ThreadPriorityCheck")
    private int lookOnce(long entries, int count) {
        int ready = calls.poll(entries, count, 0);
        if (ready == 0) {
            Thread.yield();
        }
        return ready;
    }

    private static long pollEntry(int source) {
        return BELL + (source + 1L) * Long.BYTES;
    }
}
