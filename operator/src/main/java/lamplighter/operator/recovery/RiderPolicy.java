package lamplighter.operator.recovery;

import java.time.Duration;
import lamplighter.protocol.state.cluster.Settings;

/**
 * What a {@link Recovery} does about boxes that may be riding out an outage, cut off with their witnesses.
 *
 * @param longestRide no ride lasts longer, whatever the bucket shows
 * @param patience it refuses, and does not wait, if one may last longer than this
 */
public record RiderPolicy(Duration longestRide, Duration patience) {
    /** The whole fleet is halted for the wait, so a long one must be asked for. */
    public static final RiderPolicy USUAL = new RiderPolicy(Settings.LONGEST_RIDE, Duration.ofMinutes(10));

    public static final RiderPolicy WAIT = new RiderPolicy(Settings.LONGEST_RIDE, Settings.LONGEST_RIDE);

    /** On the operator's word. */
    public static final RiderPolicy NONE_CUT_OFF = new RiderPolicy(Duration.ZERO, Duration.ZERO);
}
