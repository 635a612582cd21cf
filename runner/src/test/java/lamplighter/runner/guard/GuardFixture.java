package lamplighter.runner.guard;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Function;
import lamplighter.node.ProtocolThread;
import lamplighter.protocol.agent.lease.Lease;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.runner.cgroups.BoxCgroup;
import lamplighter.runner.cgroups.OwnCgroup;
import lamplighter.runner.cgroups.RunCgroups;
import lamplighter.runner.commands.Command;
import lamplighter.runner.linux.Priority;
import lamplighter.runner.linux.ProcessStat;
import lamplighter.runner.output.KeptOutput;
import lamplighter.runner.plain.PlainEnclosures;
import lamplighter.runner.run.Enclosures;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.Members;
import lamplighter.runner.run.Run;
import lamplighter.runner.run.RunKind;
import lamplighter.runner.run.RunSpec;
import lamplighter.runner.sockets.StrandedSockets;

/** The guard's fence and runs, with a test in the agent's place and no kernel timer. The program is a shell script. */
final class GuardFixture implements AutoCloseable {
    static final int APP_NICE = Math.min(19, Priority.nice() + 1);

    final Map<Integer, ToAgent.Started> started = new ConcurrentHashMap<>();
    final Map<Integer, Members> spawned = new ConcurrentHashMap<>();
    final Map<Integer, String> gone = new ConcurrentHashMap<>();
    final Set<Integer> silent = ConcurrentHashMap.newKeySet();
    volatile LocalTick killAt;

    /** The port that the next runs are given. */
    volatile int port = 1;

    /** Runs just before each listing of the machine's sockets. */
    volatile Runnable beforeListing = () -> {};

    private final ProtocolThread thread = new ProtocolThread("guard");
    private final Path folder;
    private final BoxCgroup cgroup;
    private final StrandedSockets stranded;
    private final Fence fence;
    private final Runs runs;

    GuardFixture(
            Path folder,
            Function<String, RunKind.Settings> kind,
            String script,
            Duration stopTimeout,
            boolean withCgroups)
            throws IOException {
        assumeTrue(!withCgroups || System.getProperty("user.name").equals("root"), "only root can make cgroups");
        this.folder = folder;
        Path program = Files.writeString(folder.resolve("program"), "#!/bin/sh\ncd \"$FOLDER\"\n" + script);
        Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
        cgroup = withCgroups ? BoxCgroup.make(OwnCgroup.prepare(true), "test") : null;
        Enclosures enclosures =
                withCgroups ? new RunCgroups(cgroup.cgroup(), APP_NICE, true, thread) : new PlainEnclosures(APP_NICE);
        var settings = new RunnerSettings(
                "test",
                kind.apply(program.toString()),
                command(program.toString()),
                null,
                APP_NICE,
                Map.of(),
                20_000,
                stopTimeout.toMillis(),
                folder.toString());
        fence = new Fence(thread, enclosures, due -> killAt = due);
        stranded = withCgroups
                ? StrandedSockets.watch(cgroup.cgroup(), folder, this::isFrozenAtAListing, fence::sendsFreely)
                : null;
        runs = new Runs(settings, enclosures, stranded, thread, fence::thawedTime, new KeptOutput(), news -> {
            if (news instanceof ToAgent.Started start) {
                started.put(start.run(), start);
            } else if (news instanceof ToAgent.Spawned(int run, Members members)) {
                spawned.put(run, members);
            } else if (news instanceof ToAgent.Gone(int run, Ending ending)) {
                gone.put(run, ending.why());
            } else if (news instanceof ToAgent.Silent(int run)) {
                silent.add(run);
            }
        });
    }

    static GuardFixture ofCommand(Path folder, String script) throws IOException {
        return ofCommand(folder, script, Duration.ofMillis(500));
    }

    static GuardFixture ofCommand(Path folder, String script, Duration stopTimeout) throws IOException {
        return new GuardFixture(folder, GuardFixture::command, script, stopTimeout, true);
    }

    static Command command(String program) {
        return new Command(program, null);
    }

