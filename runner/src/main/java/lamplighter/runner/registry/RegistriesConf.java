package lamplighter.runner.registry;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What {@code containers-registries.conf(5)} says: where an image is really fetched from, and who knows the passwords. */
final class RegistriesConf {
    /** Among the helpers, stands for the files that a login writes. */
    static final String AUTH_FILES = "containers-auth.json";

    private final Map<String, JsonNode> byPrefix = new HashMap<>();
    private final List<String> blocked = new ArrayList<>();
    private List<String> helpers = List.of(AUTH_FILES);

    RegistriesConf(SettingsFiles files) throws IOException {
        for (Path file : files.registries()) {
            JsonNode conf = SettingsFiles.toml(file);
            for (JsonNode registry : conf.path("registry")) {
                String prefix = registry.path(registry.has("prefix") ? "prefix" : "location")
                        .asText();
                byPrefix.put(withoutSlash(prefix), registry);
            }
            // The format's first version.
            conf.at("/registries/block/registries").forEach(scope -> blocked.add(withoutSlash(scope.asText())));
            if (conf.has("credential-helpers")) {
                helpers = conf.path("credential-helpers")
                        .valueStream()
                        .map(JsonNode::asText)
                        .toList();
            }
        }
    }

    /** The text of a file that has one entry, and no mirror. */
    static String withOnly(String prefix, String location, List<String> helpers) {
        return """
                credential-helpers = [%s]
                [[registry]]
                prefix = %s
                location = %s
                """.formatted(
                helpers.stream().map(RegistriesConf::quoted).collect(joining(", ")), quoted(prefix), quoted(location));
    }

    /** TOML reads a string of JSON. */
    private static String quoted(String text) {
        return TextNode.valueOf(text).toString();
    }

    List<String> helpers() {
        return helpers;
    }

    /** In the order to try them: the mirrors, and then the registry itself. */
    List<Endpoint> endpoints(String fullName, boolean isByDigest) throws IOException {
        for (String scope : Scopes.of(fullName)) {
            JsonNode registry = byPrefix.get(scope);
            if (blocked.contains(scope)
                    || (registry != null && registry.path("blocked").asBoolean())) {
                throw new IOException("registries.conf blocks " + scope);
            }
            if (registry != null) {
                int matched = scope.startsWith("*") ? fullName.indexOf('/') : scope.length();
                return endpoints(registry, fullName.substring(0, matched), fullName.substring(matched), isByDigest);
            }
        }
        return List.of(Endpoint.of(fullName));
    }

    private static List<Endpoint> endpoints(JsonNode registry, String prefix, String rest, boolean isByDigest) {
        var endpoints = new ArrayList<Endpoint>();
        for (JsonNode mirror : registry.path("mirror")) {
            String serves = registry.path("mirror-by-digest-only").asBoolean()
                    ? "digest-only"
                    : mirror.path("pull-from-mirror").asText();
            if (!serves.equals(isByDigest ? "tag-only" : "digest-only")) {
                endpoints.add(Endpoint.of(withoutSlash(mirror.path("location").asText()) + rest));
            }
        }
        String location = withoutSlash(registry.path("location").asText());
        endpoints.add(Endpoint.of((location.isEmpty() ? prefix : location) + rest));
        return endpoints;
    }

    private static String withoutSlash(String name) {
        return name.replaceFirst("/+$", "");
    }
}
