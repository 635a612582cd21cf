package lamplighter.operator.fleet;

import java.util.Collection;
import java.util.List;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/** Boxes by name, or else a pool with every box that is in it or joins it. */
public record DrainTarget(List<String> boxes, @Nullable String pool) {
    public DrainTarget {
        if (boxes.isEmpty() == (pool == null)) {
            throw new IllegalArgumentException("name one or more boxes, or else a pool");
        }
    }

    public static DrainTarget boxes(Collection<String> names) {
        return new DrainTarget(names.stream().distinct().toList(), null);
    }

    public static DrainTarget pool(String name) {
        return new DrainTarget(List.of(), name);
    }

    boolean covers(Profile box) {
        return box.pool().equals(pool) || boxes.contains(box.box());
    }

    /** As among the roster's {@linkplain Roster#drained drained} names. */
    List<String> marks() {
        return pool == null ? boxes : List.of(Roster.poolMark(pool));
    }

    boolean isMarked(Roster roster) {
        return roster.drained().containsAll(marks());
    }

    List<Member> members(Roster roster) {
        return roster.members().stream()
                .filter(member -> covers(member.profile()))
                .toList();
    }

    /** Whether the slot's apps may run on a box that stays. */
    boolean hasOtherBox(Roster roster, int slot) {
        return roster.members().stream()
                .map(Member::profile)
                .anyMatch(box -> !covers(box)
                        && !roster.isDrained(box)
                        && box.meets(roster.classOf(slot).constraint()));
    }

    /** As a command takes it. */
    public String arguments() {
        return pool == null ? String.join(" ", boxes) : "--pool " + pool;
    }

    public String name() {
        return pool != null ? "pool " + pool : String.join(", ", boxes);
    }

    /** Begins a sentence: {@code pool old is}. */
    public String is() {
        return name() + (boxes.size() > 1 ? " are" : " is");
    }
}
