package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.Observer;
import org.junit.jupiter.api.Test;

/** The last box in rank does the wardens' work. */
class StandInTest extends Incident {
    @Test
    void itStaysOnDutyWhileItsNextMarkIsOnTheWay() {
        open(12, 0);
        BoxMachine last = lastInRank();
        var duty = new ArrayList<Event>();
        fleet.watch(new Observer() {
            @Override
            public void reported(Machine machine, Event event, String message) {
                if (machine == last && (event == Event.WARDEN_ON_DUTY || event == Event.WARDEN_OFF_DUTY)) {
                    duty.add(event);
                }
            }
        });
        allBut(last).forEach(box -> box.uplink().delayRequests("list ", FOR_GOOD, FOR_GOOD));
        runUntil(() -> !duty.isEmpty());
        runFor(1);

        last.uplink().delayRequests("put roster", seconds(1), FOR_GOOD);
        runFor(30);

        assertThat(duty).containsExactly(Event.WARDEN_ON_DUTY);
    }

    /** It remembers a crowd, and so takes over later than in any case of the deadlines' sum. */
    @Test
    void itKeepsBothDeadlinesWhenAllOthersDieAfterACrowdedBrownOut() {
        settle(600, 0, 8192, Settings.DEFAULT);
        BoxMachine last = lastInRank();
        worstBrownOut();
        runFor(5);
        allBut(last).subList(0, 100).forEach(Machine::powerOff);
        runFor(16);

        allBut(last).forEach(Machine::powerOff);
        runFor(62);

        assertThat(last.agent().wouldServe()).hasSize(8192);
    }

    @Test
    void itsFirstMarkKeepsTheWatchOfAMemberWhoseNameWasTaken() {
        open(8, 0);
        BoxMachine box = bystanders().getFirst();
        IncarnationHistory life = lifeOf(box);
        runUntilItHasBeaten(box); // A beat on its way would make the lost one again.
        box.powerOff();
        allBut(box).forEach(other -> other.uplink().cut(seconds(1.5)));
        fleet.store().table().lose(Beat.key(box.name()));
        box.start();
        runFor(15);
        assertThat(count(Event.BARRED_UNREADABLE)).isZero();
        assertThat(isMember(life)).isTrue();

        allBut(bystanders().getLast()).forEach(Machine::powerOff);

        assertThat(runUntil(() -> !isMember(life))).isLessThan(15);
    }
}
