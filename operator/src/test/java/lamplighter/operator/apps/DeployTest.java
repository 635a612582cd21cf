package lamplighter.operator.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.Binding;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void aSetThatFailsItsDeployStaysWantedWhileTheLastThatServedRunsWhereItSays() {
        deploy("command=v1");
        Definition confirmed = set("command=broken", "pools=pool", "secret.KEY=new");

        assertThatThrownBy(this::deploy).hasMessageContainingAll("version 3", "version 1 runs instead");

        assertThat(stored().current()).isEqualTo(confirmed);
        assertThat(onBox(SHOP).keys()).isEqualTo(keys("command=v1", "pools=pool"));
        assertThat(deploy("command=v4").sealedSecrets()).isEqualTo(confirmed.sealedSecrets());
        assertThat(stored().failure()).isNull();
    }

    @Test
    void aFailedDeployOfOtherKeysSaysNothingOfWhatWasSet() {
        deploy("command=v1");
        Definition confirmed = set("secret.KEY=new");

        assertThatThrownBy(() -> deploy("command=broken")).hasMessageContaining("version 2, which has yet to serve");

        assertThat(onBox(SHOP)).isEqualTo(confirmed);
    }

    @Test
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
    void norDoesAFailedFetch() {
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

        assertThat(stored().earlier()).isEqualTo(good);
        assertThat(stored().status()).isEqualTo(Versions.Status.SERVED);
        Definition last = stored().current();
        deploy("secret.KEY=3");
        assertThat(stored().earlier()).isEqualTo(last);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void theRepeatOfADeployWithNoKeysFailsAsThatDid(int secondsLater) {
        deploy("command=v1");
        set("command=broken");
        TestWorld.Machine killed = world.machine("killed");
        var _ = begin(definitionsOf(killed.context()));
        killed.kill();
        world.runFor(Duration.ofSeconds(secondsLater));

        assertThatThrownBy(this::deploy).hasMessageContainingAll("version 1 runs instead", "it exited with 1");

        assertThat(stored().failedDeploy()).isPresent();
        set("command=v1");
        assertThat(deploy().keys()).isEqualTo(keys("command=v1"));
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
    void aBoxStartsTheFallbackBeforeTheFailureIsWritten() {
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
    void aDeployDoesNotTakeTheOutcomeOfALikeOneThatBeganBeforeIt() {
        cluster.deployTakes = Duration.ofSeconds(10);
        var first = begin(definitionsOf(world.context("other")), "command=latest");

        assertThat(deploy("command=latest").version()).isEqualTo(2);
        assertThat(world.await(first).versions().current().version()).isOne();
    }

    @Test
    void aRollbackSkipsWhatNeverServedAndMayBeRepeated() {
        deploy("command=v1");
        cluster.serving(SHOP).served(set("command=v2", "image=shop"));
        cluster.tagged = "later";
        set("command=never-ran", "image=shop");
        assertThatThrownBy(() -> deploy("command=broken")).hasMessageContaining("did not become ready");
        set("command=nor-this");

        for (int i = 0; i < 2; i++) {
            Definition back =
                    world.await(definitions.rollback(SHOP, LIMIT)).versions().current();
            assertThat(back.keys()).isEqualTo(keys("command=v2", "image=shop"));
            assertThat(back.digest()).isEqualTo("first");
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
    void aRollbackMayNameAnyKeptVersionAndNoOther() {
        for (int release = 1; release <= 15; release++) {
            deploy("command=v" + release);
        }
        set("command=never-ran");

        for (long unknown : List.of(5L, 16L, 17L)) {
            assertThatThrownBy(() -> world.await(definitions.rollback(SHOP, unknown, LIMIT)))
                    .hasMessageEndingWith("it can go back to 15, 14, 13, 12, 11, 10, 9, 8, 7, 6");
        }
        world.await(definitions.rollback(SHOP, 7L, LIMIT));
        assertThat(onBox(SHOP).keys()).isEqualTo(keys("command=v7"));
    }

    @Test
    void largeVersionsAreKeptOnlyAsFarAsTheyFit() {
        for (int release = 1; release <= 6; release++) {
            deploy("command=v" + release, "env.LARGE=" + "x".repeat(7000));
        }

        assertThat(stored().kept()).extracting(Definition::version).containsExactly(6L, 5L, 4L);
    }

    private CompletableFuture<AppDefinitions.Defined> begin(AppDefinitions by, String... pairs) {
        int before = cluster.deployed.size();
        var deploy = by.deploy(SHOP, keys(pairs), LIMIT);
        world.runUntil(() -> cluster.deployed.size() > before);
        return deploy;
    }
}
