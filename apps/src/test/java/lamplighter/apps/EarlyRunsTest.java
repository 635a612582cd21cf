package lamplighter.apps;

import static lamplighter.apps.TestBox.definition;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lamplighter.apps.TestBox.TestApp;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.agent.slots.Want;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.binding.Binding;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A box of 1,000 MiB is told of a silent box's apps. Preparing each takes 2 s. */
class EarlyRunsTest {
    private final TestBox box = new TestBox();
    private final TestApp shop = box.app("shop");

    @BeforeEach
    void runContainers() {
        box.mebibytes = 1000;
        box.startsEarly = true;
        shop.definition = definition(1);
        shop.startSleep = 3;
    }

    @Test
    void aReadyRunAnswersAsSoonAsItIsAdopted() {
        shop.definition = definition(1, "ready-path", "/ready");
        notice(shop);
        box.pass(6);
        assertThat(shop.run().isSealed()).isTrue();
        assertThat(box.apps.areAtRest()).isFalse();
        assertThat(box.apps.load()).isEmpty();

        claim(shop);
        shop.visit();
        box.pass(0.015); // The request takes 10 ms, and another check would take as long.

        assertThat(shop.answers).containsExactly("200 from version 1");
        assertThat(box.started()).containsExactly("shop");
        assertThat(box.apps.areAtRest()).isTrue();
    }

    @Test
    void itsTimeLimitBeginsWithItsAdoption() {
        shop.startSleep = 55;
        notice(shop);
        box.pass(35);
        claim(shop);
        box.pass(25);
        shop.visit();
        box.pass(1);

        assertThat(shop.answers).containsExactly("200 from version 1");
        assertThat(box.started()).containsExactly("shop");
    }

    @Test
    void itStaysSealedForAsLongAsItsStateIsHeldBack() {
        shop.reads = reply -> reply.accept(new AppTenure.State.HeldBack("it is a suspect"));
        notice(shop);
        box.pass(6);
        claim(shop);
        box.pass(1);

        assertThat(shop.run().isSealed()).isTrue();
        assertThat(box.awake()).isEmpty();
    }

    @Test
    void anotherVersionStartsAfresh() {
        notice(shop);
        box.pass(6);
        shop.definition = definition(2);

        assertStartsAfresh("200 from version 2");
    }

    @Test
    void soDoesAnotherGeneration() {
        box.apps.prepare(noticeOf(shop, 7, false, false, false), _ -> {});
        box.pass(6);

        assertStartsAfresh("200 from version 1");
    }

    @Test
    void anAppThatGivesUpIsTriedOnceMoreAndIsNotBlamed() {
        notice(shop);
        for (int tries = 0; tries < 3; tries++) {
            box.pass(3);
            shop.run().exit(AppRun.Exit.OTHER);
        }
        assertThat(box.started()).hasSize(2);

        assertStartsAfresh("200 from version 1");
    }

    @Test
    void norIsOneThatFailsJustAfterItsAdoption() {
        shop.fallback = definition(0);
        notice(shop);
        box.pass(3);
        claim(shop);
        box.pass(0.1);
        shop.run().exit(AppRun.Exit.OTHER);
        box.pass(0.1);

        assertThat(box.started()).hasSize(2);
        assertThat(shop.versionsFailed).isEmpty();
        assertThat(shop.complaints).isEmpty();
        assertThat(box.troubles()).isEmpty();
    }

    @Test
    void aFalseAlarmEndsIt() {
        notice(shop);
        box.pass(6);
        box.apps.endNotices(box.slot(), false);
        box.pass(10);

        assertThat(box.started()).containsExactly("shop");
        assertThat(box.awake()).isEmpty();
        assertThat(box.apps.areAtRest()).isTrue();
    }

    @Test
    void someAppsNeverStartEarly() {
        TestApp job = box.app("job");
        job.definition = definition(1, "schedule", "* * * * *");
        TestApp off = box.app("off");
        off.definition = definition(1, "early-start", "off");
        List.of(job, off).forEach(this::notice);
        box.apps.prepare(noticeOf(box.app("moving"), 1, true, false, false), _ -> {});
        box.apps.prepare(noticeOf(box.app("riding"), 1, false, true, false), _ -> {});
        box.apps.prepare(noticeOf(box.app("suspect"), 1, false, false, true), _ -> {});
        notice(shop);
        box.pass(20);

        assertThat(box.started()).containsExactly("shop");
    }

    @Test
    void theBusiestStartsEarlyThoughQuietOnesWereReadyFirst() {
        for (String name : List.of("a", "b")) {
            TestApp quiet = box.app(name);
            quiet.definition = definition(1);
            quiet.startCpu = 10;
            box.apps.prepare(noticeOf(quiet, 2), _ -> {});
        }
        box.pass(0.2);
        box.apps.prepare(noticeOf(shop, 20_000), _ -> {});
        box.pass(2.5);

        assertThat(box.started()).containsExactly("a", "b", "shop");
    }

    @Test
    void noNeighbourGivesWayToItThoughIdle() {
        sized("idle", 600).visit();
        box.pass(5);
        notice(sized("shop", 600));
        box.pass(10);

        assertThat(box.started()).containsExactly("idle");
        assertThat(box.awake()).containsExactly("idle");
    }

    @Test
    void itGivesWayToAnAppOfTheBoxBeforeAnyNeighbourDoes() {
        sized("idle", 400).visit();
        notice(sized("shop", 400));
        box.pass(3); // It has yet to take its memory.
        TestApp own = sized("own", 400);
        own.visit();
        box.pass(10);

        assertThat(own.answers).containsExactly("200 from version 1");
        assertThat(box.started()).containsExactly("idle", "shop", "own");
        assertThat(box.awake()).containsExactly("idle", "own");
        assertThat(box.mostUsed).isLessThanOrEqualTo(1000);
    }

