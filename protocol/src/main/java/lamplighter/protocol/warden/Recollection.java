package lamplighter.protocol.warden;

import java.util.HashMap;
import java.util.Map;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.membership.BeatAge;
import lamplighter.protocol.time.LocalTick;
import org.jspecify.annotations.Nullable;

/**
 * The beats as an agent last saw them, on duty or off. It outlasts shifts and incarnations, so that an agent never has to
 * watch one beat for a lease twice.
 */
public final class Recollection {
    private Map<String, BeatAge> byBox = Map.of();

    /**
     * Replaces what it knew with a whole listing, and keeps the longer watch of each version that still stands. A beat
     * that has vanished is kept while its box could still serve on it, in case an older version comes back.
     */
    void note(Map<String, BeatAge> listed, LocalTick now) {
        var merged = new HashMap<>(listed);
        merged.replaceAll((box, silence) -> {
            BeatAge earlier = byBox.get(box);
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

    void learnFrom(BeatScanner watch, LocalTick now) {
        var listed = new HashMap<String, BeatAge>();
        for (ObservedBeat observed : watch.observedBeats()) {
            if (observed.silence != null) {
                listed.put(observed.box, observed.silence);
            }
        }
        note(listed, now);
    }

    void tell(BeatScanner watch) {
        for (ObservedBeat observed : watch.observedBeats()) {
            BeatAge earlier = of(observed.box);
            if (earlier != null) {
                observed.recall(earlier);
            }
        }
    }

    @Nullable
    BeatAge of(String box) {
        return byBox.get(box);
    }
}
