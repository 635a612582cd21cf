package lamplighter.box;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import jdk.jfr.consumer.RecordingStream;
import lamplighter.protocol.agent.Memory;
import lamplighter.protocol.state.app.Saves;
import lamplighter.protocol.state.app.VolumeMark;
import lamplighter.protocol.state.roster.RosterHead;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryFileTest {
    /** No test can cut the power, so the JVM's own record of its syncs stands in. */
    @Test
    void whatIsKeptIsSyncedWithItsFolderAndRecalled(@TempDir Path data) {
        var seen = new Memory.Seen(
                new RosterHead.Position("cluster", 1, 2, "write", 3, null),
                null,
                Map.of(),
                List.of(new Saves(1, "life", new TreeMap<>(Map.of(2, List.of(new VolumeMark("volume", 3)))))));
        var synced = new CompletableFuture<Boolean>();
        try (var events = new RecordingStream()) {
            events.enable("jdk.FileForce").withoutThreshold();
            events.onEvent("jdk.FileForce", event -> {
                if (data.toString().equals(event.getString("path"))) {
                    synced.complete(true);
                }
            });
            events.startAsync();

            new MemoryFile(data, "s3://fleet").keep(seen);

            assertThat(synced).as("the folder's sync").succeedsWithin(Duration.ofMinutes(1));
        }
        assertThat(new MemoryFile(data, "s3://fleet").recall()).contains(seen);
    }
}
