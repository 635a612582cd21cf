package lamplighter.protocol.warden;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import lamplighter.protocol.time.LocalTick;
import org.junit.jupiter.api.Test;

class StragglersTest {
    private static final Duration GRACE = Duration.ofSeconds(3);
    private static final LocalTick START = new LocalTick(0);

    private final Stragglers stragglers = new Stragglers();
    private LocalTick now = START;

    @Test
    void aWaveHasEbbedAWholeGraceAfterItsLastStraggler() {
        list(1, 500, 100);
        list(4, 500, 0);
        list(1, 500, 1);
        list(5, 500, 0);
        assertThat(ebb()).isBetween(0.5, 0.9);

        list(3, 500, 0);
        assertThat(ebb()).isGreaterThanOrEqualTo(1);
    }

    @Test
    void aFewStragglersAreNoWave() {
        list(1, 500, 19);
        list(60, 500, 0);

        assertThat(ebb()).isZero();
    }

    @Test
    void aTrickleNeedsALongerLull() {
        list(20, 500, 1);
        list(20, 500, 0);

        assertThat(ebb()).isLessThan(1);
    }

    @Test
    void slowListingsAreNoLull() {
        list(1, 500, 100);
        list(20, 1500, 0);

        assertThat(ebb()).isZero();
    }

    @Test
    void aWaveSaysNothingOfTheNextOutage() {
        list(1, 500, 100);
        list(1, 30_000, 0);
        list(20, 500, 0);

        assertThat(ebb()).isZero();
    }

    @Test
    void aWaveSaysNothingOfABeatThatFellDueAfterIt() {
        list(1, 500, 100);
        list(20, 500, 0);

        assertThat(stragglers.ebb(GRACE, START.plus(Duration.ofSeconds(1)))).isZero();
    }

    private void list(int pages, long millisEach, int stragglersEach) {
        for (int page = 0; page < pages; page++) {
            now = now.plus(Duration.ofMillis(millisEach));
            stragglers.listed(now);
            for (int i = 0; i < stragglersEach; i++) {
                stragglers.arrived(now);
            }
        }
    }

    private double ebb() {
        return stragglers.ebb(GRACE, START);
    }
}
