package lamplighter.keeper.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollingTest {
    private static final long LOOK_NANOS = 50_000;

    private long now;
    private final Polling polling = new Polling(() -> now);

    @Test
    void callsThatAreFarApartCostAlmostNothing() {
        assertThat(caught(2000, 100 * Polling.LONGEST_NANOS)).isZero();

        assertThat(now).isLessThan(20 * Polling.LONGEST_NANOS);
    }

    @Test
    void callsThatComeCloseTogetherAreSoonAllCaughtAgain() {
        caught(2000, 100 * Polling.LONGEST_NANOS);

        assertThat(caught(2000, 2 * LOOK_NANOS)).isGreaterThan(1700);
    }

    private int caught(int calls, long gapNanos) {
        int caught = 0;
        for (int i = 0; i < calls; i++) {
            long comes = now + gapNanos;
            caught += polling.poll(() -> {
                now += LOOK_NANOS;
                return now >= comes ? 1 : 0;
            });
        }
        return caught;
    }
}
