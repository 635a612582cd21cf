package lamplighter.box.apps;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lamplighter.box.Eventually.eventually;
import static lamplighter.box.apps.AppFixture.assertStillWaiting;
import static lamplighter.box.apps.AppFixture.finish;
import static lamplighter.box.apps.AppFixture.refusal;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.runner.run.Ending;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Which apps start, when, and what counts as their failure. */
@Timeout(60)
class OnDemandAppTest {
    private final AppFixture fixture = new AppFixture();

    @AfterEach
    void close() {
        fixture.close();
    }

    @Test
    void aStartThatTheGuardHadToKillIsRepeatedForTheSameRequest() throws Exception {
        fixture.listensAtOnce = false;
        var request = fixture.open().get("shop");

        fixture.nextRun().end(Ending.interrupted("the lease lapsed while it was starting"));
        assertStillWaiting(request, ofMillis(100));
        fixture.nextRun().listen();

        assertThat(request.get().body()).isEqualTo("run 2");
    }

    @Test
    void anAppThatHasStoppedListeningMayFinishItsRequests() throws Exception {
        var slow = fixture.open().send("POST", "shop", "/poll");
        var inHand = fixture.nextOpen();
        fixture.nextRun().stopListening();

        var next = fixture.get("shop");
        assertStillWaiting(slow, ofSeconds(3));
        AppFixture.finish(inHand, "done");

        assertThat(slow.get().body()).isEqualTo("done");
        assertThat(next.get().body()).isEqualTo("run 2");
    }

    @Test
    void aLapseGivesWaitingRequestsBackAndDoesNotUseUpTheStartTimeout() throws Exception {
        fixture.listensAtOnce = false;
        fixture.startTimeout = ofSeconds(2);
        var request = fixture.open().get("shop");
        var run = fixture.nextRun();

        fixture.apps.freeze();
        assertThat(refusal(request)).isEqualTo("lease-lapsed");
        Thread.sleep(fixture.startTimeout.plusMillis(300));
        fixture.apps.thaw();
        CompletableFuture.runAsync(() -> {}, fixture.traffic).join(); // Or the next request may overtake the thaw.
        run.listen();

        assertThat(fixture.get("shop").get().body()).isEqualTo("run 1");
    }

    @Test
    void theStartTimeoutBeginsWhenTheGuardLetsTheStartGo() throws Exception {
        fixture.holdsBack = true;
        fixture.startTimeout = ofSeconds(1);
        var request = fixture.open().get("shop");
        var run = fixture.nextRun();
        AppFixture.assertStillWaiting(request, ofSeconds(2));

        run.setHeld(false);

        assertThat(refusal(request.orTimeout(30, SECONDS))).isEqualTo("app-failed");
    }

    @Test
    void aStartThatIsHeldBackTooLongIsNoFailureOfTheAppsAndIsFinished() throws Exception {
        fixture.holdsBack = true;
        fixture.edgesReplyTimeout = ofSeconds(2);
        assertThat(refusal(fixture.open().get("shop"))).isEqualTo("overloaded");

        fixture.edgesReplyTimeout = ofSeconds(60);
        var run = fixture.nextRun();
        run.setHeld(false);
        run.listen();
        assertThat(fixture.get("shop").get().body()).isEqualTo("run 1");
        assertThat(troubles()).isEmpty();
    }

    @Test
    void aRequestWaitsAtItsEdgeWhileTheLastRunsCommitIsUnsettled() throws Exception {
        fixture.tenure.saving = true;

        assertThat(refusal(fixture.open().get("shop"))).isEqualTo("bucket-away");
        assertThat(fixture.runs).isEmpty();

        fixture.tenure.saving = false;
        assertThat(fixture.get("shop").get().body()).isEqualTo("run 1");
    }

    @Test
    void andSoItDoesWhileThatRunIsStillStopping() throws Exception {
        fixture.stopsAtOnce = false;
        assertThat(fixture.open().get("shop").get().body()).isEqualTo("run 1");
        fixture.apps.restart(fixture.tenure.app("shop"), () -> {});
        eventually("it is asked to stop", () -> fixture.runs.getFirst().askedToStop);
        fixture.tenure.saving = true;
        var request = fixture.get("shop");
        assertStillWaiting(request, ofSeconds(2));

        fixture.tenure.stuck = true;

        assertThat(refusal(request.orTimeout(30, SECONDS))).isEqualTo("bucket-away");
        assertThat(fixture.nextRun().isAlive()).isTrue();
    }

