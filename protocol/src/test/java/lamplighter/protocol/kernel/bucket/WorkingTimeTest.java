package lamplighter.protocol.kernel.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import lamplighter.protocol.kernel.time.LocalTick;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkingTimeTest {
    private static final LocalTick START = new LocalTick(0);

    private final WorkingTime clock = new WorkingTime(WorkingTime.STEP, Duration.ZERO);
    private LocalTick now = START;

    @ParameterizedTest
    @CsvSource({"100, 39", "10, 32", "5, 24", "2, 0", "1, 0"})
    void itRunsOnlyBetweenTwoWritesThatLand(int everyNthFails, int steps) {
        for (int write = 1; write <= 40; write++) {
            write(write % everyNthFails != 0);
        }

        assertThat(clock.between(START, now)).isEqualTo(WorkingTime.STEP.multipliedBy(steps));
    }

    @Test
    void aWriteDoesNotSpeakForAPauseBeforeIt() {
        write(true);
        now = now.plus(Duration.ofMinutes(1));
        write(true);

        assertThat(clock.between(START, now)).isEqualTo(WorkingTime.STEP);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.3, 0.5, 0.6, 0.8, 0.95})
    void aBoxThatTriesAsOftenSeldomLosesARaceOfFourSteps(double failing) {
        var random = new Random(1);
        int lost = 0;
        for (int race = 0; race < 100_000; race++) {
            LocalTick due = now;
            while (random.nextDouble() < failing) {
                write(random.nextDouble() >= failing);
            }
            lost += clock.between(due, now).toMillis() >= 1000 ? 1 : 0;
        }

        assertThat(lost / 100_000.0).isLessThan(Math.pow(0.28, 4));
    }

    private void write(boolean lands) {
        now = now.plus(WorkingTime.STEP);
        if (lands) {
            clock.answered(now.minus(Duration.ofMillis(50)), now);
        } else {
            clock.failed(now);
        }
    }
}
