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
 * no app that takes over five minutes to do its harm. This count does, if no other app of the slot ran at the last two deaths.
 *
 * @param apps by id, the names of those that ran at the last death, and have started on the present owner too
 * @param holds how often these deaths have held each app back
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Toll(
        DeathChain deaths,
        @JsonSetter(nulls = Nulls.AS_EMPTY) SortedMap<AppId, String> apps,
        @JsonSetter(nulls = Nulls.AS_EMPTY) SortedMap<AppId, Integer> holds) {
    static final Toll NONE = new Toll(DeathChain.NONE, new TreeMap<>(), new TreeMap<>());

    private static final int LEAST = 4;

    /** A binding must stay small. */
    private static final int MOST_DEATHS = 6;

    private static final int MOST_APPS = 8;

    public Toll {
        apps = Collections.unmodifiableSortedMap(apps);
        holds = Collections.unmodifiableSortedMap(holds);
    }

    /** Whether the next death may hold an app back, so that the owner must name those that it starts. */
    public boolean isHigh() {
        return deaths.deaths().size() >= LEAST - 1;
    }

    Toll naming(Map<AppId, String> more) {
        var named = new TreeMap<>(apps);
        more.forEach((app, name) -> named.compute(app, (_, known) -> named.size() < MOST_APPS ? name : known));
        return new Toll(deaths, named, holds);
    }

    Toll without(AppId app) {
        var named = new TreeMap<>(apps);
        named.remove(app);
        return new Toll(deaths, named, holds);
    }

    /** With that death, and no names yet. */
    Toll then(Departure gone, Roster roster) {
        List<DeathChain.Death> before = deaths.deaths();
        boolean goesOn = !before.isEmpty() && !before.getLast().isMadeUpFor(roster);
        return new Toll(
                new DeathChain(Stream.concat(
                                goesOn ? before.stream().skip(before.size() / MOST_DEATHS) : Stream.empty(),
                                Stream.of(DeathChain.Death.of(gone)))
                        .toList()),
                new TreeMap<>(),
                goesOn ? holds : new TreeMap<>());
    }

    /**
     * Whether the last of these deaths holds an app back. It cannot tell several suspects apart, and quicker deaths are for trials to judge.
     *
     * @param suspects how many apps ran at it and at the one before
     */
    boolean condemns(int suspects, Roster roster) {
        return suspects == 1 && deaths.deaths().size() >= LEAST && deaths.endsSlowly() && deaths.isBeyondChance(roster);
    }

    /** A slow app passes its retrial before its harm is done, so each further hold counts as a relapse. */
    Suspicion.HeldBack holdOf(AppId app, String name) {
        int earlier = holds.getOrDefault(app, 0);
        return new Suspicion.HeldBack(
                name,
                deaths,
                0,
                true,
                earlier == 0
                        ? null
                        : new Suspicion.Relapse(earlier, deaths.deaths().getLast()));
    }

    Toll withHoldOf(AppId app) {
        var counted = new TreeMap<>(holds);
        counted.merge(app, 1, Integer::sum);
        return new Toll(deaths, apps, counted);
    }
}
