package lamplighter.apps;

import static lamplighter.apps.TestBox.definition;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import lamplighter.apps.TestBox.TestApp;
import lamplighter.protocol.agent.slots.ImageLookup;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.agent.slots.Want;
import lamplighter.protocol.state.app.AppImage;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.beat.Cost;
import org.junit.jupiter.api.Test;

/** What one core does with the apps of a dead box. */
class OrphanStartsTest {
    private final TestBox box = new TestBox();

    @Test
    void anOrphanWaitsForNoOtherStart() {
        IntStream.range(0, 10).mapToObj(i -> box.app("" + i)).forEach(app -> {
            app.startCpu = 1;
            app.visitEvery(0.1);
        });
        box.pass(0.5);

        TestApp shop = orphan("shop", 1, 1);
        box.pass(0.1);

        assertThat(box.started()).containsExactly("0", "shop");
        assertThat(shop.run().tenure.urgency()).isEqualTo(Urgency.ORPHAN);
        assertThat(box.app("0").run().tenure.urgency()).isEqualTo(Urgency.WANTED);
    }

    @Test
    void norDoOrphansKeepASleepingNeighbourFromBeginning() {
        IntStream.range(0, 10).forEach(i -> orphan("" + i, 600, 2));
        box.pass(0.5);

        box.app("shop").visit();
        box.pass(0.2);

        assertThat(box.app("shop").answers).containsExactly("200 from version 0");
        assertThat(box.runs).hasSize(3);
    }

    @Test
    void orphansGoByTheTrafficThatTheirCpuBringsBack() {
        orphan("a", 600, 1);
        orphan("b", 600, 1);
        box.pass(0.1);
        orphan("busy but costly", 100, 3);
        orphan("quiet", 1, 0.2);
        orphan("busy", 60, 0.2);

        box.pass(10);

        assertThat(box.started()).containsExactly("a", "b", "busy", "busy but costly", "quiet");
    }

    @Test
    void theBusiestWaitsForNoQuietOnesThatCameBeforeIt() {
        orphan("a", 2, 3);
        orphan("b", 2, 3);
        box.pass(0.2);

        orphan("shop", 20_000, 3);
        box.pass(0.1);

        assertThat(box.started()).containsExactly("a", "b", "shop");
    }

    @Test
    void andTheyBeginBesideItOnlyOnceItPauses() {
        orphan("shop", 20_000, 2).startSleep = 5;
        box.pass(0.2);
        orphan("a", 2, 3);

        box.pass(1.5);
        assertThat(box.started()).containsExactly("shop");
        box.pass(1);
        assertThat(box.started()).containsExactly("shop", "a");
    }

    @Test
    void orOnceBusyNeighboursLeaveItOnlyItsWeight() {
        TestApp shop = orphan("shop", 20_000, 20);
        box.pass(0.2);
        orphan("a", 2, 3);

        for (int tenth = 0; tenth < 20; tenth++) {
            shop.run().cpu -= 0.08;
            shop.run().waited += 0.08;
            box.pass(0.1);
        }

        assertThat(box.started()).containsExactly("shop", "a");
    }

    @Test
    void anOrphansImageIsFetchedWhileItWaitsForACore() {
        orphan("a", 600, 5);
        orphan("b", 600, 5);
        box.pass(0.1);

        box.app("shop").definition = definition(1, "image", "absent");
        orphan("shop", 1, 1);
        box.pass(1);

        assertThat(box.started()).containsExactly("a", "b");
        assertThat(box.fetched).containsExactly("image of shop");
    }

    @Test
    void theBoxSaysThatItHasOrphansFromTheirWakeUntilEachHasStartedOrFailed() {
        box.app("broken").definition = definition(1, "image", "broken");
        orphan("broken", 1, 100);
        orphan("shop", 1, 5);
        for (int tenth = 0; tenth < 50; tenth++) {
            assertThat(box.apps.hasOrphansToStart()).isTrue();
            box.pass(0.1);
        }

        box.pass(3);
        assertThat(box.apps.hasOrphansToStart()).isFalse();
    }

