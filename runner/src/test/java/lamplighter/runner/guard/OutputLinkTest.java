package lamplighter.runner.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lamplighter.node.ProtocolThread;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.link.OutputLine;
import lamplighter.protocol.state.link.OutputLine.Kind;
import lamplighter.protocol.state.link.OutputPage;
import lamplighter.protocol.state.link.OutputQuery;
import lamplighter.protocol.state.link.PastStays.Stay;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class OutputLinkTest {
    private static final OutputQuery QUERY = new OutputQuery(id(1), 0, 0, 0);

    private final ProtocolThread thread = new ProtocolThread("test");
    private final List<ToGuard> sent = new ArrayList<>();
    private final OutputLink link = new OutputLink(sent::add, () -> true, thread);

    @AfterEach
    void stop() {
        thread.close();
    }

    private static AppId id(int number) {
        return new AppId("%032x".formatted(number));
    }

    private void onItsThread(Runnable task) {
        CompletableFuture.runAsync(task, thread).join();
    }

    @Test
    void aGuardOf061IsSentNothingThatItWouldTakeForGarbage() {
        var old = new OutputLink(sent::add, () -> false, thread);
        assertThat(old.read(QUERY).join().refusal()).contains("restart the box");
        old.runs(id(1), 3, 7);
        old.left(_ -> true);
        assertThat(sent).isEmpty();
    }

    @Test
    void aRetiredAgentFailsItsQuestionsAtOnce() {
        CompletableFuture<OutputPage> before = link.read(QUERY);
        onItsThread(link::retire);
        CompletableFuture<OutputPage> after = link.read(QUERY);
        onItsThread(() -> {});
        assertThat(after.exceptionNow()).hasMessageContaining("another agent");
        assertThat(before).isCompletedExceptionally();
    }

    @Test
    void theAnswerToAnEarlierAgentReachesNoReaderOfTheNext() {
        var _ = link.read(QUERY);
        var next = new OutputLink(sent::add, () -> true, thread);
        CompletableFuture<OutputPage> page = next.read(new OutputQuery(id(2), 0, 0, 0));
        onItsThread(() ->
                next.received(new ToAgent.Output(((ToGuard.ReadOutput) sent.getFirst()).question(), OutputPage.EMPTY)));
        assertThat(page).isNotCompleted();
    }

    @Test
    void theCopyForTheNextGuardHasEveryPageAndTheLastWords() {
        List<OutputLine> lines = List.of(
                new OutputLine(Kind.STDOUT, 0, 7, 10, 1, "first"),
                new OutputLine(Kind.STDERR, 0, 7, 11, 1, "last words"),
                new OutputLine(Kind.END, 0, 7, 12, 1, "it ended"));
        var pages = new ArrayDeque<>(List.of(
                new OutputPage(lines.subList(0, 1), false, true, true, null),
                new OutputPage(lines.subList(1, 2), true, false, false, null),
                new OutputPage(lines.subList(2, 3), true, false, false, null)));
        link.runs(id(1), 3, 7);
        link.left(_ -> true);

        List<ToGuard> copies = CompletableFuture.completedFuture(link)
                .thenComposeAsync(
                        _ -> link.copyFrom(order -> link.received(
                                new ToAgent.Output(((ToGuard.ReadOutput) order).question(), pages.remove()))),
                        thread)
                .join();

        assertThat(copies).containsExactly(new ToGuard.InheritOutput(id(1), lines, true));
    }

    @Test
    void onlyTheLatestStaysOfAppsThatHaveLeftAreRemembered() {
        IntStream.range(0, 1000).forEach(app -> link.runs(id(app), app % 2, 7));
        link.left(sender -> sender.slot() == 1);
        assertThat(link.pastStays()).hasSize(256).endsWith(new Stay(id(997), 7), new Stay(id(999), 7));
    }
}
