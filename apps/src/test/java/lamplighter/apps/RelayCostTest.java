package lamplighter.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class RelayCostTest {
    private final TestBox box = new TestBox();

    @Test
    void anAppCountsForTheAgentsWorkOnItsRequests() {
        box.agentCores = 0.05;
        box.app("hot").visitEvery(0.0125);
        box.app("warm").visitEvery(0.05);
        box.pass(120);

        assertThat(milliCoresOf("hot")).isCloseTo(40, within(6L));
        assertThat(milliCoresOf("warm")).isCloseTo(10, within(2L));
    }

    @Test
    void butNotForAllThatAQuietAgentDoes() {
        box.agentCores = 0.05;
        box.app("shop").visitEvery(1);
        box.pass(120);

        assertThat(milliCoresOf("shop")).isOne();
    }

    private long milliCoresOf(String app) {
        return box.apps.load().stream()
                .filter(load -> load.app().equals(app))
                .findFirst()
                .orElseThrow()
                .uses()
                .milliCores();
    }
}
