package lamplighter.apps;

import static java.time.Duration.ofMillis;
import static lamplighter.apps.TestBox.definition;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.apps.TestBox.TestApp;
import lamplighter.protocol.agent.slots.DeployFailure;
import lamplighter.protocol.agent.slots.NextRun;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.Definition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What becomes of the writes and folders of a version that is to take over from another. */
class ProvisionalRunTest {
    private static final Definition FIRST = definition(1, "volume", "/data");

    private final TestBox box = new TestBox();
    private final TestKeeper keeper = box.keepVolumes();
    private final TestApp shop = box.app("shop");
    private final CompletableFuture<Optional<DeployFailure>> failure = new CompletableFuture<>();

    @BeforeEach
    void serve() {
        box.apps.setFormat(Format.V5);
        shop.definition = FIRST;
        shop.visit();
        box.pass(2);
        assertThat(terms()).isEqualTo(new LoadedVolume.Terms(null, null));
    }

    @Test
    void aTrialThatFailsUnseenEndsWithAnOpeningThatTakesItBack() {
        deployBroken();
        assertThat(terms().checkpoint()).isEqualTo(keeper.requests.getLast()).startsWith("deploy-2-");
        assertThat(terms().foldersToCheck()).contains("/data", "/new");
        keeper.isAway = true;
        box.pass(2);
        assertThat(failure).isNotDone();

        keeper.isAway = false;
        box.pass(2);
        assertThat(cause()).isEqualTo("it exited");
        assertThat(keeper.loaded).hasSize(2);
        assertThat(shop.foldersKept).isEmpty();
        assertThat(terms()).isEqualTo(new LoadedVolume.Terms(null, null));
    }

    @Test
    void itsWritesStayAfterACommitAndTheFailureSaysSo() {
        deployBroken();
        String checkpoint = terms().checkpoint();
        shop.run().tenure.commit(new byte[1], _ -> {});
        box.pass(3);

        assertThat(cause()).contains("its writes to the volume stay", checkpoint);
        assertThat(keeper.loaded).hasSize(1);
    }

    @Test
    void soDoesThatOfTheRunThatFollowsItsKeepersDeath() {
        box.apps.deploy(shop, definition(2, "image", "deaf", "volume", "/data"), failure::complete);
        launchAndWrite();
        String checkpoint = terms().checkpoint();
        shop.run().tenure.commit(new byte[1], _ -> {});
        box.pass(1);
        shop.run().exit(AppRun.Exit.INTERRUPTED);
        box.pass(5);
        assertThat(terms().checkpoint()).isNotEqualTo(checkpoint);
        shop.run().exit(AppRun.Exit.OTHER);
        box.pass(3);

        assertThat(cause()).contains("its writes to the volume stay", checkpoint);
    }

    /** An heir would find the writes, and run a version that lacks their folder. */
    @Test
    void noWriteStaysBeforeItsFolderDoes() {
        box.apps.deploy(shop, definition(2, "image", "deaf", "volume", "/data,/new"), failure::complete);
        launchAndWrite();
        shop.storesVerdicts = false;
        shop.run().tenure.commit(new byte[1], _ -> {});
        box.pass(3);
        assertThat(shop.run().tenure.volume().saved()).isZero();

        shop.storesVerdicts = true;
        box.pass(3);
        assertThat(shop.foldersKept).containsExactly("/data", "/new");
        assertThat(shop.run().tenure.volume().saved()).isOne();
    }

    @Test
    void aScheduleDoesNotMakeThemStayIfAVisitorStartedTheRun() {
        set(definition(2, "image", "broken", "volume", "/data", "schedule", "0 0 1 1 *"));
        CompletableFuture<String> reply = shop.get("/", ofMillis(10));
        launchAndWrite();
        assertThat(terms().checkpoint()).startsWith("deploy-2-");
        box.pass(5);

        assertThat(reply).isCompletedWithValue("200 from version 1");
        assertThat(keeper.loaded).hasSize(2);
    }

