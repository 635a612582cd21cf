package lamplighter.protocol.warden.placement;

import java.util.Set;

/**
 * The first signs that members have died, by their numbers.
 *
 * @param raised those whose awake slots get standbys now
 * @param unanswering those that an edge has found silent since their last beat, raised or not. They keep any standbys that they have.
 */
public record Alarm(Set<Integer> raised, Set<Integer> unanswering) {
    public static final Alarm NONE = new Alarm(Set.of(), Set.of());
}
