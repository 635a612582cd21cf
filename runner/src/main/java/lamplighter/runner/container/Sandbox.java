package lamplighter.runner.container;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import lamplighter.node.NetworkNamespace;
import lamplighter.runner.image.Image;
import lamplighter.runner.image.Layers;
import lamplighter.runner.linux.ProcessStat;
import lamplighter.runner.linux.Signal;
import lamplighter.runner.linux.SocketCallFilter;
import lamplighter.runner.network.Router;
import lamplighter.runner.network.RunLink;
import lamplighter.runner.output.OutputPipes;
import lamplighter.runner.output.RunOutput;
import lamplighter.runner.run.Enclosure;
import lamplighter.runner.run.Enclosures;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.Limits;
import lamplighter.runner.run.LiveRun;
import lamplighter.runner.run.Reach;
import lamplighter.runner.tools.IdRange;
import lamplighter.runner.tools.UserNamespace;

/**
 * All of a container that does not depend on its app: a cgroup, user ids, namespaces, a link to the router, and a process
 * that waits to become the runtime.
 *
 * <p>The runtime itself is inside, with no privilege on the machine. So it cannot move anything out of the box's cgroup,
 * and its mounts and state end with it. It is the first process of a PID namespace, so the container dies when it does.
 *
 * <p>Two inits stand between the runtime and the app. The outer one is the container's first process: when it exits, the
 * kernel kills all the others. The inner one clears zombies away, also while the outer one is stopped.
 */
final class Sandbox {
    private static final List<String> NAMESPACES =
            List.of("--mount", "--propagation=slave", "--pid", "--fork", "--mount-proc");

    private static final int INITS = 2;

    /** That of its link, until a run has it. */
    final Reach reach;

    private final OutputPipes output;
    private final Enclosure enclosure;
    private final IdRange ids;
    private final Process process;
    private final ProcessHandle runtime;
    private final NetworkNamespace network;
    private final Bundle bundle;
    private final RunLink link;
    private List<ProcessHandle> inits = List.of();

    /** Blocks, also for as long as the apps are frozen. */
    static Sandbox make(ContainerSettings settings, Enclosures enclosures, Router router, Reach reach)
            throws IOException {
        IdRange ids = IdRange.take();
        Runnable undo = ids::close;
        try {
            Enclosure enclosure = enclosures.open("container");
            undo = () -> Discard.enclosure(enclosure, ids::close);
            var output = new OutputPipes();
            undo = () -> discard(output, enclosure, ids);
            return new Sandbox(settings, enclosure, ids, output, router, reach);
        } catch (IOException | RuntimeException e) {
            undo.run();
            throw e;
        }
    }

    private Sandbox(
            ContainerSettings settings,
            Enclosure enclosure,
            IdRange ids,
            OutputPipes output,
            Router router,
            Reach reach)
            throws IOException {
        this.reach = reach;
        this.enclosure = enclosure;
        this.ids = ids;
        this.output = output;
        var command = List.of(
                settings.runtime(),
                "--root",
                Bundle.RUNTIME_STATE,
                "run",
                "--bundle",
                Bundle.FOLDER.toString(),
                enclosure.name());
        try (output) {
            ProcessBuilder builder = UserNamespace.builder(NAMESPACES, command)
                    .redirectOutput(output.stdout())
                    .redirectError(output.stderr());
            // The runtime's threads count against the app's limits.
            builder.environment().put("GOMAXPROCS", "1");
            SocketCallFilter.install();
            enclosure.hurry();
            process = enclosure.spawn(UserNamespace.maker(), builder);
        }
        UserNamespace.enter(process, ids, output::skipByte);
        runtime = enclosure.processes().stream()
                .filter(pid -> pid != process.pid())
                .flatMap(pid -> ProcessHandle.of(pid).stream())
                .findFirst()
                .orElseThrow(() -> new IOException("its process has ended"));
        network = NetworkNamespace.of(process.pid());
        bundle = new Bundle(process, ids, Path.of(settings.init()));
        link = router.connect(network, reach);
    }

    boolean isAlive() {
        return process.isAlive();
    }

    NetworkNamespace network() {
        return network;
    }

    /** From now on the two end together. Goes on once its link has the run's reach. */
    void passTo(LiveRun live, Runnable then) {
        live.adopt(enclosure);
        live.endWith(process);
        live.carriedBy(this::carriers);
        live.whenGone(ids::close);
        live.networkIs(link, then);
        try {
            live.output().read(output);
        } catch (IOException e) {
            live.ended(Ending.notStarted(e.getMessage()));
        }
    }

    /** Blocks, since it mounts the image. */
    void load(Layers image, Limits limits, byte[] config) throws IOException {
        enclosure.limit(limits);
        // Files count as memory. With half, a full layer fails a write and does not kill the app.
        bundle.complete(image, limits.memoryBytes() / 2, config);
    }

    /** After {@link #load}. Goes on at once for a run that has none. */
    void mountVolume(LiveRun live, Image.User user, Runnable then) {
        live.volume()
                .ifPresentOrElse(
                        volume -> {
                            var place = new MountPlace(process, ids);
                            live.afterDisk(
                                    () -> place.open(volume.wanted(), user, enclosure.members()),
                                    order -> volume.mount(order, place.handOver(), then));
                            live.whenGone(place::abandon);
                        },
                        then);
    }

    /** The container then finds its input at an end. */
    void run() {
        try (var _ = process.getOutputStream()) {
            UserNamespace.proceed(process);
        } catch (IOException _) {
            // The process has ended, and the run does with it.
        }
    }

    /** Whether the outer init has forked. No process of the runtime's own has a child. */
    boolean runtimeIsDone() {
        return ProcessStat.childrenOf(runtime.pid()).stream()
                .anyMatch(first -> !ProcessStat.childrenOf(first).isEmpty());
    }

    /** Comes before SIGTERM. A start script dies of that at once. The init would follow it, and take the app along. */
    void holdInit() {
        inits().stream().limit(1).filter(ProcessHandle::isAlive).forEach(outer -> Signal.STOP.sendTo(outer.pid()));
    }

    private List<Integer> carriers() {
        return Stream.concat(Stream.of(process.toHandle(), runtime), inits().stream())
                .map(carrier -> (int) carrier.pid())
                .toList();
    }

    /** The outer one first. */
    private List<ProcessHandle> inits() {
        if (inits.size() < INITS && runtime.isAlive()) {
            inits = ProcessStat.descendants(runtime, INITS);
        }
        return inits;
    }

    /** For one that no run has taken. */
    void discard() {
        link.discard();
        discard(output, enclosure, ids);
    }

    private static void discard(OutputPipes output, Enclosure enclosure, IdRange ids) {
        try {
            new RunOutput("sandbox").read(output);
        } catch (IOException _) {
            // The pipes are closed all the same.
        }
        Discard.enclosure(enclosure, ids::close);
    }
}
