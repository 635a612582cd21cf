package lamplighter.apps;

import static java.time.Duration.ofMinutes;
import static lamplighter.apps.TestBox.definition;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lamplighter.apps.TestBox.TestApp;
import lamplighter.protocol.state.app.Resources;
import lamplighter.protocol.state.beat.Cost;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Who gives way on a box of 1,000 MiB, which leaves 50 of them free. */
class RoomTest {
    private final TestBox box = new TestBox();

    @BeforeEach
    void shrink() {
        box.mebibytes = 1000;
    }

    @Test
    void aCrawlerPutsIdleAppsToSleepAndNeverTheBusyOne() {
        app("busy", 200).visitEvery(0.1);
        for (int i = 0; i < 30; i++) {
            box.pass(1.5);
            TestApp crawled = app("crawled" + i, 100);
            crawled.startSleep = 1;
            for (int part = 0; part < 10; part++) {
                crawled.visit();
            }
        }
        box.pass(2);

        assertThat(box.mostUsed).isLessThanOrEqualTo(1000);
        assertThat(box.runs)
                .hasSize(31)
                .allSatisfy(run -> assertThat(run.app.answers).containsOnly("200 from version 0"));
        assertThat(box.awake()).contains("busy", "crawled29").doesNotContain("crawled0");
    }

    @Test
    void memoryIsReservedForStartsThatHaveYetToTakeIt() {
        for (String name : List.of("a", "b", "c", "d")) {
            TestApp app = app(name, 300);
            app.startSleep = 5;
            app.definition = definition(1, "memory", "300MiB");
            app.visit();
        }

        box.pass(4);

        assertThat(box.started()).containsExactly("a", "b", "c");
        assertThat(box.apps.usage().total().mebibytes())
                .as("what all that are wanted would take")
                .isEqualTo(1200);
    }

    @Test
    void butNotForThoseWhoseImagesHaveYetToCome() {
        for (String name : List.of("a", "b", "c")) {
            TestApp app = app(name, 300);
            app.definition = definition(1, "memory", "300MiB", "image", "hung.example/" + name);
            app.visitEvery(2);
        }
        box.pass(5);

        TestApp shop = app("shop", 300);
        shop.definition = definition(1, "memory", "300MiB", "image", "well.example/shop");
        shop.visit();
        box.pass(10);

        assertThat(shop.answers).containsExactly("200 from version 1");
    }

    @Test
    void aStartKeepsItsReservationThoughANeighbourOutgrowsItsGuess() {
        List.of("a", "b", "c", "d", "e").forEach(name -> app(name, 100).visit());
        box.pass(40);
        TestApp declared = app("declared", 300);
        declared.startSleep = 8;
        declared.definition = definition(1, "memory", "300MiB");
        declared.visit();
        box.pass(1);

        app("unknown", 400).visit();
        box.pass(10);

        assertThat(box.mostUsed).isLessThanOrEqualTo(1000);
        assertThat(box.awake()).contains("declared", "unknown").hasSize(4);
    }

    @Test
    void whenAnAppGrowsTheLeastUsedSleepsFirst() {
        app("rare", 200).visit();
        app("steady", 200).visitEvery(0.5);
        app("growing", 200).visitEvery(0.5);
        box.pass(40);

        box.app("growing").size = 560;
        box.pass(1);

        assertThat(box.awake()).containsExactly("steady", "growing");
    }

    @Test
    void whenNotEverythingFitsTheLeastUsedTakeTurnsAndLittleIsSpentOnThat() {
        var gaps = Map.of("a", 8.0, "b", 6.0, "c", 0.2, "d", 0.5, "e", 7.0);
        for (String name : List.of("a", "b", "e", "c", "d")) {
            app(name, 300).startCpu = 1;
            box.apps.expect(box.app(name).app(), (int) (60 / gaps.get(name)), new Cost(300, 0, 0, 1));
            box.app(name).visitEvery(gaps.get(name));
            box.pass(30);
        }
        int starts = box.runs.size();

        box.pass(600);

        assertThat(box.runs.size() - starts).as("seconds of CPU for starts").isLessThan(45);
        assertThat(box.mostUsed).isLessThanOrEqualTo(1000);
        assertThat(box.started()).containsOnlyOnce("c", "d");
        assertThat(box.app("c").answers).containsOnly("200 from version 0");
        assertThat(box.app("a").complaints).containsOnly("no room");
    }

