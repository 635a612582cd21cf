package lamplighter.protocol.agent.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import lamplighter.protocol.kernel.time.LocalTick;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BeatScheduleTest {
    private static final Duration PERIOD = Duration.ofMillis(1500);

    private final Random random = new Random(1);

    @Test
    void turnsAreOnePeriodApart() {
        var schedule = new BeatSchedule(random);
        LocalTick first = schedule.turnAfter(new LocalTick(0), PERIOD);

        assertThat(schedule.turnAfter(first.plus(Duration.ofMillis(7)), PERIOD)).isEqualTo(first.plus(PERIOD));
    }

    @ParameterizedTest
    @ValueSource(longs = {1500, 6000})
    void boxesThatBeatTogetherOnceAreSpreadAgain(long periodMillis) {
        var together = new LocalTick(Duration.ofSeconds(100).toNanos());
        int[] inEachTenth = new int[10];
        for (int box = 0; box < 1000; box++) {
            var schedule = new BeatSchedule(random);
            var _ = schedule.turnAfter(new LocalTick(0), PERIOD);
            LocalTick sent = together;
            for (int beat = 0; beat < 13; beat++) {
                LocalTick next = schedule.turnAfter(sent, Duration.ofMillis(periodMillis));
                assertThat(next.since(sent).toMillis()).isBetween(20L, periodMillis + 20);
                sent = next;
            }
            inEachTenth[(int) (10 * sent.since(together).toMillis() / periodMillis % 10)]++;
        }

        assertThat(Arrays.stream(inEachTenth)).allMatch(boxes -> boxes < 140);
    }
}
