package lamplighter.protocol.warden.placement;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.beat.Starts;

/**
 * Blames a box only by comparison (rule 20). An app accuses a box if it did not start there, and then answered at once on
 * another. One that is broken everywhere accuses none, and a box is cleared by the next app that starts on it.
 */
public final class Accusations {
    /** Fewer apps may have been unlucky, or need something that this box alone lacks. */
    private static final int ENOUGH_TO_EMPTY = 3;

    private final Map<AppId, Starts.Recovered> byApp = new HashMap<>();
    private final Map<Integer, Set<String>> bySlot = new HashMap<>();

    /** Apps that do not start on a box where others have. */
    private final Set<AppId> broken = new HashSet<>();

    /** @param fleet what every box's beat says */
    public Accusations(Collection<Starts> fleet) {
        fleet.stream().filter(Starts::proven).forEach(starts -> broken.addAll(starts.failed()));
        fleet.stream().flatMap(starts -> starts.recovered().stream()).forEach(app -> {
            byApp.put(app.app().id(), app);
            bySlot.computeIfAbsent(app.slot(), _ -> new TreeSet<>()).addAll(app.failedOn());
        });
    }

    /** The apps that work elsewhere, and did not start on that box since any last did. */
    public List<AppRef> against(String box, Starts its) {
        return its.failed().stream()
                .map(byApp::get)
                .filter(app -> app != null && app.failedOn().contains(box))
                .map(Starts.Recovered::app)
                .toList();
    }

    /**
     * Whether the box is to be emptied. It is not for images that it could not fetch: the registry may be away, and the other box have had a
     * copy. The apps whose images it has would then start nowhere.
     */
    public boolean condemn(String box, Starts its) {
        long accusers = against(box, its).stream()
                .filter(app -> !its.unfetched().contains(app.id()))
                .count();
        return accusers >= (its.proven() ? ENOUGH_TO_EMPTY : 1);
    }

    /** Whether the box is the last choice for any slot, until an app has started on it. */
    boolean doubt(String box, Starts its) {
        return !its.failed().isEmpty() && (!its.proven() || !against(box, its).isEmpty());
    }

    /** Whether the box is in doubt for more than apps that fail elsewhere too. */
    boolean doubtItAlone(String box, Starts its) {
        return doubt(box, its) && !(against(box, its).isEmpty() && broken.containsAll(its.failed()));
    }

    /** The boxes on which apps of that slot did not start. */
    Set<String> failedOn(int slot) {
        return bySlot.getOrDefault(slot, Set.of());
    }
}
