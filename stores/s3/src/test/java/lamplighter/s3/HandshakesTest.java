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
            for (; begun < 10 && handshakes.nanosUntilTurn() <= 0; begun++) {
                handshakes.began();
            }
            assertThat(begun).isEqualTo(2);
            ticker.advance(60, MILLISECONDS);
        }
    }
}
