package lamplighter.protocol.warden.placement;

import static lamplighter.protocol.Fleets.joining;
import static lamplighter.protocol.Fleets.leaving;
import static lamplighter.protocol.Fleets.load;
import static lamplighter.protocol.Fleets.place;
import static lamplighter.protocol.Fleets.placed;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import org.junit.jupiter.api.Test;

class StandbysTest {
    private final Roster start = placed(10, 900);
    private final int heir = start.heirNumber(7);

    @Test
    void onlyASilentHeirsSlotsGetOneAndNoHeirChanges() {
        Roster named = withSilent(start, Set.of(heir));

        assertThat(named.standbysSince(start)).hasSize(90).allMatch(slot -> start.heirNumber(slot) == heir);
        assertThat(named.movesSince(start)).isEmpty();
        assertThat(named.isOpenToAll(7)).isFalse();
    }

    @Test
    void standbysBecomeTheHeirsAndTheLoadStaysLevel() {
        Roster named = withSilent(withSilent(start, Set.of(1)), Set.of(1, 2));

        Roster after = place(named.next(leaving(named, List.of(named.member(1), named.member(2)))));

        assertThat(after.movesSince(named))
                .hasSize(180)
                .allMatch(move -> move.to() == named.standbyNumber(move.slot()));
        assertThat(IntStream.rangeClosed(3, 10)).allMatch(box -> Math.abs(load(after, box) - 112.5) < 2);
        assertThat(after.standbys()).isNull();
    }

    @Test
    void theyAreDroppedWhenTheHeirBeatsAgain() {
        assertThat(withSilent(withSilent(start, Set.of(heir)), Set.of()).standbys())
                .isNull();
    }

    @Test
    void oneThatGoesSilentTooIsReplacedAndTheSlotIsOpenToAll() {
        Roster named = withSilent(start, Set.of(heir));
        int first = named.standbyNumber(7);

        Roster renamed = withSilent(named, Set.of(heir, first));

        assertThat(renamed.standbyNumber(7)).isNotIn(0, heir, first);
        assertThat(renamed.isOpenToAll(7)).isTrue();
    }

    private static Roster withSilent(Roster roster, Set<Integer> numbers) {
        Predicate<Member> silent = member -> numbers.contains(member.number());
        int[] pairs = Standbys.changes(
                roster, Fitness.of(roster, silent), Loads.unknown(), silent, silent, Alarm.NONE, LateClaims.NONE);
        return roster.next(joining(List.of()).withStandbys(pairs));
    }
}
