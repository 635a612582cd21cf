package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.Member;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.store.VirtualStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the boxes that are next in line do, and what happens when they die too. */
class HeirsTest extends Incident {
    @Test
    void afterTheSealASlotNeedsNoRead() {
        open(8, 1);
        BoxMachine box = owner();
        IncarnationHistory life = lifeOf(box);
        box.powerOff();
        runUntil(life::isSealed);

        fleet.boxes().forEach(each -> each.uplink().delayRequests("get " + Binding.PREFIX, LOST, FOR_GOOD));

        assertThat(runUntilShopLeaves(box)).isLessThan(2);
    }

    @Test
    void aFalseAlarmMovesNothingAndAStaleReadLosesNoCommit() {
        open(8, 1, 1, lease(20));
        BoxMachine box = owner();
        box.uplink().delayRequests("put beats/", FOR_GOOD, FOR_GOOD);
        runUntil(() -> count(Event.CLAIM_BLOCKED) > 0);

        post();
        long saved = shopsCount();
        assertThat(saved).isPositive();
        assertThat(owner()).isSameAs(box);
        runUntilShopLeaves(box);

        assertThat(shopsCount()).isGreaterThanOrEqualTo(saved);
    }

    @ParameterizedTest
    @CsvSource({"0,false", "1,false", "0,true"})
    void everyBoxThatIsNamedDiesBeforeItCanClaim(int edges, boolean brownOut) {
        open(40, edges, 1, lease(20));
        if (brownOut) {
            fleet.store().slow(seconds(0.5), FOR_GOOD);
            fleet.store().throttle(VirtualStore.REFERENCE_RPS / 3, FOR_GOOD);
        }
        BoxMachine first = owner();
        IncarnationHistory life = lifeOf(first);
        List<BoxMachine> killed = new ArrayList<>();
        // A slot is soon opened to all, and then nobody more is named. So the first others to claim it die too.
        for (BoxMachine box : allBut(first)) {
            box.process().trap(point -> point.startsWith("put apps/") && killed.size() < 4, () -> {
                box.powerOff();
                killed.add(box);
            });
        }
        first.powerOff();

        runUntil(() -> {
            if (life.isSealed()) {
                int slot = shop().slot();
                kill(history.roster().heir(slot), killed);
                kill(history.roster().member(history.roster().standbyNumber(slot)), killed);
            }
            return owner() != first;
        });

        assertThat(killed).hasSizeGreaterThan(2);
        assertThat(secondsSince(life.lastBeatAt())).isLessThan(55);
    }

    @Test
    void aLoneSurvivorTakesSixteenThousandSlotsInABrownOut() {
        build(60, 0, 16_384, Settings.DEFAULT, Set.of());
        fleet.open();
        runFor(30);
        fleet.store().slow(seconds(0.5), FOR_GOOD);
        fleet.store().throttle(VirtualStore.REFERENCE_RPS / 3, FOR_GOOD);
        runFor(10);
        BoxMachine survivor = bystanders().getFirst();

        long claimed =
                count(Event.CLAIMED) + 16_384 - survivor.agent().wouldServe().size();

        allBut(survivor).forEach(BoxMachine::powerOff);

        assertThat(runUntil(() -> count(Event.CLAIMED) == claimed)).isLessThan(57);
    }

    private void kill(Member member, List<BoxMachine> killed) {
        BoxMachine box = member == null
                ? null
                : fleet.agentWithKey(member.profile().key()).machine();
        if (box != null && box.isPowered()) {
            box.powerOff();
            killed.add(box);
        }
    }
}
