package lamplighter.runner.registry;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Where Podman and skopeo keep their settings. Each fetch reads them anew, so a new password needs no restart. Every call blocks.
 *
 * @param etc the machine's {@code /etc}
 */
public record SettingsFiles(Path etc, Map<String, String> environment) {
    private static final JsonMapper JSON = new JsonMapper();
    private static final TomlMapper TOML = new TomlMapper();

    public static SettingsFiles ofMachine() {
        return new SettingsFiles(Path.of("/etc"), System.getenv());
    }

    /** A later file's entry replaces an earlier one's. */
    List<Path> registries() throws IOException {
        Path own = ofUser("registries.conf");
        var files = new ArrayList<Path>();
        if (Files.exists(own)) {
            files.add(own);
        } else {
            files.add(etc.resolve("containers/registries.conf"));
            files.addAll(within(etc.resolve("containers/registries.conf.d"), ".conf"));
        }
        files.addAll(within(ofUser("registries.conf.d"), ".conf"));
        return files.stream().filter(Files::exists).toList();
    }

    /** The first that knows a registry counts. */
    List<Path> credentials() {
        return Stream.of(
                        variable("REGISTRY_AUTH_FILE")
                                .or(() -> variable("XDG_RUNTIME_DIR").map(run -> run.resolve("containers/auth.json")))
                                .orElse(Path.of("/run/containers/0/auth.json")),
                        variable("XDG_CONFIG_HOME")
                                .orElse(home().resolve(".config"))
                                .resolve("containers/auth.json"),
                        variable("DOCKER_CONFIG")
                                .orElse(home().resolve(".docker"))
                                .resolve("config.json"))
                .filter(Files::exists)
                .toList();
    }

    Optional<Path> policy() {
        return Stream.of(ofUser("policy.json"), etc.resolve("containers/policy.json"))
                .filter(Files::exists)
                .findFirst();
    }

    /** @param ending {@code .crt} for authorities, and {@code .cert} for the box's own */
    List<Path> certificates(String host, String ending) throws IOException {
        for (Path top : List.of(ofUser("certs.d"), etc.resolve("containers/certs.d"), etc.resolve("docker/certs.d"))) {
            if (Files.exists(top.resolve(host))) {
                return within(top.resolve(host), ending);
            }
        }
        return List.of();
    }

    /** An error quotes nothing of the file, which may hold passwords. */
    static JsonNode json(Path file) throws IOException {
        try {
            return JSON.readTree(Files.readAllBytes(file));
        } catch (JacksonException _) {
            throw new IOException(file + " is not JSON");
        }
    }

    static JsonNode toml(Path file) throws IOException {
        try {
            return TOML.readTree(Files.readAllBytes(file));
        } catch (JacksonException e) {
            throw new IOException(file + " is not TOML: " + e.getOriginalMessage(), e);
        }
    }

    private Path ofUser(String name) {
        return home().resolve(".config/containers").resolve(name);
    }

    private Path home() {
        return variable("HOME").orElse(Path.of(System.getProperty("user.home")));
    }

    private Optional<Path> variable(String name) {
        return Optional.ofNullable(environment.get(name))
                .filter(value -> !value.isEmpty())
                .map(Path::of);
    }

    private static List<Path> within(Path folder, String ending) throws IOException {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(ending))
                    .sorted()
                    .toList();
        }
    }
}
