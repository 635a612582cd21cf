package lamplighter.operator.status;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import lamplighter.operator.Beats;
import lamplighter.protocol.state.app.Resources;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.beat.Usage;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.link.ReachReports;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.warden.placement.Accusations;
import lamplighter.protocol.warden.placement.Headroom;
import org.jspecify.annotations.Nullable;

/**
 * One box, as the roster and its beat describe it.
 *
 * @param state one word: a {@link BoxState}, or {@code joining}, {@code failing}, {@code lapsed}, {@code drained} or {@code absent}
 * @param beat null for a name that is only remembered as drained, or whose beat cannot be read
 * @param beatAge by the store's clock
 */
public record BoxReport(
        String name,
        String state,
        boolean drained,
        @Nullable Beat beat,
        Duration beatAge) {
    static BoxReport of(
            String name,
            @Nullable Member member,
            Beats.@Nullable Stored stored,
            boolean drained,
            ReachReports reach,
            Accusations accusations) {
        return stored == null
                ? new BoxReport(name, "absent", drained, null, Duration.ZERO)
                : new BoxReport(
                        name, state(member, stored, drained, reach, accusations), drained, stored.beat(), stored.age());
    }

    /** How many of the boxes have each key, in order. */
    public static Map<String, Long> tally(List<BoxReport> boxes, Function<BoxReport, String> key) {
        return boxes.stream().collect(Collectors.groupingBy(key, TreeMap::new, Collectors.counting()));
    }

    /** Only for a box that has a beat. */
    public Profile profile() {
        return requireNonNull(beat).profile();
    }

    /** What its apps take of it. A box that has lapsed or stopped runs none. */
    public Usage usage() {
        return isRunning() ? requireNonNull(beat).load().usage() : Usage.NONE;
    }

    /** Zero where it is not known. */
    public Resources capacity() {
        return beat == null ? Resources.NONE : Headroom.capacity(beat.profile().capacity(), usage());
    }

    public static Function<Member, Usage> usageAmong(List<BoxReport> boxes) {
        Map<String, Usage> byName = boxes.stream().collect(toMap(BoxReport::name, BoxReport::usage));
        return member -> byName.getOrDefault(member.box(), Usage.NONE);
    }

    boolean isRunning() {
        return beat != null && beat.verdict() == null && beatAge.compareTo(beat.lease()) <= 0;
    }

    /** The apps whose requests fail on this box. A box that has stopped has none. */
    public List<AppLoad> failingApps() {
        return beat == null || beat.verdict() != null
                ? List.of()
                : beat.load().apps().stream()
                        .filter(app -> app.trouble() != null)
                        .toList();
    }

    private static String state(
            @Nullable Member member,
            Beats.Stored stored,
            boolean drained,
            ReachReports reach,
            Accusations accusations) {
        Beat beat = stored.beat();
        if (beat.verdict() != null) {
            return beat.state().text();
        }
        if (!stored.isRunning()) {
            return "lapsed";
        }
        if (member == null || !member.incarnation().equals(beat.incarnation())) {
            return "joining";
        }
        if (drained) {
            return beat.load().slots() == 0 ? "drained" : BoxState.DRAINING.text();
        }
        if (beat.state() == BoxState.SERVING
                && accusations.condemn(member.box(), beat.load().starts())) {
            return "failing";
        }
        // It takes apps only once the roster too says that it serves.
        BoxState said = beat.state() == BoxState.SERVING ? member.state() : beat.state();
        // A box says so itself only when some other box is better.
        return (reach.complainants(member).isEmpty() ? said : BoxState.UNREACHABLE).text();
    }
}
