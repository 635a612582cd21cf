package lamplighter.cli.hosts;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import lamplighter.cli.common.EdgeOptions;
import lamplighter.node.BootClock;
import lamplighter.operator.OperatorException;
import lamplighter.protocol.kernel.time.LocalTick;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "logs",
        description = {
            "Prints what an app has written lately, on any box. It reads through an edge's --admin.",
            "The app's lines go to standard output, and its starts, ends and gaps to standard error."
        },
        footer = "%nExample:%n  lamplighter apps logs shop -f")
final class LogsCommand extends AppCommand {
    private static final Duration RETRY = Duration.ofMillis(250);

    /** Without --follow, it waits about as long as a failover takes. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    @Option(
            names = {"-f", "--follow"},
            description = "Goes on printing, wherever the app runs, until it is deleted.")
    private boolean follow;

    @Option(names = "--last", paramLabel = "N", description = "Begins with the last N lines, and not with all.")
    private @Nullable Integer last;

    @Mixin
    private EdgeOptions edges = new EdgeOptions();

    @Override
    protected int run() throws IOException {
        if (last != null && (last < 0 || last > 10_000)) {
            throw wrongUsage("--last must be from 0 to 10000");
        }
        try (var client = new EdgeClient(() -> edges.edges(this::edgeDirectory), edges.token(), clusterIfKnown())) {
            JsonNode page = read(client, last == null ? "" : "?last=" + last);
            // An app that writes faster than it can be read would never come to an end.
            LocalTick enough = BootClock.now().plus(PATIENCE.multipliedBy(2));
            while (print(page)
                    && (follow
                            || (page.path("more").asBoolean() && BootClock.now().isBefore(enough)))) {
                page = read(client, "?since=" + page.path("cursor").asText() + (follow ? "&wait=10s" : ""));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return 1;
        }
        return 0;
    }

    /** Output is most needed in an outage, when only the operator's word says which edge is right. */
    private @Nullable String clusterIfKnown() {
        try {
            return clusterId();
        } catch (OperatorException e) {
            if (!edges.namesAnEdge()) {
                throw e;
            }
            err().println("Warning: the edge may be of another cluster, since " + e.getMessage());
            return null;
        }
    }

    private JsonNode read(EdgeClient client, String query) throws IOException, InterruptedException {
        LocalTick deadline = BootClock.now().plus(PATIENCE);
        for (int rounds = 0; ; ) {
            try {
                return client.get("/v1/apps/" + app + "/logs" + query);
            } catch (IOException e) {
                if (client.hasTriedAll()) {
                    if (!follow && deadline.isBefore(BootClock.now())) {
                        throw e;
                    } else if (++rounds == 2) {
                        err().println("Waiting: " + e.getMessage());
                    }
                    Thread.sleep(RETRY.multipliedBy(Math.min(rounds, 8)));
                }
            }
        }
    }

    /** Standard output has the app's lines and nothing else, so that an app cannot forge the box's word. False once nobody reads it. */
    private boolean print(JsonNode page) {
        for (JsonNode entry : page.path("entries")) {
            if (wantsJson()) {
                out().println(entry);
            } else {
                (isTheApps(entry) ? out() : err()).println(textOf(entry));
            }
        }
        return !out().checkError();
    }

    static boolean isTheApps(JsonNode entry) {
        return entry.path("kind").asText().startsWith("std");
    }

    static String textOf(JsonNode entry) {
        String text = entry.path("text").asText();
        String line = isTheApps(entry)
                ? text
                : "-- %s %s: %s"
                        .formatted(
                                entry.path("time").asText(), entry.path("box").asText(), text);
        return line.replaceAll("\\p{Cc}", " ");
    }
}
