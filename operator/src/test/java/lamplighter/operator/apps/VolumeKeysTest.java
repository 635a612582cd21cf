package lamplighter.operator.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lamplighter.operator.Session;
import lamplighter.operator.fleet.FormatRaise;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.move.BucketMove;
import lamplighter.protocol.state.move.MoveInSight;
import lamplighter.protocol.state.roster.Change;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which folders an app has, and how its volume is recorded. */
class VolumeKeysTest extends DefinedFleet {
    VolumeKeysTest() {
        cluster.keepsVolumes = true;
    }

    @Test
    void anAppGetsItsImagesFoldersAndLosesNoneToALaterImage() {
        cluster.imageFolders = List.of("/data/", "data/uploads");
        assertThat(deploy("image=shop").folders()).containsExactly("/data");

        cluster.tagged = "second";
        cluster.imageFolders = List.of("/var//lib/./shop");
        assertThat(deploy("image=shop").folders()).containsExactly("/data", "/var/lib/shop");
    }

    @Test
    void anExistingAppGetsThemAtItsNextDeployAndKeepsItsBuild() {
        deploy("image=shop");
        cluster.tagged = "second";
        cluster.imageFolders = List.of("/data");
        assertThat(set("env.A=1").folders()).isEmpty();

        Definition deployed = deploy();

        assertThat(deployed.folders()).containsExactly("/data");
        assertThat(deployed.digest()).isEqualTo("first");
    }

    @Test
    void anImageThatIsNamedByItsDigestGivesThemBeforeItsFirstStart() {
        Definition named = set("image=shop@sha256:" + "a".repeat(64));
        assertThat(cluster.lookedUp).isEmpty();
        assertThat(set("env.A=1").isIncomplete()).isTrue();

        var started = new ArrayList<Definition>();
        cluster.serving(SHOP).pin(onBox(SHOP).declaring(List.of("/data")), started::add);
        world.runUntil(() -> !started.isEmpty());

        assertThat(started).containsExactly(stored().current()).noneMatch(Definition::isIncomplete);
        assertThat(stored().current().folders()).containsExactly("/data");
        assertThat(stored().current().digest()).isEqualTo(named.digest());
    }

    @Test
    void onlyTheKeyTakesAFolderAway() {
        deploy("image=shop");
        cluster.imageFolders = List.of("/data");
        deploy("command=v2", "volume-size=2GiB");

        world.await(definitions.rollback(SHOP, LIMIT));
        assertThat(onBox(SHOP).command()).isEmpty();
        assertThat(onBox(SHOP).folders()).containsExactly("/data");
        assertThat(onBox(SHOP).volumeBytes()).isEqualTo(2L << 30);

        assertThat(deploy("volume=/a,/b/,/a/c").folders()).containsExactly("/a", "/b");
        assertThat(deploy("volume=off").folders()).isEmpty();
        assertThat(deploy("volume=").folders()).containsExactly("/data");
    }

    @Test
    void aFailedDeployChangesNoFolder() {
        deploy("volume=/data");

        assertThatThrownBy(() -> deploy("command=broken", "volume=off")).hasMessageContaining("it exited");

        assertThat(onBox(SHOP).folders()).containsExactly("/data");
    }

    @Test
    void dotsInAnImagesFolderAreCleanedAway() {
        cluster.imageFolders = List.of("/app/../data", "/logs/.", "/data-2", "/data/x");

        assertThat(deploy("image=shop").folders()).containsExactly("/data", "/data-2", "/logs");
    }

    @Test
    void nestedFoldersAreLookedForInTheImageBeforeTheFirstStart() {
        cluster.imageFolders = List.of("/app", "/app/data");

        assertThat(set("image=shop").isIncomplete()).isTrue();
    }

    @Test
    void anAppWithNoDefinitionGetsTheFoldersOfItsBoxsImage() {
        var started = new ArrayList<Definition>();
        cluster.serving(SHOP).pin(Definition.NONE.declaring(List.of("/data")), started::add);
        world.runUntil(() -> !started.isEmpty());

        assertThat(stored().next().folders()).containsExactly("/data");
        assertThat(set("env.A=1").folders()).containsExactly("/data");
    }

