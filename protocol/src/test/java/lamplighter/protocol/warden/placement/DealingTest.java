package lamplighter.protocol.warden.placement;

import static lamplighter.protocol.Fleets.placed;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.roster.Roster;
import org.junit.jupiter.api.Test;

/** Box 3 deals four slots to boxes 1, 2, 4 and 5, which are in the other pools. */
class DealingTest {
    private final Roster roster = placed(6, 30);
    private final Dealing dealing = new Dealing(roster, roster.member(3));
    private final TreeMap<Integer, Cost> awake = new TreeMap<>();

    DealingTest() {
        IntStream.range(0, 4).forEach(slot -> awake.put(slot, new Cost(50, 0, 0, 1, 1000)));
    }

    @Test
    void aNewcomerGetsOnlySlotsThatAnotherHeirIsReadyFor() {
        Set<Integer> ready = Set.of(1, 2, 4);

        var first = dealing.deal(awake, Map.of(0, 1, 1, 2, 2, 4), (_, _) -> false, ready, false);
        var evened = dealing.deal(awake, first, (_, _) -> false, ready, true);

        assertThat(first.values()).hasSize(4).isSubsetOf(ready);
        assertThat(evened.values()).containsExactlyInAnyOrder(1, 2, 4, 5);
    }

    @Test
    void theFirstHeirToBeReadyDoesNotGetAllTheRest() {
        var dealt = dealing.deal(awake, Map.of(0, 1), (_, _) -> false, Set.of(1), false);

        assertThat(dealt.values()).containsExactlyInAnyOrder(1, 2, 4, 5);
    }
}
