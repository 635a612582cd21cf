package lamplighter.runner.registry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import lamplighter.runner.tools.Tool;

/**
 * Has skopeo judge one manifest by its {@link Requirements}. It does so only in a copy, so it is shown a folder that seems to have all the
 * layers already. It is also shown just one endpoint, since it would wait without end for a mirror that hangs.
 *
 * @param helpers as {@link RegistriesConf#helpers}
 */
record SignaturePolicy(
        Requirements requirements, String fullName, String digest, List<String> layers, List<String> helpers) {
    private static final Duration MOST_TIME = Duration.ofMinutes(2);

    /** The name that skopeo is asked for. It still reads {@code registries.conf.d}, where an entry for the real name would win. */
    static String aliasOf(String fullName) {
        return fullName + "/at-one-endpoint";
    }

    /** Blocks. */
    void checkAt(Endpoint endpoint, Tool tool, Path work, Tool.Watch watch) throws IOException {
        String alias = aliasOf(fullName);
        Path own = Files.createTempDirectory(work, "");
        Path policy = Files.writeString(
                own.resolve("policy.json"), requirements.asPolicy().toString());
        Path conf = Files.writeString(
                own.resolve("registries.conf"), RegistriesConf.withOnly(alias, endpoint.toString(), helpers));
        Path copy = own.resolve("copy");
        Path blobs = Files.createDirectories(copy.resolve("blobs/sha256"));
        for (String layer : layers) {
            Files.write(blobs.resolve(layer), new byte[1]);
        }
        var command = List.of(
                "skopeo",
                "--policy=" + policy,
                "--registries-conf=" + conf,
                "copy",
                "--quiet",
                "--remove-signatures",
                "--src-tls-verify=" + !endpoint.isOnLoopback(),
                "docker://" + alias + "@sha256:" + digest,
                "oci:" + copy);
        try {
            tool.run(command, "", MOST_TIME, watch);
        } catch (Tool.Failure e) {
            String words = String.valueOf(e.getMessage()).replaceFirst(".*level=fatal msg=\"(.*)\"", "$1");
            throw new IOException(words.replace(alias, fullName).replace("\\\"", "\""), e);
        }
    }
}
