package lamplighter.operator.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import lamplighter.operator.status.AppReport;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.catalog.AppRow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tag is looked up by the app's box, when a command names it and at no other time. */
class DigestsTest extends DefinedFleet {
    @ParameterizedTest
    @ValueSource(strings = {"env.A=1", "secret.KEY=1"})
    void aTagThatIsSetAgainDuringAStartIsLookedUpAgain(String pair) {
        deploy("command=v1");
        Definition starting = set("image=shop", pair);
        cluster.tagged = "second";
        set("image=shop", pair);

        becomeReady(starting);

        assertThat(onBox(SHOP).digest()).isEqualTo("second");
        assertThat(stored().fallback()).isEqualTo(starting);
    }

    @ParameterizedTest
    @ValueSource(strings = {"env.A=1", "secret.KEY=1"})
    void oneThatHasNotMovedMakesNoVersion(String pair) {
        Definition good = deploy("command=v1");
        Definition starting = set("image=shop", pair);
        assertThat(set("image=shop", pair)).isEqualTo(starting);
        becomeReady(starting);
        assertThat(set("image=shop")).isEqualTo(starting);
        cluster.tagged = "broken";

        assertThatThrownBy(() -> deploy("image=shop")).hasMessageContaining("it exited");

        assertThat(onBox(SHOP)).isEqualTo(starting);
        assertThat(stored().earlier()).isEqualTo(good);
    }

    @Test
    void aChangeThatNamesNoTagAsksNoRegistry() {
        deploy("image=shop");
        cluster.tagged = "never deployed";

        assertThat(set("env.A=1").digest()).isEqualTo("first");
        assertThat(deploy("env.A=2").digest()).isEqualTo("first");
        assertThat(deploy().digest()).isEqualTo("first");
        assertThat(set("image=shop:1@sha256:" + "a".repeat(64)).digest()).isEqualTo("a".repeat(64));
        assertThat(set("image=rootfs:/shop").digest()).isNull();
        world.await(definitions.rollback(SHOP, LIMIT));

        assertThat(onBox(SHOP).digest()).isEqualTo("first");
        assertThat(cluster.lookedUp).hasSize(1);
    }

    @Test
    void aSetOfATagStartsNothingAndTellsTheAppEvenIfItsCommandIsKilled() {
        cluster.serving(SHOP);
        TestWorld.Machine killed = world.machine("killed");
        var _ = definitionsOf(killed.context()).set(SHOP, keys("image=shop"));
        world.runUntil(() -> !cluster.lookedUp.isEmpty());
        killed.kill();

        world.runFor(Duration.ofSeconds(3));

        assertThat(cluster.redefined).last().isEqualTo(stored().current());
        assertThat(stored().current().digest()).isEqualTo("first");
        assertThat(cluster.deployed).isEmpty();
    }

    @Test
    void itCountsOnlyOnceItIsStored() {
        Definition before = deploy("command=v1");
        AppTenure app = cluster.serving(SHOP);
        var _ = definitions.set(SHOP, keys("image=shop"));
        world.runUntil(() -> !cluster.lookedUp.isEmpty());
        world.failWith(new Failure(Failure.Kind.UNAVAILABLE, "away"));

        world.runFor(cluster.lookupTakes.plusMillis(100));

        assertThat(((AppTenure.State.Known) cluster.read(app)).definition()).isEqualTo(before);
    }

    @Test
    void theHeirOfABoxThatDiesMeanwhileLooksItUp() {
        cluster.lookupTakes = Duration.ofSeconds(5);
        var set = definitions.set(SHOP, keys("image=shop"));
        world.runUntil(() -> !cluster.lookedUp.isEmpty());

        cluster.powerOff(owner());

        assertThat(world.await(set).versions().current().digest()).isEqualTo("first");
    }

    @Test
    void aTagThatDoesNotExistChangesNothing() {
        Definition before = deploy("image=shop");

        assertThatThrownBy(() -> set("image=unknown", "env.A=1"))
                .hasMessageContainingAll("was not changed", "no such tag");

        assertThat(stored().current()).isEqualTo(before);
    }

    @Test
    void andLeavesNoAppBehind() {
        assertThatThrownBy(() -> world.await(definitions.create("new", keys("image=unknown"))))
                .hasMessageContainingAll("was not created", "no such tag");
        assertThatThrownBy(() -> world.await(definitions.set("new", keys("env.A=1"))))
                .hasMessageContaining("there is no app");

        Versions created =
                world.await(definitions.create("new", keys("image=shop"))).versions();

        assertThat(created.current().version()).isOne();
        assertThat(created.current().digest()).isEqualTo("first");
        assertThat(cluster.deployed).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100, 150, 200, 300, 400, 600})
    void norTakesAwayOneThatARivalWasToldItHad(int millisLater) {
        var refused = definitionsOf(world.context("other")).create("new", keys("image=unknown"));
        world.runFor(Duration.ofMillis(millisLater));
        var rival = definitions.create("new", keys("command=v1"));
        world.runUntil(() -> refused.isDone() && rival.isDone());

        var report = AppReport.ofApp(cluster.context, "new");
        world.runUntil(report::isDone);

        assertThat(refused).isCompletedExceptionally();
        assertThat(!report.isCompletedExceptionally() && !report.join().app().isGone())
                .isEqualTo(!rival.isCompletedExceptionally());
    }

    @Test
    void aCreationThatLosesToARivalFinishesTheAppOnlyOnceItsBoxHasTheDefinition() {
        world.failUnder("state/");
        var winner = definitions.create("new", keys("command=v1"));
        var loser = definitions.create("new", keys("image=shop"));
        world.runFor(Duration.ofSeconds(2));

        assertThat(cluster.catalog().app("new")).matches(AppRow::isBeingCreated);

        world.failUnder(null);
        world.await(winner);
        assertThatThrownBy(() -> world.await(loser)).hasMessageContaining("already");
    }

    @Test
    void withNoBoxATagCannotBeSet() {
        stopTheBoxes();

        assertThatThrownBy(() -> world.await(definitions.set(SHOP, keys("image=shop"))))
                .hasMessageContaining("only a box can look up a tag");
    }

    @Test
    void butAnAppMayBeCreatedAndKeepsTheFirstDigestThatItsBoxStores() {
        world.await(cluster.changes.deleteApp(SHOP));
        stopTheBoxes();
        Definition created = world.await(definitions.create("new", keys("image=shop")))
                .versions()
                .current();
        cluster.add(SHOP, "new");
        cluster.startBoxes("c");
        AppTenure app = cluster.serving(SHOP);
        var started = new ArrayList<Definition>();

        app.pin(created.pinnedTo("first"), started::add);
        app.pin(created.pinnedTo("second"), started::add);
        world.runUntil(() -> !started.isEmpty());

        assertThat(world.await(AppReport.ofApp(cluster.context, "new"))
                        .versions()
                        .current()
                        .digest())
                .isEqualTo("first");
        world.runFor(Duration.ofSeconds(1));
        assertThat(started).extracting(Definition::digest).containsExactly("first", "first");
    }

    private void stopTheBoxes() {
        cluster.shutDown("a");
        cluster.shutDown("b");
        world.runFor(Duration.ofMinutes(1));
    }

    private void becomeReady(Definition run) {
        cluster.serving(SHOP).served(run);
        world.runFor(Duration.ofSeconds(1));
    }
}
