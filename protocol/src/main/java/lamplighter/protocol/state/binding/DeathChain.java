package lamplighter.protocol.state.binding;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;

/**
 * The owners of one slot that have died one soon after another, and in the same way, oldest first. It says something of the slot's apps only if chance
 * cannot explain it, given how many other boxes died about then (rule 20). So a later death can take the blame back.
 */
public record DeathChain(@JsonValue List<Death> deaths) {
    public static final DeathChain NONE = new DeathChain(List.of());

    /** A death that comes later than this after the last begins a new chain. */
    public static final Duration LONGEST_GAP = Duration.ofMinutes(5);

    /** Other deaths count from this long before the chain, or from twice its length if that is more. */
    private static final Duration LOOK_BACK = Duration.ofMinutes(1);

    /** The expected number of such chains, in the whole fleet, below which one is not put down to chance. */
    private static final double UNLIKELY = 0.001;

    private static final int KEPT = 24;

    /** What set an app off on one box, such as a request that is sent again, reaches it on the next within so many seconds. */
    private static final int PROMPTLY = 10;

    private static final int A_CROWD = 3;

    /**
     * @param silent false if only its agent died
     * @param cutOff whether the box has since said that it had only lost the bucket. That counts neither against an app nor for it.
     */
    public record Death(
            String box,
            String incarnation,
            StoreTime at,
            boolean silent,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
            boolean cutOff) {
        static Death of(Departure gone) {
            return new Death(gone.box(), gone.incarnation(), gone.at(), gone.wentSilent(), false);
        }

        /** Whether any box has joined since, as far as the roster remembers. */
        boolean isMadeUpFor(Roster roster) {
            Departure gone = roster.departure(incarnation);
            return gone == null || roster.members().stream().anyMatch(member -> member.admitted() >= gone.epoch());
        }

        private Death reviewed(Roster roster) {
            Member back = roster.named(box);
            return back != null && incarnation.equals(back.cutOff())
                    ? new Death(box, incarnation, at, silent, true)
                    : this;
        }
    }

    /**
     * For how many seconds an app had been ready at the last death, and at the one before.
     *
     * @param before 0 if that is not known
     * @param between for how long it had run on a box that handed it over between the two, or 0
     */
    public record Ages(int last, int before, int between) {}

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public DeathChain {
        deaths = List.copyOf(deaths);
    }

    DeathChain then(Departure gone) {
        return new DeathChain(Stream.concat(
                        isRecent(gone.at()) && deaths.getLast().silent() == gone.wentSilent()
                                ? deaths.stream().skip(deaths.size() / KEPT)
                                : Stream.empty(),
                        Stream.of(Death.of(gone)))
                .toList());
    }

    /** With what the boxes that are back have said of their deaths. */
    DeathChain reviewed(Roster roster) {
        return new DeathChain(
                deaths.stream().map(death -> death.reviewed(roster)).toList());
    }

    /** The deaths that an app may have caused. */
    List<Death> unexplained() {
        return deaths.stream().filter(death -> !death.cutOff()).toList();
    }

    public boolean isRecent(StoreTime now) {
        return !deaths.isEmpty() && now.since(deaths.getLast().at()).abs().compareTo(LONGEST_GAP) <= 0;
    }

    /** Whether the last box died that soon after the death before it was known. A silent one is known a lease late. */
    public boolean lastCameWithin(Duration span, Duration lease) {
        return deaths.size() > 1
                && deaths.getLast()
                                .at()
                                .since(deaths.get(deaths.size() - 2).at())
                                .compareTo(deaths.getLast().silent() ? span.plus(lease) : span)
                        <= 0;
    }

    /** Whether its last two deaths are too far apart for any trial to have told their cause. Only a {@link Toll}'s can be. */
    public boolean endsSlowly() {
        return deaths.size() > 1
                && deaths.getLast()
                                .at()
                                .since(deaths.get(deaths.size() - 2).at())
                                .compareTo(LONGEST_GAP)
                        > 0;
    }

    /** Whether no other box died about then. */
    public boolean standsAlone(Roster roster) {
        return !deaths.isEmpty() && othersIn(roster) == 0;
    }

    /** Each other death gives so many heirs a slot, and each of those is as likely to die next as any box. */
    public boolean isBeyondChance(Roster roster) {
        // A box that dies again and again says more of itself than of its apps.
        long length = Math.max(boxes().size(), unexplained().size() - 2);
        if (length < 2) {
            return false;
        }
        long others = othersIn(roster);
        double boxes = roster.members().size() + others;
        double heirs = Math.min(boxes, Math.ceil(roster.slots() / boxes));
        return others == 0 || others * heirs * StrictMath.pow(others / boxes, length - 1.0) < UNLIKELY;
    }

    /**
     * Any two deaths in a small fleet share some apps. They speak against one only if it had run about as long at both, or the second
     * came promptly. An early run may be a lease older than its age says. A run is young for another reason if the app had lived on a
     * sound box in between.
     */
    public boolean showsNoPatternIn(Ages ages, Roster roster) {
        int age = ages.last();
        long alike = Math.max(roster.timings().lease().toSeconds(), age / 10);
        return deaths.size() == 2
                && ages.before() > 0
                && Math.max(age, ages.between()) > PROMPTLY
                && Math.abs(age - ages.before()) > alike;
    }

    /**
     * At a first death, an app's age is evidence only if it sets the app apart. On a box whose apps all began lately, as in a new
     * fleet, some app's age matches the next death's by chance. Such an app counts as old.
     *
     * @param othersAges of the apps in the dead box's other slots
     */
    public int tellingAge(int age, List<Integer> othersAges) {
        boolean isUsual =
                othersAges.size() >= A_CROWD && 2 * age >= Quantiles.median().compute(othersAges);
        return deaths.size() == 1 && isUsual ? (int) LONGEST_GAP.toSeconds() : age;
    }

    public List<String> boxes() {
        return unexplained().stream().map(Death::box).distinct().toList();
    }

    private long othersIn(Roster roster) {
        StoreTime first = deaths.getFirst().at();
        StoreTime last = deaths.getLast().at();
        Duration before = Spans.max(LOOK_BACK, last.since(first).multipliedBy(2));
        return roster.departures().stream()
                .filter(gone -> gone.crashed()
                        && first.since(gone.at()).compareTo(before) <= 0
                        && gone.at().since(last).compareTo(LONGEST_GAP) <= 0
                        && deaths.stream().noneMatch(own -> own.incarnation().equals(gone.incarnation())))
                .count();
    }
}
