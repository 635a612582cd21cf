package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lamplighter.protocol.operator.Assignment;
import lamplighter.simulator.check.Life;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.Yard;
import org.junit.jupiter.api.Test;

/** What campaigns have found, cut down to the faults that matter. The deadline checkers do most of the asserting. */
class FoundBySeedsTest extends Incident {
    @Test
    void aStepBackOfTheStoresClockDoesNotPutOffASeal() {
        open(4, 0);
        BoxMachine dead = owner();

        dead.powerOff();
        yard.store().shelf().stepClock(seconds(-600));

        assertThat(runUntilShopLeaves(dead)).isLessThan(15);
    }

    @Test
    void aBusyOperatorDoesNotHideTheDeathOfEveryWarden() {
        open(6, 0);
        List<Life> dead = wardens().stream().map(this::lifeOf).toList();

        wardens().forEach(Machine::powerOff);
        for (int number = 1; number < 15; number++) {
            complete(yard.operator().add(List.of(new Assignment(Yard.hostname(number), null)), false));
            runFor(2);
        }

        assertThat(dead).noneMatch(this::isMember);
    }

    @Test
    void wardensThatDieJustBeforeASealHandOnTheirWatch() {
        open(8, 0, 8, lease(20));
        BoxMachine first = bystanders().getFirst();
        Life life = lifeOf(first);
        runUntilItHasBeaten(first);

        first.powerOff();
        runFor(19);
        wardens().forEach(Machine::powerOff);
        runUntil(() -> !isMember(life));

        assertThat(secondsSince(life.lastBeatAt())).isLessThan(35);
    }

    @Test
    void aCrashLoopThatNoWardenSeesStillNamesTheMemberThatItReplaced() {
        open(8, 0);
        BoxMachine box = bystanders().getFirst();
        Life member = lifeOf(box);
        allBut(box).forEach(other -> other.uplink().delayReplies("list ", LOST, seconds(14)));

        for (int crash = 0; crash < 7; crash++) {
            box.kill();
            box.start();
            runFor(2);
        }

        assertThat(runUntil(() -> !isMember(member))).isLessThan(5);
    }

    @Test
    void aBoxWhoseBeatsLandButWhoseLeaseNeverResumesLetsGo() {
        open(5, 1);
        BoxMachine box = owner();
        box.uplink().delayReplies("get roster", LOST, FOR_GOOD);
        allBut(box).forEach(other -> other.uplink().delayRequests("put beats/" + box.name(), FOR_GOOD, seconds(15)));

        box.uplink().cut(seconds(9));
        runUntil(() -> !serves(box));

        assertThat(runUntilShopLeaves(box)).isLessThan(45);
    }
}
