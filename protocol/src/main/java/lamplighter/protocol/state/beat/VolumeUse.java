package lamplighter.protocol.state.beat;

import java.util.List;
import java.util.stream.Stream;

/**
 * The volumes that a box, or a fleet, has open. It is only for reports.
 *
 * @param stuck those for whose save a reply has waited long
 * @param nearlyFull those that have used nine tenths of their quota
 * @param examples the apps of a few of those
 */
public record VolumeUse(int open, long bytes, int savesPerMinute, int stuck, int nearlyFull, List<String> examples) {
    public static final VolumeUse NONE = new VolumeUse(0, 0, 0, 0, 0, List.of());

    private static final int MOST_EXAMPLES = 5;

    public static VolumeUse of(String app, long bytes, long quotaBytes, boolean isStuck) {
        boolean isNearlyFull = 10 * bytes >= 9 * quotaBytes;
        return new VolumeUse(
                1, bytes, 0, isStuck ? 1 : 0, isNearlyFull ? 1 : 0, isNearlyFull ? List.of(app) : List.of());
    }

    public VolumeUse saving(int perMinute) {
        return new VolumeUse(open, bytes, perMinute, stuck, nearlyFull, examples);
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
                        .toList());
    }
}
