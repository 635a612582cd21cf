package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import lamplighter.apps.RunTenure;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.agent.slots.Tenure;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Traffic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A change to one app leaves its neighbour's run and its long request alone. */
class BystandersTest extends Incident {
    private static final String NEIGHBOUR = SimulatedFleet.hostname(1);

    private int neighboursRuns;

    @Test
    void throughEveryKindOfChange() {
        openShared(3, 2, 1);
        BoxMachine box = owner();
        keepTheNeighbourBusy();

        for (Supplier<Command> change : List.<Supplier<Command>>of(
                () -> fleet.operator().add(List.of(new Assignment("*.example", NEIGHBOUR)), false),
                () -> fleet.operator().add(List.of(new Assignment("new.example", SHOP)), false),
                () -> fleet.operator().remove(List.of("new.example")),
                () -> fleet.operator().restartApp(SHOP),
                () -> fleet.operator().moveApp(SHOP, allBut(box).getFirst().name()),
                () -> fleet.operator().moveApp(SHOP, box.name()),
                () -> fleet.operator().deleteApp(SHOP))) {
            assertThat(post()).isInstanceOf(Answer.Served.class);
            complete(change.get());
        }

        assertThat(neighboursRuns).isOne();
    }

    @Test
    void aMoveThatStallsDoesNotTakeAlongAnAppThatHasJoinedTheSlot() {
        openShared(3, 1, 1);

        aStalledMoveLeavesTheNewcomer(owner(), allBut(owner()).getFirst());
    }

    @Test
    void norFromABoxOnProbation() {
        openShared(3, 1, 1);
        BoxMachine to = owner();
        BoxMachine from = allBut(to).getFirst();
        complete(fleet.operator().drain(allBut(to).getLast().name()));
        complete(fleet.operator().set("rebalance=off", settings -> settings.withRebalance(false)));
        for (BoxMachine crashes : List.of(from, from, from, from, to)) {
            crashes.kill();
            runFor(5);
            crashes.start();
            runFor(10);
        }
        assertThat(owner()).isSameAs(from);
        assertThat(lifeOf(from).lastBeat().state()).isEqualTo(BoxState.PROBATION);

        aStalledMoveLeavesTheNewcomer(from, to);
    }

    private void aStalledMoveLeavesTheNewcomer(BoxMachine from, BoxMachine to) {
        Command move = fleet.operator().moveApp(SHOP, to.name());
        move.process().trap("put roster"::equals, () -> {
            move.pause(seconds(10));
            fleet.operator()
                    .add(List.of(new Assignment(NEIGHBOUR, null)), false)
                    .then(_ -> keepTheNeighbourBusy());
        });

        complete(move);
        runFor(90);

        assertThat(neighboursRuns).isOne();
        assertThat(owner()).isSameAs(to);
        assertThat(history.roster().heir(0).box()).isEqualTo(from.name());
    }

