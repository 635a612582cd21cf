package lamplighter.apps;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.LocalTick;
import org.junit.jupiter.api.Test;

class RestartBackoffTest {
    private static final LocalTick NOW = new LocalTick(0);

    private final RestartBackoff backoff = new RestartBackoff();

    @Test
    void pausesDoubleUpToALimit() {
        assertThat(Stream.generate(() -> backoff.failed(NOW, NOW, false).toMillis())
                        .limit(8))
                .containsExactly(500L, 1000L, 2000L, 4000L, 8000L, 16_000L, 32_000L, 32_000L);
        assertThat(backoff.isWaiting(NOW.plus(Duration.ofSeconds(31)))).isTrue();
        assertThat(backoff.isWaiting(NOW.plus(Duration.ofSeconds(32)))).isFalse();
    }

    @Test
    void aRepairEndsThePause() {
        var _ = backoff.failed(NOW, NOW, false);

        backoff.reset();

        assertThat(backoff.isWaiting(NOW)).isFalse();
    }

    @Test
    void appThatWasServingIsForgivenOneCrashForEachStableRun() {
        assertThat(backoff.failed(NOW, NOW, true)).isZero();
        assertThat(backoff.failed(NOW, NOW, true)).isPositive();
        assertThat(backoff.failed(NOW, NOW.plus(Duration.ofMinutes(1)), true)).isZero();
    }
}
