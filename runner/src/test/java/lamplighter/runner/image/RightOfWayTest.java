package lamplighter.runner.image;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.runner.tools.Tool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RightOfWayTest {
    private static final int LOOKS = 10;

    private final RightOfWay link = new RightOfWay();

    /** A pause of the machine may hide one burst, so there are several. */
    @ParameterizedTest
    @CsvSource({
        "STANDING, ORPHAN, 100000, true",
        "STANDING, ORPHAN, 10, false",
        "WANTED, ORPHAN, 8000, false",
        "ORPHAN, WANTED, 100000, false"
    })
    void aDownloadHangsUpOnlyForAMoreUrgentOneThatUsesTheLink(
            Urgency own, Urgency others, int burst, boolean hangsUp, @TempDir Path dir) throws IOException {
        var requests = new AtomicInteger();
        Path other = dir.resolve("other");

        link.placeFor(own).run(dir.resolve("own"), Tool.Watch.NONE, watch -> {
            boolean isFirst = requests.incrementAndGet() == 1;
            for (int i = 0; isFirst && i < LOOKS; i++) {
                link.placeFor(others).run(other, Tool.Watch.NONE, theirs -> {
                    Files.write(other, new byte[burst], CREATE, APPEND);
                    theirs.check();
                });
                watch.check();
            }
        });

        assertThat(requests).hasValue(hangsUp ? 2 : 1);
    }

    @Test
    void onePieceFromASlowRegistryHoldsUpNobody(@TempDir Path dir) throws IOException {
        receive(dir.resolve("other"), 32 << 10);

        link.placeFor(Urgency.WANTED).run(dir.resolve("own"), () -> fail("it waited"), _ -> {});
    }

    @Test
    void aFetchGivesWayOnlyForSoLong(@TempDir Path dir) throws IOException {
        var looks = new AtomicInteger();
        Tool.Watch endlessRival = () -> {
            assertThat(looks.incrementAndGet()).isLessThanOrEqualTo(LOOKS);
            receive(dir.resolve("other"), 500_000);
        };
        receive(dir.resolve("other"), 500_000);

        link.new Place(Urgency.WANTED, Tool.LOOK_GAP.multipliedBy(LOOKS))
                .run(dir.resolve("own"), endlessRival, _ -> {});
    }

    private void receive(Path file, int bytes) throws IOException {
        link.placeFor(Urgency.ORPHAN).run(file, Tool.Watch.NONE, watch -> {
            Files.write(file, new byte[bytes], CREATE, APPEND);
            watch.check();
        });
    }
}
