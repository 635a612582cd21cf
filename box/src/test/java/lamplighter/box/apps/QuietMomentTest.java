package lamplighter.box.apps;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static lamplighter.box.Eventually.eventually;
import static lamplighter.box.apps.AppBench.assertStillWaiting;
import static lamplighter.box.apps.AppBench.finish;
import static lamplighter.box.apps.AppBench.refusal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What requests meet while their slot is handed over, or their app restarted. */
@Timeout(60)
class QuietMomentTest {
    private final AppBench bench = new AppBench();

    @AfterEach
    void close() {
        bench.close();
    }

    @Test
    void aLongPollHoldsUpOnlyTheNextPollAndIsNotCut() throws Exception {
        var poll = bench.open().send("GET", "chat", "/poll/17?since=1");
        var polling = bench.nextOpen();
        var quiet = awaitQuiet(true);
        assertStillWaiting(quiet, ofSeconds(1));

        var nextPoll = bench.send("GET", "chat", "/poll/18?since=2");
        assertThat(bench.get("chat").get().statusCode()).isEqualTo(200);
        assertThat(bench.get("neighbour").get().statusCode()).isEqualTo(200);
        assertStillWaiting(nextPoll, ofMillis(300));
        finish(polling, "news");

        assertThat(quiet.get()).isTrue();
        retire().get();
        assertThat(poll.get().body()).isEqualTo("news");
        assertThat(refusal(nextPoll)).isEqualTo("moving");
    }

    @Test
    void aBoxThatEdgesCannotReachWaitsForNoLongRequest() throws Exception {
        bench.drainTimeout = Duration.ofHours(1);
        var poll = bench.open().send("GET", "chat", "/poll");
        bench.nextOpen();
        bench.apps.setUnreachable(true);

        assertThat(awaitQuiet(true).get()).isTrue();
        retire().get();

        assertThat(poll.get().statusCode()).isEqualTo(504);
    }

    @Test
    void aStreamedAnswerIsWaitedFor() throws Exception {
        var answer = bench.open().send("POST", "model", "/events");
        var streaming = bench.nextOpen();
        var quiet = awaitQuiet(false);
        assertStillWaiting(quiet, ofSeconds(1));

        finish(streaming, "data: done\n\n");

        assertThat(quiet.get()).isTrue();
        assertThat(answer.get().body()).endsWith("done\n\n");
    }

    @Test
    void rebalancingGivesUpRatherThanCutAndLetsInWhatItHeld() throws Exception {
        bench.drainTimeout = ofSeconds(2);
        var poll = bench.open().send("GET", "chat", "/poll");
        var polling = bench.nextOpen();
        var quiet = awaitQuiet(false);
        Thread.sleep(800);
        var held = bench.send("GET", "chat", "/poll");

        assertThat(quiet.get()).isFalse();

        finish(bench.nextOpen(), "second");
        assertThat(held.get().body()).isEqualTo("second");
        eventually("the beat says so", () -> bench.apps.load().stream().anyMatch(app -> app.lasting() == 1));
        finish(polling, "first");
        assertThat(poll.get().body()).isEqualTo("first");
    }

    @Test
    void atTheDrainTimeoutAStreamThatCanBeReopenedEndsAndAnyOtherIsCutOff() throws Exception {
        bench.drainTimeout = ofMillis(500);
        var feed = bench.open().send("GET", "news", "/events");
        var answer = bench.send("POST", "news", "/events");
        var poll = bench.send("GET", "news", "/poll");
        for (int i = 0; i < 3; i++) {
            bench.nextOpen();
        }

        assertThat(awaitQuiet(true).get()).isTrue();
        retire().get();

        assertThat(feed.get().body()).isEqualTo("data: first\n\n");
        assertThatThrownBy(answer::get).hasCauseInstanceOf(IOException.class);
        assertThat(poll.get().statusCode()).isEqualTo(504);
    }

    @Test
    void aHandoverThatIsCalledOffHoldsNothingBack() throws Exception {
        bench.open().get("shop").get();
        assertThat(awaitQuiet(true).get()).isTrue();
        var held = bench.get("shop");
        assertStillWaiting(held, ofMillis(300));

        bench.apps.cancelQuiet(bench.tenure);

        assertThat(held.get().body()).isEqualTo("run 1");
    }

    @Test
    void aRestartWaitsForItsOwnRequestsAndTouchesNoNeighbour() throws Exception {
        var neighbours = bench.open().send("GET", "blog", "/poll");
        var neighbourPolling = bench.nextOpen();
        var own = bench.send("GET", "shop", "/poll");
        var polling = bench.nextOpen();
        var restarted = new CompletableFuture<Void>();

        bench.apps.restart(bench.tenure, "shop", () -> restarted.complete(null));
        assertStillWaiting(restarted, ofSeconds(1));
        finish(polling, "old code");
        restarted.get();

        assertThat(own.get().body()).isEqualTo("old code");
        assertThat(bench.get("shop").get().body()).isEqualTo("run 3");
        assertThat(bench.get("blog").get().body()).isEqualTo("run 1");
        finish(neighbourPolling, "news");
        assertThat(neighbours.get().body()).isEqualTo("news");
    }

    private CompletableFuture<Boolean> awaitQuiet(boolean urgent) {
        var quiet = new CompletableFuture<Boolean>();
        bench.apps.awaitQuiet(bench.tenure, urgent, quiet::complete);
        return quiet;
    }

    private CompletableFuture<Void> retire() {
        var retired = new CompletableFuture<Void>();
        bench.tenure.open = false;
        bench.apps.retire(bench.tenure, () -> retired.complete(null));
        return retired;
    }
}
