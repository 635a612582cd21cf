package lamplighter.cli.hosts;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import lamplighter.cli.common.Converters;
import lamplighter.cli.common.EdgeOptions;
import lamplighter.cli.common.OperatorCommand;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.app.AppId;
import lamplighter.transport.http.ExecMessages;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "exec",
        description = {
            "Runs a command in an app's container, with this standard input and output, and no terminal. It wakes the app.",
            "It goes through an edge's --admin, with a token of the scope exec.",
            "It exits with the command's status, with 127 if it cannot be started, with 1 if the call is refused, and with 255 if the call is cut off."
        },
        footer = "%nExample:%n  lamplighter apps exec shop -- sqlite3 /data/shop.db .dump > shop.sql")
final class ExecCommand extends OperatorCommand {
    private static final int CUT_OFF = 255;
    private static final Duration TO_CONNECT = Duration.ofSeconds(3);

    /** Longer than an edge holds a request for a start. */
    private static final Duration TO_OPEN = Duration.ofMinutes(5);

    @Parameters(index = "0", paramLabel = "APP", converter = Converters.App.class, description = "The app's name.")
    private String app;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "COMMAND",
            description = "A program and its arguments, after --. There is no shell.")
    private List<String> command;

    @Option(names = "--expect-app-id", paramLabel = "ID", description = "Runs nothing unless the app has this id.")
    private @Nullable String expectedId;

    @Mixin
    private EdgeOptions edges = new EdgeOptions();

    @Override
    protected int run() throws IOException {
        String id = expectedId;
        String query =
                id == null ? "" : "?app_id=" + usable(() -> new AppId(id)).text();
        var start = usable(() -> new ExecMessages.Start(command));
        var client = new ExecClient();
        HttpClient http = HttpClient.newBuilder().connectTimeout(TO_CONNECT).build();
        try {
            ExecMessages.End end = client.follow(
                    open(http, "/v1/apps/" + app + "/exec" + query, client),
                    start,
                    new FileInputStream(FileDescriptor.in),
                    new FileOutputStream(FileDescriptor.out),
                    new FileOutputStream(FileDescriptor.err));
            Integer status = end.exitCode();
            if (status != null) {
                return status;
            }
            err().println("lamplighter apps exec: " + end.error() + ". The command may have run, wholly or in part.");
            return CUT_OFF;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return CUT_OFF;
        } finally {
            http.shutdownNow(); // Or the JVM would wait for its thread as it exits.
        }
    }

    /** Nothing runs until the first message, so another edge may be tried. */
    private WebSocket open(HttpClient http, String target, ExecClient client) throws IOException, InterruptedException {
        WebSocket.Builder builder = http.newWebSocketBuilder().connectTimeout(TO_OPEN);
        String token = edges.token();
        if (token != null) {
            builder.header("Authorization", "Bearer " + token);
        }
        List<URI> all = edges.edges(this::edgeDirectory);
        var failure = new IOException("no edge answers at " + all + "; --edge names another");
        try (var asker = new EdgeClient(() -> all, token, clusterId())) {
            for (URI edge : all) {
                try {
                    asker.requireOurs(edge);
                    return builder.buildAsync(URI.create(edge.toString().replaceFirst("http", "ws") + target), client)
                            .join();
                } catch (IOException e) {
                    failure = e;
                } catch (CompletionException e) {
                    if (e.getCause() instanceof WebSocketHandshakeException refusal) {
                        throw new IOException(explain(edge, refusal), e);
                    }
                }
            }
        }
        throw failure;
    }

    private static String explain(URI edge, WebSocketHandshakeException refusal) {
        int status = refusal.getResponse().statusCode();
        if (status == 401) {
            return "the edge at %s needs a token of the scope exec, as --admin-token or LAMPLIGHTER_ADMIN_TOKEN"
                    .formatted(edge);
        }
        byte[] body = String.valueOf(refusal.getResponse().body()).getBytes(StandardCharsets.UTF_8);
        return Json.decode(body, ObjectNode.class)
                .map(answer -> answer.path("error").textValue())
                .orElse(edge + " is not an edge's --admin: it answers " + status);
    }
}
