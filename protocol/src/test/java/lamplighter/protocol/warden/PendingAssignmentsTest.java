package lamplighter.protocol.warden;

import static lamplighter.protocol.Fleets.leaving;
import static lamplighter.protocol.Fleets.place;
import static lamplighter.protocol.Fleets.placed;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import lamplighter.protocol.Bench;
import lamplighter.protocol.Context;
import lamplighter.protocol.membership.Beat;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.roster.Roster;
import lamplighter.protocol.roster.RosterFollower;
import org.junit.jupiter.api.Test;

class PendingAssignmentsTest {
    private final Bench bench = new Bench(1);
    private final Context context = bench.context("warden");
    private final BeatScanner watch =
            new BeatScanner(context, new RosterFollower(context, () -> {}), new Recollection(), () -> {});
    private final PendingAssignments pendingAssignments = new PendingAssignments(context, watch);
    private final Roster before = placed(2, 2);
    private final Roster after = place(before.next(leaving(before, List.of(before.member(1)))));

    @Test
    void anOverdueHeirIsPassedOver() {
        nameAnHeirThatStates(after.timings().lease());

        assertThat(strandedAfter(3)).hasSize(1);
    }

    @Test
    void anHeirThatSaidItWouldBeatLessOftenKeepsItsOrphansUntilThatBeatIsLate() {
        nameAnHeirThatStates(Duration.ofSeconds(20));

        assertThat(strandedAfter(5)).isEmpty();
        assertThat(strandedAfter(3)).hasSize(1);
    }

    private void nameAnHeirThatStates(Duration lease) {
        Member heir = after.member(2);
        var beat = new Beat(
                heir.incarnation(),
                1,
                heir.profile(),
                heir.state(),
                lease.toMillis(),
                heir.admitted(),
                List.of(),
                null,
                0,
                0,
                Beat.Load.NONE,
                null,
                List.of(),
                null);
        bench.store(Beat.key(heir.box()), beat.replacing(null).body());
        watch.sweep(() -> {});
        bench.runFor(Duration.ofMillis(100));
        pendingAssignments.follow(after, after.movesSince(before));
    }

    private Set<Integer> strandedAfter(int seconds) {
        pendingAssignments.stranded(after, _ -> true);
        bench.runFor(Duration.ofSeconds(seconds));
        return pendingAssignments.stranded(after, _ -> true);
    }
}
