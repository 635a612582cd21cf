package lamplighter.protocol.state.app;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import lamplighter.protocol.kernel.time.StoreTime;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScheduleTest {
    /** A job's result is stored under that time, so every owner must come to the same one. */
    @ParameterizedTest
    @CsvSource({
        "* * * * *,   2027-03-01T10:00:00.000Z, 2027-03-01T10:00:00Z",
        "* * * * *,   2027-03-01T10:00:59.999Z, 2027-03-01T10:00:00Z",
        "0 3 * * MON, 2027-03-01T02:59:59.999Z, 2027-02-22T03:00:00Z",
        "0 3 * * MON, 2027-03-01T03:00:40.000Z, 2027-03-01T03:00:00Z",
        "0 0 29 2 *,  2028-02-29T00:00:00.500Z, 2028-02-29T00:00:00Z",
        "0 0 1 * FRI, 2027-03-01T00:00:30.000Z, 2027-03-01T00:00:00Z",
        "0 0 1 * FRI, 2027-03-05T00:00:30.000Z, 2027-03-05T00:00:00Z"
    })
    void theLatestTimeIncludesThePresentSecondAndNoLater(String schedule, Instant now, Instant latest) {
        assertThat(Schedule.parse(schedule).latestBy(new StoreTime(now.toEpochMilli())))
                .contains(new StoreTime(latest.toEpochMilli()));
    }
}
