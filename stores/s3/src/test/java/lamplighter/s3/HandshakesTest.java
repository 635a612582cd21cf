package lamplighter.s3;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import org.junit.jupiter.api.Test;

class HandshakesTest {
    private final MockTicker ticker = Ticker.newMockTicker();
    private final Handshakes handshakes = new Handshakes(ticker, () -> {});

    @Test
    void theyBeginTwoAtATimeThoughNoneIsAnswered() {
        for (int round = 0; round < 3; round++) {
            int begun = 0;
            for (; begun < 10 && handshakes.nanosUntilTurn(false) <= 0; begun++) {
                handshakes.began();
            }
            assertThat(begun).isEqualTo(2);
            ticker.advance(60, MILLISECONDS);
        }
    }

    @Test
    void aStoreThatAcceptsThemAndAnswersNoneGetsFewUntilItDoes() {
        assertThat(beatsThatConnect(13)).as("while the lease can be saved").isEqualTo(13);
        assertThat(handshakes.nanosUntilTurn(false)).isPositive();
        assertThat(beatsThatConnect(100)).isEqualTo(25);

        shakeHandsIn(20);
        assertThat(beatsThatConnect(13)).isEqualTo(13);
    }

    @Test
    void aStoreThatHasBecomeSlowWithThemGetsOneAtATime() {
        shakeHandsIn(20);
        shakeHandsIn(3000);
        assertThat(beatsThatConnect(12)).isEqualTo(2);

        shakeHandsIn(20);
        assertThat(beatsThatConnect(12)).isEqualTo(12);
    }

    @Test
    void aDistantStoreIsNotTakenForASlowOne() {
        shakeHandsIn(1000);
        assertThat(handshakes.isStoreSlow()).isFalse();
    }

    private void shakeHandsIn(int millis) {
        long acceptedAt = handshakes.accepted();
        ticker.advance(millis, MILLISECONDS);
        handshakes.finished(acceptedAt);
    }

    /** Of so many, half a second apart. */
    private int beatsThatConnect(int copies) {
        int connected = 0;
        for (int copy = 0; copy < copies; copy++) {
            if (handshakes.nanosUntilTurn(true) <= 0) {
                handshakes.began();
                var _ = handshakes.accepted();
                connected++;
            }
            ticker.advance(500, MILLISECONDS);
        }
        return connected;
    }
}
