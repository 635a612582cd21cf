package lamplighter.operator.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import lamplighter.operator.LostSlots;
import lamplighter.operator.Progress;
import lamplighter.operator.backup.Archive;
import lamplighter.operator.backup.ArchiveInMemory;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.backup.LostStateRestore;
import lamplighter.operator.backup.Restore;
import lamplighter.operator.recovery.LostApps;
import lamplighter.operator.recovery.Recovery;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.operator.status.AppReport;
import lamplighter.operator.status.Listing;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.PausedPath;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.StatePage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An app that has lost its definition never runs with the boxes' defaults. */
class LostDefinitionsTest extends DefinedFleet {
    private final Archive archive = new ArchiveInMemory(new TreeMap<>());

    @ParameterizedTest
    @CsvSource({"apps/0,true", "state/0/,true", "state/0/,false"})
    void aConfirmedLossStillWaitsForADefinition(String lost, boolean recovers) {
        set("env.A=1");
        lose(lost, recovers);
        assertRefused();
        assertThatThrownBy(() -> set("env.B=2")).hasMessageContaining("confirm-lost");
        assertThat(world.await(AppReport.ofApp(cluster.context, SHOP)).whyDark())
                .contains("restore", "apps confirm-lost " + SHOP);

        assertThat(world.await(LostApps.confirm(cluster.context, null))).contains(SHOP);

        assertRefused();
        assertThat(cluster.explain(SHOP).whyDark()).contains("apps set");
        assertThat(onBox(NEIGHBOUR)).isEqualTo(Definition.NONE);
        assertThat(set("env.B=2")).isEqualTo(onBox(SHOP));
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aBackupGivesBackALostDefinitionAndLeavesALaterState(boolean recovers) {
        Definition definition = set("env.A=1");
        world.await(Backup.run(cluster.context, archive, Progress.NONE));
        cluster.commit(SHOP, "later");
        lose(StatePage.prefix(0), recovers);
        assertRefused();

        assertThat(world.await(LostStateRestore.run(cluster.context, archive, Progress.NONE))
                        .restored())
                .contains(SHOP);

        assertThat(onBox(SHOP)).isEqualTo(definition);
        assertThat(cluster.state(SHOP)).isEqualTo("later");
    }

    @Test
    void aBindingFromBeforeTheFirstDefinitionCountsAsALoss() {
        cluster.commit(SHOP, "orders");
        byte[] old = world.body(Binding.key(0));
        set("env.A=1");
        stopFleet();
        world.store(Binding.key(0), old);

        assertThat(cluster.recover().lostApps()).containsExactly(SHOP);

        cluster.startBoxes("c");
        assertRefused();
    }

    @Test
    void aFirstDefinitionThatWasNeverStoredIsNoLoss() {
        stopFleet();
        world.runFor(Duration.ofSeconds(1));
        Runnable reset = world.backUp();
        for (int write = 0; ; write++, reset.run()) {
            var path = new PausedPath(world, call -> call.startsWith("put "), write);
            var change = definitionsOf(path.context()).set(SHOP, keys("env.A=1"));
            world.runUntil(() -> path.isPaused() || change.isDone());
            path.kill();
            world.runFor(Duration.ofSeconds(1));

            assertThat(world.await(Recovery.run(cluster.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE))
                            .lostApps())
                    .as("killed at write %d", write)
                    .isEmpty();
            if (change.isDone()) {
                assertThat(write).isPositive();
                return;
            }
        }
    }

    @Test
    void aBackupFromBeforeTheFirstDefinitionSaysThatTheAppStillWaits() {
        world.await(Backup.run(cluster.context, archive, Progress.NONE));
        set("env.A=1");
        lose(Binding.key(0), true);

        assertThat(world.await(LostStateRestore.run(cluster.context, archive, Progress.NONE))
                        .undefined())
                .containsExactly(SHOP);

        assertRefused();
    }

    @Test
    void aRecoveryKeepsDefinitionsThoughTheCatalogIsLost() {
        Definition definition = set("env.A=1");
        stopFleet();
        world.keys("catalog/").forEach(world::erase);

        assertThat(cluster.recover().lostApps()).isEmpty();

        cluster.startBoxes("c");
        assertThat(stored().current()).isEqualTo(definition);
        assertThat(cluster.catalog().app(SHOP).defined()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"nothing", "move", "recover", "restore"})
    void reportsNameTheAppUntilItIsDefinedAgain(String meanwhile) {
        set("env.A=1");
        lose(Binding.key(0), true);
        cluster.settle();
        assertThat(darkHostnames()).containsExactly(SHOP, NEIGHBOUR);

        world.await(LostApps.confirm(cluster.context, null));
        if (meanwhile.equals("move")) {
            world.await(
                    TestCluster.moveApp(cluster.changes, cluster.routed(SHOP).app(), 1));
        } else if (meanwhile.equals("recover")) {
            world.erase(LostSlots.KEY);
            cluster.recover();
        } else if (meanwhile.equals("restore")) {
            world.await(Backup.run(cluster.context, archive, Progress.NONE));
            world.erase(LostSlots.KEY);
            world.await(Restore.run(cluster.context, archive, RiderPolicy.USUAL, Progress.NONE));
        }
        cluster.settle();
        assertThat(cluster.status().lostApps()).isEmpty();
        assertThat(cluster.status().refusedApps()).containsOnlyKeys(SHOP);
        assertThat(darkHostnames()).containsExactly(SHOP);

        set("env.B=2");
        assertThat(cluster.status().allWell()).isTrue();
    }

    @Test
    void anAppThatNoBoxWouldRunIsNamedThoughItHasNoHostname() {
        var cluster = new TestCluster(1, 8);
        cluster.startBoxes("a", "eu-1");
        cluster.world.await(definitionsOf(cluster.context).create("nightly", keys("pools=eu", "schedule=0 3 1 6 *")));
        cluster.settle();
        assertThat(cluster.status().allWell()).isTrue();

        cluster.powerOff("eu-1");
        cluster.settle();

        assertThat(cluster.status().refusedApps()).containsOnlyKeys("nightly");
    }

    @Test
    void aBackupHasTheDefinitionsOfAppsThatWereCreatedOrDeployedMeanwhile() {
        Definition definition = deploy("command=v1");
        var slow = new HeldCalls(world.context("slow"));
        slow.hold("get " + Binding.key(0));
        var backup = Backup.run(slow.context(), archive, Progress.NONE);
        world.runUntil(slow::holdsAny);
        Definition newcomer = world.await(definitions.create("new", keys("env.A=1")))
                .versions()
                .current();
        cluster.add("new.example", "new");
        var deploy = definitions.deploy(SHOP, keys("command=v2"), LIMIT);
        world.runUntil(() -> cluster.deployed.size() == 2);
        slow.release();
        assertThat(world.await(backup).lostApps()).isEmpty();
        world.await(deploy);
        stopFleet();

        world.await(Restore.run(cluster.context, archive, RiderPolicy.USUAL, Progress.NONE));

        cluster.startBoxes("c");
        assertThat(List.of(onBox(SHOP), onBox("new.example"))).containsExactly(definition, newcomer);
        assertThat(stored().deploying()).isNull();
        assertThat(cluster.routed("new.example").app().defined()).isTrue();
    }

    private void lose(String prefix, boolean recovers) {
        world.runFor(Duration.ofMinutes(3));
        stopFleet();
        world.keys(prefix).forEach(world::erase);
        if (recovers) {
            assertThat(cluster.recover().lostApps()).contains(SHOP);
        }
        cluster.startBoxes("c");
    }

    private List<String> darkHostnames() {
        return world
                .await(Listing.read(cluster.context, entry -> entry.whyDark() != null, Progress.NONE))
                .hostnames()
                .stream()
                .map(entry -> entry.row().name())
                .toList();
    }

    private void stopFleet() {
        cluster.shutDown("a");
        cluster.shutDown("b");
    }

    private void assertRefused() {
        assertThat(cluster.read(cluster.serving(SHOP))).isEqualTo(new AppTenure.State.Lost());
    }
}
