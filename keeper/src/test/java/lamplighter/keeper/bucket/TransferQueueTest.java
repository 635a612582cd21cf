package lamplighter.keeper.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.Failure;
import org.junit.jupiter.api.Test;

class TransferQueueTest {
    private TransferQueue queue = new TransferQueue(new Window(2, 2, () -> false));
    private final List<String> sent = new ArrayList<>();
    private final Deque<Consumer<DeleteResult>> inFlight = new ArrayDeque<>();
    private final List<String> unsent = new ArrayList<>();

    @Test
    void aBusyVolumeTakesTurnsWithAQuietOne() {
        List.of("a1", "a2", "a3", "a4", "a5").forEach(subject -> add("a", subject));
        List.of("b1", "b2").forEach(subject -> add("b", subject));
        assertThat(sent).containsExactly("a1", "a2");

        answerAll();

        assertThat(sent).containsExactly("a1", "a2", "a3", "b1", "a4", "b2", "a5");
    }

    @Test
    void copiesOfACallThatIsOnlyWaitingOrSlowAreNeverSent() {
        List.of("slow", "other", "waits", "waits", "slow").forEach(subject -> add("a", subject));

        answerAll();

        assertThat(sent).containsExactly("slow", "other", "waits");
        assertThat(unsent).containsExactly("waits", "slow");
    }

    @Test
    void aCopyIsSentWhenTheFirstFails() {
        List.of("fails", "other", "fails").forEach(subject -> add("a", subject));

        inFlight.remove().accept(new Failure(Failure.Kind.UNAVAILABLE, "500"));

        assertThat(sent).containsExactly("fails", "other", "fails");
    }

    @Test
    void whenAllAreLateOnlyOneOfAVolumesCallsIsSentAgainUntilItIsAnswered() {
        queue = new TransferQueue(new Window(32, 32, () -> false));
        List.of("a1", "a2", "a1", "a2", "a1").forEach(subject -> add("a", subject));
        List.of("b1", "b1").forEach(subject -> add("b", subject));
        assertThat(sent).containsExactly("a1", "a2", "a1", "a1", "b1", "b1");
        assertThat(unsent).containsExactly("a2");

        inFlight.remove().accept(new DeleteResult.Deleted());
        add("a", "a2");

        assertThat(sent).endsWith("a2");
    }

    @Test
    void fewerAreSentAtOnceWhileTheLinkIsFullAndMoreAfterwards() {
        boolean[] isFull = {true};
        queue = new TransferQueue(new Window(8, 32, () -> isFull[0]));
        for (int i = 0; i < 200; i++) {
            add("a", "a" + i);
        }
        assertThat(inFlight).hasSize(8);

        answer(10);
        assertThat(inFlight).hasSize(2);

        isFull[0] = false;
        answer(40);
        assertThat(inFlight).hasSize(32);
    }

    private void answer(int count) {
        for (int i = 0; i < count; i++) {
            inFlight.remove().accept(new DeleteResult.Deleted());
        }
    }

    private void add(String volume, String subject) {
        queue.<DeleteResult>add(
                volume,
                subject,
                done -> {
                    sent.add(subject);
                    inFlight.add(done);
                },
                _ -> {},
                _ -> unsent.add(subject));
    }

    private void answerAll() {
        while (!inFlight.isEmpty()) {
            inFlight.remove().accept(new DeleteResult.Deleted());
        }
    }
}
