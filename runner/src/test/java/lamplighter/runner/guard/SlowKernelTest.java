package lamplighter.runner.guard;

import static java.util.concurrent.TimeUnit.MINUTES;
import static lamplighter.runner.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import lamplighter.node.ProtocolThread;
import lamplighter.runner.output.KeptOutput;
import lamplighter.runner.plain.PlainEnclosures;
import lamplighter.runner.run.Connections;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.OwnNetwork;
import lamplighter.runner.run.Reach;
import lamplighter.runner.run.Run;
import lamplighter.runner.run.RunSpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A link whose change waits for the kernel holds up its own run and that one's successors, and nothing else. */
class SlowKernelTest implements OwnNetwork, Connections {
    private final ProtocolThread thread = new ProtocolThread("runs");
    private final Semaphore kernel = new Semaphore(0);
    private final AtomicBoolean isFrozen = new AtomicBoolean();
    private final AtomicBoolean hasCalledOut = new AtomicBoolean();
    private final List<ToAgent> news = new CopyOnWriteArrayList<>();
    private final List<String> steps = new CopyOnWriteArrayList<>();
    private final Run run = new Run(1, "0".repeat(32), "shop", 1, Map.of(), RunSpec.NONE).withReach(Reach.HELD);
    private final GuardedRun live = new GuardedRun(run, new PlainEnclosures(0), thread, new KeptOutput(), news::add);

    @AfterEach
    void close() {
        kernel.release(100);
        thread.close();
    }

    @Test
    void aRunBeginsOnlyOnceItIsHeldAndIsReleasedOnlyOnceItIsOpen() throws Exception {
        tell(() -> live.networkIs(this, () -> steps.add("begins")));
        assertThat(steps).isEmpty();
        kernel.release();
        eventually("it begins", () -> steps.contains("begins"));

        tell(() -> live.setReach(Reach.OPEN, isFrozen::get));
        assertThat(news).isEmpty();
        kernel.release();

        eventually("it is released", () -> news.contains(new ToAgent.Released(1)));
        assertThat(steps).containsExactly("HELD", "begins", "OPEN");
    }

    @Test
    void anOrderThatComesDuringAChangeFollowsIt() throws Exception {
        tell(() -> live.networkIs(this, () -> steps.add("begins")));
        tell(() -> live.setReach(Reach.OPEN, isFrozen::get));
        kernel.release(2);

        eventually("it begins", () -> steps.contains("begins"));
        assertThat(steps).containsExactly("HELD", "OPEN", "begins");
    }

    @Test
    void aRunIsNotGoneWhileItsLinkMayYetOpen() throws Exception {
        kernel.release();
        tell(() -> live.networkIs(this, () -> steps.add("begins")));
        eventually("it begins", () -> steps.contains("begins"));
        tell(() -> live.setReach(Reach.OPEN, isFrozen::get));

        tell(() -> live.ended(Ending.other("killed")));
        assertThat(news).isEmpty();
        kernel.release();

        eventually("it is gone", () -> news.stream().anyMatch(ToAgent.Gone.class::isInstance));
    }

    @Test
    void aRunIsNotOpenedIfTheLeaseLapsesWhileTheKernelIsAwaited() throws Exception {
        kernel.release();
        tell(() -> live.networkIs(this, () -> steps.add("begins")));
        eventually("it begins", () -> steps.contains("begins"));
        tell(() -> live.setReach(Reach.OPEN, isFrozen::get));

        isFrozen.set(true);
        kernel.release();

        eventually("it is gone", () -> news.stream().anyMatch(ToAgent.Gone.class::isInstance));
        assertThat(steps).doesNotContain("OPEN");
        assertThat(news).doesNotContain(new ToAgent.Released(1));
    }

    @Test
    void norIfItIsKilledMeanwhile() throws Exception {
        beginToOpen();

        tell(() -> live.ended(Ending.other("killed")));
        kernel.release();

        eventually("it is gone", () -> news.stream().anyMatch(ToAgent.Gone.class::isInstance));
        assertThat(steps).doesNotContain("OPEN");
        assertThat(live.released()).isCompletedWithValue(false);
    }

    @Test
    void aRunThatCallsOutWhileTheKernelIsAwaitedIsEnded() throws Exception {
        beginToOpen();

        hasCalledOut.set(true);

        eventually("it has ended", live.released()::isDone);
        assertThat(live.released()).isCompletedWithValue(false);
    }

    private void beginToOpen() throws Exception {
        kernel.release();
        tell(() -> live.networkIs(this, () -> steps.add("begins")));
        eventually("it begins", () -> steps.contains("begins"));
        tell(() -> live.setReach(Reach.OPEN, isFrozen::get));
    }

    @Test
    void aSuccessorWaitsForTheCut() throws Exception {
        var ended = new EndedRuns(thread, news::add);
        tell(() -> ended.add(run, this, Duration.ZERO));

        tell(() -> ended.cut(1, true, () -> steps.add("first")));
        tell(() -> ended.cut(1, true, () -> steps.add("second")));
        assertThat(news).containsExactly(new ToAgent.StillSending(1));
        kernel.release();

        eventually("both follow", () -> steps.contains("second"));
        assertThat(steps).containsExactly("cut", "first", "second");
    }

    /** It fails if the order keeps the thread. */
    private void tell(Runnable order) throws Exception {
        CompletableFuture.runAsync(order, thread).get(1, MINUTES);
    }

    @Override
    public void setReach(Reach reach, BooleanSupplier look) throws IOException {
        kernel.acquireUninterruptibly();
        if (look.getAsBoolean()) {
            throw new IOException("lapsed");
        }
        steps.add(reach.name());
    }

    @Override
    public boolean hasCalledOut() {
        return hasCalledOut.get();
    }

    @Override
    public Connections connectionsOf(String app) {
        return this;
    }

    @Override
    public boolean areSending() {
        return true;
    }

    @Override
    public void cut() {
        kernel.acquireUninterruptibly();
        steps.add("cut");
    }
}
