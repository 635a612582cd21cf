package lamplighter.cli.hosts;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import lamplighter.cli.common.EdgeOptions;
import lamplighter.node.BootClock;
import lamplighter.operator.OperatorException;
import lamplighter.operator.OperatorException.FailedVersion;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.protocol.kernel.time.LocalTick;
import picocli.CommandLine.Mixin;

/** A command that runs a new version. If that fails, it shows the run's last lines, which it reads through an edge. */
abstract class TryingCommand extends DefiningCommand {
    /** Edges that have stopped stay listed, and each may take a timeout. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    @Mixin
    private EdgeOptions edges = new EdgeOptions();

    final int tryVersion(Function<AppDefinitions, CompletableFuture<AppDefinitions.Defined>> change, String sentence) {
        try {
            return define(change, sentence);
        } catch (OperatorException e) {
            FailedVersion failed = e.failedVersion().orElseThrow(() -> e);
            throw new OperatorException(e.getMessage() + outputOf(failed), failed);
        }
    }

    private String outputOf(FailedVersion failed) {
        try {
            if (edges.token() == null) {
                return "\nTo see its output, give an edge's token: lamplighter apps logs %s --admin-token TOKEN"
                        .formatted(app);
            }
            JsonNode page =
                    read("/v1/apps/%s/logs?version=%d&last=%d".formatted(app, failed.version(), FailedVersion.LINES));
            return !page.path("id").asText().equals(failed.app().id().text())
                            || page.path("entries").isEmpty()
                    ? ""
                    : page.path("entries")
                            .valueStream()
                            .map(entry -> (LogsCommand.isTheApps(entry) ? "\n | " : "\n") + LogsCommand.textOf(entry))
                            .collect(Collectors.joining("", "\nIts last lines:", ""));
        } catch (IOException | IllegalStateException | OperatorException e) {
            return "\nIts output cannot be read: " + e.getMessage();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return "";
        }
    }

    private JsonNode read(String path) throws IOException, InterruptedException {
        LocalTick deadline = BootClock.now().plus(PATIENCE);
        try (var client = new EdgeClient(() -> edges.edges(this::edgeDirectory), edges.token(), clusterId())) {
            while (true) {
                try {
                    return client.get(path);
                } catch (IOException e) {
                    if (client.hasTriedAll() || deadline.isBefore(BootClock.now())) {
                        throw e;
                    }
                }
            }
        }
    }
}