    @Test
    void norIfItsTimeWokeAServer() {
        set(definition(2, "volume", "/data", "schedule", "0 * * * *"));
        shop.visit();
        box.pass(400);
        shop.fallback = shop.definition;
        shop.definition = definition(3, "image", "deaf", "volume", "/data", "schedule", "0 * * * *");
        int openings = keeper.loaded.size();

        box.apps.wakeFor(shop, new StoreTime(3_600_000), 1);
        box.pass(1);
        keeper.loaded.getLast().write();
        assertThat(terms().checkpoint()).startsWith("deploy-3-");
        shop.run().exit(AppRun.Exit.OTHER);
        box.pass(5);

        assertThat(shop.run().tenure.definition().version()).isEqualTo(2);
        assertThat(keeper.loaded).hasSize(openings + 1);
    }

    @Test
    void theyStayBeforeFormat5() {
        box.apps.setFormat(Format.V4);
        deployBroken();
        assertThat(terms().checkpoint()).isNull();
        box.pass(3);

        assertThat(cause()).contains("its writes to the volume stay", "deploy-2-");
    }

    @Test
    void theyStayOnceItIsReady() {
        box.apps.deploy(shop, definition(2, "volume", "/data"), failure::complete);
        box.pass(400);

        assertThat(failure).isCompletedWithValue(Optional.empty());
        assertThat(box.awake()).isEmpty();
        assertThat(keeper.loaded).hasSize(1);
    }

    /** The first one lacks what the fallback has confirmed since. */
    @Test
    void eachTryOfAVersionThatWasSetHasASnapshotOfItsOwn() {
        for (int i = 0; i < 2; i++) {
            set(definition(2, "image", "broken", "volume", "/data"));
            CompletableFuture<String> reply = shop.get("/", ofMillis(10));
            box.pass(5);
            assertThat(reply).isCompletedWithValue("200 from version 1");
        }

        assertThat(keeper.requests.stream().filter(request -> request.startsWith("deploy-2-")))
                .hasSize(2)
                .doesNotHaveDuplicates();
    }

    @Test
    void aVersionWhoseNewFolderCannotBeMountedFallsBack() {
        set(definition(2, "image", "deaf", "volume", "/data,/config.json"));
        CompletableFuture<String> reply = shop.get("/", ofMillis(10));
        box.pass(1);
        shop.run().exit(AppRun.Exit.UNAVAILABLE);
        box.pass(3);

        assertThat(reply).isCompletedWithValue("200 from version 1");
        assertThat(shop.versionsFailed).hasSize(1);
    }

    /** An heir would fall back to a version that lacks the folder. */
    @Test
    void aVersionThatWasSetWithANewFolderAnswersOnlyOnceItIsKnownToHaveServed() {
        set(definition(2, "volume", "/data,/new"));
        shop.storesVerdicts = false;
        CompletableFuture<String> reply = shop.get("/", ofMillis(10));
        box.pass(3);
        assertThat(reply).isNotDone();

        shop.storesVerdicts = true;
        box.pass(1);
        assertThat(reply).isCompletedWithValue("200 from version 2");
    }

    @Test
    void aRootFolderThatIsMissingFallsBackThoughNeitherHasADigest() {
        var versions = new NextVersion();
        Definition typo = definition(2, "image", "rootfs:/shopx").pinnedTo(null);
        Definition served = definition(1, "image", "rootfs:/shop").pinnedTo(null);
        versions.wasRead(new NextRun(typo, served, List.of(served)));

        assertThat(versions.fallBackToAnotherImage("there is no such folder")).isTrue();
        assertThat(versions.next()).isEqualTo(served);
    }

    private void set(Definition next) {
        box.pass(400);
        shop.fallback = FIRST;
        shop.definition = next;
    }

    /** Until it has been launched, and has written. */
    private void deployBroken() {
        box.apps.deploy(shop, definition(2, "image", "broken", "volume", "/data,/new"), failure::complete);
        launchAndWrite();
    }

    private void launchAndWrite() {
        for (int step = 0; step < 1000 && box.runs.size() < 2; step++) {
            box.pass(0.01);
        }
        keeper.loaded.getLast().write();
    }

    private LoadedVolume.Terms terms() {
        return shop.run().tenure.volume().nextMount();
    }

    private String cause() {
        return failure.getNow(Optional.empty()).orElseThrow().cause();
    }
}
