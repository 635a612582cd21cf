package lamplighter.runner.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import lamplighter.protocol.kernel.Json;
import lamplighter.runner.tools.Tool;

/** Finds the box's login to a registry, as {@code containers-auth.json(5)} describes. Every call blocks. */
record Credentials(SettingsFiles files, List<String> helpers, Tool tool) {
    private static final Duration HELPER_TIME = Duration.ofSeconds(20);

    sealed interface Login {}

    /** @param basic {@code USER:PASSWORD} in Base64 */
    record Password(String basic) implements Login {}

    /** Of OAuth 2, as Azure's registry gives. */
    record RefreshToken(String token) implements Login {}

    Optional<Login> of(Endpoint endpoint) throws IOException {
        for (String helper : helpers) {
            Optional<Login> login =
                    helper.equals(RegistriesConf.AUTH_FILES) ? inFiles(endpoint) : ask(helper, endpoint.host());
            if (login.isPresent()) {
                return login;
            }
        }
        return Optional.empty();
    }

    private Optional<Login> inFiles(Endpoint endpoint) throws IOException {
        for (Path file : files.credentials()) {
            JsonNode json = SettingsFiles.json(file);
            JsonNode helper = json.path("credHelpers").path(endpoint.host());
            Optional<Login> login =
                    helper.isTextual() ? ask(helper.asText(), endpoint.host()) : among(json.path("auths"), endpoint);
            if (login.isPresent()) {
                return login;
            }
        }
        return Optional.empty();
    }

    private static Optional<Login> among(JsonNode entries, Endpoint endpoint) {
        return Scopes.of(endpoint.toString()).stream()
                .flatMap(scope -> entries.propertyStream()
                        .filter(entry -> scopeOf(entry.getKey()).equals(scopeOf(scope))))
                .map(Map.Entry::getValue)
                .flatMap(entry -> loginIn(entry).stream())
                .findFirst();
    }

    private static Optional<Login> loginIn(JsonNode entry) {
        String token = entry.path("identitytoken").asText();
        String basic = entry.path("auth").asText();
        return token.isEmpty() && basic.isEmpty()
                ? Optional.empty()
                : Optional.of(token.isEmpty() ? new Password(basic) : new RefreshToken(token));
    }

    /** Docker writes {@code https://index.docker.io/v1/}. */
    private static String scopeOf(String key) {
        return key.replaceFirst("^https?://([^/]*).*", "$1")
                .replaceFirst("^(index|registry-1)\\.docker\\.io$", Endpoint.DOCKER_HUB);
    }

    private Optional<Login> ask(String helper, String host) throws IOException {
        // A helper that knows no login says so on its standard output, and fails.
        String script = """
                reply=$("docker-credential-$0" get) && printf %s "$reply" && exit
                case $reply in *"credentials not found"*) echo {} ;; *) echo "docker-credential-$0 failed: $reply" >&2; exit 1 ;; esac
                """;
        byte[] output = tool.run(List.of("sh", "-c", script, helper), host, HELPER_TIME, Tool.Watch.NONE);
        JsonNode reply = Json.decode(output, JsonNode.class)
                .orElseThrow(() -> new IOException("docker-credential-" + helper + " did not answer in JSON"));
        String user = reply.path("Username").asText();
        String secret = reply.path("Secret").asText();
        if (secret.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(
                user.equals("<token>")
                        ? new RefreshToken(secret)
                        : new Password(Base64.getEncoder().encodeToString((user + ":" + secret).getBytes(UTF_8))));
    }
}
