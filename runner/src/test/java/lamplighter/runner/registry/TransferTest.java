package lamplighter.runner.registry;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import lamplighter.runner.tools.Tool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransferTest {
    @Test
    void aDownloadEndsOnlyOnceNothingArrives(@TempDir Path dir) throws IOException {
        Path file = dir.resolve("layer");
        Duration patience = Transfer.STALL.dividedBy(2);
        Tool.Watch watch = Transfer.ofBlob(file, 100, patience).watch(Tool.Watch.NONE);
        for (int bytes = 1; bytes <= 5; bytes++) {
            Files.write(file, new byte[bytes]);
            for (int look = 0; look <= patience.dividedBy(Tool.LOOK_GAP); look++) {
                watch.check();
            }
        }

        assertThatThrownBy(watch::check).hasMessageContaining("has sent nothing");
    }
}
