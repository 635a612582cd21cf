package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.campaign.Campaign;
import lamplighter.simulator.campaign.Trial;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Boxes that only dial out. */
class DialOutTest extends Incident {
    private static final int TIMINGS = 20;

    private void open(int edges, Settings settings, boolean dialOut) {
        build(6, edges, 12, settings, Set.of());
        fleet.giveEdgesDisks();
        if (dialOut) {
            fleet.dialOut(_ -> true);
        }
        fleet.open();
        runFor(30);
        everythingIsServed();
        firstGeneration = shop().generation();
    }

    private double secondsUntilServedBy(EdgeMachine edge) {
        long began = fleet.world().now();
        long[] servedAt = {0};
        while (servedAt[0] == 0) {
            assertThat(secondsSince(began)).isLessThan(60);
            edge.request(SHOP, false, answer -> {
                if (answer instanceof Answer.Served && servedAt[0] == 0) {
                    servedAt[0] = fleet.world().now();
                }
            });
            runFor(0.02);
        }
        return secondsSince(began) - secondsSince(servedAt[0]);
    }

    private double meanDarkTime(Settings settings, boolean agentAlone, boolean dialOut) {
        double sum = 0;
        for (seed = 1; seed <= TIMINGS; seed++) {
            open(3, settings, dialOut);
            runUntilItHasBeaten(owner());
            if (agentAlone) {
                owner().kill();
            } else {
                owner().powerOff();
            }
            sum += secondsUntilServedBy(edge());
            assertThat(shop().generation()).isGreaterThan(firstGeneration);
        }
        return sum / TIMINGS;
    }

    @ParameterizedTest
    @CsvSource({"false, 0, false", "false, 0, true", "true, 0, false", "true, 1000, false", "true, 1000, true"})
    void oneFailsOverAsFastAsABoxThatListens(boolean witnessed, long shortLease, boolean agentAlone) {
        Settings settings = Settings.DEFAULT.withWitness(witnessed).withWitnessLeaseMillis(shortLease);

        double listening = meanDarkTime(settings, agentAlone, false);
        double dialling = meanDarkTime(settings, agentAlone, true);

        assertThat(dialling).isLessThan(listening * 1.05 + 0.05);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "true, 1000"})
    void aNatThatForgetsEveryConnectionHoldsRequestsUntilTheBoxHasDialledAgain(boolean witnessed, long shortLease) {
        open(3, Settings.DEFAULT.withWitness(witnessed).withWitnessLeaseMillis(shortLease), true);
        long suspicions = count(Event.BOX_SUSPECTED);

        fleet.edges().forEach(owner()::loseConnectionsWith);

        // Requests are modelled on connections of their own, so the edge has to find the link dead first.
        runUntil(() -> count(Event.BOX_SUSPECTED) > suspicions);
        assertThat(secondsUntilServedBy(edge())).isLessThan(5);
        runFor(30);
        assertThat(post()).isInstanceOf(Answer.Served.class);
        assertThat(shop().generation()).isEqualTo(firstGeneration);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewEdgeIsFoundWhetherOrNotAnotherTellsOfIt(boolean alone) {
        open(1, Settings.DEFAULT, true);
        if (alone) {
            edge().powerOff();
            runFor(10);
        }

        fleet.addEdge("edge-new", edge().pool());

        assertThat(secondsUntilServedBy(fleet.edges().getLast())).isLessThan(4);
        runFor(60);
        assertThat(history.roster().members()).allMatch(member -> member.state() == BoxState.SERVING);
        assertThat(shop().generation()).isEqualTo(firstGeneration);
    }

    @Test
    void aRideGoesOnAfterEveryEdgeIsKilledAtOnce() {
        open(3, WITNESSED.withRideOut(true), true);
        fleet.store().goAway(FOR_GOOD, true);
        runFor(30);

        fleet.edges().forEach(Machine::kill);
        runFor(5);
        fleet.edges().forEach(Machine::start);

        assertThat(secondsUntilServedBy(edge())).isLessThan(4);
        assertThat(shop().generation()).isEqualTo(firstGeneration);
    }

    @Test
    void anUpgradeInPlaceKeepsTheShortLease() {
        open(3, WITNESSED, true);
        BoxMachine owner = owner();

        owner.agent().upgrade();
        runUntil(() -> owner.agent().upgrades() == 1);

        assertThat(secondsUntilServedBy(edge())).isLessThan(0.5);
        runFor(30);
        assertThat(count(Event.LAPSED)).isZero();
        assertThat(shop().generation()).isEqualTo(firstGeneration);
    }

    @Test
    void theFirstSeedsKeepEveryPromise() {
        var campaign = new Campaign(Trial.Size.NAT);

        campaign.run(1, 32, Runtime.getRuntime().availableProcessors(), 5, _ -> {});

        assertThat(campaign.failures().stream().map(campaign::explain)).isEmpty();
    }
}
