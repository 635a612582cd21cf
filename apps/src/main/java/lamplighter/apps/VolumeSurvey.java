package lamplighter.apps;

import java.time.Duration;
import java.util.OptionalLong;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.beat.VolumeUse;

/** Sums up a box's open volumes at each survey of its apps, for its beat and its metrics. */
final class VolumeSurvey {
    private final AppEvents events;
    private final LostWrites lost;
    private final RecentCount lastMinute = new RecentCount(Duration.ofMinutes(1));
    private VolumeUse sum = VolumeUse.NONE;
    private long saves;

    VolumeSurvey(AppEvents events, LostWrites lost) {
        this.lost = lost;
        this.events = events;
    }

    void add(VolumeUse one) {
        sum = sum.plus(one);
    }

    void used(AppRef app, OptionalLong bytes, long newSaves) {
        saves += newSaves;
        events.usedVolume(app, bytes, newSaves);
    }

    VolumeUse finish(LocalTick now) {
        lastMinute.add((double) saves, now);
        VolumeUse use = sum.saving((int) Math.round(lastMinute.at(now))).losing(lost.survey());
        events.surveyedVolumes(use, saves);
        sum = VolumeUse.NONE;
        saves = 0;
        return use;
    }
}
