package lamplighter.e2e.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.Launcher;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A scheduled job on real processes, as the command and the API show it. */
@Timeout(300)
class JobIT {
    @Test
    void aFailedJobsResultOutlivesItsBox(@TempDir Path dir) throws IOException {
        try (var cluster = Cluster.start(dir)) {
            Daemon box = cluster.box("a", new Probe(dir).boxFlags());
            Daemon edge = cluster.edge("e", "--admin-token=t");
            cluster.ok("apps", "create", "report", "schedule=* * * * *", "job-tries=1", "env.PROBE_CRASH=1");
            edge.awaitAdminPort();

            await().atMost(Cluster.PATIENCE.plusMinutes(1))
                    .until(() -> lastJob(edge).path("status").asText().equals("failed"));
            cluster.ok("apps", "set", "report", "schedule=");
            await().atMost(Cluster.PATIENCE) // Another minute may have come.
                    .until(() -> lastJob(edge).path("status").asText().equals("failed"));
            box.powerOff();

            JsonNode job = lastJob(edge);
            assertThat(job.path("tries").asInt()).isEqualTo(1);
            assertThat(job.path("tries_left").asInt()).isZero();
            assertThat(job.path("due").asText()).endsWith(":00Z");
            assertThat(job.fieldNames())
                    .toIterable()
                    .containsExactlyElementsOf(
                            Launcher.parse(edge.admin("/v1/openapi.json").body())
                                    .at("/components/schemas/LastJob/required")
                                    .valueStream()
                                    .map(JsonNode::asText)
                                    .toList());
            assertThat(cluster.ok("apps", "show", "report"))
                    .containsPattern("Last job +failed, for .*, on a .*\\(try 1\\): .*status 7");
        }
    }

    private static JsonNode lastJob(Daemon edge) {
        return Launcher.parse(edge.call("t", "GET", "/v1/apps/report", "").body())
                .path("last_job");
    }
}
