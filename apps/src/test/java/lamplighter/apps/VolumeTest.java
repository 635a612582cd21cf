package lamplighter.apps;

import static java.time.Duration.ofMillis;
import static lamplighter.apps.TestBox.definition;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.apps.AppRun.Exit;
import lamplighter.apps.TestBox.TestApp;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.DeployFailure;
import lamplighter.protocol.agent.slots.NextRun;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.JobResult;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.protocol.state.beat.VolumeUse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one box does with its apps' volumes. */
class VolumeTest {
    private static final String SERVED = "200 from version 1";
    private static final double UNTIL_ASLEEP = 400;

    private final TestBox box = new TestBox();
    private final TestKeeper keeper = box.keepVolumes();
    private final TestApp shop = withVolume("shop");

    @Test
    void itsFirstMarkIsStoredBeforeItRuns() {
        shop.storesVolume = false;
        shop.volume = new AppVolume("shop-1", null, 0);
        shop.visit();
        box.pass(5);
        assertThat(keeper.requests).containsExactly("read", "open");
        assertThat(box.runs).isEmpty();

        shop.storesVolume = true;
        box.pass(1);
        assertThat(shop.volume.mark()).isEqualTo(1);
        assertThat(shop.answers).containsExactly(SERVED);
    }

    @Test
    void aCleanReplyAndAWakeCostNoRequest() {
        wake(shop);
        shop.visit();
        box.pass(UNTIL_ASLEEP);
        assertThat(box.awake()).isEmpty();
        wake(shop);

        assertThat(shop.answers).containsExactly(SERVED, SERVED, SERVED);
        assertThat(keeper.requests).containsExactly("read", "open");
    }

    @Test
    void repliesWaitForEarlierWritesAndShareASave() {
        wake(shop);
        keeper.isAway = true;
        files().write();
        List<CompletableFuture<String>> replies = List.of(get(), get(), get());
        box.pass(15);
        assertThat(replies).noneMatch(CompletableFuture::isDone);
        assertThat(box.troubles()).singleElement().asString().contains("its volume has not been saved");

        keeper.isAway = false;
        box.pass(0.1);
        assertThat(replies).allMatch(reply -> SERVED.equals(reply.getNow(null)));
        assertThat(keeper.requests).containsOnlyOnce("save");
    }

    @Test
    void aReplyWaitsForNoLaterWrite() {
        wake(shop);
        files().write();
        CompletableFuture<String> reply = get();
        for (int i = 0; i < 7; i++) {
            box.pass(0.01);
            files().write();
        }

        assertThat(reply).isCompletedWithValue(SERVED);
    }

    @Test
    void aWriteJustAfterAReplyIsSavedAtOnce() {
        wake(shop);
        var _ = get().thenRun(files()::write);
        box.pass(0.1);

        assertThat(files().saved()).isOne();
    }

    @Test
    void aReplyThatIsHeldForTwentySecondsFails() {
        wake(shop);
        keeper.isAway = true;
        files().write();
        CompletableFuture<String> reply = get();
        box.pass(19.9);
        assertThat(reply).isNotDone();
        box.pass(0.2);

        assertThat(reply).isCompletedWithValue("unsaved");
    }

    @Test
    void theLeaseIsCheckedAfterTheWait() {
        wake(shop);
        files().write();
        CompletableFuture<String> reply = get();
        box.pass(0.03);
        box.mayReply = false;
        box.pass(5);

        assertThat(keeper.requests).contains("save");
        assertThat(reply).isNotDone();
    }