    @Test
    void anAppWhoseStartWaitsLongForACommitIsNamedAsFailing() throws Exception {
        fixture.hangTimeout = ofSeconds(2);
        fixture.tenure.saving = true;

        assertThat(refusal(fixture.open().get("shop"))).isEqualTo("bucket-away");
        eventually("it is reported", () -> troubles().toString().contains("its last commit"));

        fixture.tenure.saving = false;
        eventually("it is well", () -> troubles().isEmpty());

        assertThat(fixture.get("shop").get().statusCode()).isEqualTo(200);
        fixture.tenure.saving = true;
        Thread.sleep(2500); // Several surveys.
        assertThat(troubles()).as("a later commit of the app, which answers").isEmpty();
    }

    @Test
    void aRequestThatStillWaitsForAConnectionAtALapseGoesBackToItsEdge() throws Exception {
        var dialled = new CompletableFuture<Void>();
        fixture.check = (_, _) -> dialled.complete(null);
        var request = fixture.open().send("POST", "shop", "/");
        dialled.get();

        fixture.tenure.leaseRunning = false;
        fixture.apps.freeze();

        assertThat(refusal(request.orTimeout(30, SECONDS))).isEqualTo("lease-lapsed");
    }

    @Test
    void aRequestThatAFrozenAppHasEndsWhenAHeldReplyWould() throws Exception {
        var request = fixture.open().send("GET", "shop", "/poll");
        fixture.nextOpen();

        fixture.tenure.leaseRunning = false;
        fixture.apps.freeze();

        assertStillWaiting(request, ofSeconds(10));
        assertThat(request.get().statusCode()).isEqualTo(504);
    }

    @Test
    void anAppThatEndsWhileIdleEarnsNoPauseWhateverItsStatus() throws Exception {
        fixture.open();
        for (int run = 1; run <= 8; run++) {
            assertThat(fixture.get("shop").get().body()).isEqualTo("run " + run);
            fixture.nextRun().end(Ending.exited(run / 5));
        }
        assertThat(fixture.tenure.movesAskedFor).isEmpty();
    }

    @Test
    void anAppThatDoesNotStartIsNamedAndTriedElsewhereAfterItsSecondFailure() throws Exception {
        fixture.listensAtOnce = false;
        var first = fixture.open().get("shop");
        fixture.nextRun().end(Ending.exited(0));
        assertThat(refusal(first)).isEqualTo("app-failed");
        assertThat(fixture.tenure.movesAskedFor).isEmpty();

        eventually("it is reported", () -> troubles().contains("it does not start: exited with status 0"));
        Thread.sleep(600); // Its pause.
        var second = fixture.get("shop");
        fixture.nextRun().end(Ending.exited(3));

        assertThat(refusal(second)).isEqualTo("app-failed");
        assertThat(fixture.tenure.movesAskedFor).containsExactly("shop: exited with status 3");
    }

    @Test
    void aFailingAppIsDatedFromTheFirstRequestThatItDidNotAnswer() throws Exception {
        fixture.listensAtOnce = false;
        var request = fixture.open().get("shop");
        var run = fixture.nextRun();
        Thread.sleep(3000);
        run.end(Ending.exited(3));
        assertThat(refusal(request)).isEqualTo("app-failed");

        eventually("it is reported", () -> troubles().contains("it does not start: exited with status 3"));
        assertThat(fixture.apps.load().getFirst().troubleMillis()).isBetween(3000L, 60_000L);
    }

    @Test
    void startsAreBoundedTheMostWantedGoesFirstAndIdleCoresLetMoreIn() throws Exception {
        fixture.listensAtOnce = false;
        fixture.cores = 1;
        var first = fixture.open().get("first");
        var running = fixture.nextRun();
        var once = fixture.get("once");
        assertStillWaiting(once, ofMillis(300));
        var twice = List.of(fixture.get("twice"), fixture.get("twice"));
        assertStillWaiting(twice.getLast(), ofMillis(300));
        assertThat(fixture.runs).hasSize(1);

        running.listen();
        assertThat(fixture.nextRun().app).isEqualTo("twice");
        assertThat(first.get().statusCode()).isEqualTo(200);
        assertStillWaiting(once, ofMillis(300));
        assertThat(fixture.runs).hasSize(2);

        fixture.idleCores = 1;
        fixture.nextRun().listen();
        assertThat(once.get().body()).isEqualTo("run 3");
    }

