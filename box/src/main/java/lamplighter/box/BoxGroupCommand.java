package lamplighter.box;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import lamplighter.apps.AppGuard;
import lamplighter.box.apps.DemoApp;
import lamplighter.box.apps.TrafficThread;
import lamplighter.node.Signals;
import lamplighter.protocol.kernel.Json;
import lamplighter.transport.net.EventLoops;
import lamplighter.transport.tls.Identity;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Many boxes in one process, for fleets too big for the machine. They run the demo app, and have no guard. */
@Command(name = "box-group", hidden = true, description = "Runs many demo boxes in one process.")
public final class BoxGroupCommand implements Callable<Integer> {
    private static final int TRAFFIC_THREADS = 2;

    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "FILE", description = "On each line, the arguments of one `box` as a JSON array.")
    private Path file;

    @Command(name = "box")
    private static final class Line {
        @Mixin
        private BoxOptions options;
    }

    @Override
    public Integer call() throws IOException {
        List<BoxOptions> boxes = read();
        boxes.getFirst().log.install(Clock.systemUTC());
        CompletableFuture<Void> stop = Signals.stopRequested();
        EventLoopGroup loops = EventLoops.create("traffic", TRAFFIC_THREADS);
        List<Agent> agents = new ArrayList<>();
        for (BoxOptions box : boxes) {
            var traffic = new TrafficThread(loops.next());
            agents.add(box.open(
                    Identity.generate(),
                    traffic,
                    AppGuard.NONE,
                    (metrics, _) -> DemoApp.on(box.name, traffic, metrics)));
        }
        for (int i = 0; i < agents.size(); i++) {
            var _ = agents.get(i).start();
        }
        stop.join();
        CompletableFuture.allOf(agents.stream().map(Agent::drain).toArray(CompletableFuture[]::new))
                .join();
        return 0;
    }

    private List<BoxOptions> read() throws IOException {
        if (!Files.isReadable(file)) {
            throw new ParameterException(command.commandLine(), "Cannot read " + file);
        }
        List<String> lines = Files.readAllLines(file);
        List<BoxOptions> boxes = new ArrayList<>();
        for (int i = 0; i < lines.size(); i++) {
            try {
                if (!lines.get(i).isBlank()) {
                    boxes.add(parse(lines.get(i)));
                }
            } catch (ParameterException | IllegalArgumentException e) {
                throw new ParameterException(command.commandLine(), file + ", line " + (i + 1) + ": " + e.getMessage());
            }
        }
        if (boxes.isEmpty()) {
            throw new ParameterException(command.commandLine(), file + " names no box");
        }
        return boxes;
    }

    private BoxOptions parse(String text) throws IOException {
        List<String> arguments = List.of(Json.decode(text.getBytes(UTF_8), String[].class)
                .orElseThrow(() -> new IllegalArgumentException("it is not a JSON array of strings")));
        var line = new Line();
        new CommandLine(line)
                .setDefaultValueProvider(command.defaultValueProvider())
                .parseArgs(arguments.stream().dropWhile("box"::equals).toArray(String[]::new));
        if (line.options.check().isPresent()) {
            throw new IllegalArgumentException("a box in a group has no guard, so it can only run --demo-app");
        }
        return line.options;
    }
}
