package lamplighter.protocol.agent.slots;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.binding.BindingEdit;
import lamplighter.protocol.state.binding.FullVolume;

/**
 * News of which of a holding's volumes are nearly full, until the binding has it. The binding names them so that an owner which has not
 * opened a volume can still report it. The news goes with the slot's next write, and causes none.
 */
final class FullVolumes {
    /** Every commit carries them all. A further one is reported only while it is open. */
    private static final int MOST_STORED = 16;

    private final Map<AppRef, OptionalLong> unwritten = new LinkedHashMap<>();

    /** @param roomAt as in {@link FullVolume}, and empty unless the volume is nearly full */
    void note(AppRef app, OptionalLong roomAt, List<FullVolume> stored) {
        boolean isStored =
                roomAt.isPresent() ? stored.contains(new FullVolume(app, roomAt.getAsLong())) : !names(stored, app);
        if (isStored) {
            unwritten.remove(app);
        } else if (roomAt.isEmpty()
                || over(stored).filter(other -> !other.equals(app)).count() < MOST_STORED) {
            unwritten.put(app, roomAt);
        }
    }

    private static boolean names(List<FullVolume> stored, AppRef app) {
        return stored.stream().anyMatch(full -> full.app().equals(app));
    }

    /** Those that the next write will name. */
    Stream<AppRef> over(List<FullVolume> stored) {
        return Stream.concat(stored.stream().map(FullVolume::app), unwritten.keySet().stream())
                .distinct()
                .filter(app -> !unwritten.containsKey(app) || unwritten.get(app).isPresent());
    }

    /** If that write is lost, so is the news, until its app says it again. */
    BindingEdit addTo(BindingEdit next) {
        unwritten.forEach(next::volumeIsFull);
        unwritten.clear();
        return next;
    }
}
