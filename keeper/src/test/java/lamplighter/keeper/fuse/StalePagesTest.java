package lamplighter.keeper.fuse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StalePagesTest {
    @Test
    void theProbeSeesAPageThatTheKernelKeepsAndNoneThatItDrops() throws IOException, InterruptedException {
        assumeTrue(Files.isWritable(Path.of("/dev/fuse"))
                && Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0));

        assertThat(StalePages.probe(true)).isTrue();
        assertThat(StalePages.probe(false)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"5.19.0, false", "6.8.0-45-generic, false", "6.18.2, false", "6.19.0-rc1, true", "7.0.1, true"})
    void olderKernelsAreProbed(String release, boolean isSure) {
        assertThat(StalePages.hasFixForSure(release)).isEqualTo(isSure);
    }
}
