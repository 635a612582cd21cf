package lamplighter.protocol.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.stream.IntStream;
import lamplighter.protocol.TestWorld;
import org.junit.jupiter.api.Test;

class RateLimitedQueueTest {
    @Test
    void aFewAreCalledAtOnceAndTheRestInTurnOnceEach() {
        var world = new TestWorld(1);
        var called = new ArrayList<Integer>();
        var queue = new RateLimitedQueue<Integer>(world.context("edge"), () -> 1000, called::add);

        IntStream.range(0, 2000).forEach(queue::add);
        assertThat(called).hasSizeBetween(30, 100);

        world.runFor(Duration.ofSeconds(1));
        assertThat(called).hasSizeBetween(1000, 1100);

        queue.add(1500);
        world.runFor(Duration.ofSeconds(2));
        assertThat(called).isEqualTo(IntStream.range(0, 2000).boxed().toList());
    }
}