    @Test
    void oneLargeAppGivesWayToManySmallOnesThatTogetherAreUsedFarMore() {
        app("large", 900).definition = definition(1, "memory", "900MiB");
        box.app("large").startCpu = 5;
        box.app("large").visitEvery(0.5);
        box.pass(60);

        List<TestApp> small =
                Stream.of("a", "b", "c", "d").map(name -> app(name, 100)).toList();
        small.forEach(app -> app.visitEvery(0.6));
        box.pass(300);

        assertThat(box.awake()).containsExactlyInAnyOrder("a", "b", "c", "d");
        assertThat(box.runs).hasSize(5);
    }

    @Test
    void anAppThatWasOutbidDoesNotWinItsRoomBackByBeingRetried() {
        app("quiet", 600).visitEvery(5);
        box.pass(60);
        app("busy", 600).definition = definition(1, "memory", "600MiB");
        box.app("busy").visitEvery(0.5);
        box.pass(60);

        box.app("quiet").visitEvery(0.1);
        box.pass(300);

        assertThat(box.started()).containsExactly("quiet", "busy");
    }

    @Test
    void anAppThatLeakedUntilItHadToGiveWayGetsAFreshStart() {
        app("busy", 300).visitEvery(0.1);
        app("leaky", 50).visitEvery(5);
        box.pass(61);
        box.app("leaky").size = 660;
        box.pass(2);
        box.app("leaky").size = 690;
        box.pass(1);
        assertThat(box.awake()).containsExactly("busy");

        box.app("leaky").size = 50;
        box.pass(20);

        assertThat(box.app("leaky").answers).containsOnly("200 from version 0");
        assertThat(box.awake()).containsExactly("busy", "leaky");
    }

    @Test
    void anAppThatIsLargerThanItsBoxIsToldSo() {
        box.app("huge").definition = definition(1, "memory", "2GiB");
        box.app("huge").visit();

        box.pass(10);

        assertThat(box.troubles()).containsExactly("it needs 2048 MiB, and its box has 1000 in all");
    }

    @Test
    void nobodyGivesWayToAnAppThatStillWouldNotFit() {
        app("idle", 100).visit();
        app("busy", 500).visitEvery(0.1);
        box.pass(40);

        app("huge", 800).definition = definition(1, "memory", "800MiB");
        box.app("huge").visit();
        box.pass(10);

        assertThat(box.awake()).containsExactly("idle", "busy");
        assertThat(box.app("huge").answers).containsExactly("overloaded");
    }

    @Test
    void oneHugeAppDoesNotMakeStrangersLookHuge() {
        app("huge", 600).visit();
        box.pass(40);

        app("small", 10).visit();
        box.pass(2);

        assertThat(box.awake()).containsExactly("huge", "small");
    }

    @Test
    void anAppAtWorkDoesNotGiveWay() {
        app("worker", 450).visit();
        box.pass(2);
        app("idle", 450).visit();
        box.pass(2);
        box.app("worker").run().tenure.keepAwake(ofMinutes(10));
        box.pass(40);

        box.apps.expect(box.app("new").app(), 0, new Cost(450, 0, 0, 1));
        app("new", 450).visit();
        box.pass(2);

        assertThat(box.awake()).containsExactly("worker", "new");
    }

    @Test
    void costsAreMeasuredOrElseRemembered() {
        app("shop", 120).startSleep = 3;
        box.app("shop").definition = definition(1, "memory", "512MiB");
        box.apps.expect(box.app("shop").app(), 5, new Cost(90, 40, 0, 1));
        box.app("shop").visit();

        box.pass(2);
        assertThat(box.apps.usage().total().resources()).isEqualTo(new Resources(90, 40));
        assertThat(box.apps.usage().starting()).isOne();
        box.pass(5);
        assertThat(box.apps.usage().total().resources()).isEqualTo(new Resources(120, 0));
        assertThat(box.apps.usage().limits().mebibytes()).isEqualTo(950);
    }

    private TestApp app(String name, long mebibytes) {
        box.app(name).size = mebibytes;
        return box.app(name);
    }
}
