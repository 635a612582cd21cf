package lamplighter.protocol.state.binding;

import static lamplighter.protocol.Fleets.leaving;
import static lamplighter.protocol.Fleets.placed;
import static lamplighter.protocol.Fleets.withHeirs;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.protocol.state.roster.Roster;
import org.junit.jupiter.api.Test;

class OrphanTest {
    private static final StoreTime NOW = new StoreTime(0);

    private Roster roster = placed(5, 1).next(Change.NONE.inFormat(Format.V5));

    /** It may have served a claim that the store has forgotten. */
    @Test
    void aFirstHeirThatWasReplacedAndRidesOnIsAwaitedHoweverManyFollowIt() {
        name(1);
        Binding orphaned = claim(Binding.blank(0, "blank", NOW), 1);
        roster = roster.next(leaving(roster, List.of(roster.member(1))));
        name(2);
        Member first = roster.member(2);
        name(3);
        var term = new WitnessTerm(1, List.of("a", "b", "c"), 1000, 60_000, false);
        var riding = new Departure(2, first.box(), first.incarnation(), roster.epoch() + 1, NOW, "silent", true, term);
        roster = roster.next(Change.ofMembers(List.of(riding), List.of(), new TreeMap<>()));

        for (int next = 3; next <= 5; next++) {
            name(next);

            assertThat(claim(orphaned, next).awaits())
                    .as("heir %d", next)
                    .extracting(Owner::box)
                    .containsExactly(first.box());
        }
        roster = roster.next(Change.ofMembers(List.of(riding.confirmed()), List.of(), new TreeMap<>()));
        assertThat(claim(orphaned, 5).awaits()).isEmpty();
    }

    private void name(int heir) {
        roster = withHeirs(roster, new int[] {0, heir});
    }

    private Binding claim(Binding binding, int heir) {
        return binding.next("claim")
                .claim(roster.member(heir).asOwner(), roster, "test", NOW)
                .finish();
    }
}
