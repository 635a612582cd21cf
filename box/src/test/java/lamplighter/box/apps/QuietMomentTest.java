package lamplighter.box.apps;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lamplighter.box.Eventually.eventually;
import static lamplighter.box.apps.AppFixture.assertStillWaiting;
import static lamplighter.box.apps.AppFixture.finish;
import static lamplighter.box.apps.AppFixture.refusal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.app.Definition;
import lamplighter.runner.run.Ending;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What requests meet while their slot is handed over, or their app restarted. */
@Timeout(60)
class QuietMomentTest {
    private final AppFixture fixture = new AppFixture();

    @AfterEach
    void close() {
        fixture.close();
    }

    @Test
    void aLongPollHoldsUpOnlyTheNextPollAndIsNotCut() throws Exception {
        var poll = fixture.open().send("GET", "chat", "/poll/17?since=1");
        var polling = fixture.nextOpen();
        var quiet = awaitQuiet(true);
        assertStillWaiting(quiet, ofSeconds(1));

        var nextPoll = fixture.getAsAnEdge("chat", "/poll/18?since=2");
        assertThat(fixture.get("chat").get().statusCode()).isEqualTo(200);
        assertThat(fixture.get("neighbour").get().statusCode()).isEqualTo(200);
        assertStillWaiting(nextPoll, ofMillis(300));
        finish(polling, "news");

        assertThat(quiet.get()).isTrue();
        retire().get();
        assertThat(poll.get().body()).isEqualTo("news");
        assertThat(refusal(nextPoll)).isEqualTo("moving");
    }

    @Test
    void aBoxThatEdgesCannotReachWaitsForNoLongRequest() throws Exception {
        fixture.drainTimeout = Duration.ofHours(1);
        var poll = fixture.open().send("GET", "chat", "/poll");
        fixture.nextOpen();
        fixture.apps.setUnreachable(true);

        assertThat(awaitQuiet(true).get()).isTrue();
        retire().get();

        assertThat(poll.get().statusCode()).isEqualTo(504);
    }

    @Test
    void aStreamedAnswerIsWaitedFor() throws Exception {
        var answer = fixture.open().send("POST", "model", "/events");
        var streaming = fixture.nextOpen();
        var quiet = awaitQuiet(false);
        assertStillWaiting(quiet, ofSeconds(1));

        finish(streaming, "data: done\n\n");

        assertThat(quiet.get()).isTrue();
        assertThat(answer.get().body()).endsWith("done\n\n");
    }

    @Test
    void rebalancingGivesUpRatherThanCutAndLetsInWhatItHeld() throws Exception {
        fixture.drainTimeout = ofSeconds(2);
        var poll = fixture.open().send("GET", "chat", "/poll");
        var polling = fixture.nextOpen();
        var quiet = awaitQuiet(false);
        Thread.sleep(800);
        var held = fixture.getAsAnEdge("chat", "/poll");

        assertThat(quiet.get()).isFalse();

        finish(fixture.nextOpen(), "second");
        assertThat(held.get().body()).isEqualTo("second");
        eventually("the beat says so", () -> fixture.apps.load().stream().anyMatch(app -> app.lasting() == 1));
        finish(polling, "first");
        assertThat(poll.get().body()).isEqualTo("first");
    }

    @Test
    void aLullForBalanceIsDeclinedRatherThanCut() throws Exception {
        fixture.drainTimeout = ofMillis(500);
        var poll = fixture.open().send("GET", "chat", "/poll");
        var polling = fixture.nextOpen();
        var quiet = new CompletableFuture<Boolean>();

        fixture.apps.awaitLull(fixture.tenure.app("chat"), false, quiet::complete);

        assertThat(quiet.get()).isFalse();
        finish(polling, "whole");
        assertThat(poll.get().body()).isEqualTo("whole");
    }

    @Test
    void anAppServesAgainIfNoMoveFollowsItsLull() throws Exception {
        String run = fixture.open().get("shop").get().body();
        var quiet = new CompletableFuture<Boolean>();
        fixture.apps.awaitLull(fixture.tenure.app("shop"), true, quiet::complete);
        assertThat(quiet.get()).isTrue();

        var reply = fixture.getAsAnEdge("shop", "/");
        while (reply.get().statusCode() != 200) {
            assertThat(refusal(reply)).isEqualTo("moving");
            reply = fixture.getAsAnEdge("shop", "/");
        }

        assertThat(reply.get().body()).isEqualTo(run);
    }

