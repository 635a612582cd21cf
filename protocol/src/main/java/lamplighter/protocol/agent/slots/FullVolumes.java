package lamplighter.protocol.agent.slots;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.binding.BindingEdit;

/**
 * News of which of a holding's volumes are nearly full, until the binding has it. The binding names them so that an owner which has not
 * opened a volume can still report it. The news goes with the slot's next write, and causes none.
 */
final class FullVolumes {
    /** Every commit carries them all. A further one is reported only while it is open. */
    private static final int MOST_STORED = 16;

    private final Map<AppRef, Boolean> unwritten = new LinkedHashMap<>();

    void note(AppRef app, boolean isFull, List<AppRef> stored) {
        if (isFull == stored.contains(app)) {
            unwritten.remove(app);
        } else if (!isFull || over(stored).count() < MOST_STORED) {
            unwritten.put(app, isFull);
        }
    }

    /** Those that the next write will name. */
    Stream<AppRef> over(List<AppRef> stored) {
        return Stream.concat(stored.stream(), unwritten.keySet().stream())
                .distinct()
                .filter(app -> unwritten.getOrDefault(app, true));
    }

    /** If that write is lost, so is the news, until its app says it again. */
    BindingEdit addTo(BindingEdit next) {
        unwritten.forEach(next::volumeIsFull);
        unwritten.clear();
        return next;
    }
}