    @Test
    void butNotBeyondTheDeadline() {
        box.app("shop").definition = definition(1, "image", "hung.example/shop");
        orphan("shop", 1, 1);

        box.pass(59);
        assertThat(box.apps.hasOrphansToStart()).isTrue();
        box.pass(2);
        assertThat(box.apps.hasOrphansToStart()).isFalse();
    }

    @Test
    void noStandingFetchBeginsWhileAnOrphanStarts() {
        orphan("shop", 1, 3);
        box.pass(0.1);

        box.apps.keepImages(List.of(new AppImage(box.app("blog").app(), "absent", "0".repeat(64), 1, false)));
        box.pass(2.5);
        assertThat(box.fetched).isEmpty();
        box.pass(2);
        assertThat(box.fetched).containsExactly("image of blog");
    }

    @Test
    void norDoesOneForAPlannedMove() {
        orphan("shop", 1, 3);
        box.pass(0.1);

        Notice of = TestBox.notice(box.app("blog").app(), definition(1, "image", "absent"), 1);
        box.apps.prepare(
                new Notice(of.app(), of.from(), true, of.load(), of.state(), of.binding(), 1, false, false), _ -> {});
        box.pass(2.5);
        assertThat(box.fetched).isEmpty();
        box.pass(3);
        assertThat(box.fetched).containsExactly("blog");
    }

    @Test
    void aStandingHeirAsksEachRepositoryOfOneBuild() {
        box.apps.keepImages(List.of(
                new AppImage(box.app("shop").app(), "sites/{app}", "0".repeat(64), 2, false),
                new AppImage(box.app("blog").app(), "sites/{app}", "0".repeat(64), 1, false)));
        box.pass(5);

        assertThat(box.fetched).containsExactly("image of shop", "image of blog");
    }

    @Test
    void aStandingHeirHasItsKeeperStartedOnceItMayInheritAVolume() {
        TestKeeper keeper = box.keepVolumes();
        for (boolean hasVolume : List.of(false, true)) {
            box.apps.keepImages(List.of(new AppImage(box.app("blog").app(), "blog", "0".repeat(64), 1, hasVolume)));
            box.pass(1);

            assertThat(keeper.isExpected).isEqualTo(hasVolume);
        }
    }

    @Test
    void anOrphansImageWaitsForNoPlannedMoves() {
        var begun = new ArrayList<Urgency>();
        var images = new Preparer.Fetch() {
            @Override
            public void fetch(
                    AppRef app,
                    Definition version,
                    Urgency urgency,
                    Consumer<ImageLookup.Found> resolved,
                    Consumer<Optional<String>> ended) {
                begun.add(urgency);
            }

            @Override
            public void look(AppRef app, Definition version, Consumer<Boolean> isAtHand) {
                isAtHand.accept(false);
            }
        };
        var preparer = new Preparer(null, images, Duration.ZERO, box.clock, new AppEvents() {});
        preparer.takeTurnsWith(box.starts);
        for (int i = 0; i <= 20; i++) {
            Notice of = TestBox.notice(box.app("" + i).app(), definition(1, "image", "one.example/" + i), 1);
            boolean planned = i < 20;
            preparer.prepare(
                    new Notice(of.app(), of.from(), planned, of.load(), of.state(), of.binding(), 1, false, false),
                    _ -> {});
        }

        assertThat(begun).hasSizeLessThan(20).endsWith(Urgency.ORPHAN);
    }

    private TestApp orphan(String name, int perMinute, double startCpu) {
        TestApp app = box.app(name);
        app.startCpu = startCpu;
        box.apps.expect(app.app(), perMinute, new Cost(10, 0, 0, 1, Math.round(1000 * startCpu)));
        box.apps.wake(app, Want.FAILOVER, perMinute);
        return app;
    }
}
