package lamplighter.operator.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.DefinitionEdit;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.AppRow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DeployTest extends DefinedFleet {
    @Test
    void aFailedDeployLeavesTheOldVersionAndItsNumberIsNotUsedAgain() {
        Definition first = deploy("command=v1");

        assertThatThrownBy(() -> deploy("command=broken"))
                .hasMessageContainingAll("version 2", "version 1 stays", "it exited with 1");

        assertThat(onBox(SHOP)).isEqualTo(first);
        assertThat(stored().failedDeploy().orElseThrow().cause()).isEqualTo("it exited with 1");
        assertThat(deploy("command=v3").version()).isEqualTo(3);
        assertThat(stored().failedDeploy()).isEmpty();
    }

    @Test
    void aSetThatFailsItsDeployIsTakenBackButForItsPools() {
        deploy("command=v1");
        set("command=broken", "pools=pool");

        assertThatThrownBy(this::deploy).hasMessageContainingAll("version 3", "version 4 takes back");

        assertThat(onBox(SHOP).keys()).isEqualTo(keys("command=v1", "pools=pool"));
        assertThat(deploy("command=v5").version()).isEqualTo(5);
    }

    @Test
    void aFailedDeployThatWasGivenKeysTakesNothingBackThoughTheyAreThoseOfTheApp() {
        deploy("command=v1");
        Definition confirmed = set("command=broken", "secret.KEY=new");

        assertThatThrownBy(() -> deploy("command=broken")).hasMessageContaining("version 2, which has yet to serve");

        assertThat(stored().current()).isEqualTo(confirmed);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/G553-failed-deploy-leaves-the-image-behind.md",
            withExceptions = AssertionError.class)
    void aFailedDeployToMorePoolsLeavesTheAppOnTheBoxThatHasItsImage() {
        deploy("image=old", "pools=pool");
        world.await(definitions.set(NEIGHBOUR, keys("pools=pool")));
        moveShop();
        String withImage = owner();
        cluster.startBoxes("c", "eu-1");

        assertThatThrownBy(() -> deploy("command=broken", "pools=pool,x")).hasMessageContaining("it exited");
        world.runFor(Duration.ofSeconds(1));

        assertThat(owner()).isEqualTo(withImage);
    }

    @Test
    void aFailedFetchTakesNothingBack() {
        cluster.serving(SHOP).served(set("image=missing"));
        world.runFor(Duration.ofSeconds(1));
        Definition confirmed = set("secret.KEY=new");
        assertThatThrownBy(this::deploy).hasMessageContaining("missing");
        assertThat(stored().current()).isEqualTo(confirmed);

        deploy("image=sound");
        set("secret.KEY=newer");
        confirmed = set("image=missing");
        assertThatThrownBy(this::deploy).hasMessageContaining("stays for its next run");
        assertThat(stored().current()).isEqualTo(confirmed);
    }

    @Test
    void anAppReturnsToItsPoolIfTheBoxThatItWentToCannotFetch() {
        cluster.startBoxes("eu-1");
        Definition old = deploy("image=old", "pools=pool");

        assertThatThrownBy(() -> deploy("image=missing", "pools=eu"))
                .hasMessageContainingAll("version 1 stays", "missing");

        assertThat(owner()).isIn("a", "b");
        assertThat(stored().current()).isEqualTo(old);
        assertThat(onBox(SHOP)).isEqualTo(old);
        assertThat(deploy("image=new", "pools=eu").image()).contains("new");
        assertThat(owner()).isEqualTo("eu-1");
    }

    @Test
    void aRepeatWithASecretLeavesTheRollbacksTarget() {
        Definition good = deploy("command=v1", "secret.KEY=1");
        deploy("command=v2", "secret.KEY=2");

        deploy("command=v2", "secret.KEY=2");
        set("secret.KEY=2");

        assertThat(stored().earlier()).isEqualTo(good);
        assertThat(stored().status()).isEqualTo(Versions.Status.SERVED);
        Definition last = stored().current();
        deploy("secret.KEY=3");
        assertThat(stored().earlier()).isEqualTo(last);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void theRepeatOfADeployWithNoKeysHearsThatTheSetWasTakenBack(int secondsLater) {
        deploy("command=v1");
        set("command=broken");
        TestWorld.Machine killed = world.machine("killed");
        var _ = begin(definitionsOf(killed.context()));
        killed.kill();
        world.runFor(Duration.ofSeconds(secondsLater));

        assertThatThrownBy(this::deploy).hasMessageContainingAll("version 3", "takes back", "it exited with 1");

        assertThat(stored().failedDeploy()).isPresent();
        set("command=v1");
        assertThat(deploy().keys()).as("after a set, though it changes no key").isEqualTo(keys("command=v1"));
    }

    @ParameterizedTest
    @CsvSource({"secret.KEY=1, true", "secret.KEY=1, false", "env.A=1, false"})
    void aRepeatedSetOfAnUnmovedTagLeavesTheRollbacksTarget(String pair, boolean duringItsStart) {
        Definition good = deploy("command=v1");
        Definition starting = set("image=oci:/bad", pair);
        if (!duringItsStart) {
            cluster.serving(SHOP).served(starting.pinnedTo("digest"));
            world.runFor(Duration.ofSeconds(1));
        }
        Definition repeat = set("image=oci:/bad", pair);

        cluster.serving(SHOP).served((duringItsStart ? starting : repeat).pinnedTo("digest"));
        world.runFor(Duration.ofSeconds(1));

        assertThat(stored().earlier()).isEqualTo(good);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/G481-tag-set-again-during-a-start.md", withExceptions = AssertionError.class)
    void aTagThatIsSetAgainDuringAStartIsLookedUpAgain() {
        assertLookedUpAgain("env.A=1");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/G481-tag-set-again-during-a-start.md", withExceptions = AssertionError.class)
    void soIsOneThatComesWithASecret() {
        assertLookedUpAgain("secret.KEY=1");
    }

    private void assertLookedUpAgain(String pair) {
        Definition good = deploy("command=v1");
        Definition starting = set("image=oci:/shop", pair);
        set("image=oci:/shop", pair);

        cluster.serving(SHOP).served(starting.pinnedTo("the older push"));
        world.runFor(Duration.ofSeconds(1));

        assertThat(onBox(SHOP).digest()).isNull();
        assertThat(stored().earlier()).isEqualTo(good);
    }

    @ParameterizedTest
    @ValueSource(strings = {"secret.KEY=1", "env.A=1"})
    void aSetThatIsRepeatedDuringAStartLeavesThatBuildToFallBackOn(String pair) {
        deploy("command=v1");
        Definition starting = set("image=oci:/shop", pair);
        set("image=oci:/shop", pair);
        cluster.serving(SHOP).served(starting.pinnedTo("sound"));
        world.runFor(Duration.ofSeconds(1));

        assertThatThrownBy(() -> deploy("image=oci:/shop", "command=broken")).hasMessageContaining("it exited");

        assertThat(stored().lastServed()).extracting(Definition::digest).isEqualTo("sound");
        assertThat(onBox(SHOP).digest()).isEqualTo("sound");
    }

    @Test
    void andOneThatWasRepeatedWhileTheAppHadNoBox() {
        deploy("command=v1");
        deploy("command=v2", "secret.KEY=2");
        cluster.shutDown("a");
        cluster.shutDown("b");
        world.runFor(Duration.ofMinutes(1));
        set("secret.KEY=2");
        cluster.startBoxes("c");

        world.await(definitions.rollback(SHOP, LIMIT));

        assertThat(onBox(SHOP).keys()).isEqualTo(keys("command=v1"));
    }

    @Test
    void aSetOfOnlyTheImageDuringAStartLeavesThatBuildToFallBackOn() {
        deploy("command=v1");
        setOnlyTheImageDuringAStart();
        cluster.tagged = "broken";

        assertThatThrownBy(() -> deploy("image=oci:/shop")).hasMessageContaining("it exited");

        assertThat(onBox(SHOP).digest()).isEqualTo("sound");
    }

    @Test
    void aSetOfOnlyTheImageDuringAStartLeavesTheRollbacksTarget() {
        deploy("command=v1");
        setOnlyTheImageDuringAStart();

        world.await(definitions.rollback(SHOP, LIMIT));

        assertThat(onBox(SHOP).keys()).isEqualTo(keys("command=v1"));
    }

    private void setOnlyTheImageDuringAStart() {
        Definition starting = set("image=oci:/shop", "env.A=1");
        set("image=oci:/shop");
        cluster.serving(SHOP).served(starting.pinnedTo("sound"));
        world.runFor(Duration.ofSeconds(1));
    }

    @Test
    void aVerdictOfTheLastReleaseMeansWhatItsBoxTookItFor() {
        deploy("command=v1");
        var trial = new Versions.Attempt("any", set("command=broken").with(3, keys()), false, null);

        Versions after = stored().beginDeploy(trial).endDeploy(Versions.Ending.FAILED, "it exited", null);

        assertThat(after.current()).isEqualTo(new Definition(4, new TreeMap<>(keys("command=v1"))));
    }

    @Test
    void aCallerWhoseAnswerWasLostHearsOfTheTakeBackFromItsRepeat() {
        deploy("command=v1");
        set("command=broken");
        world.runUntil(begin(definitionsOf(world.context("unheard")))::isDone);

        assertThatThrownBy(this::deploy).hasMessageContaining("takes back");
    }

    @Test
    void laterDeploysThatFailDoNotHideTheTakeBack() {
        deploy("command=v1");
        set("command=broken");
        assertThatThrownBy(this::deploy).hasMessageContaining("takes back");
        for (int i = 0; i < 20; i++) {
            String variable = "env.A=" + i;
            assertThatThrownBy(() -> deploy("command=broken", variable)).hasMessageNotContaining("takes back");
        }

        assertThatThrownBy(this::deploy).hasMessageContaining("takes back");
    }

    @Test
    void aSetThatLandsBeforeTheAnswerToAnAnnouncedMoveReachesTheRun() {
        Definition running = deploy("command=v1");
        Definition next = set("env.A=1").with(3, keys("pools=nowhere"));
        AppRow app = cluster.routed(SHOP).app();
        cluster.foundRun = new CompletableFuture<>();
        var announced = cluster.changes.orders().give(app.slot(), new Order.Define(app.id(), "move", true), LIMIT);
        world.runFor(Duration.ofSeconds(3));
        Binding withTheSet = cluster.explain(SHOP)
                .binding()
                .next("rival")
                .edit(new DefinitionEdit.SetNext(app.ref(), new Versions.Attempt("set", next, false, null)))
                .order(new Order.Define(app.id(), "set"))
                .finish();

        world.store(Binding.key(app.slot()), Json.encode(withTheSet));
        cluster.foundRun.complete(Optional.of(running));
        world.await(announced);

        assertThat(cluster.redefined).last().isEqualTo(next);
        assertThat(onBox(SHOP)).isEqualTo(next);
    }

    @Test
    void aRollbackLeavesTheVersionWhoseDeployItWaitedFor() {
        deploy("command=v1");
        deploy("command=v2");
        var _ = begin(definitionsOf(world.context("other")), "command=v3");

        world.await(definitions.rollback(SHOP, LIMIT));

        assertThat(onBox(SHOP).keys()).isEqualTo(keys("command=v2"));
    }

    @Test
    void andIsRefusedIfThatFails() {
        deploy("command=v1");
        Definition second = deploy("command=v2");
        var _ = begin(definitionsOf(world.context("other")), "command=broken");

        assertThatThrownBy(() -> world.await(definitions.rollback(SHOP, LIMIT)))
                .hasMessageContainingAll("version 3 was being deployed", "now has version 2");

        assertThat(onBox(SHOP)).isEqualTo(second);
    }

    @ParameterizedTest
    @CsvSource({"idle-timeout=10m, digest, SERVED", "env.A=1, digest, UNTRIED", "image=oci:/other, , UNTRIED"})
    void aSetDuringAFirstStartKeepsTheImageThatItDidNotName(String pair, String digest, Versions.Status status) {
        Definition starting = set("image=oci:/shop");
        set(pair);

        cluster.serving(SHOP).served(starting.pinnedTo("digest"));
        world.runFor(Duration.ofSeconds(1));

        assertThat(stored().current().digest()).isEqualTo(digest);
        assertThat(stored().status()).isEqualTo(status);
    }

    @Test
    void aDeployFirstBringsBackAnAppThatAnInterruptedCommandHasMoved() {
        cluster.startBoxes("eu-1");
        deploy("pools=pool");
        var west = new Definition(0, new TreeMap<>(keys("pools=eu"))).constraint();
        int slot = world.await(ClassMove.steer(
                cluster.context, cluster.changes, cluster.routed(SHOP).app().ref(), west));
        world.await(ClassMove.awaitBox(cluster.context, slot));
        assertThat(owner()).isEqualTo("eu-1");

        var deploy = begin(definitions);

        assertThat(owner()).isNotEqualTo("eu-1");
        world.await(deploy);
    }

    @Test
    void aBoxStartsWhatAFailureTookBackBeforeThatIsWritten() {
        deploy("command=v1");
        set("command=broken");
        AppTenure app = cluster.serving(SHOP);
        var _ = begin(definitions);
        world.failWith(new Failure(Failure.Kind.UNAVAILABLE, "away"));
        world.runFor(cluster.deployTakes.plusMillis(100));

        assertThat(((AppTenure.State.Known) cluster.read(app)).definition().keys())
                .isEqualTo(keys("command=v1"));
    }

    @Test
    void aRollbackKeepsWhatHeldWithNoNewRun() {
        deploy("command=v1");
        set("pools=pool", "always-on=on");
        deploy("command=v2");

        assertThat(world.await(definitions.rollback(SHOP, LIMIT))
                        .versions()
                        .current()
                        .keys())
                .isEqualTo(keys("command=v1", "pools=pool", "always-on=on"));
    }

    @Test
    void aDeployOfOtherKeysKeepsTheImagesDigest() {
        cluster.serving(SHOP).served(set("image=oci:/shop").pinnedTo("digest"));
        world.runFor(Duration.ofSeconds(1));

        assertThat(deploy("env.A=1").digest()).isEqualTo("digest");
        assertThat(deploy("image=oci:/shop").digest()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"env.A=1, false", "env.A=1, true", "idle-timeout=10m, false"})
    void aDeployWithNoKeysTakesWhatTheTagNamesUnlessThatWasRolledBack(String pair, boolean servesMeanwhile) {
        rollBackABadBuild();
        Definition confirmed = set(pair);
        if (servesMeanwhile) {
            cluster.serving(SHOP).served(confirmed);
            world.runFor(Duration.ofSeconds(1));
        }

        assertThat(deploy().digest()).isEqualTo("good");
        assertThat(deploy().digest()).as("its repeat").isEqualTo("good");
        cluster.tagged = "mended";
        assertThat(deploy().digest()).isEqualTo("mended");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRollbackOutlastsAFixThatIsRolledBackOrTakenBack(boolean bySet) {
        rollBackABadBuild();
        cluster.tagged = "hotfix";
        if (bySet) {
            set("image=oci:/hotfix", "command=broken");
            assertThatThrownBy(this::deploy).hasMessageContaining("it exited with 1");
        } else {
            deploy("image=oci:/hotfix");
            world.await(definitions.rollback(SHOP, LIMIT));
        }
        cluster.tagged = "bad";
        set("env.A=1");

        assertThat(deploy().digest()).isEqualTo("good");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void namingTheImageUndoesARollback(boolean bySet) {
        rollBackABadBuild();
        if (bySet) {
            set("image=oci:/shop");
        }

        assertThat((bySet ? deploy() : deploy("image=oci:/shop")).digest()).isEqualTo("bad");
    }

    @Test
    void aTagThatIsSetAgainHasNotServedYet() {
        cluster.serving(SHOP).served(set("image=oci:/shop").pinnedTo("digest"));
        world.runFor(Duration.ofSeconds(1));
        set("image=oci:/shop");
        deploy();

        assertThat(world.await(definitions.rollback(SHOP, LIMIT))
                        .versions()
                        .current()
                        .digest())
                .isEqualTo("digest");
    }

    @Test
    void aDeployDoesNotTakeTheOutcomeOfALikeOneThatBeganBeforeIt() {
        cluster.deployTakes = Duration.ofSeconds(10);
        var first = begin(definitionsOf(world.context("other")), "command=latest");

        assertThat(deploy("command=latest").version()).isEqualTo(2);
        assertThat(world.await(first).versions().current().version()).isOne();
    }

    @Test
    void aRollbackSkipsWhatNeverServedAndMayBeRepeated() {
        deploy("command=v1");
        cluster.serving(SHOP).served(set("command=v2").pinnedTo("digest"));
        set("command=never-ran");
        assertThatThrownBy(() -> deploy("command=broken")).hasMessageContaining("did not become ready");
        set("command=nor-this");

        for (int i = 0; i < 2; i++) {
            Definition back =
                    world.await(definitions.rollback(SHOP, LIMIT)).versions().current();
            assertThat(back.keys()).isEqualTo(keys("command=v2"));
            assertThat(back.digest()).isEqualTo("digest");
            assertThat(onBox(SHOP)).isEqualTo(back);
        }
    }

    @Test
    void aVersionThatIsReplacedWhileItStartsHasStillServed() {
        Definition first = set("command=v1");
        set("command=v2");

        cluster.serving(SHOP).served(first);
        world.runFor(Duration.ofSeconds(1));

        assertThat(stored().earlier()).isEqualTo(first);
    }

    @Test
    void onlyAVersionsFirstRunCostsAWrite() {
        Definition definition = set("command=v1");
        cluster.serving(SHOP).served(definition);
        world.runFor(Duration.ofSeconds(1));
        cluster.powerOff(owner());
        var app = cluster.serving(SHOP);
        world.takeCalls();

        app.served(definition);
        world.runFor(Duration.ofSeconds(1));

        assertThat(stored().status()).isEqualTo(Versions.Status.SERVED);
        assertThat(world.takeCalls())
                .noneMatch(call -> call.kind().equals("put") && call.key().equals(Binding.key(0)));
    }

    @Test
    void aNewAppHasNothingToRollBackTo() {
        world.await(definitions.create("new", keys("command=v1")));

        assertThatThrownBy(() -> world.await(definitions.rollback("new", LIMIT)))
                .hasMessageContaining("no earlier version");
    }

    @Test
    void aDeployCarriesOnAfterADeathAHandoverAndAMove() {
        cluster.deployTakes = Duration.ofSeconds(20);
        cluster.startBoxes("c");
        var deploy = begin(definitions, "command=v1");
        cluster.powerOff(owner());
        world.runUntil(() -> cluster.deployed.size() == 2);
        cluster.shutDown(owner());
        world.runUntil(() -> cluster.deployed.size() == 3);
        cluster.startBoxes("d");
        world.await(deploy);
        assertThat(stored().log())
                .extracting(Versions.Outcome::ending)
                .containsExactly(Versions.Ending.DIED, Versions.Ending.INTERRUPTED, Versions.Ending.APPLIED);

        deploy = begin(definitions, "command=v2");
        world.await(TestCluster.moveApp(cluster.changes, cluster.routed(SHOP).app(), 1));
        world.await(deploy);
        assertThat(stored().log().reversed().get(1).ending()).isEqualTo(Versions.Ending.INTERRUPTED);
        assertThat(onBox(SHOP).keys()).isEqualTo(keys("command=v2"));
    }

    @Test
    void aVersionUnderWhichTwoBoxesDieIsNotTriedOnAThird() {
        cluster.startBoxes("c");
        var deploy = begin(definitions, "command=v1");
        cluster.powerOff(owner());
        world.runUntil(() -> cluster.deployed.size() == 2);
        cluster.powerOff(owner());

        assertThatThrownBy(() -> world.await(deploy)).hasMessageContaining("two boxes died");
        assertThat(cluster.deployed).hasSize(2);
        assertThat(onBox(SHOP)).isEqualTo(Definition.NONE);
    }

    @Test
    void theRepeatOfAKilledDeployWaitsForItAndThenTriesAfresh() {
        TestWorld.Machine killed = world.machine("killed");
        var _ = begin(definitionsOf(killed.context()), "command=broken");
        killed.kill();

        assertThatThrownBy(() -> deploy("command=broken")).hasMessageContainingAll("version 2", "it exited with 1");

        assertThat(cluster.deployed).hasSize(2);
        assertThat(stored().log())
                .extracting(Versions.Outcome::ending)
                .containsExactly(Versions.Ending.FAILED, Versions.Ending.FAILED);
    }

    @Test
    void aSetWaitsForADeployAndBuildsOnIt() {
        var deploy = begin(definitionsOf(world.context("other")), "command=v1");

        assertThat(set("env.A=1").keys()).isEqualTo(keys("command=v1", "env.A=1"));
        assertThat(world.await(deploy).versions().log().getFirst().ending()).isEqualTo(Versions.Ending.APPLIED);
    }

    @Test
    void aDeletionEndsADeploy() {
        cluster.deployTakes = Duration.ofSeconds(30);
        var deploy = begin(definitionsOf(world.context("other")), "command=v1");

        world.await(cluster.changes.deleteApp(SHOP));

        assertThatThrownBy(() -> world.await(deploy)).hasMessageContaining("was deleted");
        assertThat(cluster.explain(NEIGHBOUR).binding().orders()).isEmpty();
    }

    @Test
    void aRollbackOutlastsAnyNumberOfOthers() {
        rollBackABadBuild();
        for (int build = 0; build < 100; build++) {
            cluster.tagged = "bad" + build;
            assertThat(deploy().digest()).isEqualTo(cluster.tagged);
            world.await(definitions.rollback(SHOP, LIMIT));
        }
        cluster.tagged = "bad";

        assertThat(deploy().digest()).isEqualTo("good");
    }

    private void rollBackABadBuild() {
        cluster.tagged = "good";
        deploy("image=oci:/shop");
        cluster.tagged = "bad";
        assertThat(deploy().digest()).isEqualTo("bad");
        world.await(definitions.rollback(SHOP, LIMIT));
    }

    private CompletableFuture<AppDefinitions.Defined> begin(AppDefinitions by, String... pairs) {
        int before = cluster.deployed.size();
        var deploy = by.deploy(SHOP, keys(pairs), LIMIT);
        world.runUntil(() -> cluster.deployed.size() > before);
        return deploy;
    }
}
