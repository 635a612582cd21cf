package lamplighter.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two clusters share a store and a token, and neither is taken for the other. */
class TwoClustersIT {
    private static final String OTHER = "--bucket=s3://other";
    private static final String TOKEN = "--admin-token=shared";

    @Test
    void neitherACommandNorAVolumeGoesToTheOther(@TempDir Path dir) {
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("init", OTHER);
            Daemon edge = cluster.edge("e", TOKEN + " fleet");
            edge.awaitListening();
            edge.awaitAdminPort();

            Result exec = cluster.run("apps", "exec", "shop", OTHER, "--edge=" + edge.admin(), TOKEN, "--", "id");
            assertThat(exec.err()).contains("is of another cluster");

            assertThat(setVolumeBucket(cluster, edge, "s3://other")).contains("holds another cluster");
            assertThat(setVolumeBucket(cluster, edge, "s3://missing")).contains("be fit for Lamplighter");
            assertThat(setVolumeBucket(cluster, edge, "s3://other/ours")).doesNotContain("error");
        }
    }

    private static String setVolumeBucket(Cluster cluster, Daemon edge, String bucket) {
        return cluster.sh(
                        "curl -s --noproxy '*' -X PATCH -H 'Authorization: Bearer shared' -d '{\"volume-bucket\": \"%s\"}' http://%s/v1/cluster"
                                .formatted(bucket, edge.admin()))
                .out();
    }
}
