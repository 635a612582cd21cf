package lamplighter.cli.up;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import lamplighter.cli.common.Words;
import lamplighter.node.Signals;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "up",
        sortOptions = false,
        description = {
            "Runs a small fleet on this machine, and prints what to try.",
            "The store, the edges and the boxes are separate processes on loopback. Ctrl-C stops them all."
        },
        footer = "%nExample:%n  lamplighter up --boxes 5 --hostnames 100 --dir demo")
public final class UpCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--boxes",
            paramLabel = "N",
            defaultValue = "3",
            description = "How many boxes (default: ${DEFAULT-VALUE}).")
    private int boxes;

    @Option(
            names = "--hostnames",
            paramLabel = "N",
            defaultValue = "12",
            description = "How many sample hostnames (default: ${DEFAULT-VALUE}).")
    private int hostnames;

    @Option(
            names = "--edges",
            paramLabel = "N",
            defaultValue = "1",
            description = "How many edges (default: ${DEFAULT-VALUE}).")
    private int edges;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description =
                    "Keeps the bucket, the logs and the process ids here, to carry on from next time (default: a temporary folder).")
    private @Nullable Path dir;

    @Option(
            names = "--port",
            paramLabel = "N",
            defaultValue = "8080",
            description =
                    "The first edge's port, or the next free one; all others follow it (default: ${DEFAULT-VALUE}).")
    private int port;

    @Option(
            names = "--app-runtime",
            paramLabel = "PROGRAM",
            description = "Runs each app as a container, with runc or another OCI runtime. Needs root.")
    private @Nullable String runtime;

    @Option(
            names = "--app-image",
            paramLabel = "REF",
            description =
                    "Runs this image for each app, in place of the sample counter. The runtime is runc by default.")
    private @Nullable String image;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkRange("--boxes", boxes, 1, 1000);
        checkRange("--hostnames", hostnames, 0, 1_000_000);
        checkRange("--edges", edges, 1, 16);
        checkRange("--port", port, 1024, 60_000);
        Path home = dir == null
                ? Files.createTempDirectory("lamplighter-")
                : Files.createDirectories(dir).toAbsolutePath();
        try (var lock = FileChannel.open(home.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lock.tryLock() == null) {
                throw new IllegalStateException("another 'lamplighter up' is running in " + home);
            }
            runUntilStopped(home);
        }
        // Not after a failure, whose message points at the logs.
        if (dir == null) {
            MoreFiles.deleteRecursively(home, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        return 0;
    }

    private void runUntilStopped(Path home) throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        PrintWriter err = spec.commandLine().getErr();
        CompletableFuture<Void> stop = Signals.stopRequested();
        Signals.handle("HUP", () -> stop.complete(null));
        try (var processes = new Processes(home, stop)) {
            err.printf(
                    "Starting a store, %s and %s in %s ...%n",
                    Words.count(edges, "edge"), Words.count(boxes, "box"), home);
            var fleet = new LocalFleet(processes, home, new Ports(port), appFlags(home));
            Path guestbook = home.resolve("images/guestbook");
            boolean hasGuestbook = runtime != null && image == null && SampleImage.writeGuestbook(guestbook);
            fleet.start(edges, boxes, hostnames);
            out.println(Tour.of(fleet, home, hostnames, hasGuestbook ? guestbook : null));
            out.flush();
            processes.reportExits(err);
            stop.join();
            err.println("Stopping ...");
        } catch (CancellationException _) {
            err.println("Stopped before the fleet was up.");
        }
    }

    private List<String> appFlags(Path home) throws IOException, InterruptedException {
        if (runtime == null && image == null) {
            return List.of("--demo-app");
        }
        Path images = Files.createDirectories(home.resolve("images"));
        var flags = new ArrayList<>(
                List.of("--app-runtime", runtime == null ? "runc" : runtime, "--app-image-dir", images.toString()));
        flags.addAll(
                image == null ? SampleImage.writeCounter(images.resolve("counter")) : List.of("--app-image", image));
        return flags;
    }

    private void checkRange(String flag, int value, int least, int most) {
        if (value < least || value > most) {
            throw new ParameterException(spec.commandLine(), "%s must be from %d to %d".formatted(flag, least, most));
        }
    }
}
