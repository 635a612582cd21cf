package lamplighter.transport;

import java.io.IOException;
import org.junit.jupiter.api.Nested;

/** The relay's own tests again, with a box that dials out. */
class DialOutTest {
    @Nested
    class Relaying extends RelayTest {
        Relaying() throws IOException {}
    }

    @Nested
    class Replaying extends ReplayTest {
        Replaying() throws IOException {}
    }

    @Nested
    class GoingAway extends GoingAwayTest {
        GoingAway() throws IOException {}
    }
}
