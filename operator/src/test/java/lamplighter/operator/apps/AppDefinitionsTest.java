package lamplighter.operator.apps;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lamplighter.operator.status.AppReport;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.StatePage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AppDefinitionsTest extends DefinedFleet {
    @Test
    void aSetReachesItsAppAloneAndLeavesItsStateAndItsRun() {
        cluster.commit(SHOP, "orders");
        AppTenure before = cluster.serving(SHOP);

        set("env.A=1", "env.B=2", "secret.KEY=hunter2");
        Definition second = set("env.A=", "memory=64MiB");

        assertThat(second.version()).isEqualTo(2);
        assertThat(second.keys()).containsOnlyKeys("env.B", "memory", "secret.KEY");
        assertThat(onBox(SHOP)).isEqualTo(second);
        assertThat(onBox(NEIGHBOUR)).isEqualTo(Definition.NONE);
        assertThat(cluster.state(before)).isEqualTo("orders");
        assertThat(cluster.restarted).isEmpty();
        assertThat(world.keys("")).noneMatch(key -> new String(world.body(key), UTF_8).contains("hunter2"));
        assertThat(set("memory=64MiB")).as("a repeat").isEqualTo(second);
    }

    @Test
    void anAppThatIsDefinedBeforeItsFirstHostnameIsAboveEveryDeletedOne() {
        long deleted = cluster.serving(SHOP).generation();
        world.await(cluster.changes.deleteApp(SHOP));
        world.await(definitions.create(SHOP, keys()));

        world.await(definitions.set(SHOP, keys("always-on=on")));

        assertThat(world.await(AppReport.ofApp(cluster.context, SHOP)).app().generation(0, 1))
                .isGreaterThan(deleted);
    }

    @Test
    void aScheduleIsStoredAsEveryReleaseCanReadIt() {
        assertThat(set("schedule=*/60 */24 * * SUN-THU").schedule()).contains("0 0 * * 0-THU");
    }

    @Test
    void aRefusalWritesNothing() {
        set("env.A=1", "env.LARGE=" + "x".repeat(20_000));
        world.takeCalls();

        assertThatThrownBy(() -> set("env.B=2", "memroy=1GiB")).hasMessageContaining("'memroy'");
        assertThatThrownBy(() -> set("secret.A=1")).hasMessageContaining("'env.A' and 'secret.A'");
        assertThatThrownBy(() -> deploy("pools=eu", "env.MORE=" + "x".repeat(15_000)))
                .hasMessageContaining("at most 32768 bytes");
        assertThatThrownBy(() -> world.await(definitions.create("new", keys("pools=a", "prefer=b"))))
                .hasMessageContaining("'prefer'");
        assertThatThrownBy(() -> world.await(definitions.set("unheard-of", keys("cpu=1"))))
                .hasMessageContaining("no app unheard-of");

        assertThat(world.takeCalls())
                .noneMatch(
                        call -> call.machine().equals("operator") && call.kind().equals("put"));
    }

    @Test
    void setsFromManyProcessesLoseNoUpdateAndAreEachMadeOnce() {
        world.loseReplies(0.1);
        List<AppDefinitions> processes = IntStream.range(0, 4)
                .mapToObj(n -> definitionsOf(world.context("p" + n)))
                .toList();
        var sets = IntStream.range(0, 40)
                .mapToObj(n -> processes.get(n % 4).set(SHOP, keys("env.V" + n + "=x")))
                .toList();
        sets.forEach(world::await);

        assertThat(onBox(SHOP).keys()).hasSize(40);
        assertThat(onBox(SHOP).version()).isEqualTo(40);
    }

    @Test
    void aStalledSetDoesNotUndoWhatFollowedItsRepeat() {
        set("env.A=0");
        var stalled = new HeldCalls(world.context("stalled"));
        stalled.hold("put " + Binding.key(0));
        var late = definitionsOf(stalled.context()).set(SHOP, keys("env.A=1"));
        world.runUntil(stalled::holdsAny);
        set("env.A=1");
        set("env.A=0");

        stalled.release();
        world.await(late);

        assertThat(onBox(SHOP).keys()).isEqualTo(keys("env.A=0"));
    }

    /** A secret's repeat is sealed anew, and a repeat that is long past has left the log. */
    @ParameterizedTest
    @CsvSource({"secret.A, second, 0", "secret.A, second, 9", "env.A, second, 9", "secret.A, '', 9", "env.A, '', 9"})
    void oneThatCannotKnowItsRepeatIsRefused(String key, String second, int changesSince) {
        set("env.B=0");
        var stalled = new HeldCalls(world.context("stalled"));
        stalled.hold("put " + Binding.key(0));
        var late = definitionsOf(stalled.context()).set(SHOP, keys(key + "=first"));
        world.runUntil(stalled::holdsAny);
        set(key + "=first");
        Definition last = set(key + "=" + second);
        for (int n = 1; n <= changesSince; n++) {
            last = set("env.B=" + n);
        }

        stalled.release();

        assertThatThrownBy(() -> world.await(late)).hasMessageContaining("was left alone");
        assertThat(onBox(SHOP)).isEqualTo(last);
    }

    @Test
    void aStalledSetFollowsItsAppToAnotherSlotButNeverGoesToALaterAppOfThatName() {
        set("env.A=0");
        var stalled = new HeldCalls(world.context("stalled"));
        stalled.hold("put " + Binding.key(0));
        var followed = definitionsOf(stalled.context()).set(SHOP, keys("env.B=1"));
        world.runUntil(stalled::holdsAny);
        moveShop();
        stalled.release();
        world.await(followed);
        assertThat(onBox(SHOP).keys()).isEqualTo(keys("env.A=0", "env.B=1"));

        stalled.hold("put " + Binding.key(cluster.routed(SHOP).app().slot()));
        var late = definitionsOf(stalled.context()).set(SHOP, keys("env.C=1"));
        world.runUntil(stalled::holdsAny);
        world.await(cluster.changes.deleteApp(SHOP));
        cluster.add(SHOP, null);
        stalled.release();

        assertThatThrownBy(() -> world.await(late)).hasMessageContaining("was deleted");
        assertThat(onBox(SHOP)).isEqualTo(Definition.NONE);
        world.runFor(Duration.ofSeconds(130));
        assertThat(world.keys(StatePage.PREFIX)).noneMatch(key -> new String(world.body(key), UTF_8).contains("env.A"));
    }

    @Test
    void aCommitWritesNoDefinition() {
        set("env.LARGE=" + "x".repeat(20_000));
        world.takeCalls();

        cluster.commit(SHOP, "orders");

        assertThat(world.body(Binding.key(0)).length).isLessThan(1000);
        assertThat(world.takeCalls())
                .noneMatch(call -> call.kind().equals("put") && call.key().startsWith(StatePage.PREFIX));
        assertThat(onBox(SHOP).variables()).containsKey("LARGE");
    }

    @Test
    void anHeirHasTheDefinitionWhenTheBucketGoesAway() {
        Definition definition = set("env.A=1");
        cluster.powerOff(owner());
        AppTenure app = cluster.serving(SHOP);
        world.runFor(Duration.ofSeconds(10));

        world.failWith(new Failure(Failure.Kind.UNAVAILABLE, "away"));

        assertThat(cluster.read(app)).isEqualTo(new AppTenure.State.Known(null, definition, Definition.NONE));
    }

    @Test
    void definitionsAreTakenWhileNoBoxRunsAndStayOutOfTheBinding() {
        cluster.shutDown("a");
        cluster.shutDown("b");

        set("env.LARGE=" + "x".repeat(20_000));
        Definition last = set("env.A=1");

        assertThat(world.body(Binding.key(0)).length).isLessThan(1000);
        cluster.startBoxes("c");
        assertThat(onBox(SHOP)).isEqualTo(last);
    }

    @Test
    void aSetOfPoolsReturnsOnceTheAppIsThereWithItsState() {
        cluster.startBoxes("eu-1");
        cluster.commit(SHOP, "orders");

        set("pools=eu");

        assertThat(owner()).isEqualTo("eu-1");
        assertThat(onBox(SHOP).constraint().pools()).containsOnly("eu");
        assertThat(cluster.state(SHOP)).isEqualTo("orders");
        assertThat(cluster.routed(SHOP).app().defined()).isTrue();
    }

    @Test
    void aReportOfAnAppThatMovesMeanwhileHasItsStateAndDefinition() {
        Definition definition = set("env.A=1");
        cluster.commit(SHOP, "orders");
        var slow = new HeldCalls(world.context("slow"));
        slow.hold("get " + Binding.key(0));
        var report = AppReport.ofApp(slow.context(), SHOP);
        world.runUntil(slow::holdsAny);
        moveShop();

        slow.release();

        assertThat(world.await(report).versions().current()).isEqualTo(definition);
        assertThat(report.join().state().bytes()).asString(UTF_8).isEqualTo("orders");
    }

    @Test
    void ofManyThatCreateOneAppExactlyOneSucceeds() {
        var creates = new ArrayList<CompletableFuture<AppDefinitions.Defined>>();
        for (int n = 0; n < 12; n++) {
            creates.add(definitionsOf(world.context("p" + n)).create("new", keys("env.BY=" + n / 2)));
            world.runFor(Duration.ofMillis(15));
        }
        world.runUntil(() -> creates.stream().allMatch(CompletableFuture::isDone));
        cluster.add("new.example", "new");

        assertThat(creates)
                .filteredOn(create -> !create.isCompletedExceptionally())
                .singleElement()
                .satisfies(won -> assertThat(onBox("new.example"))
                        .isEqualTo(won.join().versions().current()));
        assertThat(creates)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .allSatisfy(
                        lost -> assertThat(lost.exceptionNow()).hasMessageContaining("there is an app new already"));
        assertThatThrownBy(() -> world.await(definitions.create(SHOP, keys()))).hasMessageContaining("already");
    }

    @Test
    void aCreateThatIsKilledAtAnyMomentLeavesNoAppThatServesUndefined() {
        int unfinished = 0;
        for (int millis = 0; millis < 1500; millis += 20) {
            String name = "new" + millis;
            TestWorld.Machine operator = world.machine(name);
            var _ = definitionsOf(operator.context()).create(name, keys("env.A=1"));
            world.runFor(Duration.ofMillis(millis));
            operator.kill();
            world.runFor(Duration.ofSeconds(1));

            var app = cluster.catalog().app(name);
            if (app != null && app.isBeingCreated()) {
                unfinished++;
                assertThatThrownBy(() -> cluster.add(name + ".example", name))
                        .hasMessageContaining("still being created");
            }
            world.await(definitions.create(name, keys("env.A=1")).exceptionally(_ -> null));
            cluster.add(name + ".example", name);
            assertThat(onBox(name + ".example").keys()).isEqualTo(keys("env.A=1"));
        }
        assertThat(unfinished).isPositive();
    }
}
