package lamplighter.e2e.apps;

import java.nio.file.Path;
import lamplighter.e2e.Cluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WaitingChangeIT {
    @Test
    void aDeploySaysThatItWaitsForABox(@TempDir Path dir) {
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("apps", "create", "shop", "env.A=1");

            cluster.command("deploy", "apps", "deploy", "shop", "env.A=2")
                    .awaitLog("waiting, since no box has its slot");
        }
    }
}
