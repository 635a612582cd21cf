package lamplighter.apps;

import java.time.Duration;
import java.util.Optional;
import lamplighter.protocol.state.beat.VolumeUse;

/** Hears what happens to a box's apps, for its log and its metrics. */
public interface AppEvents {
    default void woke(String app, long generation, Duration took) {}

    /** Only of an orphan. */
    default void leftQueue(String app, Duration after) {}

    default void fellAsleep(String app, String why) {}

    /** It is put to sleep, to make room. */
    default void gaveWay(String app) {}

    /** @param pause for which it will not be started */
    default void failed(String app, String why, Duration pause) {}

    default void hung() {}

    /** This box expects to take it over. */
    default void noticed(String app) {}

    /** As its standing heir, this box has its image, or has failed to fetch that. */
    default void standsBy(String app, Optional<String> failure) {}

    default void startedEarly(String app) {}

    default void adopted(String app) {}

    default void lostEarlyRun(String app, String why) {}

    default void prepared(String app, Duration took) {}

    default void notPrepared(String app, String why) {}

    default void loadedVolume(String app, Duration took) {}

    default void openedVolume(String app, Duration took) {}

    /** Unasked. */
    default void volumeEnded(String app, String why) {}

    /** @param saves since the last time */
    default void surveyedVolumes(VolumeUse use, long saves) {}

    default void slotHandedOver() {}

    default void slotLost() {}
}