    @Test
    void itKeepsTheVolumeThatWasLoadedForIt() {
        TestKeeper keeper = noticeWithVolume();
        assertThat(keeper.requests).containsExactly("read");

        claim(shop);
        shop.visit();
        box.pass(1);

        assertThat(shop.answers).containsExactly("200 from version 1");
        assertThat(box.runs).hasSize(1);
        assertThat(keeper.loaded).hasSize(1);
    }

    @Test
    void butNotOneThatWasLoadedForAMoveWhileItsOwnerWroteOn() {
        TestKeeper keeper = box.keepVolumes();
        keeper.marks.put("shop-1", 5L);
        shop.volume = new AppVolume("shop-1", null, 5);
        shop.definition = definition(1, "volume", "/data");
        box.apps.prepare(noticeOf(shop, 1, true, false, false), _ -> {});
        box.pass(3);

        notice(shop);
        box.pass(1);

        assertThat(box.started()).containsExactly("shop");
        assertThat(keeper.requests).containsExactly("read", "read");
        assertThat(keeper.stillOpen()).isOne();
    }

    @Test
    void whatALostRunWroteIsNeverOpened() {
        TestKeeper keeper = noticeWithVolume();
        keeper.loaded.getFirst().write();
        shop.definition = definition(2, "volume", "/data");

        assertStartsAfresh("200 from version 2");
        assertThat(keeper.loaded).hasSize(2);
        assertThat(keeper.loaded.getFirst().saved()).isNegative();
    }

    @Test
    void norIsItSavedIfTheRunIsLostWhileItsVolumeIsBeingOpened() {
        TestKeeper keeper = noticeWithVolume();
        keeper.isAway = true;
        box.apps.claimed(
                box.slot(), noticeOf(shop, 1, false, false, false).binding().sequence() + 1);
        claim(shop);
        shop.visit();
        box.pass(1);
        assertThat(keeper.requests).containsExactly("read", "open");

        keeper.loaded.getFirst().write();
        shop.run().exit(AppRun.Exit.INTERRUPTED);
        keeper.isAway = false;
        box.pass(5);

        assertThat(keeper.loaded.getFirst().saved()).isNegative();
        assertThat(shop.answers).containsExactly("200 from version 1");
        assertThat(shop.complaints).isEmpty();
    }

    @Test
    void norIfItIsFoundToHaveGivenUpAsItIsLetOut() {
        TestKeeper keeper = noticeWithVolume();
        keeper.loaded.getFirst().write();
        shop.run().hasGivenUp = true;

        claim(shop);
        shop.visit();
        box.pass(5);

        assertThat(keeper.loaded.getFirst().saved()).isNegative();
        assertThat(shop.answers).containsExactly("200 from version 1");
        assertThat(shop.complaints).isEmpty();
    }

    @Test
    void aVersionThatOwesASnapshotDoesNotStartEarly() {
        shop.fallback = definition(0, "volume", "/data");

        noticeWithVolume();

        assertThat(box.runs).isEmpty();
    }

    @Test
    void aSnapshotThatProvesToBeOwedHasNothingOfAnEarlyRun() {
        TestKeeper keeper = noticeWithVolume();
        keeper.loaded.getFirst().write();
        shop.fallback = definition(0, "volume", "/data");

        assertStartsAfresh("200 from version 1");
        assertThat(keeper.loaded.getFirst().saved()).isNegative();
        assertThat(keeper.requests).last().asString().startsWith("deploy-1-");
    }

    private TestKeeper noticeWithVolume() {
        TestKeeper keeper = box.keepVolumes();
        keeper.marks.put("shop-1", 5L);
        shop.volume = new AppVolume("shop-1", null, 5);
        shop.definition = definition(1, "volume", "/data");
        notice(shop);
        box.pass(6);
        return keeper;
    }

    private void assertStartsAfresh(String answer) {
        List<TestBox.Run> early = List.copyOf(box.runs);
        claim(shop);
        shop.visit();
        box.pass(4);

        assertThat(early).isNotEmpty().allMatch(TestBox.Run::isSealed);
        assertThat(box.runs).hasSize(early.size() + 1);
        assertThat(shop.answers).containsExactly(answer);
        assertThat(shop.complaints).isEmpty();
    }

    private TestApp sized(String name, long mebibytes) {
        TestApp app = box.app(name);
        app.size = mebibytes;
        app.definition = definition(1, "memory", mebibytes + "MiB");
        return app;
    }

    private void notice(TestApp app) {
        box.apps.prepare(noticeOf(app, 1, false, false, false), _ -> {});
    }

    private Notice noticeOf(TestApp app, long generation, boolean planned, boolean mayRide, boolean isRisky) {
        return noticeOf(app, 60, generation, planned, mayRide, isRisky);
    }

    private Notice noticeOf(TestApp app, int perMinute) {
        return noticeOf(app, perMinute, 1, false, false, false);
    }

    private Notice noticeOf(
            TestApp app, int perMinute, long generation, boolean planned, boolean mayRide, boolean isRisky) {
        Notice usual = TestBox.notice(
                app.app(), new AppTenure.State.Known(null, app.definition, app.fallback, app.volume), perMinute);
        return new Notice(
                app.app(),
                usual.from(),
                planned,
                usual.load(),
                usual.state(),
                Binding.blank(box.slot(), "", usual.binding().since()),
                generation,
                mayRide,
                isRisky);
    }

    private void claim(TestApp app) {
        box.apps.wake(app, Want.FAILOVER, 60);
        box.apps.endNotices(box.slot(), true);
    }
}
