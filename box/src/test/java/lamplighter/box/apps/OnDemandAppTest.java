package lamplighter.box.apps;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static lamplighter.box.Eventually.eventually;
import static lamplighter.box.apps.AppBench.assertStillWaiting;
import static lamplighter.box.apps.AppBench.finish;
import static lamplighter.box.apps.AppBench.refusal;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import lamplighter.box.process.Ending;
import lamplighter.protocol.membership.AppLoad;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Which apps start, when, and what counts as their failure. */
@Timeout(60)
class OnDemandAppTest {
    private final AppBench bench = new AppBench();

    @AfterEach
    void close() {
        bench.close();
    }

    @Test
    void aStartThatTheGuardHadToKillIsRepeatedForTheSameRequest() throws Exception {
        bench.listensAtOnce = false;
        var request = bench.open().get("shop");

        bench.nextRun().end(Ending.interrupted("the lease lapsed while it was starting"));
        assertStillWaiting(request, ofMillis(100));
        bench.nextRun().listen();

        assertThat(request.get().body()).isEqualTo("run 2");
    }

    @Test
    void aLapseGivesWaitingRequestsBackAndDoesNotUseUpTheStartTimeout() throws Exception {
        bench.listensAtOnce = false;
        bench.startTimeout = ofSeconds(2);
        var request = bench.open().get("shop");
        var run = bench.nextRun();

        bench.apps.freeze();
        assertThat(refusal(request)).isEqualTo("lease-lapsed");
        Thread.sleep(bench.startTimeout.plusMillis(300));
        bench.apps.thaw();
        run.listen();

        assertThat(bench.get("shop").get().body()).isEqualTo("run 1");
    }

    @Test
    void anAppThatEndsWhileIdleEarnsNoPauseWhateverItsStatus() throws Exception {
        bench.open();
        for (int run = 1; run <= 8; run++) {
            assertThat(bench.get("shop").get().body()).isEqualTo("run " + run);
            bench.nextRun().end(Ending.exited(run / 5));
        }
        assertThat(bench.tenure.movesAskedFor).isEmpty();
    }

    @Test
    void anAppThatDoesNotStartIsNamedAndTriedElsewhereAfterItsSecondFailure() throws Exception {
        bench.listensAtOnce = false;
        var first = bench.open().get("shop");
        bench.nextRun().end(Ending.exited(0));
        assertThat(refusal(first)).isEqualTo("app-failed");
        assertThat(bench.tenure.movesAskedFor).isEmpty();

        eventually("it is reported", () -> troubles().contains("it does not start: exited with status 0"));
        Thread.sleep(600); // Its pause.
        var second = bench.get("shop");
        bench.nextRun().end(Ending.exited(3));

        assertThat(refusal(second)).isEqualTo("app-failed");
        assertThat(bench.tenure.movesAskedFor).containsExactly("shop: exited with status 3");
    }

    @Test
    void aBoxOnWhichFiveAppsInARowDoNotStartComplainsForAWhile() throws Exception {
        var complaints = new LinkedBlockingQueue<String>();
        bench.boxHealth.reportTo(complaint -> complaints.add(String.valueOf(complaint)));
        bench.open();
        failTwice("a", "b", "c", "d");
        bench.listensAtOnce = true;
        bench.get("sound").get();
        bench.nextRun();
        failTwice("e", "f", "g", "h", "i");

        assertThat(complaints.take()).endsWith("did not start on it: e, f, g, h, i");
        assertThat(complaints.take()).isEqualTo("null");
    }

    @Test
    void startsAreBoundedTheMostWantedGoesFirstAndIdleCoresLetMoreIn() throws Exception {
        bench.listensAtOnce = false;
        bench.maxStarts = 1;
        var first = bench.open().get("first");
        var running = bench.nextRun();
        var once = bench.get("once");
        assertStillWaiting(once, ofMillis(300));
        var twice = List.of(bench.get("twice"), bench.get("twice"));
        assertStillWaiting(twice.getLast(), ofMillis(300));
        assertThat(bench.runs).hasSize(1);

        running.listen();
        assertThat(bench.nextRun().app).isEqualTo("twice");
        assertThat(first.get().statusCode()).isEqualTo(200);
        assertStillWaiting(once, ofMillis(300));
        assertThat(bench.runs).hasSize(2);

        bench.idleCores = 1;
        bench.nextRun().listen();
        assertThat(once.get().body()).isEqualTo("run 3");
    }

