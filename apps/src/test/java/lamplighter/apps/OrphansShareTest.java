package lamplighter.apps;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import lamplighter.apps.TestBox.TestApp;
import org.junit.jupiter.api.Test;

class OrphansShareTest {
    private final TestBox box = new TestBox();

    @Test
    void besideIdleAppsAnOrphanWeighsAQuarterOfOne() {
        awake("a", "b", "c");
        box.pass(5);

        assertThat(box.starts.orphansWeight()).isEqualTo(0.25);
    }

    @Test
    void besideAppsThatComputeForNobodyItWeighsAsMuchAsAllOfThem() {
        awake("a", "b", "c").forEach(app -> app.backgroundCpu = 1000);
        box.pass(20);

        assertThat(box.starts.orphansWeight()).isEqualTo(3.25);
    }

    @Test
    void besideServersThatHaveFallenBehindItWeighsAQuarterOfThem() {
        for (TestApp app : awake("a", "b", "c")) {
            app.backgroundCpu = 1000;
            var _ = app.get("/", ofMinutes(1));
        }
        box.pass(20);

        assertThat(box.starts.orphansWeight()).isCloseTo(0.75, within(0.05));
    }

    private List<TestApp> awake(String... names) {
        List<TestApp> apps = List.of(names).stream().map(box::app).toList();
        apps.forEach(TestApp::visit);
        box.pass(2);
        return apps;
    }
}
