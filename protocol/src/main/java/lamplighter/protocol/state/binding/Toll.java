package lamplighter.protocol.state.binding;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Roster;

/**
 * The owners that one slot has lost since a box last joined the fleet, however far apart they died and whoever was blamed. Trials find
 * a harmful app by its timing, which can mislead them. This count needs no timing, so it stops an app that would take every box.
 *
 * @param apps by id, the names of those that ran at the last death, and have started on the present owner too
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Toll(
        DeathChain deaths,
        @JsonSetter(nulls = Nulls.AS_EMPTY) SortedMap<AppId, String> apps) {
    static final Toll NONE = new Toll(DeathChain.NONE, new TreeMap<>());

    private static final int LEAST = 4;

    /** Until then the trials may still find the one app among several, and spare the others. */
    private static final int MOST = 6;

    /** Each hold has its own copy of the deaths, and a binding must stay small. */
    private static final int MOST_APPS = 8;

    public Toll {
        apps = Collections.unmodifiableSortedMap(apps);
    }

    /** Whether the next death may hold apps back, so that the owner must name those that it starts. */
    public boolean isHigh() {
        return deaths.deaths().size() >= LEAST - 1;
    }

    Toll naming(Map<AppId, String> more) {
        var named = new TreeMap<>(apps);
        more.forEach((app, name) -> named.compute(app, (_, known) -> named.size() < MOST_APPS ? name : known));
        return new Toll(deaths, named);
    }

    Toll without(AppId app) {
        var named = new TreeMap<>(apps);
        named.remove(app);
        return new Toll(deaths, named);
    }

    /** With that death, and no names yet. */
    Toll then(Departure gone, Roster roster) {
        List<DeathChain.Death> before = deaths.deaths();
        boolean goesOn = !before.isEmpty() && !before.getLast().isMadeUpFor(roster);
        return new Toll(
                new DeathChain(Stream.concat(
                                goesOn ? before.stream().skip(before.size() / MOST) : Stream.empty(),
                                Stream.of(DeathChain.Death.of(gone)))
                        .toList()),
                new TreeMap<>());
    }

    /** Whether the last of these deaths holds back that many apps, which ran at it and at the one before. */
    boolean condemns(int suspects, Roster roster) {
        int count = deaths.deaths().size();
        return count >= LEAST
                && deaths.isBeyondChance(roster)
                && (count == MOST || roster.members().size() == 1 || (suspects == 1 && deaths.endsSlowly()));
    }

    /** A retrial may cost a box, so after more deaths than the least it waits for one to join. */
    Suspicion.HeldBack holdOf(String app) {
        List<DeathChain.Death> all = deaths.deaths();
        return new Suspicion.HeldBack(
                app, deaths, 0, true, all.size() > LEAST ? new Suspicion.Relapse(0, all.getLast()) : null);
    }
}
