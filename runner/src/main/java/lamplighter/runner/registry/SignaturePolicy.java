package lamplighter.runner.registry;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lamplighter.runner.tools.Tool;

/**
 * Keeps to {@code containers-policy.json(5)}. The box reads only whether that accepts an image as it is. skopeo judges every other case.
 * It does so only in a copy, so it is shown a folder that seems to have all the layers already.
 */
record SignaturePolicy(SettingsFiles files, Tool tool) {
    private static final Duration MOST_TIME = Duration.ofMinutes(2);

    /** Blocks. */
    void check(String fullName, String digest, List<String> layers, Path work, Tool.Watch watch) throws IOException {
        Path policy = files.policy()
                .orElseThrow(() -> new IOException("the machine has no " + files.etc() + "/containers/policy.json"));
        String reference = fullName + "@sha256:" + digest;
        if (acceptsAsItIs(SettingsFiles.json(policy), fullName, reference)) {
            return;
        }
        Path copy = Files.createTempDirectory(work, "");
        Path blobs = Files.createDirectories(copy.resolve("blobs/sha256"));
        for (String layer : layers) {
            Files.write(blobs.resolve(layer), new byte[1]);
        }
        var command = List.of(
                "skopeo",
                "--policy=" + policy,
                "copy",
                "--quiet",
                "--remove-signatures",
                "--src-tls-verify=" + !Endpoint.of(fullName).isOnLoopback(),
                "docker://" + reference,
                "oci:" + copy);
        try {
            tool.run(command, "", MOST_TIME, watch);
        } catch (Tool.Failure e) {
            String words = String.valueOf(e.getMessage()).replaceFirst(".*level=fatal msg=\"(.*)\"", "$1");
            throw new IOException(words.replace("\\\"", "\""), e);
        }
    }

    private static boolean acceptsAsItIs(JsonNode policy, String fullName, String reference) {
        var scopes = new ArrayList<>(List.of(reference));
        scopes.addAll(Scopes.of(fullName));
        scopes.add("");
        JsonNode requirements = scopes.stream()
                .map(policy.at("/transports/docker")::path)
                .filter(entry -> !entry.isMissingNode())
                .findFirst()
                .orElse(policy.path("default"));
        return !requirements.isEmpty()
                && requirements
                        .valueStream()
                        .allMatch(
                                requirement -> requirement.path("type").asText().equals("insecureAcceptAnything"));
    }
}