    @Test
    void commitsWaitTooAndKeepTheirOrder() {
        wake(shop);
        keeper.isAway = true;
        files().write();
        shop.run().tenure.commit(new byte[] {1}, _ -> {});
        shop.run().tenure.commit(new byte[] {2}, _ -> {});
        box.pass(10);
        assertThat(shop.commits).isEmpty();

        keeper.isAway = false;
        box.pass(1);
        assertThat(shop.commits).containsExactly(new byte[] {1}, new byte[] {2});
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void theNextRunReadsItsStateOnlyAfterTheCommitsOfTheLast(int look) {
        wake(shop);
        keeper.isAway = true;
        files().write();
        shop.run().tenure.commit(new byte[] {1}, _ -> {});
        var commitsBeforeRead = new ArrayList<Integer>();
        var read = shop.reads;
        shop.reads = reply -> {
            commitsBeforeRead.add(shop.commits.size());
            read.accept(reply);
        };

        shop.run().exit(Exit.INTERRUPTED);
        shop.visit();
        files().landsSaveAtLook(look);
        box.pass(1);
        keeper.isAway = false;
        box.pass(2);

        assertThat(commitsBeforeRead).containsOnly(1);
    }

    @Test
    void aCommitWhoseWritesAreLostIsNeverSent() {
        wake(shop);
        files().write();
        var outcomes = new ArrayList<AppTenure.Commit>();
        shop.run().tenure.commit(new byte[] {1}, outcomes::add);
        files().end(Keeper.Cause.FAILED);
        box.pass(30);

        assertThat(outcomes).containsExactly(AppTenure.Commit.UNKNOWN);
        assertThat(shop.commits).isEmpty();
    }

    @Test
    void aRefusedSaveEndsTheRunAndTheNextOpensAfresh() {
        wake(shop);
        files().write();
        CompletableFuture<String> reply = get();
        box.pass(0.03);
        files().end(Keeper.Cause.OVERTAKEN);
        box.pass(1);
        assertThat(reply).isCompletedWithValue("unsaved");
        assertThat(box.awake()).isEmpty();

        wake(shop);
        assertThat(keeper.loaded).hasSize(2);
        assertThat(shop.answers.getLast()).isEqualTo(SERVED);
        assertThat(shop.complaints).isEmpty();
    }

    @Test
    void theSlotIsVacatedOnlyOnceTheLastSaveAndItsMarkAreMade() {
        wake(shop);
        keeper.isAway = true;
        files().write();
        var markWhenVacated = new CompletableFuture<Long>();
        box.open = false;
        box.apps.retire(box, () -> markWhenVacated.complete(shop.volume.mark()));
        box.pass(10);
        assertThat(markWhenVacated).isNotDone();

        keeper.isAway = false;
        box.pass(1);
        assertThat(markWhenVacated).isCompletedWithValue(2L);
        assertThat(keeper.stillOpen()).isZero();
    }

    @Test
    void theMarkOfAnAppThatStaysAwakeIsRecordedEveryTenMinutes() {
        wake(shop);
        var marks = new LinkedHashSet<Long>();
        for (int minute = 0; minute < 25; minute++) {
            files().write();
            shop.visit();
            box.pass(60);
            marks.add(shop.volume.mark());
        }

        assertThat(marks).hasSize(3);
        assertThat(box.runs).hasSize(1);
    }

    @Test
    void theSlotIsKeptForAsLongAsItsLastSaveTakes() {
        wake(shop);
        keeper.isAway = true;
        files().write();
        var vacated = new CompletableFuture<Boolean>();
        box.open = false;
        box.apps.retire(box, () -> vacated.complete(true));
        box.pass(600);
        assertThat(vacated).isNotDone();

        keeper.isAway = false;
        box.pass(1);
        assertThat(vacated).isDone();
        assertThat(files().saved()).isOne();
        assertThat(keeper.stillOpen()).isZero();
    }

    @Test
    void anAppThatMovesToAnotherSlotTakesItsLastMark() {
        wake(shop);
        files().write();
        var markWhenEvicted = new CompletableFuture<Long>();
        box.apps.evict(shop, () -> markWhenEvicted.complete(shop.volume.mark()));
        box.pass(1);

        assertThat(markWhenEvicted).isCompletedWithValue(2L);
        assertThat(keeper.stillOpen()).isZero();
    }

    @Test
    void aVolumeThatIsOlderThanItsMarkRefusesTheAppAndBlamesNoBox() {
        shop.volume = new AppVolume("shop-1", null, 5);
        keeper.marks.put("shop-1", 4L);
        wake(shop);

        assertThat(shop.answers).containsExactly("state-lost");
        assertThat(box.runs).isEmpty();
        assertThat(box.troubles()).singleElement().asString().contains("object 7 is missing");
        assertThat(shop.complaints).isEmpty();
    }

    @Test
    void aLossThatARunFindsRefusesItsNextVisitors() {
        wake(shop);
        files().end(Keeper.Cause.STATE_LOST);
        box.pass(1);
        wake(shop);

        assertThat(shop.answers.getLast()).isEqualTo("state-lost");
        assertThat(box.runs).hasSize(1);
    }

    @Test
    void aVolumeThatAnOperatorHasReplacedIsLoadedAtTheNextStart() {
        wake(shop);
        box.pass(UNTIL_ASLEEP);
        shop.volume = new AppVolume("shop-restored", null, 1);
        keeper.marks.put("shop-restored", 1L);
        wake(shop);

        assertThat(shop.run().tenure.volume().volume().id()).isEqualTo("shop-restored");
        assertThat(keeper.stillOpen()).isOne();
    }

    @Test
    void aJobIsDoneOnlyOnceItsWritesAreSaved() {
        shop.definition = definition(1, "volume", "/data", "schedule", "* * * * *", "image", "deaf");
        box.apps.wakeFor(shop, new StoreTime(60_000), 0);
        box.pass(5);
        keeper.isAway = true;
        files().write();
        shop.run().exit(Exit.CLEAN);
        box.pass(19);
        assertThat(shop.job.status()).isEqualTo(JobResult.Status.RUNNING);

        files().end(Keeper.Cause.FAILED);
        keeper.isAway = false;
        box.pass(60);
        assertThat(box.runs).hasSize(2);
        shop.run().exit(Exit.CLEAN);
        box.pass(1);
        assertThat(shop.job.status()).isEqualTo(JobResult.Status.SUCCEEDED);
    }

    @Test
    void fewSleepingVolumesStayOpen() {
        for (int i = 0; i < BoxVolumes.MOST_RESTING + 20; i++) {
            withVolume("app-" + i).visit();
        }
        box.pass(UNTIL_ASLEEP);

        assertThat(box.runs).hasSize(BoxVolumes.MOST_RESTING + 20);
        assertThat(keeper.loaded).hasSize(BoxVolumes.MOST_RESTING + 20);
        assertThat(keeper.stillOpen()).isEqualTo(BoxVolumes.MOST_RESTING);
    }

    @Test
    void andFewerIfTheyHaveManyFiles() {
        keeper.memoryBytes = BoxVolumes.MOST_RESTING_BYTES / 3;
        for (int i = 0; i < 10; i++) {
            withVolume("app-" + i).visit();
        }
        box.pass(UNTIL_ASLEEP);

        assertThat(keeper.stillOpen()).isEqualTo(3);
    }

    @Test
    void andFewerIfTheKeeperHasLittleMemory() {
        keeper.restingBytes = 4 * BoxVolumes.BUFFER_BYTES;
        for (int i = 0; i < 10; i++) {
            withVolume("app-" + i).visit();
        }
        box.pass(UNTIL_ASLEEP);

        assertThat(keeper.stillOpen()).isEqualTo(4);
    }

    @Test
    void anHeirLoadsOnTheNoticeAndOpensAsItsClaimLands() {
        Notice notice = expectShop();
        assertThat(keeper.requests).containsExactly("read");

        box.apps.claimed(notice.slot(), notice.binding().sequence() + 1);
        box.pass(1);
        assertThat(keeper.requests).containsExactly("read", "open");

        wake(shop);
        assertThat(shop.answers).containsExactly(SERVED);
        assertThat(keeper.requests).containsExactly("read", "open");
    }

    @Test
    void aClaimOverAnotherBindingOpensNothing() {
        Notice notice = expectShop();
        box.apps.claimed(notice.slot(), notice.binding().sequence() + 2);
        box.pass(1);

        assertThat(keeper.requests).containsExactly("read");
    }

    @Test
    void aFalseAlarmLeavesNothingLoaded() {
        box.apps.endNotices(expectShop().slot(), false);
        box.pass(1);

        assertThat(keeper.stillOpen()).isZero();
    }

    @Test
    void aRideServesReadsAndKeepsTheAppAwake() {
        wake(shop);
        box.apps.setRidingOut(true);
        keeper.isAway = true;
        CompletableFuture<String> write = shop.get("/write", ofMillis(10));
        box.pass(UNTIL_ASLEEP);
        CompletableFuture<String> read = get();
        box.pass(1);

        assertThat(write).isCompletedWithValue("bucket-away");
        assertThat(read).isCompletedWithValue(SERVED);
        assertThat(box.runs).hasSize(1);
    }

    /** If the box died before that, its heir would run the old version, without the folder. */
    @Test
    void aDeployThatBringsAFolderServesOnlyOnceItsVerdictIsStored() {
        shop.definition = definition(1);
        wake(shop);
        shop.storesVerdicts = false;
        box.apps.deploy(shop, definition(2, "volume", "/data"), _ -> {});
        box.pass(1);
        CompletableFuture<String> reply = get();
        box.pass(3);
        assertThat(reply).isNotDone();

        shop.storesVerdicts = true;
        box.pass(1);
        assertThat(reply).isCompletedWithValue("200 from version 2");
    }

    @Test
    void anAppThatIsSentElsewhereDuringItsOpeningDoesNotStartHere() {
        keeper.isAway = true;
        wake(shop);
        box.apps.redefine(shop, new NextRun(definition(2, "volume", "/data", "pools", "west"), null), () -> {});
        box.pass(1);
        keeper.isAway = false;
        box.pass(1);

        assertThat(box.runs).isEmpty();
        assertThat(shop.answers).containsExactly("wrong-box");
    }

    @Test
    void aVersionThatLearnsItsFoldersFromItsImageStartsWithThem() {
        box.imageFolders = List.of("/data");
        shop.definition = definition(1, "image", "shop").withFoldersUnread();
        wake(shop);
        box.pass(1);
        assertThat(box.runs).isEmpty();

        shop.unstoredPins.forEach(Runnable::run);
        box.pass(1);
        assertThat(box.runs).singleElement().matches(run -> run.tenure.volume() != null);
    }

    @Test
    void aBoxWithoutContainersRefusesIt() {
        var plain = new TestBox();
        plain.app("shop").definition = shop.definition;
        plain.app("shop").visit();
        plain.pass(2);

        assertThat(plain.runs).isEmpty();
        assertThat(plain.troubles()).singleElement().asString().contains("a volume needs containers");
    }

    @Test
    void aDeploysRunWaitsForASnapshotThatFollowsTheLastSave() {
        wake(shop);
        files().write();
        keeper.requests.clear();

        box.apps.deploy(shop, definition(2, "volume", "/data"), _ -> {});
        box.pass(5);

        assertThat(keeper.requests)
                .hasSize(2)
                .startsWith("save")
                .last()
                .asString()
                .startsWith("deploy-2-");
        keeper.isAway = true;
        var failure = new CompletableFuture<Optional<DeployFailure>>();
        box.apps.deploy(shop, definition(3, "volume", "/data"), failure::complete);
        box.pass(30);
        assertThat(failure.getNow(Optional.empty())).isPresent();
    }

    @Test
    void itsBeatTellsOfSizesSavesAndTrouble() {
        keeper.bytes = 950L << 20;
        wake(shop);
        files().write();
        var _ = get();
        box.pass(2);
        assertThat(box.apps.usage().volumes()).isEqualTo(new VolumeUse(1, 950L << 20, 2, 0, 1, List.of("shop")));

        keeper.bytes = 1;
        keeper.isAway = true;
        files().write();
        var _ = get();
        box.pass(15);
        assertThat(box.apps.usage().volumes().saving(0)).isEqualTo(new VolumeUse(1, 1, 0, 1, 0, List.of()));
    }

    @Test
    void aSnapshotEndsNoRun() {
        wake(shop);
        var done = new CompletableFuture<Void>();

        box.apps.editVolume(shop, shop.volume.id(), VolumeEdit.taking("mine"), () -> done.complete(null));
        box.pass(1);

        assertThat(done).isDone();
        assertThat(keeper.requests).endsWith("mine");
        assertThat(box.runs).hasSize(1);
        assertThat(box.awake()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSnapshotIsDoneOnlyOnceItIsTakenOrTheVolumeHasEnded(boolean ends) {
        wake(shop);
        keeper.isAway = true;
        var done = new CompletableFuture<Void>();

        box.apps.editVolume(shop, shop.volume.id(), VolumeEdit.taking("mine"), () -> done.complete(null));
        box.pass(100);
        assertThat(done).isNotDone();

        if (ends) {
            files().end(Keeper.Cause.FAILED);
        } else {
            keeper.isAway = false;
        }
        box.pass(1);
        assertThat(done).isDone();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOpeningThatGetsNoAnswerIsAFailedStartOnlyIfBeatsLandMeanwhile(boolean leaseLapses) {
        keeper.isAway = true;
        box.apps.leaseExtended("i", box.clock.now().plus(Duration.ofSeconds(15)));
        shop.visit();
        box.pass(10);
        if (leaseLapses) {
            box.apps.freeze();
            box.apps.thaw();
        }
        box.apps.leaseExtended("i", box.clock.now().plus(Duration.ofSeconds(15)));
        box.pass(12);

        assertThat(shop.answers).containsExactly(leaseLapses ? "lease-lapsed" : "app-failed");
        assertThat(shop.complaints).hasSize(leaseLapses ? 0 : 1);
        assertThat(box.troubles()).hasSize(leaseLapses ? 0 : 1);
    }

    @Test
    void visitorsWaitWhileTheVolumeIsReplacedAndNoRunGetsTheOldOneEvenIfThatFails() {
        wake(shop);
        TestKeeper.Kept old = files();
        keeper.isAway = true;
        var done = new CompletableFuture<Void>();

        box.apps.editVolume(shop, shop.volume.id(), new VolumeEdit("undo", "mine", null), () -> done.complete(null));
        box.pass(12);
        CompletableFuture<String> reply = get();
        box.pass(5);
        assertThat(box.awake()).isEmpty();
        assertThat(done).isNotDone();

        box.pass(6);
        assertThat(done).isDone();
        keeper.isAway = false;
        box.pass(3);
        assertThat(reply).isCompletedWithValue(SERVED);
        assertThat(files()).isNotSameAs(old);
        assertThat(keeper.stillOpen()).isOne();
    }

    private Notice expectShop() {
        shop.volume = new AppVolume("shop-1", null, 1);
        keeper.marks.put("shop-1", 9L);
        Notice notice =
                TestBox.notice(shop.app(), new AppTenure.State.Known(null, shop.definition, null, shop.volume), 60);
        box.apps.prepare(notice, _ -> {});
        box.pass(1);
        return notice;
    }

    private TestApp withVolume(String name) {
        TestApp app = box.app(name);
        app.definition = definition(1, "volume", "/data");
        return app;
    }

    private void wake(TestApp app) {
        app.visit();
        box.pass(2);
    }

    private CompletableFuture<String> get() {
        return shop.get("/", ofMillis(10));
    }

    private TestKeeper.Kept files() {
        return keeper.loaded.getLast();
    }
}
