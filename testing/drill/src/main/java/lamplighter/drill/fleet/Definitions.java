package lamplighter.drill.fleet;

import com.fasterxml.jackson.core.type.TypeReference;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import lamplighter.drill.observe.Http;
import lamplighter.drill.record.Json;
import lamplighter.drill.record.Time;

/** Each container app's keys, as the program that built the images wrote them. */
public record Definitions(Map<String, Map<String, String>> byApp) {
    private static final int SENT_AT_ONCE = 60;

    public static Definitions read(Path file) throws IOException {
        return new Definitions(
                Json.MAPPER.readValue(file.toFile(), new TypeReference<Map<String, Map<String, String>>>() {}));
    }

    public List<String> apps() {
        return List.copyOf(byApp.keySet());
    }

    public List<String> appsWithVolumes() {
        return byApp.entrySet().stream()
                .filter(app -> app.getValue().containsKey("volume"))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Gives each app its definition, through an edge's admin port. */
    public void send(InetSocketAddress admin, String token) {
        try (var http = new Http("definitions", 60 * Time.SECOND, SENT_AT_ONCE)) {
            List<String> all = apps();
            for (int from = 0; from < all.size(); from += SENT_AT_ONCE) {
                all.subList(from, Math.min(all.size(), from + SENT_AT_ONCE)).stream()
                        .map(app -> define(http, admin, token, app))
                        .toList()
                        .stream()
                        .map(CompletableFuture::join)
                        .filter(reply -> !reply.ok())
                        .findFirst()
                        .ifPresent(reply -> {
                            throw new DrillFailure("a definition was refused: " + reply);
                        });
            }
        }
    }

    private CompletableFuture<Http.Reply> define(Http http, InetSocketAddress admin, String token, String app) {
        var reply = new CompletableFuture<Http.Reply>();
        http.send(
                new Http.Request(
                        admin,
                        "PATCH",
                        "/v1/apps/" + app,
                        Map.of("Content-Type", "application/json", "Authorization", "Bearer " + token),
                        Json.MAPPER.valueToTree(byApp.get(app)).toString()),
                reply::complete);
        return reply;
    }
}
