package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Observer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The shop is moved to a box that lacks its image. A box dies meanwhile, and the shop is to start early all the same. */
class DeathAmidMovesTest extends ImageIncident {
    private final List<String> startedEarly = new ArrayList<>();
    private BoxMachine giver;
    private BoxMachine taker;

    @BeforeEach
    void beginTheMove() {
        openWithImages(6, 18, 18, Settings.DEFAULT.withRebalance(false));
        fleet.watch(new Observer() {
            @Override
            public void startedEarly(Agent agent, Notice notice) {
                startedEarly.add(notice.app().name());
            }
        });
        assertThat(post()).isInstanceOf(Answer.Served.class);
        giver = owner();
        RunTenure run = runsOn(giver).stream()
                .filter(one -> one.app().name().equals(SHOP))
                .findAny()
                .orElseThrow();
        taker = fleet.boxes().stream()
                .filter(box -> !withImageOf(run).contains(box))
                .findFirst()
                .orElseThrow();
        var _ = fleet.operator().moveApp(SHOP, taker.name());
        runUntil(() -> history.roster().heir(shop().slot()).box().equals(taker.name()));
        runFor(0.5);
    }

    @Test
    void itsOwnerDiesBeforeTheHandover() {
        giver.powerOff();
        runFor(5);

        assertThat(startedEarly).contains(SHOP);
        runUntilShopLeaves(giver);
        runFor(1);
        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(startedEarly).containsOnlyOnce(SHOP);
    }

    @Test
    void itsTakerDiesJustAfterIt() {
        runUntil(() -> taker.equals(owner()));
        runFor(5);

        taker.powerOff();
        runFor(5);

        assertThat(startedEarly).contains(SHOP);
    }

    @Test
    void anOwnerThatWasOnlyPausedHandsItOverAfterAll() {
        giver.pause(seconds(4));
        runFor(15);

        assertThat(owner()).isEqualTo(taker);
        assertThat(failures).isEmpty();
    }
}
