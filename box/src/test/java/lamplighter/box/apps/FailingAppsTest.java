package lamplighter.box.apps;

import static lamplighter.box.Eventually.eventually;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class FailingAppsTest {
    @Test
    void aRunThatDoesNotStopIsReported() throws Exception {
        try (var fixture = new AppFixture()) {
            fixture.startTimeout = Duration.ofSeconds(3);
            fixture.stopsAtOnce = false;
            fixture.listensAtOnce = false;

            var _ = fixture.open().get("shop");

            eventually(
                    "it is named",
                    () -> fixture.apps.load().stream()
                            .anyMatch(app ->
                                    app.trouble() != null && app.trouble().startsWith("its last run has not stopped")));
        }
    }
}
