package lamplighter.runner.container;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.logging.Logger;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** With no enclosures, every sandbox fails as it is made. */
class SandboxesTest {
    private final Logger log = Logger.getLogger(Sandboxes.class.getName());
    private final List<String> logged = new ArrayList<>();
    private final List<Runnable> beingMade = new ArrayList<>();
    private final Sandboxes sandboxes = new Sandboxes(null, null, null, new AtOnce(), beingMade::add);

    @BeforeEach
    void sparesAreBeingMade() {
        log.setFilter(line -> !logged.add(line.getMessage()));
        sandboxes.begin();
        assertThat(beingMade).isNotEmpty();
    }

    @AfterEach
    void logAsBefore() {
        log.setFilter(null);
    }

    @Test
    void aSpareThatFailsIsLogged() {
        beingMade.forEach(Runnable::run);

        assertThat(logged).hasSameSizeAs(beingMade).allMatch(line -> line.startsWith("no sandbox could be made"));
    }

    @Test
    void butNotOnceTheGuardIsKillingThemAll() {
        sandboxes.close();
        beingMade.forEach(Runnable::run);

        assertThat(logged).isEmpty();
    }

    private static final class AtOnce implements Scheduler {
        @Override
        public LocalTick now() {
            return LocalTick.LONG_AGO;
        }

        @Override
        public Timer after(Duration delay, Runnable task) {
            return Timer.NONE;
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }
    }
}
