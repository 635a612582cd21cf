package lamplighter.protocol.state.beat;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.StoreTime;
import org.jspecify.annotations.Nullable;

/**
 * The volumes that a box, or a fleet, has open. It is only for reports.
 *
 * @param stuck those whose save is overdue
 * @param nearlyFull those that have used nine tenths of their quota of bytes or of files, open or not
 * @param examples the apps of a few of those
 * @param lost the latest few times that writes had to be given up, within about an hour
 */
public record VolumeUse(
        int open,
        long bytes,
        int savesPerMinute,
        int stuck,
        int nearlyFull,
        List<String> examples,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<Loss> lost) {
    public static final VolumeUse NONE = new VolumeUse(0, 0, 0, 0, 0, List.of());

    private static final int MOST_EXAMPLES = 5;

    /**
     * @param at a reading of its box's own clock, which only tells one loss from another
     * @param sealed when the incarnation that lost it was sealed, if a later one repeats it
     */
    public record Loss(
            String app,
            String why,
            long at,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            StoreTime sealed) {
        public static final Duration TOLD_FOR = Duration.ofHours(1);
        public static final int MOST_TOLD = 16;

        public boolean isAmong(List<Loss> others) {
            return others.stream().anyMatch(other -> other.at == at && other.app.equals(app));
        }

        /** As the successor of an incarnation that was sealed then repeats it. */
        public Loss passedOn(StoreTime seal) {
            return sealed == null ? new Loss(app, why, at, seal) : this;
        }

        /** The latest few of both, each once. */
        public static List<Loss> join(List<Loss> earlier, List<Loss> later) {
            List<Loss> all = Stream.concat(earlier.stream(), later.stream().filter(loss -> !loss.isAmong(earlier)))
                    .toList();
            return all.subList(Math.max(0, all.size() - MOST_TOLD), all.size());
        }

        public String text() {
            return text(app, why);
        }

        public static String text(String app, String why) {
            return "what app %s wrote after its volume's last save is lost: %s".formatted(app, why);
        }
    }

    /** With no loss. */
    public VolumeUse(int open, long bytes, int savesPerMinute, int stuck, int nearlyFull, List<String> examples) {
        this(open, bytes, savesPerMinute, stuck, nearlyFull, examples, List.of());
    }

    public static VolumeUse of(String app, long bytes, boolean isNearlyFull, boolean isStuck) {
        return new VolumeUse(
                1, bytes, 0, isStuck ? 1 : 0, isNearlyFull ? 1 : 0, isNearlyFull ? List.of(app) : List.of());
    }

    public VolumeUse saving(int perMinute) {
        return new VolumeUse(open, bytes, perMinute, stuck, nearlyFull, examples, lost);
    }

    VolumeUse withFull(List<String> apps) {
        List<String> all =
                Stream.concat(examples.stream(), apps.stream()).distinct().toList();
        return new VolumeUse(
                open,
                bytes,
                savesPerMinute,
                stuck,
                Math.max(nearlyFull, all.size()),
                all.stream().limit(MOST_EXAMPLES).toList(),
                lost);
    }

    public VolumeUse losing(List<Loss> losses) {
        return new VolumeUse(open, bytes, savesPerMinute, stuck, nearlyFull, examples, losses);
    }

    /** What still holds once its box has stopped. */
    public VolumeUse closed() {
        return new VolumeUse(0, 0, 0, 0, nearlyFull, examples, lost);
    }

    public VolumeUse plus(VolumeUse other) {
        return new VolumeUse(
                open + other.open,
                bytes + other.bytes,
                savesPerMinute + other.savesPerMinute,
                stuck + other.stuck,
                nearlyFull + other.nearlyFull,
                Stream.concat(examples.stream(), other.examples.stream())
                        .limit(MOST_EXAMPLES)
                        .toList(),
                Stream.concat(lost.stream(), other.lost.stream()).toList());
    }
}
