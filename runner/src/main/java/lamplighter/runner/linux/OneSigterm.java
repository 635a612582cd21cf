package lamplighter.runner.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A SIGTERM for one process that adds none to those which others send it. If another's comes first, this one is not sent.
 * If this one is, it stands for the next from its run, which is dropped. So a master that signals its worker twice is still heard twice.
 *
 * <p>Only a tracer learns of a delivery. A thread traces the process until the matter is settled, and lets go by ending, which
 * interrupts no call. Where tracing is refused, or the process takes signals by sigwait or signalfd, the signal is simply sent.
 */
public final class OneSigterm {
    private static final Libc PTRACE = new Libc("ptrace");
    private static final Libc WAITPID = new Libc("waitpid");

    private static final int CONT = 7;
    private static final int GETSIGINFO = 0x4202;
    private static final int SEIZE = 0x4206;
    private static final int LISTEN = 0x4208;
    private static final int EVENT_CLONE = 3;
    private static final int EVENT_EXEC = 4;
    private static final int EVENT_STOP = 128;
    private static final int SIGTRAP = 5;
    private static final int SIGINFO_INTS = 32;
    private static final int SENDER_INDEX = 4;

    /** {@code __WALL | __WNOTHREAD}, which leaves the children of other threads alone. */
    private static final int OWN_TRACEES = 0x6000_0000;

    private final ProcessHandle process;
    private final List<OneSigterm> inits;
    private volatile boolean isTraced;
    private volatile boolean sent;
    private boolean delivered;
    private boolean anotherMayFollow;

    private Set<Integer> run = Set.of();

    /** The init that the first signal came from. */
    private @Nullable OneSigterm relay;

    /** @param inits those of its ancestors that pass signals on unseen. One that is sent to them counts as this one if it arrives. */
    public OneSigterm(ProcessHandle process, List<OneSigterm> inits) {
        this.process = process;
        this.inits = inits;
    }

    /**
     * Completes once deliveries are seen, or cannot be.
     *
     * @param ids the {@linkplain #ownId own ids} of the run's present processes. A later one that is gone by the delivery may have been the handler's own.
     */
    public CompletableFuture<Void> watch(Set<Integer> ids) {
        run = ids;
        var begun = new CompletableFuture<Void>();
        try {
            Thread.ofPlatform().daemon().name("sigterm-" + process.pid()).start(() -> {
                isTraced = !isAwaitedByTheJdk() && seize();
                begun.complete(null);
                if (isTraced) {
                    relaySignals();
                    isTraced = false;
                }
            });
        } catch (OutOfMemoryError noThread) {
            begun.complete(null);
        }
        return begun;
    }

    /** If so, each of its signals and new threads waits for this process. */
    public boolean isTraced() {
        return isTraced;
    }

    /** False if the process is gone. */
    public synchronized boolean send(boolean anotherMayFollow) {
        this.anotherMayFollow = anotherMayFollow;
        sent = !delivered;
        return sent ? process.destroy() : process.isAlive();
    }

    /** The JDK would take a stop for an exit. */
    private boolean isAwaitedByTheJdk() {
        return process.parent().filter(ProcessHandle.current()::equals).isPresent()
                && !Orphans.adopted().contains((int) process.pid());
    }

    /** The kernel adds each thread that a seized one starts. */
    private boolean seize() {
        if (!seize(process.pid()) || !process.isAlive()) {
            return false;
        }
        for (boolean found = true; found; ) {
            found = false;
            for (var thread : ProcessStat.threads(process.pid()).toList()) {
                found |= seize(Long.parseLong(thread.getName()));
            }
        }
        return true;
    }

    private static boolean seize(long thread) {
        return PTRACE.call(SEIZE, thread, 0, (1 << EVENT_CLONE) | (1 << EVENT_EXEC)) == 0;
    }

    private void relaySignals() {
        try (var arena = Arena.ofConfined()) {
            MemorySegment status = arena.allocate(JAVA_INT);
            MemorySegment info = arena.allocate(JAVA_INT, SIGINFO_INTS);
            boolean isSettled = false;
            while (!isSettled) {
                int thread = WAITPID.call(-1, status.address(), OWN_TRACEES);
                int signal = (status.get(JAVA_INT, 0) >> 8) & 0xff;
                int event = status.get(JAVA_INT, 0) >> 16;
                if (thread < 0 || event == EVENT_EXEC) {
                    isSettled = true; // A new program has heard nothing.
                } else if (event != 0) {
                    PTRACE.call(event == EVENT_STOP && signal != SIGTRAP ? LISTEN : CONT, thread);
                } else if (signal == Signal.TERM.number
                        && PTRACE.call(GETSIGINFO, thread, 0, info.address()) == 0
                        && comesFromOutside(thread, info.getAtIndex(JAVA_INT, SENDER_INDEX))) {
                    isSettled = deliverOrDrop(thread, info.getAtIndex(JAVA_INT, SENDER_INDEX));
                } else {
                    PTRACE.call(CONT, thread, 0, signal); // It does nothing if the news was of an exit.
                }
            }
        }
    }

    /** Many a handler ends by raising the signal again, or by running {@code kill}. */
    private boolean comesFromOutside(int thread, int sender) {
        return Files.exists(Path.of("/proc/" + process.pid() + "/task/" + thread))
                && Stream.concat(Stream.of(process), ProcessStat.descendants(process).stream())
                        .noneMatch(own -> ownId(own) == sender);
    }

    /** Says whether that settles it. */
    private synchronized boolean deliverOrDrop(int thread, int sender) {
        if (delivered) {
            boolean oneIsOurs =
                    (sent || (relay != null && relay.sent)) && (run.contains(sender) || sender == idOfThisProcess());
            PTRACE.call(CONT, thread, 0, oneIsOurs ? 0 : Signal.TERM.number);
            return true;
        }
        delivered = true;
        relay = inits.stream()
                .filter(init -> ownId(init.process) == sender)
                .findFirst()
                .orElse(null);
        int self = idOfThisProcess();
        PTRACE.call(CONT, thread, 0, Signal.TERM.number);
        return sent ? sender == self && !anotherMayFollow : relay == null;
    }

    /** From within a container, a sender outside it has no id. */
    private int idOfThisProcess() {
        return ownId(process) == process.pid() ? (int) ProcessHandle.current().pid() : 0;
    }

    /** The id that it has in its own namespace. Negative if it is gone. */
    public static int ownId(ProcessHandle process) {
        String status = Counters.of(Path.of("/proc/" + process.pid()), "status").text();
        return Stream.of(status.split("\n", -1))
                .filter(line -> line.startsWith("NSpid:"))
                .map(line -> Integer.valueOf(line.substring(line.lastIndexOf('\t') + 1)))
                .findFirst()
                .orElse(-1);
    }
}
