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
        for (int beat = 0; beat < 2; beat++) {
            assertThat(beatsThatConnect(6)).isEqualTo(1);
            handshakes.beatAnswered();
        }

        shakeHandsIn(20);
        assertThat(beatsThatConnect(12)).isEqualTo(12);
    }

    @Test
    void aDistantStoreIsNotTakenForASlowOne() {
        shakeHandsIn(1000);
        assertThat(handshakes.isStoreSlow()).isFalse();
    }

    @Test
    void oneThatIsSlowWhileAnotherIsPromptDoesNotMakeTheStoreSlow() {
        shakeHandsIn(20);
        long unlucky = handshakes.accepted();
        ticker.advance(500, MILLISECONDS);
        shakeHandsIn(20);
        ticker.advance(2500, MILLISECONDS);
        handshakes.finished(unlucky);

        assertThat(handshakes.isStoreSlow()).isFalse();
        assertThat(beatsThatConnect(12)).isEqualTo(12);
    }

    @Test
    void severalThatAreSlowTogetherMakeTheStoreSlow() {
        shakeHandsIn(20);
        long first = handshakes.accepted();
        shakeHandsIn(2000);
        handshakes.finished(first);

        assertThat(handshakes.isStoreSlow()).isTrue();
    }

    @Test
    void aBeatGetsItsLastTriesThoughTheStoreWasSlow() {
        shakeHandsIn(20);
        for (int outage = 0; outage < 2; outage++) {
            shakeHandsIn(8000);
            assertThat(beatsThatConnect(8)).as("in the first 4 s").isEqualTo(1);
            assertThat(beatsThatConnect(4)).as("as the lease ends").isEqualTo(4);
            assertThat(handshakes.nanosUntilTurn(true)).as("for earlier copies").isPositive();
            assertThat(handshakes.nanosUntilTurn(false)).isPositive();
            assertThat(beatsThatConnect(8)).as("within a warden's grace").isEqualTo(2);
        }
    }

    @Test
    void aBeatGetsItsLastTriesThoughAHandshakeWasLostLongAgo() {
        var _ = handshakes.accepted();
        ticker.advance(60_000, MILLISECONDS);

        var _ = beatsThatConnect(8);
        assertThat(beatsThatConnect(4)).isEqualTo(4);
    }

    private void shakeHandsIn(int millis) {
        long acceptedAt = handshakes.accepted();
        ticker.advance(millis, MILLISECONDS);
        handshakes.finished(acceptedAt);
        handshakes.beatAnswered();
    }

    /** Of so many copies of one beat, half a second apart. */
    private int beatsThatConnect(int copies) {
        int connected = 0;
        for (int copy = 0; copy < copies; copy++) {
            handshakes.beatSent();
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