    static List<List<String>> unfitFolders() {
        return List.of(
                List.of("/a".repeat(100_000)),
                List.of("/data", "/proc/x"),
                List.of("/data", "/app/.."),
                List.of("/a,b"),
                IntStream.range(0, 17).mapToObj(number -> "/" + number).toList());
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("unfitFolders")
    void anImageWhoseFoldersCannotAllBeKeptIsRefused(List<String> folders) {
        cluster.imageFolders = folders;

        assertThatThrownBy(() -> deploy("image=shop")).hasMessageContaining("a VOLUME of its image cannot be kept");
        assertThatThrownBy(() -> set("image=shop")).hasMessageContaining("a VOLUME of its image cannot be kept");
        assertThat(deploy("image=shop", "volume=/data").folders()).containsExactly("/data");
    }

    @Test
    void aFallbackHasItsOwnFoldersAndNoProvisionalOne() {
        deploy("command=v1", "volume=/data", "volume-size=2GiB");
        set("command=v2", "volume=/srv/data", "volume-size=1MiB");
        set("env.A=1");

        assertThat(stored().fallback().command()).contains("v1");
        assertThat(stored().fallback().folders()).containsExactly("/data");
        assertThat(stored().fallback().volumeBytes()).isEqualTo(2L << 30);
    }

    /** Under format 4 it may have served with them. */
    @Test
    void aFallbackAlsoHasTheFoldersThatAreNotKnownToBeProvisional() {
        deploy("command=v1", "volume=/data");
        Versions before = stored();

        Versions after = before.set(new Versions.Attempt("", before.changedBy(9, Map.of("volume", "/srv"))));

        assertThat(after.fallback().folders()).containsExactly("/data", "/srv");
        assertThat(after.leavesFoldersProvisional(Map.of("volume", "/other"))).isFalse();
    }

    @Test
    void aRollbackHasEveryFolderThatItsVersionServedWith() {
        deploy("command=v1", "volume=/data");
        deploy("command=v2", "volume=/srv");
        world.await(definitions.rollback(SHOP, LIMIT));
        assertThat(onBox(SHOP).folders()).containsExactly("/data", "/srv");

        cluster.serving(SHOP).failed(set("command=v3", "volume=/other"), "it is a file");
        world.runUntil(() -> stored().failure() != null);
        world.await(definitions.rollback(SHOP, LIMIT));
        assertThat(onBox(SHOP).folders()).containsExactly("/data", "/other", "/srv");
    }

    @Test
    void aRollbackKeepsTheKeysOfAVersionThatFailed() {
        deploy("command=v1");
        set("volume=/data", "volume-lazy=/data/logs");
        cluster.serving(SHOP).failed(set("command=v2"), "it exited");
        world.runUntil(() -> stored().failure() != null);

        world.await(definitions.rollback(SHOP, LIMIT));

        assertThat(onBox(SHOP).keys()).containsEntry("volume", "/data").containsEntry("volume-lazy", "/data/logs");
    }

    @Test
    void butNotTheFoldersOfItsImage() {
        deploy("image=shop");
        cluster.tagged = "second";
        cluster.imageFolders = List.of("/assets");
        cluster.serving(SHOP).failed(set("image=shop"), "it does not fit");
        world.runUntil(() -> stored().failure() != null);

        world.await(definitions.rollback(SHOP, LIMIT));

        assertThat(onBox(SHOP).folders()).isEmpty();
    }

    /** That version may serve before the rollback begins. */
    @Test
    void andThoseOfAVersionThatHasYetToBeTried() {
        deploy("command=v1", "volume=/data");
        set("volume=/srv");

        world.await(definitions.rollback(SHOP, LIMIT));

        assertThat(onBox(SHOP).folders()).containsExactly("/data", "/srv");
    }

    @Test
    void theNextImageInheritsNoFolderFromOneThatNeverStarted() {
        deploy("image=shop");
        cluster.tagged = "second";
        cluster.imageFolders = List.of("/assets");
        cluster.serving(SHOP).failed(set("image=shop"), "it does not fit");
        world.runUntil(() -> stored().failure() != null);
        cluster.tagged = "third";
        cluster.imageFolders = List.of();

        assertThat(deploy("image=shop").folders()).isEmpty();
    }

    @Test
    void aFallbackHasTheFoldersInWhichWritesStay() {
        deploy("command=v1", "volume=/data");
        Definition failed = set("command=v2", "volume=/data,/new");

        keepFoldersOf(failed);
        cluster.powerOff(owner());

        assertThat(stored().fallback().folders()).containsExactly("/data", "/new");
    }

    @Test
    void soHasTheNextImage() {
        deploy("image=shop");
        cluster.tagged = "second";
        cluster.imageFolders = List.of("/assets");
        Definition failed = set("image=shop");
        keepFoldersOf(failed);
        cluster.serving(SHOP).failed(failed, "it exited");
        world.runUntil(() -> stored().failure() != null);
        cluster.tagged = "third";
        cluster.imageFolders = List.of();

        assertThat(deploy("image=shop").folders()).containsExactly("/assets");
    }

    @Test
    void andTheVersionThatAFailedDeployLeavesUntilItsFoldersAreNamedAgain() {
        deploy("command=v1", "volume=/data");
        var broken = definitions.deploy(SHOP, keys("command=broken", "volume=/data,/new"), LIMIT);
        world.runUntil(() -> cluster.deployed.size() == 2);
        keepFoldersOf(cluster.deployed.getLast());
        assertThatThrownBy(() -> world.await(broken)).hasMessageContaining("version 1 stays");

        assertThat(onBox(SHOP).folders()).containsExactly("/data", "/new");
        assertThat(deploy("command=v3").folders()).containsExactly("/data", "/new");
        assertThat(set("volume=/data").folders()).containsExactly("/data");
    }

    @Test
    void aVersionThatWasSetInheritsWhatItsFallbackGetsFromTheBoxsImage() {
        Definition failed = set("image=shop", "command=typo");
        var started = new CompletableFuture<Definition>();
        cluster.serving(SHOP).pin(stored().fallback().declaring(List.of("/data")), started::complete);
        assertThat(world.await(started).folders()).containsExactly("/data");

        assertThat(stored().current().version()).isEqualTo(failed.version());
        assertThat(stored().current().folders()).containsExactly("/data");
        assertThat(deploy("command=mended").folders()).containsExactly("/data");
    }

    private void keepFoldersOf(Definition run) {
        var isStored = new CompletableFuture<Boolean>();
        cluster.serving(SHOP).keepFolders(run, isStored::complete);
        assertThat(world.await(isStored)).isTrue();
    }

    @Test
    void itsRecordOutlastsDeploysAndMoves() {
        deploy("volume=/data");
        var answers = new ArrayList<AppVolume>();
        AppTenure app = cluster.serving(SHOP);
        app.makeVolume(answers::add);
        app.makeVolume(answers::add);
        world.runUntil(() -> answers.size() == 2);
        AppVolume made = answers.getFirst();
        assertThat(answers).containsOnly(stored().volume());

        deploy("volume=off");
        cluster.serving(SHOP).volumeSaved(made.savedUpTo(7), _ -> {});
        moveShop();

        assertThat(stored().volume()).isEqualTo(new AppVolume(made.id(), null, 7));
    }

    @Test
    void aVolumeBeginsOnlyOnceAProposedMoveIsCalledOff() {
        deploy("volume=/data");
        var made = new CompletableFuture<AppVolume>();
        cluster.serving(SHOP).makeVolume(made::complete);
        AppVolume opened = world.await(made).savedUpTo(1);
        propose(BucketMove.Stage.PROPOSED);

        assertThat(begin(opened)).isEqualTo(opened);
        assertThat(stage()).isEqualTo(BucketMove.Stage.WITHDRAWN);
    }

    /** A mover goes on without the answer of a silent box. */
    @Test
    void alsoOnABoxThatHasNotHeardOfTheProposal() {
        deploy("volume=/data");
        var made = new CompletableFuture<AppVolume>();
        cluster.serving(SHOP).makeVolume(made::complete);
        AppVolume opened = world.await(made).savedUpTo(1);
        store(BucketMove.Stage.PROPOSED);

        assertThat(begin(opened)).isEqualTo(opened);
        assertThat(stage()).isEqualTo(BucketMove.Stage.WITHDRAWN);
    }

    @Test
    void noVolumeBeginsIfTheMoverDecidesFirst() {
        store(BucketMove.Stage.PROPOSED);
        var slow = new HeldCalls(world.context("slow"));
        slow.hold("put " + BucketMove.KEY);
        var isInSight = new CompletableFuture<Boolean>();
        MoveInSight.since(slow.context(), cluster.context.now(), isInSight::complete);
        world.runUntil(slow::holdsAny);

        store(BucketMove.Stage.BEGUN);
        slow.release();

        assertThat(world.await(isInSight)).isTrue();
        assertThat(stage()).isEqualTo(BucketMove.Stage.BEGUN);
    }

    private BucketMove.Stage stage() {
        return Json.decode(world.body(BucketMove.KEY), BucketMove.class)
                .orElseThrow()
                .stage();
    }

    private BucketMove store(BucketMove.Stage stage) {
        var move = new BucketMove("m", new BucketAddress("s3://new", null), stage, new StoreTime(0), 0, 0, List.of());
        world.store(BucketMove.KEY, Json.encode(move));
        return move;
    }

    private void propose(BucketMove.Stage stage) {
        BucketMove move = store(stage);
        world.await(Session.once(
                cluster.context,
                session -> session.roster()
                        .thenCompose(_ -> session.amendRoster(roster -> Optional.of(Change.proposingMove(move.id()))
                                .filter(_ -> roster.proposedMove() == null)))));
        world.runFor(Duration.ofSeconds(30));
    }

    private AppVolume begin(AppVolume opened) {
        var answer = new CompletableFuture<AppVolume>();
        cluster.serving(SHOP).volumeBegun(opened, cluster.context.now(), answer::complete);
        return world.await(answer);
    }

    @Test
    void aBoxWithoutContainersRefusesIt() {
        cluster.keepsVolumes = false;

        assertThatThrownBy(() -> set("volume=/data")).hasMessageContaining("a volume needs containers");
        assertThatThrownBy(() -> deploy("volume=/data")).hasMessageContaining("a volume needs containers");
        assertThat(onBox(SHOP).folders()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "volume=data",
                "volume=/",
                "volume=/a,,/b",
                "volume=/a/../b",
                "volume=/dev/shm",
                "volume=on",
                "volume-size=11GiB",
                "volume-size=0",
                "volume-lazy=a,,b"
            })
    void aWrongValueIsRefusedByItsKey(String pair) {
        assertThatThrownBy(() -> set(pair)).hasMessageContaining("'" + pair.split("=", -1)[0] + "'");
    }

    @Nested
    class BeforeFormat4 extends DefinedFleet {
        BeforeFormat4() {
            super(TestCluster.ofFormat3(1, 2));
            cluster.keepsVolumes = true;
        }

        @Test
        void aDeployThatWouldGetAVolumeIsRefusedUnlessItSaysOff() {
            cluster.imageFolders = List.of("/data");
            assertThatThrownBy(() -> set("volume=/data")).hasMessageContaining("cluster upgrade");
            assertThatThrownBy(() -> deploy("image=shop"))
                    .hasMessageContainingAll("/data", "cluster upgrade", "volume=off");
            assertThat(deploy("image=shop", "volume=off").folders()).isEmpty();

            world.await(FormatRaise.run(cluster.context));

            assertThat(deploy("volume=").folders()).containsExactly("/data");
        }

        @Test
        void aRollbackIsNot() {
            deploy("image=shop");
            deploy("command=v2");
            cluster.imageFolders = List.of("/data");

            world.await(definitions.rollback(SHOP, LIMIT));

            assertThat(onBox(SHOP).command()).isEmpty();
        }
    }
}
