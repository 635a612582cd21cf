package lamplighter.e2e.apps;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.Launcher;

/** The test app in {@code apps/probe.py}, and its own record of when each of its processes ran. */
public final class Probe {
    private static final String STATE = "\nState:\t";

    static final Path ROOT =
            Path.of(System.getProperty("lamplighter.launcher")).resolve("../..").normalize();
    static final Path EXAMPLE = ROOT.resolve("examples/counter-app");

    /** The system's own Python comes first: other users may run it, and it is no slow shim. */
    static final String PATH = "--app-env=PATH=/usr/bin:" + System.getenv("PATH");

    private final Path program;
    private final Path log;

    /** One line of the record. The time is the machine's monotonic clock. */
    record Moment(String app, String box, long generation, String role, long pid, long nanos) {}

    public Probe(Path dir) throws IOException {
        program = dir.resolve("probe.py");
        log = Files.createFile(dir.resolve("probe.log"));
        try (var source = Probe.class.getResourceAsStream("/apps/probe.py")) {
            Files.copy(source, program);
        }
        Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxr-xr-x"));
        Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwxr-xr-x"));
        Files.setPosixFilePermissions(log, PosixFilePermissions.fromString("rw-rw-rw-"));
    }

    public String[] boxFlags(String... more) {
        return Stream.concat(
                        Stream.of(
                                "--app-command=" + program,
                                "--app-env=PROBE_LOG=" + log,
                                "--app-env=PROBE_IN_CGROUP=" + Launcher.HAS_CGROUPS,
                                PATH),
                        Stream.of(more))
                .toArray(String[]::new);
    }

    List<Moment> moments(String app) {
        try {
            String text = Files.readString(log);
            return text.substring(0, text.lastIndexOf('\n') + 1)
                    .lines()
                    .filter(line -> line.startsWith(app + " "))
                    .map(line -> line.split(" ", -1))
                    .map(f -> new Moment(
                            f[0], f[1], Long.parseLong(f[2]), f[3], Long.parseLong(f[4]), Long.parseLong(f[5])))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<Moment> moments(String app, String role) {
        return moments(app).stream()
                .filter(moment -> moment.role().equals(role))
                .toList();
    }

    /** Waits until the app and its runaway child both run at that generation, and returns their ids. */
    List<Long> awaitRunning(String app, long generation) {
        return await().atMost(Cluster.PATIENCE)
                .until(
                        () -> moments(app).stream()
                                .filter(m ->
                                        m.generation() == generation && m.role().matches("app|daemon"))
                                .map(Moment::pid)
                                .distinct()
                                .toList(),
                        pids -> pids.size() >= 2);
    }

    static void awaitGone(List<Long> pids) {
        await("the end of " + pids)
                .atMost(Cluster.PATIENCE)
                .until(() -> pids.stream().noneMatch(Probe::isAlive));
    }

    /** For processes that may have ended so long ago that another has their id. */
    static void awaitEnded(List<ProcessHandle> processes) {
        await("the end of " + processes)
                .atMost(Cluster.PATIENCE)
                .until(() -> processes.stream().noneMatch(process -> process.isAlive() && isAlive(process.pid())));
    }

    /** A signal takes effect only once the process has had a CPU. */
    static void pause(Daemon node) {
        node.signal("STOP");
        await().atMost(Cluster.PATIENCE).until(() -> state(node.process().pid()) == 'T');
    }

    /** A zombie is not: nothing may be there to reap it. */
    static boolean isAlive(long pid) {
        return "XZ".indexOf(state(pid)) < 0;
    }

    /** By its cgroup, or in a box without cgroups by a signal. */
    static boolean isFrozen(long pid) {
        return Launcher.HAS_CGROUPS ? TestCgroup.holdsFrozen(pid) : state(pid) == 'T';
    }

    /** The kernel's letter for the process. A busy machine soon gives a dead one's id to some thread. */
    static char state(long pid) {
        try {
            String status = Files.readString(Path.of("/proc", Long.toString(pid), "status"), ISO_8859_1);
            return status.contains("\nTgid:\t" + pid + "\n")
                    ? status.charAt(status.indexOf(STATE) + STATE.length())
                    : 'X';
        } catch (IOException gone) {
            return 'X';
        }
    }

    /** Nothing of one generation ran after anything of a later one had begun. */
    void assertNeverRanTwiceAtOnce(String app) {
        var spans = moments(app).stream()
                .collect(Collectors.groupingBy(
                        Moment::generation, TreeMap::new, Collectors.summarizingLong(Moment::nanos)));
        assertThat(spans).as("generations of %s", app).hasSizeGreaterThan(1);
        long lastEnded = 0;
        for (LongSummaryStatistics span : spans.values()) {
            assertThat(span.getMin()).as("%s ran twice at once: %s", app, spans).isGreaterThan(lastEnded);
            lastEnded = span.getMax();
        }
    }
}
