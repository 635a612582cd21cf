package lamplighter.runner.output;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lamplighter.runner.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import lamplighter.node.ProtocolThread;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.link.OutputLine;
import lamplighter.protocol.state.link.OutputLine.Kind;
import lamplighter.protocol.state.link.OutputPage;
import lamplighter.protocol.state.link.OutputQuery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class KeptOutputTest {
    private final KeptOutput kept = new KeptOutput();

    private static AppId id(int number) {
        return new AppId("%032x".formatted(number));
    }

    private OutputPage all(int app) {
        return kept.recent.read(new OutputQuery(id(app), 0, 0, 0), Integer.MAX_VALUE);
    }

    private List<OutputLine> until(int app, Predicate<List<OutputLine>> done) throws Exception {
        eventually("the lines are kept", () -> !all(app).lines().isEmpty() && done.test(all(app).lines()));
        return all(app).lines();
    }

    private List<OutputLine> untilEnd(int app) throws Exception {
        return until(app, lines -> lines.getLast().kind() == Kind.END);
    }

    private void write(int app, int lines) {
        IntStream.range(0, lines).forEach(n -> kept.recent.add(id(app), Kind.STDOUT, 1, 1, n + " " + "x".repeat(100)));
    }

    /** Every app here has the same name. */
    private RunOutput run(int app, CompletableFuture<Boolean> released, String script)
            throws IOException, InterruptedException {
        RunOutput output = kept.ofRun(new AppRef(id(app), "shop"), 5, 2, released);
        Process process;
        try (var pipes = new OutputPipes()) {
            output.read(pipes);
            process = new ProcessBuilder("sh", "-c", script)
                    .redirectOutput(pipes.stdout())
                    .redirectError(pipes.stderr())
                    .start();
        }
        process.waitFor();
        return output;
    }

    @Test
    void linesGoByTheAppsIdAndTheirStream() throws Exception {
        run(1, completedFuture(true), "echo out").end("stopped");
        run(2, completedFuture(true), "printf err >&2").end("exited");

        assertThat(untilEnd(1).stream().map(line -> line.kind() + " " + line.text()))
                .containsExactly("START version 2 starts", "STDOUT out", "END version 2 ended: stopped");
        assertThat(untilEnd(2).stream().map(line -> line.kind() + " " + line.text()))
                .containsExactly("START version 2 starts", "STDERR err", "END version 2 ended: exited");
    }

    @Test
    void aHeldRunsLinesPassOnlyOnceItIsReleased() throws Exception {
        var adopted = new CompletableFuture<Boolean>();
        var lost = new CompletableFuture<Boolean>();
        RunOutput first = run(1, adopted, "echo early");
        RunOutput second = run(2, lost, "echo never");
        assertThat(all(1).lines()).isEmpty();

        lost.complete(false);
        second.end("killed");
        adopted.complete(true);
        first.end("stopped");

        assertThat(untilEnd(1)).extracting(OutputLine::text).contains("early");
        assertThat(all(2).lines()).isEmpty();
    }

    @Test
    void aMillionLinesAreAllCountedAndTheLastIsKept() throws Exception {
        run(1, completedFuture(true), "seq 1000000");
        List<OutputLine> lines = until(1, all -> all.getLast().text().equals("1000000"));

        long next = 0;
        for (OutputLine line : lines) {
            if (line.kind() == Kind.STDOUT) {
                assertThat(next).isIn(0L, Long.parseLong(line.text()));
                next = Long.parseLong(line.text()) + 1;
            } else if (line.kind() == Kind.DROPPED && next > 0) {
                next += Long.parseLong(line.text().split(" ", 2)[0]);
            }
        }
        assertThat(lines).extracting(OutputLine::kind).contains(Kind.DROPPED);
    }

    @Test
    void whatFollowsARunWaitsForItsPipes() throws Exception {
        RunOutput first = kept.ofRun(new AppRef(id(1), "shop"), 5, 2, completedFuture(true));
        try (var pipes = new OutputPipes()) {
            first.read(pipes);
            first.end("stopped");
            kept.left(id(1));
            kept.ofRun(new AppRef(id(1), "shop"), 7, 2, completedFuture(true)).end("stopped");
        }
        assertThat(until(1, lines -> lines.size() == 5))
                .extracting(OutputLine::kind)
                .containsExactly(Kind.START, Kind.END, Kind.LEFT, Kind.START, Kind.END);
    }

    @Test
    void aReaderWhoFellBehindIsToldSo() {
        write(1, 10);
        OutputLine read = all(1).lines().getLast();
        var after = new OutputQuery(id(1), read.generation(), read.position(), 0);
        write(1, 10);
        assertThat(kept.recent.read(after, 1 << 20).missed()).isFalse();
        write(1, 10_000);

        OutputPage page = kept.recent.read(after, 1 << 20);
        assertThat(page.missed()).isTrue();
        assertThat(page.lines()).hasSizeBetween(1000, 2000);
        assertThat(page.lines().getLast().text()).startsWith("9999 ");
    }

    @Test
    void aReaderDoesNotResumeOnceItsAppHasBeenForgotten() {
        write(0, 1);
        OutputLine read = all(0).lines().getLast();
        var after = new OutputQuery(id(0), read.generation(), read.position(), 0);
        write(0, 1);
        assertThat(kept.recent.read(after, 1 << 20).resumes()).isTrue();

        IntStream.range(1, 100_000).forEach(app -> write(app, 1));
        write(0, 1);
        assertThat(kept.recent.read(after, 1 << 20).resumes()).isFalse();
    }

    @Test
    void chattyAppsCannotPushOutAQuietOnesLines() {
        write(0, 50);
        for (int app = 1; app <= 200; app++) {
            write(app, 2500);
            assertThat(kept.recent.bytes()).isLessThanOrEqualTo(RecentLines.MOST_BYTES);
        }
        assertThat(all(0).lines()).hasSize(50);
        assertThat(all(1).lines().getLast().text()).startsWith("2499 ");
    }

    @Test
    void theAppsThatWroteLongestAgoAreForgotten() {
        IntStream.range(0, 100_000).forEach(app -> write(app, 1));
        assertThat(kept.recent.bytes()).isLessThanOrEqualTo(RecentLines.MOST_BYTES);
        assertThat(all(0).lines()).isEmpty();
        assertThat(all(99_999).lines()).hasSize(1);
    }

    @Test
    void readersShareARoundSoThatNoneWaitsForAnother() throws Exception {
        write(1, 1500);
        write(2, 1);
        try (var thread = new ProtocolThread("test")) {
            var readers = new OutputReaders(kept, thread);
            List<CompletableFuture<OutputPage>> pages = IntStream.range(0, 100)
                    .mapToObj(_ -> new CompletableFuture<OutputPage>())
                    .toList();
            var asked = new CompletableFuture<Void>();
            thread.execute(asked::join);
            IntStream.range(0, 100)
                    .forEach(n ->
                            readers.read(new OutputQuery(id(n < 99 ? 1 : 2), 0, 0, 1000), pages.get(n)::complete));
            asked.complete(null);

            assertThat(pages.getLast().get(60, SECONDS).lines()).hasSize(1);
            assertThat(pages.get(98).get().lines()).isNotEmpty().hasSizeLessThan(20);
        }
    }
}
