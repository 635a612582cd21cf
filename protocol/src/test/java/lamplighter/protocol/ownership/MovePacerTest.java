package lamplighter.protocol.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lamplighter.protocol.Bench;
import lamplighter.protocol.Fleets;
import lamplighter.protocol.roster.Roster;
import org.junit.jupiter.api.Test;

class MovePacerTest {
    @Test
    void slotsThatAreReassignedAgainAndAgainAreNotPacedAsIfEachMoveWereMade() {
        var bench = new Bench(1);
        var turns = new MovePacer(bench.context("heir"), () -> true);
        Roster roster = Fleets.placed(10, 1000);
        List<Roster.Move> all = IntStream.range(0, roster.slots())
                .mapToObj(slot -> new Roster.Move(slot, 1, 2))
                .toList();

        for (int epoch = 0; epoch < 100; epoch++) {
            turns.rosterMoved(roster, all, 2);
        }
        bench.runFor(Duration.ofSeconds(1));

        assertThat(turns.isFleetBusy()).isFalse();
    }
}