    @Test
    void aFullBoxPutsItsLongestIdleAppToSleepAndNoneThatIsInUse() throws Exception {
        bench.maxAwake = 3;
        var poll = bench.open().send("GET", "busy", "/poll");
        var polling = bench.nextOpen();
        bench.get("older").get();
        bench.get("newer").get();

        assertThat(bench.get("fourth").get().statusCode()).isEqualTo(200);

        assertThat(bench.runs)
                .filteredOn(run -> !run.isAlive())
                .map(run -> run.app)
                .containsExactly("older");
        finish(polling, "news");
        assertThat(poll.get().body()).isEqualTo("news");
    }

    @Test
    void aBoxThatStaysFullAsksForAnotherBeforeItRefuses() throws Exception {
        bench.maxAwake = 1;
        var _ = bench.open().send("GET", "busy", "/poll");
        bench.nextOpen();

        assertThat(refusal(bench.get("shop"))).isEqualTo("overloaded");

        assertThat(bench.tenure.movesAskedFor).contains("shop: its box is full of apps in use");
        assertThat(troubles()).containsExactly("its box is full of apps in use");
    }

    @Test
    void aHungAppIsReportedAndThenReplacedOnceARequestHasBeenGivenUp() throws Exception {
        bench.hangTimeout = ofSeconds(1);
        bench.open().get("shop").get();
        bench.nextRun().hung = true;
        var impatient = bench.get("shop");
        var patient = bench.get("shop");
        eventually("it is reported", () -> troubles().toString().contains("answered nothing"));
        assertStillWaiting(patient, bench.hangTimeout);

        impatient.cancel(true);

        assertThat(patient.get().statusCode()).isEqualTo(504);
        assertThat(bench.get("shop").get().body()).isEqualTo("run 2");
        eventually("it is well", () -> troubles().isEmpty());
    }

    @Test
    void anAppThatOnlyHoldsLongPollsIsLeftAlone() throws Exception {
        bench.hangTimeout = ofSeconds(2);
        var impatient = bench.open().send("GET", "shop", "/poll");
        bench.nextOpen();
        var patient = bench.send("GET", "shop", "/poll");
        var polling = bench.nextOpen();
        impatient.cancel(true);

        assertStillWaiting(patient, ofSeconds(3));

        finish(polling, "news");
        assertThat(patient.get().body()).isEqualTo("news");
    }

    @Test
    void anAppStartsOnlyAfterItsPrepareStepHasEndedEvenInFailure() throws Exception {
        var preparing = new CompletableFuture<Consumer<Optional<String>>>();
        bench.prepare = (_, ended) -> preparing.complete(ended);
        bench.open().apps.prepare("shop");
        var ended = preparing.get();
        var request = bench.get("shop");
        assertThat(bench.get("blog").get().body()).isEqualTo("run 1");
        assertStillWaiting(request, ofMillis(300));

        bench.traffic.execute(() -> ended.accept(Optional.of("exited with status 1")));

        assertThat(request.get().body()).isEqualTo("run 2");
    }

    private void failTwice(String... apps) throws Exception {
        bench.listensAtOnce = false;
        for (int round = 0; round < 2; round++) {
            Thread.sleep(round * 600L); // Their pause.
            for (String app : apps) {
                var request = bench.get(app);
                bench.nextRun().end(Ending.exited(1));
                assertThat(refusal(request)).isEqualTo("app-failed");
            }
        }
    }

    private List<String> troubles() {
        return bench.apps.load().stream()
                .map(AppLoad::trouble)
                .filter(Objects::nonNull)
                .toList();
    }
}