    /** Any commit between the neighbour's first request and the quiet moment has the order judged again, hence several timings. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void norDoesOneThatWaitsForALongRequest(long timing) {
        seed = timing;
        openShared(3, 1, 1);
        BoxMachine from = owner();
        BoxMachine to = allBut(from).getFirst();
        get();
        long began = fleet.world().now();
        from.agent().apps().holdLongRequests(seconds(8));
        Command move = fleet.operator().moveApp(SHOP, to.name());
        runFor(4);
        complete(fleet.operator().add(List.of(new Assignment(NEIGHBOUR, null)), false));
        countTheNeighboursRuns();
        runFor(7 - secondsSince(began));
        assertThat(await(send(NEIGHBOUR, false))).isInstanceOf(Answer.Served.class);
        assertThat(owner()).isSameAs(from);

        complete(move);
        await(send(NEIGHBOUR, false));

        assertThat(neighboursRuns).isOne();
        assertThat(shop().slot()).as("it has moved alone").isOne();
        assertThat(owner()).isSameAs(to);
        runFor(60);
        assertThat(owner()).as("rebalancing leaves it there").isSameAs(to);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAppsQuickRequestsGoOnWhileItsMoveOutOfASlotWaitsForALongOne(boolean bySplit) {
        openShared(3, 2, 1);
        get();
        await(send(NEIGHBOUR, false));
        owner().agent().apps().holdLongRequests(seconds(9));

        Command change = bySplit
                ? fleet.operator().raiseSlotLimit(2)
                : fleet.operator().moveApp(SHOP, allBut(owner()).getFirst().name());
        for (int round = 0; round < 40; round++) {
            long sentAt = fleet.world().now();
            assertThat(List.of(send(SHOP, false), send(NEIGHBOUR, false)))
                    .map(this::await)
                    .hasOnlyElementsOfType(Answer.Served.class);
            assertThat(secondsSince(sentAt)).isLessThan(5);
            runFor(0.5);
        }

        complete(change);
        assertThat(history.catalog().apps()).anyMatch(app -> app.slot() == 1);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/G43-long-poll-darkens-apps-in-a-slot-move.md",
            withExceptions = AssertionError.class)
    void soDoTheyIfTheMoveStallsAfterItsQuietMoment() {
        openShared(3, 2, 1);
        get();
        owner().agent().apps().holdLongRequests(FOR_GOOD);
        Command move = fleet.operator().moveApp(SHOP, allBut(owner()).getFirst().name());
        runUntil(() -> !shop().orders().isEmpty());
        runFor(3);
        move.pause(seconds(20));

        while (!move.isOver()) {
            long sentAt = fleet.world().now();
            get();
            assertThat(secondsSince(sentAt)).as("a quick request's wait").isLessThan(5);
            runFor(0.5);
        }
    }

    @Test
    void aWildcardLeavesWithoutTheAppsOwnNamesBeneathIt() {
        open(3, 1);
        complete(fleet.operator().add(List.of(new Assignment("*.example", SHOP)), false));
        owner().agent().apps().holdLongRequests(FOR_GOOD);
        get();
        var cut = new ArrayList<String>();
        fleet.watch(new Observer() {
            @Override
            public void cut(Agent agent, Tenure tenure, Route route) {
                cut.add(route.hostname());
            }
        });

        complete(fleet.operator().remove(List.of("*.example")));

        assertThat(cut).isEmpty();
    }

    @Test
    void aMoveDoesNotHurryTheRebalancingOfTheSlotThatItGoesTo() {
        openShared(1, 4, 2);
        BoxMachine from = owner();
        keepTheNeighbourBusy();
        new Traffic(fleet, 4, 8, 0, 0, (_, _) -> {});
        runFor(5); // A slot whose requests have lasted for the drain timeout is not rebalanced at all.
        BoxMachine to = fleet.addBox(from.pool(), 1);
        runUntil(() -> IntStream.range(0, 2)
                .anyMatch(slot -> history.roster().heir(slot).box().equals(to.name())));
        int staying = history.roster().heir(0).box().equals(to.name()) ? 1 : 0;

        complete(fleet.operator().moveApp(SimulatedFleet.hostname(2 + staying), to.name()));
        runFor(15);

        assertThat(count(Event.RELEASED)).isZero();
        assertThat(neighboursRuns).isOne();
    }

    private void keepTheNeighbourBusy() {
        owner().agent().apps().holdLongRequests(FOR_GOOD);
        countTheNeighboursRuns();
        fleet.world().timeline().every(seconds(1), () -> edge().request(NEIGHBOUR, false, _ -> {}));
    }

    private void countTheNeighboursRuns() {
        fleet.watch(new Observer() {
            @Override
            public void woke(Agent agent, RunTenure app, byte[] state) {
                neighboursRuns += app.app().name().equals(NEIGHBOUR) ? 1 : 0;
            }
        });
    }
}
