package lamplighter.runner.linux;

import static java.lang.System.Logger.Level.WARNING;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import lamplighter.node.SystemCall;

/**
 * Says whether a process has had a signal. The kernel counts the runs of its handler, or else what others send it, in each of their
 * threads (perf_event_open(2), on a tracepoint). Unlike a tracer, that delays and changes nothing. It takes root.
 */
public final class SignalCounter implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(SignalCounter.class.getName());
    private static final Libc SYSCALL = new Libc("syscall");
    private static final Libc IOCTL = new Libc("ioctl");
    private static final Libc READ = new Libc("read");

    private static final int PERF_EVENT_OPEN = Seccomp.IS_ARM ? 241 : 298;
    private static final int TYPE_TRACEPOINT = 2;
    private static final int SET_FILTER = 0x40082406;
    private static final int ENABLE = 0x2400;
    private static final int CLOEXEC = 1;
    private static final int FSCONFIG_CMD_CREATE = 6;

    // In a struct perf_event_attr.
    private static final int ATTRIBUTE_BYTES = 64;
    private static final int SIZE = 4;
    private static final int CONFIG = 8;
    private static final int FLAGS = 40;
    private static final long DISABLED = 1;
    private static final long FOLLOWS_NEW_THREADS = 1L << 1 | 1L << 35;

    /** To close the last counter takes the kernel 0.16 s, which must not delay the pipes that tell of this process's death. */
    private static final SecludedThread HOLDER = new SecludedThread("signal-counters");

    private static final Supplier<OptionalLong> DELIVERY = Suppliers.memoize(() -> findTracepoint("signal_deliver"));
    private static final Supplier<OptionalLong> SENDING = Suppliers.memoize(() -> findTracepoint("signal_generate"));

    private final int pid;
    private final StopSignal signal;
    private final int[] counters;

    private SignalCounter(int pid, StopSignal signal, int[] counters) {
        this.pid = pid;
        this.signal = signal;
        this.counters = counters;
    }

    /** From now on. Each thread takes a descriptor and about 0.1 ms. Empty if the kernel will not count for this process. */
    public static Optional<SignalCounter> of(int pid, StopSignal signal, int mostThreads) {
        return count(DELIVERY.get(), List.of(pid), "sig == " + signal.number(), mostThreads)
                .map(open -> new SignalCounter(pid, signal, open));
    }

    /** The same for one with no handler, as with {@code sigwait}. The kernel's ids are the box's only in the machine's PID namespace. */
    public static Optional<SignalCounter> sentBy(List<Integer> senders, int pid, StopSignal signal, int mostThreads) {
        String filter = "sig == %d && pid == %d".formatted(signal.number(), pid);
        return count(SENDING.get(), senders, filter, mostThreads).map(open -> new SignalCounter(pid, signal, open));
    }

    private static Optional<int[]> count(OptionalLong tracepoint, List<Integer> pids, String filter, int mostThreads) {
        if (tracepoint.isEmpty()) {
            return Optional.empty();
        }
        int[] threads = pids.stream()
                .flatMap(ProcessStat::threads)
                .mapToInt(folder -> Integer.parseInt(folder.getName()))
                .sorted()
                .limit(mostThreads)
                .toArray();
        return Optional.of(open(tracepoint.getAsLong(), threads, filter));
    }

    /** Its number, from a mount that is attached nowhere. One counter stays open, so that no stop closes the last. */
    private static OptionalLong findTracepoint(String name) {
        try (var context = SystemCall.FSOPEN.descriptor("tracefs", CLOEXEC)) {
            SystemCall.FSCONFIG.call(context.number(), FSCONFIG_CMD_CREATE);
            try (var mount = SystemCall.FSMOUNT.descriptor(context.number(), CLOEXEC)) {
                OptionalLong id = Counters.of(
                                Path.of("/proc/thread-self/fd/" + mount.number()), "events/signal/" + name + "/id")
                        .first();
                HOLDER.seclude();
                if (id.isEmpty() || open(id.getAsLong(), new int[] {0}, "sig == 0").length == 0) {
                    throw new IOException("no counter of its tracepoint could be opened");
                }
                return id;
            }
        } catch (IOException e) {
            LOG.log(
                    WARNING,
                    "the kernel counts no signals for this box, so an app whose wrapper passes one on and exits gets a second: "
                            + e.getMessage());
            return OptionalLong.empty();
        }
    }

    /** Leaves out threads that have ended. */
    private static int[] open(long tracepoint, int[] threads, String condition) {
        int[] opened = new int[threads.length];
        try (var arena = Arena.ofConfined()) {
            MemorySegment event = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
            event.set(JAVA_INT, 0, TYPE_TRACEPOINT);
            event.set(JAVA_INT, SIZE, ATTRIBUTE_BYTES);
            event.set(JAVA_LONG, CONFIG, tracepoint);
            event.set(JAVA_LONG, FLAGS, DISABLED | FOLLOWS_NEW_THREADS);
            long attributes = event.address();
            long filter = arena.allocateFrom(condition).address();
            HOLDER.run(() -> {
                for (int i = 0; i < threads.length; i++) {
                    opened[i] = SYSCALL.call(PERF_EVENT_OPEN, attributes, threads[i], -1, -1);
                    if (IOCTL.call(opened[i], SET_FILTER, filter) == 0) {
                        IOCTL.call(opened[i], ENABLE);
                    }
                }
            });
        }
        return Arrays.stream(opened).filter(descriptor -> descriptor >= 0).toArray();
    }

    public int threads() {
        return counters.length;
    }

    /** One that is still pending counts too. It is looked for first, since the kernel counts a signal as it takes it from there. */
    public boolean hasCome() {
        if (Manners.isPending(pid, signal)) {
            return true;
        }
        try (var arena = Arena.ofConfined()) {
            MemorySegment counts = arena.allocate(JAVA_LONG, counters.length);
            long first = counts.address();
            HOLDER.run(() -> {
                for (int i = 0; i < counters.length; i++) {
                    READ.call(counters[i], first + (long) i * Long.BYTES, Long.BYTES);
                }
            });
            return Arrays.stream(counts.toArray(JAVA_LONG)).anyMatch(count -> count > 0);
        }
    }

    /** Call it once. */
    @Override
    public void close() {
        HOLDER.close(counters);
    }
}