    private boolean isFrozenAtAListing() {
        beforeListing.run();
        return fence.isFrozen();
    }

    /** Returns once the guard has taken the order. */
    void tell(Consumer<Runs> order) {
        CompletableFuture.runAsync(() -> order.accept(runs), thread).join();
    }

    void lease(Duration length) {
        lease("first", length);
    }

    void lease(String incarnation, Duration length) {
        tell(_ -> fence.leaseEnds(incarnation, thread.now().plus(length)));
    }

    <T> T whileStalledPastTheLease(Callable<T> task) throws Exception {
        var stall = new FutureTask<>(() -> {
            fence.leaseEnds("first", thread.now().plus(Duration.ofSeconds(1)));
            Thread.sleep(Duration.ofSeconds(1).plus(Lease.STOP_MARGIN));
            return task.call();
        });
        thread.execute(stall);
        return stall.get();
    }

    void giveUpTheLease() {
        tell(_ -> fence.leaseEnds("first", LocalTick.LONG_AGO));
    }

    void dismiss() {
        tell(_ -> fence.dismissed());
    }

    void setLapsed(boolean lapsed) {
        tell(_ -> fence.setLapsed(lapsed));
    }

    void start(int run, String app) {
        start(run, app, RunSpec.NONE);
    }

    void start(int run, String app, RunSpec spec) {
        start(
                run,
                Map.of(
                        "PATH",
                        "/usr/bin:" + System.getenv("PATH"),
                        "FOLDER",
                        folder.toString(),
                        "PORT",
                        Integer.toString(port),
                        "LAMPLIGHTER_APP",
                        app),
                spec);
    }

    void start(int run, Map<String, String> environment) {
        start(run, environment, RunSpec.NONE);
    }

    void start(int run, RunSpec spec) {
        start(run, Map.of("PATH", "/usr/bin:/bin", "FOLDER", folder.toString(), "COLOUR", "grey"), spec);
    }

    /** The script is also the program that prepares. */
    void prepare(int run, boolean imageOnly) {
        var environment = Map.of("PATH", "/usr/bin:/bin", "FOLDER", folder.toString());
        tell(all -> all.prepare(new Run(run, "%032x".formatted(run), "app", 0, environment, RunSpec.NONE), imageOnly));
    }

    private void start(int run, Map<String, String> environment, RunSpec spec) {
        tell(all -> all.start(new Run(run, "%032x".formatted(run), "app", port, environment, spec)));
    }

    /** Whether the kernel says that every process of the first incarnation is. */
    boolean isFrozen() throws IOException {
        return Files.readString(Path.of(cgroup.cgroup().unified(), "first/cgroup.events"))
                .contains("frozen 1");
    }

    List<String> lines(String file) throws IOException {
        return Files.exists(folder.resolve(file)) ? Files.readAllLines(folder.resolve(file)) : List.of();
    }

    boolean grows(String file) throws Exception {
        int before = lines(file).size();
        Thread.sleep(500);
        return lines(file).size() > before;
    }

    /** The kernel's letter for each process that still lives. */
    static String states(List<String> pids) {
        var letters = new StringBuilder();
        for (String pid : pids) {
            try {
                String stat = Files.readString(Path.of("/proc", pid, "stat"));
                letters.append(
                        ProcessStat.livesOn(Integer.parseInt(pid)) ? stat.charAt(stat.lastIndexOf(')') + 2) : 'X');
            } catch (IOException gone) {
                letters.append('X');
            }
        }
        return letters.toString().replace("X", "");
    }

    @Override
    public void close() {
        var done = new CompletableFuture<Void>();
        tell(all -> all.killAll(() -> done.complete(null)));
        done.orTimeout(30, SECONDS).join();
        thread.close();
        if (cgroup != null) {
            stranded.close();
            Path top = Path.of(cgroup.cgroup().unified());
            try {
                new ProcessBuilder("find", top.toString(), "-name", "held-*", "-depth", "-delete")
                        .start()
                        .onExit()
                        .join();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            cgroup.close();
        }
    }
}
