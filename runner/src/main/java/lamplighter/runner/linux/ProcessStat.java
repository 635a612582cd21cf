package lamplighter.runner.linux;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What {@code /proc/PID/stat} says of a process.
 *
 * @param startTicks when it was forked, in clock ticks since the boot
 * @param exiting whether its main thread has begun to exit, and {@code ended} whether it is through
 * @param busy whether that thread runs, waits for a core, or waits in the kernel for a lock or a disk
 * @param cpuTicks its own, and those of the children that it has waited for
 * @param waitStatus once it is exiting, what its parent will be told
 */
public record ProcessStat(
        int parent,
        int group,
        int session,
        long startTicks,
        boolean exiting,
        boolean ended,
        boolean busy,
        boolean ignoresInt,
        long cpuTicks,
        int waitStatus) {
    /** Linux reports in hundredths of a second, whatever its own tick. */
    public static final long NANOS_PER_TICK = 10_000_000;

    private static final int PF_EXITING = 4;

    /** Empty if the process is gone. */
    public static Optional<ProcessStat> of(int pid) {
        String text;
        try {
            text = Files.readString(Path.of("/proc", Integer.toString(pid), "stat"), ISO_8859_1);
        } catch (IOException gone) {
            return Optional.empty();
        }
        // A process chooses its name, brackets and line breaks included.
        int nameEnds = text.lastIndexOf(')');
        if (nameEnds < 0) {
            return Optional.empty();
        }
        String[] fields = text.substring(nameEnds + 2).split(" ", -1);
        return Optional.of(new ProcessStat(
                Integer.parseInt(fields[1]),
                Integer.parseInt(fields[2]),
                Integer.parseInt(fields[3]),
                Long.parseLong(fields[19]),
                (Long.parseLong(fields[6]) & PF_EXITING) != 0,
                fields[0].equals("Z"),
                fields[0].equals("R") || fields[0].equals("D"),
                Signal.INT.isIn(fields[30]),
                IntStream.rangeClosed(11, 14)
                        .mapToLong(field -> Long.parseLong(fields[field]))
                        .sum(),
                Integer.parseInt(fields[49].strip())));
    }

    /** Whether any of its threads has not begun to exit. All have before its death closes its sockets. */
    public static boolean livesOn(int pid) {
        return workingThread(pid).isPresent();
    }

    /** Whether nothing is left of it but its exit status. Its main thread shows that state while others may still run. */
    public static boolean isZombie(int pid) {
        return of(pid).filter(ProcessStat::ended).isPresent() && threads(pid).count() <= 1;
    }

    /** One of its threads that has not begun to exit. */
    public static Optional<Integer> workingThread(int pid) {
        return isWorking(pid)
                ? Optional.of(pid)
                : threads(pid)
                        .map(thread -> Integer.valueOf(thread.getName()))
                        .filter(ProcessStat::isWorking)
                        .findFirst();
    }

    private static boolean isWorking(int thread) {
        return of(thread).filter(stat -> !stat.exiting()).isPresent();
    }

    /** Whether any of its threads is {@link #busy}. If not, it is idle, stopped or deadlocked. */
    public static boolean isBusy(long pid) {
        return threads(pid)
                .flatMap(thread -> of(Integer.parseInt(thread.getName())).stream())
                .anyMatch(ProcessStat::busy);
    }

    /** Zero if it is gone. */
    public static long cpuNanos(int pid) {
        return NANOS_PER_TICK * of(pid).map(ProcessStat::cpuTicks).orElse(0L);
    }

    /** Their folders in {@code /proc}. */
    public static Stream<File> threads(long pid) {
        return Stream.of(Objects.requireNonNullElse(new File("/proc/" + pid + "/task").listFiles(), new File[0]));
    }

    /** The children that one thread started or was given. Empty if it is gone, or the kernel does not show them. */
    static List<Integer> children(Path thread) {
        try {
            return Stream.of(Files.readString(thread.resolve("children")).split(" "))
                    .filter(id -> !id.isBlank())
                    .map(Integer::valueOf)
                    .toList();
        } catch (IOException e) {
            return List.of();
        }
    }

    public static List<Integer> childrenOf(long pid) {
        return threads(pid)
                .flatMap(thread -> children(thread.toPath()).stream())
                .toList();
    }

    /**
     * Nearest first, and only so many. The JDK reads every process of the machine for this, which would hold up the caller's thread.
     * An app chooses how deep its processes nest, so there is no recursion.
     */
    public static List<ProcessHandle> descendants(ProcessHandle process, int most) {
        if (!Files.exists(Path.of("/proc/thread-self/children"))) {
            return process.descendants().limit(most).toList();
        }
        var found = new ArrayList<ProcessHandle>();
        Queue<Integer> next = new ArrayDeque<>(childrenOf(process.pid()));
        while (!next.isEmpty() && found.size() < most) {
            ProcessHandle.of(next.remove()).ifPresent(child -> {
                found.add(child);
                next.addAll(childrenOf(child.pid()));
            });
        }
        return found;
    }

    public static List<ProcessHandle> descendants(ProcessHandle process) {
        return descendants(process, Integer.MAX_VALUE);
    }

    /** So parents come before their children. */
    public static List<Integer> oldestFirst(Collection<Integer> pids) {
        Map<Integer, Long> births = new HashMap<>();
        pids.forEach(pid -> births.put(pid, of(pid).map(ProcessStat::startTicks).orElse(0L)));
        return births.entrySet().stream()
                .sorted(Map.Entry.<Integer, Long>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
                .map(Map.Entry::getKey)
                .toList();
    }
}
