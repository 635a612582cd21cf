package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.AppState;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.store.StoredObject;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store forgets a commit whose box ends before any beat has told of it. Only the edge that carried the reply knows. */
class ForgottenCommitTest extends Incident {
    private final List<Long> wokeWith = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFleetHaltsBeforeTheAppWakesOnOldState(boolean guardSeals) {
        open(3, 1);
        BoxMachine owner = forgetACommit();

        if (guardSeals) {
            owner.kill();
        } else {
            owner.powerOff();
        }
        runFor(60);

        assertThat(get()).isNotInstanceOf(Answer.Served.class);
        assertThat(wokeWith).isEmpty();
        assertThat(history.roster().halt()).contains("went back");
    }

    @Test
    void anEdgeThatSawNothingSendsNoVisitorThereEither() {
        open(3, 2);
        EdgeMachine other = fleet.edges().getLast();
        forgetACommit().powerOff();

        for (int tenth = 0; tenth < 300; tenth++) {
            other.request(SHOP, false, _ -> {});
            runFor(0.1);
        }

        assertThat(wokeWith).isEmpty();
        assertThat(history.roster().halt()).contains("went back");
    }

    @Test
    void anEdgeRemembersAcrossARestart() {
        build(3, 1, 1, Settings.DEFAULT, Set.of());
        fleet.giveEdgesDisks();
        fleet.open();
        runFor(20);
        BoxMachine owner = forgetACommit();
        owner.powerOff();
        List<BoxMachine> others = allBut(owner);
        others.forEach(BoxMachine::powerOff);
        runFor(6);
        edge().powerOff();

        others.forEach(BoxMachine::start);
        edge().start();
        runFor(90);

        assertThat(get()).isNotInstanceOf(Answer.Served.class);
        assertThat(history.roster().halt()).contains("an edge had seen");
    }

    @Test
    void aRecoveryAcceptsTheLossAndTheEdgeLetsItStand() {
        open(3, 1);
        forgetACommit().powerOff();
        runFor(60);

        fleet.operator().recover(_ -> {});
        runFor(120);

        assertThat(post()).isInstanceOf(Answer.Served.class);
        assertThat(history.roster().halt()).isNull();
    }

    private BoxMachine forgetACommit() {
        assertThat(post()).isInstanceOf(Answer.Served.class);
        BoxMachine owner = owner();
        String key = Binding.key(shop().slot());
        runUntilItHasBeaten(owner);
        long lastBeat = lifeOf(owner).lastBeatAt();
        StoredObject earlier = fleet.store().table().peek(key);
        assertThat(post()).isInstanceOf(Answer.Served.class);
        assertThat(lifeOf(owner).lastBeatAt()).isEqualTo(lastBeat);

        fleet.store().table().putBack(key, earlier);
        fleet.watch(new Observer() {
            @Override
            public void woke(Agent agent, RunTenure run, byte[] state) {
                wokeWith.add(AppState.countIn(state));
            }
        });
        return owner;
    }
}
