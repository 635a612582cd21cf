package lamplighter.e2e.containers;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.Installed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A deploy whose job hangs, with writes that are still provisional. */
class HungJobIT {
    @Test
    void itOutlastsAnUpgradeAndTheNextChangeEndsItAndTakesItsWritesBack(@TempDir Path dir) throws IOException {
        TestImages.assumeContainersCanRun();
        try (var registry = new Registry(dir);
                var cluster = Cluster.start(dir)) {
            registry.push("shell", "job");
            Daemon box = cluster.box("a", "--app-runtime=runc", "--start-timeout=2s");
            cluster.awaitSettled(1);
            cluster.ok(
                    "apps",
                    "create",
                    "job",
                    "image=" + registry.address() + "/job",
                    "volume=/data",
                    "schedule=0 0 29 2 *",
                    "job-timeout=1h");
            cluster.ok("apps", "deploy", "job", "command=sh -c 'echo kept >/data/note'");
            Daemon deploy = cluster.command(
                    "deploy",
                    "apps",
                    "deploy",
                    "job",
                    "command=sh -c 'echo spoilt >/data/note; echo it hangs; exec sleep 3600'");
            box.awaitLog("it hangs");

            Installed.upgrade(box);
            cluster.ok("apps", "set", "job", "env.MENDED=1");

            assertThat(deploy.awaitExit()).isOne();
            assertThat(deploy.log()).contains("a later command ended its job").doesNotContain("its writes");
            assertThat(box.log()).containsOnlyOnce("it hangs");
            assertThat(cluster.sh("\"$@\" volumes export job | tar -xO data/note")
                            .out())
                    .isEqualToIgnoringWhitespace("kept");
        }
    }
}