    @Test
    void whatIsCutAtTheDrainTimeoutNeverLooksWhole() throws Exception {
        fixture.drainTimeout = ofMillis(500);
        var feed = fixture.open().send("GET", "news", "/events");
        var answer = fixture.send("POST", "news", "/events");
        var poll = fixture.send("GET", "news", "/poll");
        for (int i = 0; i < 3; i++) {
            fixture.nextOpen();
        }

        assertThat(awaitQuiet(true).get()).isTrue();
        retire().get();

        assertThatThrownBy(feed::get).hasCauseInstanceOf(IOException.class);
        assertThatThrownBy(answer::get).hasCauseInstanceOf(IOException.class);
        assertThat(poll.get().statusCode()).isEqualTo(504);
    }

    @Test
    void anOldEventStreamDoesNotShortenTheTimeOfAYoungOneOnItsPath() throws Exception {
        fixture.drainTimeout = ofSeconds(6);
        var _ = fixture.open().send("GET", "model", "/events");
        fixture.nextOpen();
        Thread.sleep(fixture.drainTimeout);
        var young = fixture.send("GET", "model", "/events");
        var streaming = fixture.nextOpen();

        var quiet = awaitQuiet(true);
        assertStillWaiting(quiet, ofMillis(500));
        finish(streaming, "data: done\n\n");

        assertThat(quiet.get()).isTrue();
        assertThat(young.get().body()).endsWith("done\n\n");
    }

    @Test
    void anAppWithALongStopTimeoutStopsWhileItsNeighboursStillServe() throws Exception {
        var slow = wakeSlowAppAndNeighbour();

        var quiet = awaitQuiet(true);

        eventually("it is asked to stop", () -> slow.askedToStop);
        assertStillWaiting(quiet, ofSeconds(1));
        assertThat(fixture.get("neighbour").get().statusCode()).isEqualTo(200);
        assertThat(refusal(fixture.get("slow"))).isEqualTo("moving");
        slow.end(Ending.other("stopped"));
        assertThat(quiet.get()).isTrue();
        assertStillWaiting(fixture.getAsAnEdge("slow", "/"), ofMillis(1500));
        assertThat(fixture.runs).hasSize(2);
    }

    @Test
    void andComesBackIfTheHandoverIsCalledOff() throws Exception {
        var slow = wakeSlowAppAndNeighbour();
        var _ = awaitQuiet(true);
        eventually("it is asked to stop", () -> slow.askedToStop);

        fixture.apps.cancelQuiet(fixture.tenure);
        slow.end(Ending.other("stopped"));

        eventually("it runs with no visitor", () -> fixture.runs.size() == 3);
        assertThat(fixture.getAsAnEdge("slow", "/").get().body()).isEqualTo("run 3");
    }

    /** Returns the run of the slow one, which is always on. */
    private AppFixture.FakeRun wakeSlowAppAndNeighbour() throws Exception {
        fixture.stopsAtOnce = false;
        fixture.tenure.app("slow").state = new AppTenure.State.Known(
                null, Definition.NONE.with(1, Map.of("stop-timeout", "1m", "always-on", "on")));
        fixture.open().get("slow").get();
        fixture.get("neighbour").get();
        return fixture.nextRun();
    }

