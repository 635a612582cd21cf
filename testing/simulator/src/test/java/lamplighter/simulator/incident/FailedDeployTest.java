package lamplighter.simulator.incident;

import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import lamplighter.apps.RunTenure;
import lamplighter.operator.Orders;
import lamplighter.operator.apps.ClassMove;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.DefinitionCommand.Verb;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.fleet.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After a deploy that fails, the version that served goes on, and nothing is held against it or its box. */
class FailedDeployTest extends Incident {
    private static final Map<String, String> BROKEN = Map.of("image", "v2:CRASHES");

    private final List<Answer> answers = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"1, cloud-a", "4, cloud-a", "4, 'dc,cloud-a'", "1, nowhere", "4, nowhere"})
    void theRunThatItEndedComesBackThoughItMovedTheApp(int appsInItsSlot, String pools) {
        openShared(6, 2 * appsInItsSlot, 2);
        complete(change(Verb.DEPLOY, Map.of("image", "v1:GOOD", "pools", "dc")));
        visit(2 * appsInItsSlot);
        complete(change(Verb.SET, BROKEN));

        fail(change(Verb.DEPLOY, Map.of("pools", pools)));
        runFor(10);

        assertThat(answers).hasSizeGreaterThan(100).allMatch(Answer.Served.class::isInstance);
        assertThat(running().image()).contains("v1:GOOD");
    }

    @ParameterizedTest
    @CsvSource({"1, dc", "4, dc", "1, cloud-a", "4, cloud-a"})
    void orThoughItIsMovedBeforeItIsReadyAgain(int appsInItsSlot, String pools) {
        openShared(6, 2 * appsInItsSlot, 2);
        var cost = new AppCost(0, ZERO, seconds(10), ZERO, ZERO);
        fleet.setWorkload(new Workload(_ -> cost, _ -> BoxSize.BOUNDLESS, FOR_GOOD));
        complete(change(Verb.DEPLOY, Map.of("image", "v1:GOOD", "pools", "dc")));
        complete(change(Verb.SET, Map.of("env.A", "1")));
        fail(change(Verb.DEPLOY, Map.of("pools", pools, "image", "v2:CRASHES")));
        runUntil(() -> run().isPresent());
        var visitor = send(false);
        runFor(1);
        assertThat(visitor).isNotDone();

        complete(fleet.operator().moveApp(SHOP, null));

        assertThat(await(visitor)).isInstanceOf(Answer.Served.class);
        assertThat(running().variables()).isEmpty();
        runFor(1);
        complete(fleet.operator().moveApp(SHOP, null));
        get();
        assertThat(running().variables()).as("the run after that").containsKey("A");
    }

    @ParameterizedTest
    @CsvSource({"dc", "cloud-a", "nowhere"})
    void andTheRunAfterThatIsOfWhatWasSet(String pools) {
        openShared(6, 2, 2);
        complete(change(Verb.DEPLOY, Map.of("image", "v1:GOOD", "pools", "dc")));
        visit(2);
        complete(change(Verb.SET, Map.of("env.A", "1")));
        fail(change(Verb.DEPLOY, Map.of("pools", pools, "image", "v2:CRASHES")));
        runFor(10);
        assertThat(running().variables()).isEmpty();

        complete(fleet.operator().restartApp(SHOP));
        runFor(5);

        assertThat(running().variables()).containsKey("A");
    }

    @ParameterizedTest
    @CsvSource({"1, true", "4, true", "1, false", "4, false"})
    void withNoVisitorItComesBackAtOnceAndNotAfterARestartOrASleep(int appsInItsSlot, boolean restarts) {
        openShared(6, 2 * appsInItsSlot, 2);
        complete(change(
                Verb.DEPLOY, Map.of("image", "v1:GOOD", "pools", "dc", "env.A", "revoked", "idle-timeout", "60s")));
        complete(change(Verb.SET, Map.of("env.A", "")));
        fail(change(Verb.DEPLOY, Map.of("pools", "cloud-a", "image", "v2:CRASHES")));

        if (restarts) {
            complete(fleet.operator().restartApp(SHOP));
        } else {
            runFor(10);
            assertThat(running().variables()).containsKey("A");
            runFor(120);
            // It commits at random, which puts its sleep off.
            assertThat(fleet.runUntil(() -> run().isEmpty(), seconds(1800))).isTrue();
        }

        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(running().variables()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, true", "3600, true", "200, false"})
    void aMoveThatWasOnlyAnnouncedBringsNoRunBack(int secondsLater, boolean boxDies) {
        abandonAMove();
        runFor(secondsLater);
        assertThat(running().variables()).containsKey("A");

        if (boxDies) {
            owner().powerOff();
        } else {
            complete(fleet.operator().moveApp(SHOP, null));
        }
        runFor(30);

        assertThat(running().variables()).isEmpty();
    }

    @Test
    void evenIfAnotherMoveComesBeforeItsDeployWouldHaveGivenUp() {
        abandonAMove();

        complete(fleet.operator().moveApp(SHOP, null));
        runFor(30);

        assertThat(running().variables()).isEmpty();
    }

    @Test
    void orOneAfterAChangeOfPoolsThatNeededNoMove() {
        abandonAMove();
        var app = history.catalog().app(SHOP).ref();
        complete(fleet.operator()
                .run("set apart", context -> ClassMove.setApart(context, new HostChanges(context), app)));
        String to = allBut(owner()).stream()
                .filter(box -> !box.pool().equals(owner().pool()))
                .findFirst()
                .orElseThrow()
                .pool();
        var wider = Definition.NONE
                .with(1, new TreeMap<>(Map.of("pools", owner().pool() + "," + to)))
                .constraint();
        complete(fleet.operator()
                .run("steer", context -> ClassMove.steer(context, new HostChanges(context), app, wider)));
        runFor(20);
        assertThat(running().variables()).containsKey("A");

        complete(fleet.operator().moveApp(SHOP, null));
        runFor(5);

        assertThat(running().variables()).as("after the move").isEmpty();
    }

    @Test
    void orATransferToAnotherSlotOfItsClass() {
        openShared(3, 4, 2);
        announceAMove();

        AppRow app = history.catalog().app(SHOP);
        complete(fleet.operator().moveApp(SHOP, null));
        assertThat(history.catalog().app(SHOP).slot()).isNotEqualTo(app.slot());
        runFor(30);

        assertThat(running().variables()).isEmpty();
    }

    @Test
    void itComesBackThoughAPausedBoxStillHasARunOfAnotherVersion() {
        open(3, 1);
        complete(change(Verb.DEPLOY, Map.of("image", "v1:GOOD", "always-on", "on")));
        BoxMachine paused = fleet.boxes().getFirst();
        if (owner() != paused) {
            complete(fleet.operator().moveApp(SHOP, paused.name()));
        }
        get();
        paused.pause(FOR_GOOD);
        runUntilShopLeaves(paused);
        complete(change(Verb.DEPLOY, Map.of("image", "v3:GOOD")));
        complete(change(Verb.SET, Map.of("env.A", "1")));

        fail(change(Verb.DEPLOY, BROKEN));
        runFor(10);

        assertThat(running().image()).contains("v3:GOOD");
        assertThat(running().variables()).isEmpty();
    }

    @Test
    void visitorsWhoWaitedForASleepingAppGetTheVersionThatServed() {
        open(3, 1);
        complete(change(Verb.SET, BROKEN));
        complete(fleet.operator().restartApp(SHOP));
        Command deploy = change(Verb.DEPLOY, Map.of());
        runUntil(() -> !owner().agent().apps().awake().isEmpty());
        var answer = send(false);

        fail(deploy);

        assertThat(await(answer)).isInstanceOf(Answer.Served.class);
    }

    @Test
    void theSuccessOfAFixAccusesNoBoxOnWhichTheBrokenVersionFailed() {
        open(4, 1);
        complete(change(Verb.SET, BROKEN));
        complete(fleet.operator().restartApp(SHOP));
        BoxMachine first = owner();
        for (int second = 0; second < 60 && shop().failedStarts().isEmpty(); second++) {
            var _ = send(false);
            runFor(1);
        }
        runUntilShopLeaves(first);
        assertThat(shop().failedStarts()).isNotEmpty();
        runFor(2);

        complete(change(Verb.DEPLOY, Map.of("image", "v3:GOOD")));
        assertThat(get()).isInstanceOf(Answer.Served.class);
        runFor(30);

        assertThat(lifeOf(owner()).lastBeat().load().starts().recovered()).isEmpty();
    }

    @Test
    void startsThatFailAsAnOutageBeginsMoveNothing() {
        open(4, 3, 4, WITNESSED.withRideOut(true));
        runFor(20);
        complete(fleet.operator().restartApp(SHOP));
        long released = count(Event.RELEASED);
        fleet.store().goAway(seconds(30), false);
        owner().agent().apps().failStarts(seconds(30));

        for (int second = 0; second < 12; second++) {
            var _ = send(false);
            runFor(1);
        }
        runFor(60);

        assertThat(count(Event.RELEASED)).isEqualTo(released);
    }

    /** Does what a deploy to another pool has done if it is killed after its first write. */
    private void abandonAMove() {
        open(3, 1);
        announceAMove();
    }

    private void announceAMove() {
        complete(change(Verb.DEPLOY, Map.of("image", "v1:GOOD", "env.A", "revoked", "always-on", "on")));
        complete(change(Verb.SET, Map.of("env.A", "")));
        AppRow app = history.catalog().app(SHOP);
        var announcement = new Order.Define(app.id(), "killed", true);
        complete(fleet.operator()
                .run("announce", context -> new Orders(context).give(app.slot(), announcement, Order.USUAL_LIMIT)));
    }

    private void visit(int hostnames) {
        new Traffic(fleet, hostnames, 20, 0, 0, (_, answer) -> answers.add(answer));
        runFor(3);
    }

    private Definition running() {
        return run().orElseThrow();
    }

    private Optional<Definition> run() {
        return owner().agent().apps().awake().stream()
                .filter(run -> run.app().name().equals(SHOP))
                .map(RunTenure::definition)
                .findAny();
    }

    private void fail(Command deploy) {
        runUntil(deploy::isOver);
        assertThat(deploy.succeeded()).isFalse();
    }

    private Command change(Verb verb, Map<String, String> keys) {
        return fleet.operator().change(new DefinitionCommand(verb, SHOP, keys));
    }
}
