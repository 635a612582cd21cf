package lamplighter.apps;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.beat.VolumeUse;

/** Hears what happens to a box's apps, for its log and its metrics. */
public interface AppEvents {
    default void woke(String app, long generation, Duration took) {}

    /** The run has its processes, and is the app's own. It may be said more than once. */
    default void running(RunTenure tenure, AppRun run, LocalTick launchedAt) {}

    /** Its {@linkplain AppRun#usage usage} is final. */
    default void gone(AppRun run) {}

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

    /** @param saves since the last time */
    default void usedVolume(AppRef app, OptionalLong bytes, long saves) {}

    /** Unasked. */
    default void volumeEnded(String app, String why) {}

    /** The box has been forced to give up what the app wrote after its last save. */
    default void lostWrites(String app, String why) {}

    /** @param saves since the last time */
    default void surveyedVolumes(VolumeUse use, long saves) {}

    default void slotHandedOver() {}

    default void slotLost() {}
}