    @Test
    void aHandoverThatIsCalledOffHoldsNothingBack() throws Exception {
        fixture.open().get("shop").get();
        assertThat(awaitQuiet(true).get()).isTrue();
        var held = fixture.getAsAnEdge("shop", "/");
        assertStillWaiting(held, ofMillis(300));

        fixture.apps.cancelQuiet(fixture.tenure);

        assertThat(held.get().body()).isEqualTo("run 1");
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 35})
    void aHandoverThatDragsOnLeavesTheWaitingToTheEdge(int drainSeconds) throws Exception {
        fixture.drainTimeout = ofSeconds(drainSeconds);
        fixture.open().get("shop").get();
        assertThat(awaitQuiet(true).get()).isTrue();

        assertThat(refusal(fixture.get("shop").orTimeout(15, SECONDS))).isEqualTo("moving");
    }

    @Test
    void aRequestThatFindsNoPlaceDuringAMoveWaitsAtItsEdge() throws Exception {
        fixture.maxRequests = 2;
        var _ = fixture.open().send("GET", "chat", "/poll");
        fixture.nextOpen();
        assertThat(refusal(fixture.get("chat"))).isEqualTo("overloaded");

        assertStillWaiting(awaitQuiet(true), ofMillis(100));

        assertThat(refusal(fixture.get("chat"))).isEqualTo("moving");
    }

    @Test
    void requestsThatWaitForTheMoveLeaveTheAppItsPlaces() throws Exception {
        fixture.maxRequests = 4;
        fixture.drainTimeout = ofSeconds(55);
        var _ = fixture.open().send("GET", "chat", "/poll");
        fixture.nextOpen();
        assertStillWaiting(awaitQuiet(true), ofSeconds(2));

        var nextPolls = Stream.generate(() -> fixture.getAsAnEdge("chat", "/poll"))
                .limit(6)
                .toArray(CompletableFuture<?>[]::new);

        assertStillWaiting(CompletableFuture.anyOf(nextPolls), ofSeconds(2));
        assertThat(fixture.get("chat").get().statusCode()).isEqualTo(200);
    }

    @Test
    void noRequestIsLetInJustBeforeTheWaitMustEnd() throws Exception {
        fixture.drainTimeout = ofSeconds(4);
        var _ = fixture.open().send("GET", "shop", "/poll/first");
        fixture.nextOpen();
        var quiet = awaitQuiet(true);
        Thread.sleep(2000);
        var _ = fixture.send("GET", "shop", "/poll/second");
        Thread.sleep(3000);

        var third = fixture.send("POST", "shop", "/poll/third");

        assertThat(quiet.get()).isTrue();
        retire().get();
        assertThat(refusal(third)).isEqualTo("moving");
    }

    @Test
    void longRequestsOnManyPathsHoldUpNoPathThatIsKnownToBeQuick() throws Exception {
        var _ = fixture.open().send("GET", "chat", "/poll");
        fixture.nextOpen();
        var _ = awaitQuiet(true);
        Thread.sleep(1000);
        for (int tries = 0; tries < 5; tries++) { // On a busy machine one may be slow.
            fixture.get("chat").get();
        }
        for (char page = 'a'; page <= 'h'; page++) {
            var _ = fixture.send("GET", "chat", "/poll/" + page);
            fixture.nextOpen();
        }
        Thread.sleep(1500);

        assertThat(fixture.get("chat").get(20, SECONDS).statusCode()).isEqualTo(200);
    }

    @Test
    void norAQuickPathThatIsFirstAskedForAfterThem() throws Exception {
        var _ = fixture.open().send("GET", "chat", "/poll");
        assertThat(fixture.nextOpen()).isNotNull();
        var _ = awaitQuiet(true);
        letOpenRequestsProveLong();
        for (char page = 'a'; page <= 'h'; page++) {
            var _ = fixture.send("GET", "chat", "/poll/" + page);
            assertThat(fixture.nextOpen()).isNotNull();
        }
        letOpenRequestsProveLong();

        assertThat(fixture.get("chat").get().statusCode()).isEqualTo(200);
    }

    /** On the box's own thread, so that its earlier timers have run, however busy the machine is. */
    private void letOpenRequestsProveLong() {
        var passed = new CompletableFuture<Void>();
        fixture.traffic.execute(() -> fixture.traffic.after(ofSeconds(1), () -> passed.complete(null)));
        passed.join();
    }

    @Test
    void aRestartWaitsForItsOwnRequestsAndTouchesNoNeighbour() throws Exception {
        var neighbours = fixture.open().send("GET", "blog", "/poll");
        var neighbourPolling = fixture.nextOpen();
        var own = fixture.send("GET", "shop", "/poll");
        var polling = fixture.nextOpen();
        var restarted = new CompletableFuture<Void>();

        fixture.apps.restart(fixture.tenure.app("shop"), () -> restarted.complete(null));
        assertStillWaiting(restarted, ofSeconds(1));
        finish(polling, "old code");
        restarted.get();

        assertThat(own.get().body()).isEqualTo("old code");
        assertThat(fixture.get("shop").get().body()).isEqualTo("run 3");
        assertThat(fixture.get("blog").get().body()).isEqualTo("run 1");
        finish(neighbourPolling, "news");
        assertThat(neighbours.get().body()).isEqualTo("news");
    }

    private CompletableFuture<Boolean> awaitQuiet(boolean urgent) {
        var quiet = new CompletableFuture<Boolean>();
        fixture.apps.awaitQuiet(fixture.tenure, urgent, quiet::complete);
        return quiet;
    }

    private CompletableFuture<Void> retire() {
        var retired = new CompletableFuture<Void>();
        fixture.tenure.open = false;
        fixture.apps.retire(fixture.tenure, () -> retired.complete(null));
        return retired;
    }
}
