package lamplighter.protocol.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lamplighter.protocol.Desk;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.fleet.Draining;
import org.junit.jupiter.api.Test;

class FullSlotTest {
    private static final String FIRST = "a0.example";
    private static final byte[] LARGEST = new byte[Binding.MAX_STATE_BYTES];

    private final Desk desk = new Desk(1, 1);

    @Test
    void aFullSlotRefusesToGrowAndStillCommitsAndMoves() {
        desk.add(Desk.numbered("a", 3200));
        desk.startBoxes("a");
        Tenure tenure = desk.serving(FIRST);

        List<CompletableFuture<Tenure.Commit>> outcomes = IntStream.range(0, 3200)
                .mapToObj(n -> commit(tenure, "a" + n + ".example"))
                .toList();

        assertThat(outcomes.stream()
                        .map(desk.bench::await)
                        .map(Tenure.Commit::name)
                        .distinct())
                .containsExactly("SAVED", "FULL");
        assertThat(desk.bench.await(commit(tenure, FIRST))).isEqualTo(Tenure.Commit.SAVED);

        desk.startBoxes("b");
        desk.bench.await(Draining.drain(desk.context, "a", Duration.ofMinutes(1), Progress.NONE));
        assertThat(desk.bench
                        .await(commit(desk.serving(FIRST), "a3199.example"))
                        .name())
                .isEqualTo("FULL");

        desk.bench.await(desk.changes.deleteApp("a1.example"));
        assertThat(desk.bench.await(commit(desk.serving(FIRST), "a3199.example")))
                .isEqualTo(Tenure.Commit.SAVED);
    }

    private static CompletableFuture<Tenure.Commit> commit(Tenure tenure, String app) {
        var outcome = new CompletableFuture<Tenure.Commit>();
        tenure.commit(app, LARGEST, outcome::complete);
        return outcome;
    }
}
