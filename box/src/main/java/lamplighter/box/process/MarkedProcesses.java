package lamplighter.box.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import lamplighter.box.process.Linux.Signal;

/**
 * Finds and signals every process of a run, wherever it has wandered.
 *
 * <p>A run's first process gets a <em>mark</em> as its hard limit on file locks, which Linux has not enforced since
 * 2.4.25. The kernel copies it through fork and exec, a new session, a new parent, a new user and an emptied
 * environment, and it outlives both agent and guard. The mark is a set bit, 38 bits that stand for the box, and the 24
 * bits of the run's id. A process without one of this box's marks is never signalled.
 */
final class MarkedProcesses {
    private static final Pattern LOCK_LIMIT = Pattern.compile("Max file locks +\\S+ +([0-9]{19}) ");
    private static final long RUN_BITS = Run.ID_LIMIT - 1;
    private static final long UNMARKED = 0;
    private static final long VANISHED = 1;
    private static final int MAX_PASSES = 20;

    private final Linux linux = new Linux();
    private final long boxBits;

    /**
     * What one sweep found.
     *
     * @param complete whether a run that is not listed is certain to have no process left
     */
    record Census(Set<Integer> runsAlive, boolean complete) {
        boolean provesGone(int run) {
            return complete && !runsAlive.contains(run);
        }
    }

    MarkedProcesses(String boxIdentity) {
        linux.checkSignals();
        try {
            byte[] hash = MessageDigest.getInstance("SHA-256").digest(boxIdentity.getBytes(UTF_8));
            boxBits = ((ByteBuffer.wrap(hash).getLong() >>> 2) | (1L << 62)) & ~RUN_BITS;
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    long markOf(int run) {
        return boxBits | run;
    }

    /** Marks a child that is about to mark itself, so that no sweep can miss it meanwhile. */
    void markEarly(Process child, int run) {
        if (child.isAlive()) {
            linux.trySetLockLimit((int) child.pid(), markOf(run));
        }
    }

    /**
     * Sends each process the signal chosen for its run, once.
     *
     * <p>A listing of /proc is not a snapshot: a process may fork and exit between being listed and being looked at. So
     * the listing is repeated until all that is new in it is known to be somebody else's.
     */
    Census sweep(IntFunction<Signal> signalForRun) {
        Set<Integer> alive = new HashSet<>();
        Set<String> seen = new HashSet<>();
        boolean readable = true;
        for (int pass = 0; pass < MAX_PASSES; pass++) {
            String[] entries = new File("/proc").list();
            if (entries == null) {
                break;
            }
            boolean mayHaveForked = false;
            for (String entry : entries) {
                if (Character.isDigit(entry.charAt(0)) && seen.add(entry)) {
                    try {
                        mayHaveForked |= visit(Integer.parseInt(entry), signalForRun, alive);
                    } catch (IOException e) {
                        readable = false;
                    }
                }
            }
            if (!mayHaveForked) {
                return new Census(alive, readable);
            }
        }
        return new Census(alive, false);
    }

    /** Returns false only for a process that is certainly not an app's. */
    private boolean visit(int pid, IntFunction<Signal> signalForRun, Set<Integer> alive) throws IOException {
        long mark = readMark(pid);
        if ((mark & ~RUN_BITS) != boxBits) {
            return mark == VANISHED;
        }
        int run = (int) (mark & RUN_BITS);
        // Pin the process and only then trust its mark: its id could have been reused since the first look.
        try (var process = linux.open(pid).orElse(null)) {
            if (readMark(pid) == mark && (process == null || !process.hasExited())) {
                alive.add(run);
                if (process != null) {
                    process.send(signalForRun.apply(run));
                }
            }
        }
        return true;
    }

    private long readMark(int pid) throws IOException {
        var limit = linux.lockLimit(pid);
        if (limit.isPresent()) {
            return limit.getAsLong() == VANISHED ? UNMARKED : limit.getAsLong();
        }
        // Slower, but it also works for another user's process.
        Path limits = Path.of("/proc", Integer.toString(pid), "limits");
        try {
            String text = Files.readString(limits);
            Matcher line = LOCK_LIMIT.matcher(text);
            return line.find() ? Long.parseUnsignedLong(line.group(1)) : text.isEmpty() ? VANISHED : UNMARKED;
        } catch (AccessDeniedException hiddenByMountOption) {
            return UNMARKED;
        } catch (IOException e) {
            if (Files.exists(limits)) {
                throw e;
            }
            return VANISHED;
        }
    }
}
