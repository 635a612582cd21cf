package lamplighter.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An edge of 0.6.1 could not reach a box that dials out, and would drop the other edges' addresses for it. */
@Timeout(300)
class DialOutFormatIT {
    @Test
    void bothFlagsAreRefusedUntilTheFormatIsRaised(@TempDir Path dir) throws IOException {
        try (var cluster = Cluster.storeOnly(dir);
                var objects = cluster.storedObjects()) {
            objects.createBucketFrom(OldBucketIT.BUCKETS.resolve("0.6.0"));
            cluster.ok("recover", "--none-cut-off");
            String boxPort = "--box-listen=" + Launcher.freeAddress();
            for (String flags : List.of("box --demo-app --data=d --dial-out", "edge --listen=127.0.0.1:0 " + boxPort)) {
                var refused = cluster.run((flags + " --name=early --pool=p --admin=127.0.0.1:0").split(" "));
                assertThat(refused.exit()).isEqualTo(1);
                assertThat(refused.err()).containsPattern("--(dial-out|box-listen) needs format 4.*cluster upgrade");
            }
            assertThat(cluster.run("status").out()).containsPattern("Boxes +none");

            cluster.ok("cluster", "upgrade");
            cluster.box("b0", "--dial-out");
            Daemon edge = cluster.edge("e0", boxPort);
            assertThat(edge.served("shop.example").path("count").asInt()).isEqualTo(3);
        }
    }
}
