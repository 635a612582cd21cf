package lamplighter.protocol.warden.placement;

import static lamplighter.protocol.Fleets.joining;
import static lamplighter.protocol.Fleets.member;
import static lamplighter.protocol.Fleets.placed;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.link.HeirNote;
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

    @Test
    void andOnlyOnceAnotherHeirHasItsImages() {
        SortedMap<Integer, Cost> awake = quiet(20);
        SortedMap<Integer, Integer> dealt = dealing.deal(awake, Map.of(), Map.of(), (_, _) -> false, Set.of(), true);
        assertThat(dealt).hasSize(20).doesNotContainValue(7);

        assertThat(settle(awake, dealt, Map.of())).containsValue(7);
    }

    @Test
    void aBusySlotGetsTheIdlestHeirToItselfAndAFullBoxGetsNothing() {
        SortedMap<Integer, Cost> awake = quiet(8);
        SortedMap<Integer, Integer> dealt =
                dealing.deal(awake, Map.of(), Map.of(), (_, _) -> false, awake.keySet(), true);
        awake.put(0, new Cost(50, 750, 0, 1, 1000));

        dealt = settle(awake, dealt, Map.of(1, cpu(900), 2, cpu(300), 4, cpu(100), 5, cpu(300), 7, cpu(300)));

        assertThat(dealt).containsEntry(0, 4);
        assertThat(dealt.values()).containsOnlyOnce(4).doesNotContain(1);
    }

    @Test
    void loadsThatWanderSendNoImageElsewhere() {
        SortedMap<Integer, Cost> awake = quiet(30);
        SortedMap<Integer, Integer> dealt =
                settle(awake, new TreeMap<>(), Map.of(1, cpu(300), 2, cpu(300), 4, cpu(300), 5, cpu(300), 7, cpu(300)));

        assertThat(settle(awake, dealt, Map.of(1, cpu(380), 2, cpu(220), 4, cpu(350), 5, cpu(250), 7, cpu(300))))
                .isEqualTo(dealt);
    }

    @Test
    void onlyAnOwnerWithABusySlotAsksOthersForTheirLoads() {
        SortedMap<Integer, Cost> awake = quiet(8);
        assertThat(dealing.worthAsking(awake)).isEmpty();

        awake.put(0, new Cost(50, 300, 0, 1, 1000));
        assertThat(dealing.worthAsking(awake)).containsExactlyInAnyOrder(1, 2, 4, 5, 7);
    }

    private SortedMap<Integer, Integer> settle(
            SortedMap<Integer, Cost> awake, SortedMap<Integer, Integer> earlier, Map<Integer, HeirNote.Cpu> cpus) {
        SortedMap<Integer, Integer> dealt = earlier;
        for (int beat = 0; beat < 30; beat++) {
            dealt = dealing.deal(awake, dealt, cpus, (_, _) -> false, awake.keySet(), true);
        }
        assertThat(dealing.deal(awake, dealt, cpus, (_, _) -> false, awake.keySet(), true))
                .isEqualTo(dealt);
        return dealt;
    }

    private static HeirNote.Cpu cpu(int used) {
        return new HeirNote.Cpu(1000, used);
    }

    private Collection<Integer> heirsOf(int slots) {
        return dealing.deal(
                        quiet(slots),
                        Map.of(),
                        Map.of(),
                        (_, _) -> false,
                        quiet(slots).keySet(),
                        true)
                .values();
    }

    /** Each takes a second to start. */
    private static SortedMap<Integer, Cost> quiet(int slots) {
        var awake = new TreeMap<Integer, Cost>();
        IntStream.range(0, slots).forEach(slot -> awake.put(slot, new Cost(50, 0, 0, 1, 1000)));
        return awake;
    }
}
