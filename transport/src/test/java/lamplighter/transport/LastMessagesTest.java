package lamplighter.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import lamplighter.transport.http.Observer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A WebSocket whose client has left stays open for an app that is behind, at no cost to live visitors. */
class LastMessagesTest {
    /** More than the box has places for one app. */
    private static final int VISITORS = 150;

    /** An eighth of the box's places. */
    private static final int KEPT = 16;

    @AutoClose
    final Chain chain = new Chain(Chain.limits(1000, Long.MAX_VALUE, Duration.ofMinutes(1)));

    private final List<RawClient> feeds = new ArrayList<>();

    LastMessagesTest() throws IOException {}

    @AfterEach
    void hangUp() throws IOException {
        for (RawClient feed : feeds) {
            feed.close();
        }
    }

    @Test
    void thoseOfAnAppThatNeverReadsAreBoundedAndTakeNoVisitorsPlace() throws Exception {
        var closed = new Semaphore(0);
        chain.onBox = exchange -> {
            exchange.observe(new Observer() {
                @Override
                public long unreadBytes() {
                    return 1;
                }

                @Override
                public Duration grace() {
                    return Duration.ofHours(1);
                }

                @Override
                public void deliveryEnded() {
                    closed.release();
                }
            });
            exchange.forward(chain.app);
        };

        for (int visitor = 0; visitor < VISITORS; visitor++) {
            try (var client = chain.client()) {
                client.send("GET / HTTP/1.1\nHost: a\nConnection: Upgrade\nUpgrade: websocket\n\n");
                feeds.add(chain.accept());
                feeds.getLast().read();
                feeds.getLast().send("HTTP/1.1 101 Go\nConnection: Upgrade\nUpgrade: websocket\n\n");
                assertThat(client.head().status()).isEqualTo(101);
            }
        }

        assertThat(closed.tryAcquire(VISITORS - KEPT, 1, TimeUnit.MINUTES)).isTrue();
        assertThat(closed.tryAcquire(1, TimeUnit.SECONDS)).isFalse();
        assertThat(chain.boxRelay.isInUse()).isTrue();
    }
}
