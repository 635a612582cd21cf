package lamplighter.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import lamplighter.simulator.campaign.PlantedBug;
import org.junit.jupiter.api.Test;

/** Hunting them takes minutes, and is {@code bin/simulate planted}. This keeps them in step with the source. */
class PlantedBugsTest {
    private static final Path CHECKOUT = Path.of("..");

    @Test
    void everyRuleHasABugThatStillFitsTheSource() throws IOException {
        List<PlantedBug> bugs = PlantedBug.allIn(CHECKOUT);

        for (PlantedBug bug : bugs) {
            assertThat(bug.plantedIn(CHECKOUT)).contains(bug.replacement());
        }
        assertThat(bugs.stream().map(bug -> Integer.parseInt(bug.name().substring(0, 2))))
                .containsAll(IntStream.rangeClosed(1, 13).boxed().toList());
    }
}
