package lamplighter.runner.cgroups;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import lamplighter.runner.linux.Linux;
import lamplighter.runner.linux.Priority;

/**
 * The cgroup that an agent makes for all the runs of one guard. Its name is random, so nothing that a twin or a predecessor
 * does can touch them. The agent holds a lock on it, and one that is not locked is left over.
 */
public record BoxCgroup(Cgroup cgroup, int lock) implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(BoxCgroup.class.getName());
    private static final Pattern NAME = Pattern.compile("lamplighter-(.+)-[0-9a-f]{16}");
    private static final int MOST_TRIES = 10;

    public static BoxCgroup make(Cgroup parent, String box) throws IOException {
        for (int tries = 0; tries < MOST_TRIES; tries++) {
            Cgroup cgroup = parent.child(uniqueName("lamplighter-" + box));
            Path folder = Files.createDirectory(Path.of(cgroup.unified()));
            OptionalInt lock = Linux.tryLock(folder);
            // Another agent may have cleared it away before it was locked.
            if (lock.isPresent() && Files.exists(folder)) {
                return new BoxCgroup(cgroup, lock.getAsInt()).completed();
            }
            lock.ifPresent(Linux::close);
        }
        throw new IOException("cannot lock a cgroup in " + parent.unified());
    }

    /** Fails unless such a cgroup can be made, and a guard would get the CPU to freeze it while its apps are busy. */
    public static void check(Cgroup parent, String box) throws IOException {
        try (BoxCgroup trial = make(parent, box)) {
            if (Stream.of("cpu.weight", "cpu.shares").map(trial.cgroup::file).noneMatch(Files::exists)
                    && !Priority.canRaiseGuard()) {
                throw new IOException("it has neither the cpu controller nor CAP_SYS_NICE");
            }
        }
    }

    private BoxCgroup completed() throws IOException {
        try {
            if (!Files.exists(cgroup.file("cgroup.kill"))) {
                throw new IOException("cgroup.kill is missing, which came with Linux 5.14");
            }
            for (Path folder : cgroup.folders()) {
                Files.createDirectories(folder);
            }
            cgroup.delegate();
            if (Files.exists(cgroup.file(cgroup.memoryLimit()))) {
                // Apps then run out before the machine does, which would evict the code of agent and guard first.
                cgroup.write(cgroup.memoryLimit(), MachineLimits.ofThisProcess().memoryForApps());
            }
            return this;
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    static String uniqueName(String label) {
        return label + "-" + HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits());
    }

    /** Kills what dead agents of that box have left running, and removes the empty cgroups of any dead agent. */
    public static void clearLeftovers(Cgroup parent, String box) {
        for (String name : parent.childNames()) {
            Matcher parts = NAME.matcher(name);
            Cgroup left = parent.child(name);
            // One with no unified folder here may be alive beneath another: two boxes can share a parent in v1 alone.
            OptionalInt lock = parts.matches() ? Linux.tryLock(Path.of(left.unified())) : OptionalInt.empty();
            if (lock.isPresent()) {
                if (parts.group(1).equals(box) && !left.isEmpty()) {
                    LOG.log(WARNING, "killing what an earlier agent left running in " + left.unified());
                    left.kill();
                }
                new BoxCgroup(left, lock.getAsInt()).close();
            }
        }
    }

    /** Removes what is empty. */
    @Override
    public void close() {
        cgroup.remove();
        Linux.close(lock);
    }
}
