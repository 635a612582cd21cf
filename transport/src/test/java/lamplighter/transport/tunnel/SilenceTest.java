package lamplighter.transport.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The peer's window shuts at second 0, and the kernel probes it as Linux does. */
class SilenceTest {
    private static final int[] WINDOW_PROBES = {0, 1, 3, 6, 13, 26, 51, 102, 205, 325, 445, 565};
    private static final int NEVER = 600;

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 14, 22, 27, 52, 110, 210})
    void aLossBehindAShutWindowIsFoundWithinThirtySeconds(int lostAt) {
        assertThat(givenUpAt(lostAt, true, true)).isBetween(lostAt, lostAt + 30);
    }

    @Test
    @ExpectedToFail("journal/bugs/nat-loss-leaves-a-slow-readers-stream-open.md")
    void soIsOneWhereNeitherEndReads() {
        assertThat(givenUpAt(110, false, false)).isLessThanOrEqualTo(140);
    }

    @Test
    void aSlowReaderIsNeverGivenUp() {
        assertThat(givenUpAt(NEVER, true, true)).isEqualTo(NEVER);
        assertThat(givenUpAt(NEVER, false, true)).as("behind a proxy").isEqualTo(NEVER);
        assertThat(givenUpAt(NEVER, false, false)).as("if neither end reads").isEqualTo(NEVER);
    }

    @Test
    void withoutThePeersKeepaliveTheNextWindowProbeFindsTheLoss() {
        assertThat(givenUpAt(60, false, true)).isBetween(102, 112);
    }

    private static int givenUpAt(int lostAt, boolean peerProbes, boolean isReading) {
        var silence = new Silence();
        for (int second = Silence.GAP_SECONDS; second < NEVER; second += Silence.GAP_SECONDS) {
            int now = second;
            int heardUntil = Math.min(now, lostAt);
            int[] answered =
                    IntStream.of(WINDOW_PROBES).filter(at -> at <= heardUntil).toArray();
            var reading = new Silence.Reading(
                    answered.length + (peerProbes ? heardUntil / 5 : 0),
                    (now - answered[answered.length - 1]) * 1000L,
                    IntStream.of(WINDOW_PROBES).anyMatch(at -> at > heardUntil && at <= now),
                    isReading);
            if (silence.isLostAfter(reading)) {
                return now;
            }
        }
        return NEVER;
    }
}
