package lamplighter.runner.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import lamplighter.runner.registry.Curl.Option;
import lamplighter.runner.tools.Tool;
import org.jspecify.annotations.Nullable;

/** Answers a registry that asks who is there: with the box's password, or with a token from the service that the registry names. */
record Logins(Credentials credentials, Curl curl) {
    private static final int MOST_TOKEN_CHARS = 32 << 10;

    /** The value for {@code Authorization}, or empty if the box has none to give. Blocks. */
    Optional<String> answer(Endpoint endpoint, String challenge, Duration patience, Tool.Watch watch)
            throws IOException {
        Credentials.Login login = credentials.of(endpoint).orElse(null);
        if (!wantsToken(challenge)) {
            return login instanceof Credentials.Password(String basic)
                    ? Optional.of("Basic " + basic)
                    : Optional.empty();
        }
        return Optional.of(
                token(endpoint, challenge, "repository:" + endpoint.repository() + ":pull", login, patience, watch));
    }

    /** The same for a server to which the registry has redirected. That must not choose where the password goes, so it gets none. */
    Optional<String> answerStranger(Endpoint endpoint, String challenge, Duration patience, Tool.Watch watch)
            throws IOException {
        return wantsToken(challenge)
                ? Optional.of(token(endpoint, challenge, parameter(challenge, "scope"), null, patience, watch))
                : Optional.empty();
    }

    private static boolean wantsToken(String challenge) {
        return challenge.regionMatches(true, 0, "Bearer", 0, "Bearer".length());
    }

    private String token(
            Endpoint endpoint,
            String challenge,
            String scope,
            Credentials.@Nullable Login login,
            Duration patience,
            Tool.Watch watch)
            throws IOException {
        String realm = parameter(challenge, "realm");
        String service = parameter(challenge, "service");
        String query = "scope=" + encoded(scope) + (service.isEmpty() ? "" : "&service=" + encoded(service));
        var options = new ArrayList<Option>();
        String url = realm + (realm.contains("?") ? "&" : "?") + query;
        switch (login) {
            case Credentials.Password(String basic) -> options.add(Option.header("Authorization", "Basic " + basic));
            case Credentials.RefreshToken(String token) -> {
                url = realm;
                options.add(new Option(
                        "data-raw",
                        query + "&grant_type=refresh_token&client_id=lamplighter&refresh_token=" + encoded(token)));
            }
            case null -> {}
        }
        Path body = Files.createTempFile(curl.work(), "", ".json");
        var transfer = Transfer.ofDocument(body, patience);
        Reply reply = curl.request(endpoint, url, false, options, body, transfer.watch(watch));
        if (!reply.isWhole()) {
            throw new Refusal("its registry's login", reply, body);
        }
        JsonNode json = Refusal.smallJson(body);
        String token = json.path(json.path("token").asText().isEmpty() ? "access_token" : "token")
                .asText();
        if (token.isEmpty() || token.length() > MOST_TOKEN_CHARS) {
            throw new IOException("its registry's login gave no usable token");
        }
        return "Bearer " + token;
    }

    private static String parameter(String challenge, String name) {
        Matcher value = Pattern.compile("(?i)[ ,]" + name + "=(?:\"([^\"]*)\"|([^ ,]*))")
                .matcher(challenge);
        return !value.find() ? "" : value.group(1) != null ? value.group(1) : value.group(2);
    }

    private static String encoded(String text) {
        return URLEncoder.encode(text, UTF_8);
    }
}
