package lamplighter.protocol.warden;

import java.util.HashMap;
import java.util.Map;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.membership.Silence;
import lamplighter.protocol.time.LocalTick;
import org.jspecify.annotations.Nullable;

/**
 * The beats as an agent last saw them, on duty or off. It outlasts shifts and incarnations, so that an agent never has to
 * watch one beat for a lease twice.
 */
public final class Recollection {
    private Map<String, Silence> byBox = Map.of();

    /**
     * Replaces what it knew with a whole listing, and keeps the longer watch of each version that still stands. A beat
     * that has vanished is kept while its box could still serve on it, in case an older version comes back.
     */
    void note(Map<String, Silence> listed, LocalTick now) {
        var merged = new HashMap<>(listed);
        merged.replaceAll((box, silence) -> {
            Silence earlier = byBox.get(box);
            if (earlier == null) {
                return silence;
            }
            return earlier.tag().equals(silence.tag()) ? silence.continuing(earlier) : silence.after(earlier, now);
        });
        byBox.forEach((box, vanished) -> {
            if (now.isBefore(vanished.since().plus(Timings.atMost(Timings.LONGEST_LEASE)))) {
                merged.putIfAbsent(box, vanished);
            }
        });
        byBox = merged;
    }

    void learnFrom(Watch watch, LocalTick now) {
        var listed = new HashMap<String, Silence>();
        for (Sighting sighting : watch.sightings()) {
            if (sighting.silence != null) {
                listed.put(sighting.box, sighting.silence);
            }
        }
        note(listed, now);
    }

    void tell(Watch watch) {
        for (Sighting sighting : watch.sightings()) {
            Silence earlier = of(sighting.box);
            if (earlier != null) {
                sighting.recall(earlier);
            }
        }
    }

    @Nullable
    Silence of(String box) {
        return byBox.get(box);
    }
}
