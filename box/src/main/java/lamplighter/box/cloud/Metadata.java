package lamplighter.box.cloud;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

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
        return client.send(
                HttpRequest.newBuilder(address.resolve(path))
                        .method(method, HttpRequest.BodyPublishers.noBody())
                        .header(header, value)
                        .timeout(TIMEOUT)
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    static String textOf(HttpResponse<String> reply) throws IOException {
        if (reply.statusCode() != 200) {
            throw new IOException(reply.uri() + " answers " + reply.statusCode());
        }
        return reply.body().strip();
    }
}
