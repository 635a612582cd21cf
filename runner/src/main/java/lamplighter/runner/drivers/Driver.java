package lamplighter.runner.drivers;

import static java.lang.System.Logger.Level.WARNING;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.runner.output.OutputPipes;
import lamplighter.runner.process.AppLimits;
import lamplighter.runner.process.LateEnvironment;
import lamplighter.runner.run.Enclosure;
import lamplighter.runner.run.Enclosures;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.LiveRun;
import lamplighter.runner.run.Members;
import lamplighter.runner.run.RunKind;
import lamplighter.runner.sockets.RunSockets;
import lamplighter.runner.sockets.SocketTable;

/**
 * Runs {@code --app-driver}, which starts an app in the run's cgroup and asks it to stop. Its calls run in that cgroup too,
 * so they are frozen and killed with the app, and none can outlast the run that it is about.
 */
public final class Driver implements RunKind {
    private static final System.Logger LOG = System.getLogger(Driver.class.getName());

    /** How long a daemon may take over a start whose call has failed or been killed. */
    private static final Duration LATE_START = Duration.ofMinutes(10);

    /** Comes before the name of each variable of a definition, which is a customer's input and so must not steer the driver. */
    private static final String PREFIX = "LAMPLIGHTER_VAR_";

    private final String program;
    private final Scheduler thread;
    private final SocketTable sockets = new SocketTable();

    public record Settings(String program) implements RunKind.Settings {
        @Override
        public RunKind create(Enclosures enclosures, Scheduler thread) {
            return new Driver(program, thread);
        }

        @Override
        public boolean mayStray() {
            return true;
        }
    }

    private Driver(String program, Scheduler thread) {
        this.program = program;
        this.thread = thread;
    }

    @Override
    public void start(LiveRun live) throws IOException {
        live.limitIfPossible();
        // A runtime makes a cgroup anew if it is missing, and that one would not be frozen.
        live.enclosure().expectLatecomers(LATE_START);
        var firstLine = new CompletableFuture<String>();
        try (var output = new OutputPipes()) {
            live.output().read(output, firstLine::complete);
            Process call = call("start", live, output.stdout(), output.stderr());
            var _ = call.onExit()
                    .thenCompose(_ -> call.exitValue() == 0 ? firstLine : CompletableFuture.completedFuture(""))
                    .thenAccept(address -> thread.execute(() -> startEnded(live, call.exitValue(), address.strip())));
        }
    }

    private void startEnded(LiveRun live, int status, String printed) {
        if (status != 0) {
            live.ended(Ending.other("its driver's start exited with status " + status));
        } else if (!live.isEnding()) {
            try {
                String address = verified(printed, live.enclosure());
                live.enclosure().expectLatecomers(Duration.ZERO);
                live.started(address, () -> stop(live, Ending.other("stopped")));
                live.endWhenEmpty();
                live.endWhenOutOfMemory();
                live.watchForDaemons();
            } catch (IOException e) {
                String why = "its driver's start " + e.getMessage();
                LOG.log(WARNING, "app " + live.run().app() + ": " + why);
                // The app may be running where only the driver can reach it.
                stop(live, Ending.other(why));
            }
        }
    }

    /** Quotes nothing but an address of this machine: the line may be the app's, with a secret in it, and endings go to the bucket. */
    private String verified(String printed, Enclosure enclosure) throws IOException {
        if (enclosure.isEmpty()) {
            throw new IOException("left no process in $LAMPLIGHTER_CGROUP");
        }
        String address = printed.replaceFirst("^localhost:", "127.0.0.1:");
        if (!RunSockets.isLocal(address)) {
            throw new IOException("printed a first line that is no IP:PORT of this machine");
        }
        if (!new RunSockets(sockets, address, enclosure.members()).listensAlone()) {
            throw new IOException(
                    "printed " + address + ", where nothing listens, or a program outside $LAMPLIGHTER_CGROUP does");
        }
        return address;
    }

    /** What is left when the call returns is killed. */
    private void stop(LiveRun live, Ending ending) {
        try (var output = new OutputPipes()) {
            live.output().read(output);
            var _ = call("stop", live, Redirect.DISCARD, output.stderr())
                    .onExit()
                    .thenRun(() -> thread.execute(() -> live.ended(ending)));
        } catch (IOException e) {
            live.ended(Ending.other("killed, as its driver could not be run: " + e.getMessage()));
        }
    }

    private Process call(String verb, LiveRun live, Redirect output, Redirect errors) throws IOException {
        Enclosure enclosure = live.enclosure();
        Map<String, String> environment = new HashMap<>(live.run().environment());
        Map<String, String> own = live.run().ownVariables();
        own.forEach((name, value) -> environment.put(PREFIX + name, value));
        environment.put("LAMPLIGHTER_APP_VARIABLES", String.join(" ", own.keySet()));
        environment.put("LAMPLIGHTER_RUN", enclosure.name());
        if (enclosure.members() instanceof Members.OfCgroup cgroup) {
            environment.put("LAMPLIGHTER_CGROUP", cgroup.folder());
        }
        return enclosure.spawn(LateEnvironment.command(AppLimits.commandLine(), environment, program, verb)
                .redirectInput(new File("/dev/null"))
                .redirectOutput(output)
                .redirectError(errors));
    }
}
