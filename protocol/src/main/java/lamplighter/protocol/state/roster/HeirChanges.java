package lamplighter.protocol.state.roster;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import java.time.Duration;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.Deadlines;
import org.jspecify.annotations.Nullable;

/**
 * When each slot was given its last two heirs, in seconds of the store's clock. An heir that went silent soon afterwards
 * may never have claimed the slot, which has then been dark since before that time.
 *
 * <p>It is only a hint (rule 13): it sets the order of a box's claims, and which slots are opened to all.
 *
 * @param earlier 0 where the heir before had the slot for the whole deadline
 */
public record HeirChanges(
        SlotTable latest,

        @JsonSerialize(converter = SlotTable.ToMap.class) @JsonDeserialize(converter = SlotTable.FromMap.class)
        SlotTable earlier) {

    static final HeirChanges NONE = new HeirChanges(SlotTable.EMPTY, SlotTable.EMPTY);

    /** How long ago its present heir was given the slot, or the heir before. Null unless that is within the deadline. */
    @Nullable
    Duration givenAgo(int slot, boolean toPresentHeir, StoreTime now) {
        long seconds = secondsOf(now);
        long given = (toPresentHeir ? latest : earlier).get(slot);
        return isRecent(given, seconds) ? Duration.ofSeconds(seconds - given) : null;
    }

    /** @param pairs as in {@link Change#heirs} */
    HeirChanges with(int[] pairs, StoreTime at) {
        long seconds = secondsOf(at);
        var newLatest = new SlotTable.Edit(latest);
        var newEarlier = new SlotTable.Edit(earlier);
        for (int i = 0; i < pairs.length; i += 2) {
            int slot = pairs[i];
            long before = isRecent(latest.get(slot), seconds) ? latest.get(slot) : 0;
            if (before != earlier.get(slot)) {
                newEarlier.set(slot, before);
            }
            newLatest.set(slot, seconds);
        }
        return new HeirChanges(newLatest.finish(), newEarlier.finish());
    }

    private static boolean isRecent(long then, long now) {
        return Math.abs(now - then) < Deadlines.REBOUND.toSeconds();
    }

    private static long secondsOf(StoreTime time) {
        return time.epochMillis() / 1000;
    }
}
