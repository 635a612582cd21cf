package lamplighter.runner.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LookupsTest {
    private final Lookups lookups = new Lookups(8, 1024);
    private final CompletableFuture<Void> answer = new CompletableFuture<>();

    @AfterEach
    void answerAll() {
        answer.complete(null);
    }

    /** A pool of 32 threads asks for both kinds of address. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void containersWhoseNamesGetNoAnswerLeaveRoomForANeighboursPool(int greedy) {
        IntStream.rangeClosed(1, greedy).forEach(container -> started(container, 2000));

        assertThat(started(100, 64)).isEqualTo(64);
    }

    private long started(int container, int tries) {
        return IntStream.range(0, tries)
                .filter(_ -> lookups.start(new Subnet(0).address(container), answer::join))
                .count();
    }
}
