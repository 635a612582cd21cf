package lamplighter.box.cloud;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** A machine's metadata service. It is called directly, since a proxy would be told about its own machine. */
final class Metadata {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final URI address;
    private final HttpClient client = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    Metadata(URI address) {
        this.address = address;
    }

    HttpResponse<String> call(String method, String path, String header, String value)
            throws IOException, InterruptedException {
        // A request's own timeout ends with the reply's head.
        var reply = client.sendAsync(
                HttpRequest.newBuilder(address.resolve(path))
                        .method(method, HttpRequest.BodyPublishers.noBody())
                        .header(header, value)
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        try {
            return reply.get(TIMEOUT.toMillis(), MILLISECONDS);
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        } catch (TimeoutException _) {
            throw new IOException("it has not answered in time");
        } finally {
            reply.cancel(true);
        }
    }

    static String textOf(HttpResponse<String> reply) throws IOException {
        if (reply.statusCode() != 200) {
            throw new IOException(reply.uri() + " answers " + reply.statusCode());
        }
        return reply.body().strip();
    }
}
