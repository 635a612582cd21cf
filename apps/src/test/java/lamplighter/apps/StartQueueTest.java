package lamplighter.apps;

import static lamplighter.apps.TestBox.definition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import lamplighter.apps.TestBox.TestApp;
import lamplighter.protocol.agent.slots.Want;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one core does with many starts. */
class StartQueueTest {
    private final TestBox box = new TestBox();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aStormOfCostlyStartsEndsWithNoneKilled(boolean measured) {
        box.measures = measured;
        List<TestApp> storm = apps(20);
        storm.forEach(app -> app.startCpu = 5);
        storm.forEach(app -> app.visitEvery(2));

        box.pass(110);

        assertThat(box.runs).hasSize(20);
        assertThat(storm).allSatisfy(app -> {
            assertThat(app.answers).last().isEqualTo("200 from version 0");
            assertThat(app.complaints).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void startsThatSleepAndThenAllWantTheCoreAreNotChargedForWaiting(boolean measured) {
        box.measures = measured;
        List<TestApp> storm = apps(6);
        storm.forEach(app -> app.startSleep = 3);
        storm.forEach(app -> box.apps.wake(app, Want.VISITOR, 1));
        box.pass(2);
        assertThat(box.runs).as("an idle core lets more in").hasSize(6);

        storm.forEach(app -> app.startCpu = 20);
        box.pass(125);

        assertThat(box.runs).hasSize(6);
        assertThat(storm).allSatisfy(app -> assertThat(app.versionsServed).hasSize(1));
    }

    @Test
    void aStartThatThrowsEndsNoOther() {
        box.app("odd").startThrows = true;
        box.app("odd").visit();
        assertThatThrownBy(() -> box.pass(0.5)).hasMessage("a bug");

        box.app("shop").visit();
        box.pass(0.9);

        assertThat(box.app("shop").answers).containsExactly("200 from version 0");
    }

    @Test
    void theWantedAppsOfAHungRegistryDelayNoOthersStart() {
        visitAppsOfAHungRegistry();

        box.app("shop").definition = definition(1, "image", "well.example/shop");
        box.app("shop").visit();
        box.pass(2);

        assertThat(box.app("shop").answers).containsExactly("200 from version 1");
        assertThat(box.started()).containsExactly("shop");
        assertThat(box.fetched).hasSizeLessThan(20);
    }

    @Test
    void norThatOfItsOwnAppWhoseImageIsAtHand() {
        TestApp shop = appWithItsImageOnDisk();
        shop.visit();
        box.pass(30);
        shop.run().stop();

        wakesBehindHungFetches(shop);
    }

    @Test
    void norIfAnEarlierAgentFetchedThatImage() {
        wakesBehindHungFetches(appWithItsImageOnDisk());
    }

    @Test
    void deploysFromAHungRegistryDelayNoOthersDeployOrPreparation() {
        apps(16).forEach(app -> box.apps.deploy(app, definition(1, "image", "hung.example/site"), _ -> {}));
        box.pass(5);
        assertThat(box.fetched).hasSize(8);

        box.apps.deploy(box.app("shop"), definition(1, "image", "well.example/shop"), _ -> {});
        box.apps.prepare(
                TestBox.notice(box.app("heir").app(), definition(1, "image", "well.example/heir"), 0), _ -> {});
        box.pass(5);

        assertThat(box.app("shop").versionsServed).containsExactly(1L);
        assertThat(box.fetched).hasSize(10).contains("heir");
    }

    @Test
    void theMostWantedGoFirstAndOneAtATime() {
        List.of("first", "quiet", "busy", "visited").forEach(name -> box.app(name).startCpu = 1);
        box.app("first").visit();
        box.pass(0.3);
        box.apps.wake(box.app("quiet"), Want.VISITOR, 2);
        box.apps.wake(box.app("busy"), Want.VISITOR, 600);
        box.app("visited").visit();

        box.pass(0.5);
        assertThat(box.started()).containsExactly("first");
        box.pass(4);
        assertThat(box.started()).containsExactly("first", "busy", "visited", "quiet");
    }

    @Test
    void aStartThatSpinsForEverIsKilledAndHoldsUpNoNeighbourMeanwhile() {
        box.app("spinner").startCpu = 1000;
        box.app("spinner").visit();
        box.pass(1);
        box.app("shop").startCpu = 0.5;
        box.app("shop").visit();

        box.pass(6);
        assertThat(box.app("shop").answers).containsExactly("200 from version 0");
        box.pass(25);
        assertThat(box.app("spinner").answers).containsExactly("app-failed");
    }

    @Test
    void preparationsGoBusiestFirstAndLeaveTheCoreToStarts() {
        List.of("a", "b").forEach(name -> {
            box.app(name).startCpu = 1;
            box.app(name).visit();
        });
        box.pass(0.5);
        for (TestApp app : apps(3)) {
            box.apps.prepare(
                    TestBox.notice(app.app(), definition(1, "image", "x"), Integer.parseInt(app.name)), _ -> {});
        }

        box.pass(0.4);
        assertThat(box.fetched).isEmpty();
        box.pass(5);
        assertThat(box.fetched).containsExactly("2", "1", "0");
    }

    @Test
    void aFullDiskTurnsAwayOnlyAppsThatMustBeFetched() {
        box.diskBytes = 1 << 20;
        box.app("cold").definition = definition(1, "image", "absent");
        box.app("cold").visit();
        box.app("plain").visit();

        box.pass(10);

        assertThat(box.started()).containsExactly("plain");
        assertThat(box.app("cold").complaints).contains("no room");
        assertThat(box.troubles()).containsExactly("its box has no disk left for its image");
    }

    @Test
    void aStartRunsTheImageThatWasFetchedForItOrFailsWithItsFetch() {
        for (String image : List.of("absent", "missing")) {
            box.app(image).definition = definition(1, "image", image);
            box.app(image).visit();
        }

        box.pass(3);

        assertThat(box.started()).containsExactly("absent");
        assertThat(box.app("absent").run().tenure.definition().digest()).isEqualTo("stored");
        assertThat(box.app("missing").answers).containsExactly("app-failed");
        assertThat(box.troubles()).containsExactly("it does not start: missing");
    }

    @Test
    void aDeployDoesNotWaitForTheImageOfTheVersionBefore() {
        TestApp shop = box.app("shop");
        shop.definition = definition(1, "image", "hung.example/shop");
        shop.visit();
        box.pass(1);

        box.apps.deploy(shop, definition(2, "image", "well.example/shop"), _ -> {});
        box.pass(5);

        assertThat(shop.answers).containsExactly("200 from version 2");
    }

    @Test
    void aWakeInALapseIsKeptUntilTheLeaseRunsAgain() {
        box.apps.freeze();
        box.apps.wake(box.app("shop"), Want.VISITOR, 1);
        box.pass(5);
        assertThat(box.runs).isEmpty();

        box.apps.thaw();
        box.pass(1);
        assertThat(box.awake()).containsExactly("shop");
    }

    @Test
    void aDeployOfAnImageOnDiskWaitsForNoOtherDeploysFetch() {
        TestApp shop = appWithItsImageOnDisk();
        for (TestApp app : apps(60)) {
            box.apps.deploy(app, definition(1, "image", "hung.example/" + app.name), _ -> {});
        }
        box.pass(20);

        box.apps.deploy(shop, definition(2, "image", "hung.example/shop"), _ -> {});
        box.pass(5);

        assertThat(shop.versionsServed).containsExactly(2L);
    }

    private TestApp appWithItsImageOnDisk() {
        box.imagesOnDisk.add("hung.example/shop");
        box.app("shop").definition = definition(1, "image", "hung.example/shop");
        return box.app("shop");
    }

    private void wakesBehindHungFetches(TestApp sleeper) {
        visitAppsOfAHungRegistry();
        sleeper.answers.clear();

        sleeper.visit();
        box.pass(2);

        assertThat(sleeper.answers).containsExactly("200 from version 1");
    }

    private void visitAppsOfAHungRegistry() {
        for (TestApp app : apps(60)) {
            app.definition = definition(1, "image", "hung.example/" + app.name);
            app.visitEvery(2);
        }
        box.pass(20);
    }

    private List<TestApp> apps(int count) {
        return IntStream.range(0, count).mapToObj(i -> box.app("" + i)).toList();
    }
}
