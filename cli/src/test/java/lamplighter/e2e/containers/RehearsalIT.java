package lamplighter.e2e.containers;

import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup is rehearsed while its fleet runs. The outside stands in for the app's database. */
class RehearsalIT {
    private static final String COPY = "--bucket=s3://rehearsal";
    private static final String FETCH =
            "busybox wget -Y off -qO- http://%s/ 2>&1; echo answered".formatted(Machine.OUTSIDE);

    @Test
    void theCopyOfAContainerServesVisitorsAndReachesNothing(@TempDir Path dir) throws IOException {
        TestImages.assumeContainersCanRun();
        String runtime = "--app-runtime=runc";
        String image = "--app-image=oci:" + TestImages.layout() + ":shell";
        String backup = dir.resolve("backup").toString();
        try (var machine = new Machine(dir);
                var cluster = Cluster.startUnder(machine.wrapper(), dir)) {
            cluster.ok("hosts", "add", "shop.test");
            cluster.box("real", runtime, image);
            Daemon real = cluster.edge("real-edge");
            assertThat(fetchThrough(real, machine)).contains("reached");
            cluster.ok("backup", backup);

            cluster.ok("restore", backup, "--rehearsal", "--none-cut-off", COPY);
            cluster.box("copy", runtime, image, COPY);
            Daemon copy = cluster.edge("copy-edge", COPY);

            assertThat(fetchThrough(copy, machine)).contains("refused").doesNotContain("reached");
            assertThat(fetchThrough(real, machine)).contains("reached");
        }
    }

    private static String fetchThrough(Daemon edge, Machine machine) {
        return await().atMost(PATIENCE)
                .until(
                        () -> machine.sh(
                                "curl -s -m 60 --noproxy '*' -H 'Host: shop.test' --data-raw \"$2\" \"http://$1/cgi-bin/sh\" || true",
                                edge.listen(),
                                FETCH),
                        text -> text.contains("answered"));
    }
}
