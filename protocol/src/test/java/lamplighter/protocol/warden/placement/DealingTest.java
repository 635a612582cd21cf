package lamplighter.protocol.warden.placement;

import static lamplighter.protocol.Fleets.joining;
import static lamplighter.protocol.Fleets.member;
import static lamplighter.protocol.Fleets.placed;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.roster.Roster;
import org.junit.jupiter.api.Test;

/** Box 3 deals slots to boxes 1, 2, 4 and 5, which are in the other pools, and to box 7, which has just come empty. */
class DealingTest {
    private final Roster roster = placed(6, 60).next(joining(List.of(member(7, 4, 1))));
    private final Dealing dealing = new Dealing(roster, roster.member(3));

    @Test
    void aNewcomerGetsNoSlotThatAnotherHeirCouldSoonStart() {
        assertThat(heirsOf(8)).containsExactlyInAnyOrder(1, 1, 2, 2, 4, 4, 5, 5);
    }

    @Test
    void butOneThatWouldWaitLongAnywhereElse() {
        assertThat(heirsOf(9)).containsOnlyOnce(7);
    }

    /** Each takes a second to start. */
    private Collection<Integer> heirsOf(int slots) {
        var awake = new TreeMap<Integer, Cost>();
        IntStream.range(0, slots).forEach(slot -> awake.put(slot, new Cost(50, 0, 0, 1, 1000)));
        return dealing.deal(awake, Map.of(), (_, _) -> false, true).values();
    }
}
