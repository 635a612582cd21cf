package lamplighter.cli.hosts;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.Json;
import org.jspecify.annotations.Nullable;

/** Reads from the edges' API, for a command that needs more than the bucket. It keeps to one edge for as long as that answers.
 *
 * <p>It uses an edge only once that has said that it is of the bucket's cluster. An address such as {@code 127.0.0.1:9080} means another edge on each
 * machine, and a rehearsal has the real fleet's names and ids. */
final class EdgeClient implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(TIMEOUT.dividedBy(10))
            .build();
    private final Supplier<List<URI>> edges;
    private final @Nullable String token;
    private final @Nullable String cluster;
    private final Deque<URI> untried = new ArrayDeque<>();
    private @Nullable URI verified;

    /**
     * @param edges is asked again whenever all have failed
     * @param cluster null to trust any edge
     */
    EdgeClient(Supplier<List<URI>> edges, @Nullable String token, @Nullable String cluster) {
        this.cluster = cluster;
        this.edges = edges;
        this.token = token;
    }

    /** @throws IOException if another try may succeed. That goes to the next edge. */
    JsonNode get(String path) throws IOException, InterruptedException {
        if (untried.isEmpty()) {
            untried.addAll(edges.get());
        }
        URI edge = untried.pop();
        boolean isVerified = edge.equals(verified);
        verified = null;
        if (!isVerified) {
            requireOurs(edge);
        }
        JsonNode body = get(edge, path);
        untried.push(edge);
        verified = edge;
        return body;
    }

    /** @throws IOException if it is of another cluster, or does not say */
    void requireOurs(URI edge) throws IOException, InterruptedException {
        if (cluster != null
                && !get(edge, "/v1/cluster").path("cluster").asText().equals(cluster)) {
            throw new IOException(
                    "the edge at " + edge + " is of another cluster than the bucket; --edge names another");
        }
    }

    private JsonNode get(URI edge, String path) throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(URI.create(edge + path)).timeout(TIMEOUT);
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        HttpResponse<byte[]> reply;
        try {
            reply = http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        } catch (IOException e) {
            throw new IOException("the edge at " + edge + " does not answer; --edge names another", e);
        }
        if (reply.statusCode() == 401) {
            throw new IllegalStateException(
                    "the edge at " + edge + " needs one of its tokens, as --admin-token or LAMPLIGHTER_ADMIN_TOKEN");
        }
        JsonNode body = Json.decode(reply.body(), ObjectNode.class)
                .orElseThrow(() -> new IOException(
                        edge + " is not an edge's --admin: it answers " + reply.statusCode() + " without JSON"));
        if (reply.statusCode() == 410 || (reply.statusCode() == 404 && hasTriedAll())) {
            throw new IllegalStateException(body.path("error").asText());
        } else if (reply.statusCode() != 200) {
            throw new IOException(body.path("error").asText());
        }
        return body;
    }

    boolean hasTriedAll() {
        return untried.isEmpty();
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
