package lamplighter.protocol.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.beat.SlotLoad;
import lamplighter.protocol.state.beat.Usage;
import lamplighter.protocol.state.link.ToBox.Pace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SlownessTest {
    private static final Usage CALM = usage(100, 0);
    private static final Usage BUSY = usage(900, 0);

    private final Slowness slowness = new Slowness();
    private LocalTick now = new LocalTick(0);

    @ParameterizedTest
    @EnumSource(names = {"SLOW_APPS", "SLOW_LINK"})
    void orphansExcuseAVerdictUntilEdgesCouldHaveTakenItBack(Pace pace) {
        assertThat(slowSeconds(18, Pace.USUAL, CALM, true)).isZero();
        assertThat(slowSeconds(40, pace, CALM, true)).isZero();
        assertThat(slowSeconds(24, pace, CALM, false)).isZero();
        assertThat(slowSeconds(10, pace, CALM, false)).isPositive();
    }

    @Test
    void soDoAppsThatUsedUpTheCpu() {
        assertThat(slowSeconds(300, Pace.SLOW_APPS, BUSY, false)).isZero();
        assertThat(slowSeconds(24, Pace.SLOW_APPS, CALM, false)).isZero();
        assertThat(slowSeconds(10, Pace.SLOW_APPS, CALM, false)).isPositive();
    }

    @Test
    void aBusyBoxIsExcusedASlowLinkOnlyWhileItIsOverloaded() {
        assertThat(slowSeconds(300, Pace.SLOW_LINK, usage(900, 50), false)).isZero();
        assertThat(slowSeconds(40, Pace.SLOW_LINK, BUSY, false)).isPositive();
    }

    @Test
    void aBoxThatNeverGetsThroughItsOrphansIsFound() {
        assertThat(slowSeconds(18, Pace.USUAL, CALM, true)).isZero();
        assertThat(slowSeconds(100, Pace.SLOW_APPS, usage(100, 50), true)).isPositive();
    }

    @Test
    void orphansDoNotClearABoxThatWasSlowWithoutThem() {
        assertThat(slowSeconds(1, Pace.USUAL, CALM, false)).isZero();
        assertThat(slowSeconds(1, Pace.SLOW_APPS, CALM, false)).isOne();
        assertThat(slowSeconds(30, Pace.SLOW_APPS, CALM, true)).isEqualTo(30);
    }

    private int slowSeconds(int seconds, Pace pace, Usage usage, boolean hasOrphans) {
        int slow = 0;
        for (int second = 0; second < seconds; second++) {
            now = now.plus(Duration.ofSeconds(1));
            slow += slowness.judge(List.of(pace), usage, hasOrphans, now) == null ? 0 : 1;
        }
        return slow;
    }

    private static Usage usage(int milliCores, int refused) {
        return new Usage(
                new Cost(1000, 1000, 0, 0), List.of(new SlotLoad(0, new Cost(10, milliCores, 0, 1), 60, 0)), refused);
    }
}
