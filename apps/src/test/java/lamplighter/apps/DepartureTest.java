package lamplighter.apps;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static lamplighter.apps.TestBox.definition;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lamplighter.apps.TestBox.TestApp;
import org.junit.jupiter.api.Test;

/** No app stays dark for a neighbour's slow stop, and none meets the box's deadline without being asked to stop. */
class DepartureTest {
    private static final String SERVED = "200 from version 1";

    private final TestBox box = new TestBox();
    private final TestKeeper keeper = box.keepVolumes();
    private final CompletableFuture<Void> vacated = new CompletableFuture<>();

    @Test
    void aNeighbourThatOutlastsTheCallOffServesAgain() {
        TestApp web = awake("web");
        web.stopTime = ofSeconds(13);
        cannotSave();
        handOver();
        box.pass(14);

        servesUntilTheSaveHasLanded(web);
    }

    @Test
    void soDoesOneThatWasStoppedFirstTogetherWithTheLateApp() {
        TestApp web = awake("web", "stop-timeout", "30s");
        cannotSave("stop-timeout", "30s");
        handOver();
        box.pass(7);

        servesUntilTheSaveHasLanded(web);
    }

    @Test
    void appsThatAreSlowThemselvesServeWhileTheSlowestStopsAndItStopsOnlyOnce() {
        TestApp quick = slow("quick", 10);
        TestApp middling = slow("middling", 30);
        slow("slowest", 100).visitEvery(1);
        handOver();

        box.pass(25);
        assertThat(visit(quick)).isEqualTo(SERVED);
        box.pass(40);
        assertThat(visit(middling)).isEqualTo(SERVED);
        quick.visitEvery(1);
        middling.visitEvery(1);
        box.pass(90);

        assertThat(vacated).isDone();
        assertThat(box.started()).containsOnlyOnce("slowest");
    }

    @Test
    void appsThatAreAboutAsSlowAsEachOtherStopTogether() {
        slow("one", 60).visitEvery(1);
        slow("other", 100).visitEvery(1);
        handOver();
        box.pass(102);

        assertThat(vacated).isDone();
        assertThat(box.started()).containsExactly("one", "other");
    }

    @Test
    void aStoppingBoxStopsTheNeighboursOfALateSaveBeforeItsDeadline() {
        TestApp web = awake("web");
        cannotSave();
        box.apps.stopDeadline().begin();
        handOver();
        box.pass(100);
        assertThat(visit(web)).isEqualTo(SERVED);
        web.visitEvery(1);

        box.pass((double) box.apps.stopDeadline().timeLeft().toSeconds() - 12);

        assertThat(box.awake()).isEmpty();
    }

    @Test
    void itLeavesANeighbourItsOwnStopTimeout() {
        TestApp web = awake("web", "stop-timeout", "30s");
        cannotSave("stop-timeout", "30s");
        box.apps.stopDeadline().begin();
        handOver();
        box.pass(60);
        assertThat(visit(web)).isEqualTo(SERVED);
        web.stopTime = ofSeconds(110);
        web.visitEvery(1);

        box.pass((double) box.apps.stopDeadline().timeLeft().toSeconds());

        assertThat(box.awake()).isEmpty();
    }

    private void servesUntilTheSaveHasLanded(TestApp app) {
        for (int visits = 0; visits < 30; visits++) {
            assertThat(visit(app)).isEqualTo(SERVED);
        }
        assertThat(vacated).isNotDone();
        keeper.isAway = false;
        box.pass(20);
        assertThat(vacated).isDone();
        assertThat(keeper.stillOpen()).isZero();
    }

    /** As the slot's holding does. */
    private void handOver() {
        box.apps.awaitQuiet(box, true, _ -> {
            box.open = false;
            box.apps.retire(box, () -> vacated.complete(null), () -> {
                box.open = true;
                handOver();
            });
        });
    }

    private void cannotSave(String... keys) {
        awake("db", Stream.concat(Stream.of("volume", "/data"), Stream.of(keys)).toArray(String[]::new));
        keeper.isAway = true;
        keeper.loaded.getLast().write();
    }

    private TestApp slow(String name, int stopSeconds) {
        TestApp app = awake(name, "stop-timeout", "120s");
        app.stopTime = ofSeconds(stopSeconds);
        return app;
    }

    private TestApp awake(String name, String... keys) {
        TestApp app = box.app(name);
        app.definition = definition(1, keys);
        assertThat(visit(app)).isEqualTo(SERVED);
        return app;
    }

    private String visit(TestApp app) {
        CompletableFuture<String> answer = app.get("/", ofMillis(10));
        box.pass(2);
        return answer.getNow("no answer");
    }
}