    @Test
    void aFullBoxPutsItsLongestIdleAppToSleepAndNoneThatIsInUse() throws Exception {
        fixture.maxAwake = 3;
        var poll = fixture.open().send("GET", "busy", "/poll");
        var polling = fixture.nextOpen();
        fixture.get("older").get();
        fixture.get("newer").get();

        assertThat(fixture.get("fourth").get().statusCode()).isEqualTo(200);

        assertThat(fixture.runs)
                .filteredOn(run -> !run.isAlive())
                .map(run -> run.app)
                .containsExactly("older");
        finish(polling, "news");
        assertThat(poll.get().body()).isEqualTo("news");
    }

    @Test
    void aBoxThatStaysFullAsksForAnotherBeforeItRefuses() throws Exception {
        fixture.maxAwake = 1;
        var _ = fixture.open().send("GET", "busy", "/poll");
        fixture.nextOpen();

        assertThat(refusal(fixture.get("shop"))).isEqualTo("overloaded");

        assertThat(fixture.tenure.movesAskedFor).contains("shop: its box is full of apps in use");
        assertThat(troubles()).containsExactly("its box is full of apps in use");
    }

    @Test
    void aRestartLeavesTheDateOfARequestThatStillWaitsForRoom() throws Exception {
        fixture.maxAwake = 1;
        var _ = fixture.open().send("GET", "busy", "/poll");
        fixture.nextOpen();
        var request = fixture.get("shop");
        assertStillWaiting(request, ofSeconds(1));

        fixture.apps.restart(fixture.tenure.app("shop"), () -> {});

        assertThat(refusal(request)).isEqualTo("overloaded");
        assertThat(fixture.apps.load())
                .filteredOn(load -> load.trouble() != null)
                .singleElement()
                .satisfies(load -> assertThat(load.troubleMillis()).isLessThan(600_000L));
    }

    @Test
    void aHungAppIsReportedAndThenReplacedOnceARequestHasBeenGivenUp() throws Exception {
        fixture.hangTimeout = ofSeconds(1);
        fixture.open().get("shop").get();
        fixture.nextRun().hung = true;
        var impatient = fixture.get("shop");
        var patient = fixture.get("shop");
        eventually("it is reported", () -> troubles().toString().contains("answered nothing"));
        assertStillWaiting(patient, fixture.hangTimeout);

        impatient.cancel(true);

        assertThat(patient.get().statusCode()).isEqualTo(504);
        assertThat(fixture.get("shop").get().body()).isEqualTo("run 2");
        eventually("it is well", () -> troubles().isEmpty());
    }

    @Test
    void anAppThatAnswersOnly502IsReplaced() throws Exception {
        fixture.hangTimeout = ofSeconds(1);
        fixture.open().get("shop").get();
        fixture.nextRun().lostItsWorker = true;

        eventually("it is replaced", () -> fixture.get("shop").join().body().equals("run 2"));
    }

    @Test
    void anAppThatOnlyHoldsLongPollsIsLeftAlone() throws Exception {
        fixture.hangTimeout = ofSeconds(2);
        var impatient = fixture.open().send("GET", "shop", "/poll");
        fixture.nextOpen();
        var patient = fixture.send("GET", "shop", "/poll");
        var polling = fixture.nextOpen();
        impatient.cancel(true);

        assertStillWaiting(patient, ofSeconds(3));

        finish(polling, "news");
        assertThat(patient.get().body()).isEqualTo("news");
    }

    @Test
    void anAppStartsOnlyAfterItsPrepareStepHasEndedEvenInFailure() throws Exception {
        var preparing = new CompletableFuture<Consumer<Optional<String>>>();
        fixture.prepare = (_, _, _, ended) -> preparing.complete(ended);
        var notice = new Notice(
                FakeTenure.ref("shop"),
                new Owner("other", "silent", 2, 1),
                false,
                new AppLoad("shop", null, 1, 0, 0, 0, null, null),
                new AppTenure.State.Known(null),
                Binding.blank(1, "", new StoreTime(0)),
                1,
                false,
                false);
        fixture.open().apps.prepare(notice, _ -> {});
        var ended = preparing.get();
        var request = fixture.get("shop");
        assertThat(fixture.get("blog").get().body()).isEqualTo("run 1");
        assertStillWaiting(request, ofMillis(300));

        fixture.traffic.execute(() -> ended.accept(Optional.of("exited with status 1")));

        assertThat(request.get().body()).isEqualTo("run 2");
    }

    private List<String> troubles() {
        return fixture.apps.load().stream()
                .map(AppLoad::trouble)
                .filter(Objects::nonNull)
                .toList();
    }
}
