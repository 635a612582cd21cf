package lamplighter.e2e.containers;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lamplighter.drill.fleet.TestNetwork;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.tools.Tools;

/** The images of {@code testing/containers}, and the means to run scripts beside them. */
public final class TestImages {
    private TestImages() {}

    public static void assumeContainersCanRun() {
        assumeTrue(System.getProperty("user.name").equals("root"), "only root can run containers");
        List.of(
                        "runc",
                        "catatonit",
                        "curl",
                        "bwrap",
                        "zstd",
                        "openssl",
                        "skopeo",
                        "umoci",
                        "iptables",
                        "nft",
                        "ip",
                        "busybox")
                .forEach(Tools::find);
        TestNetwork.require();
    }

    /** Their OCI layout. Skips the test on a machine that cannot build or run them. {@code bin/test} has built it, where packages could be fetched. */
    public static Path layout() {
        assumeContainersCanRun();
        Tools.find("apt-get");
        Path layout = Tools.CHECKOUT.resolve("target/test-images");
        sh("flock \"$1.lock\" \"$2\" \"$1\"", layout, Tools.CHECKOUT.resolve("testing/containers/build"));
        return layout;
    }

    /** Gives each app the hostname {@code NAME.example}. */
    static void addApps(Cluster cluster, Path dir, List<String> apps) throws IOException {
        Stream<String> rows = apps.stream().map(app -> app + ".example," + app);
        Path file = Files.write(
                dir.resolve("apps.csv"),
                Stream.concat(Stream.of("hostname,app"), rows).toList());
        cluster.ok("hosts", "import", file.toString());
    }

    /** Runs a script that must succeed, and returns its output. */
    public static String sh(String script, Object... arguments) {
        Stream<String> words = Stream.concat(
                Stream.of("sh", "-ec", script, "sh"), Stream.of(arguments).map(Object::toString));
        try {
            return Tools.run(Map.of(), words.toArray(String[]::new)).orFail().strip();
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
