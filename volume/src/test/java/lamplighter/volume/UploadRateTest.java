package lamplighter.volume;

import static org.assertj.core.api.Assertions.assertThat;

import lamplighter.protocol.kernel.time.LocalTick;
import org.junit.jupiter.api.Test;

class UploadRateTest {
    private static final int MB = 1_000_000;

    private final UploadRate rate = new UploadRate();

    @Test
    void uploadsThatShareASlowLinkAndLandTogetherDoNotMakeItLookFast() {
        rate.began(at(0));
        for (int i = 0; i < 8; i++) {
            rate.landed(MB, false, at(8000 + i));
        }

        assertThat(rate.bytesPerSecond()).isBetween(990_000L, 1_000_000L);
    }

    @Test
    void itFallsForASlowLinkAndNotForASlowWriter() {
        rate.began(at(0));
        rate.landed(MB, false, at(9));

        rate.began(at(1000));
        rate.landed(MB, false, at(2999));
        assertThat(rate.bytesPerSecond()).isEqualTo(100 * MB);

        rate.landed(MB, true, at(2999));
        assertThat(rate.bytesPerSecond()).isEqualTo(MB);
    }

    private static LocalTick at(long millis) {
        return new LocalTick(millis * 1_000_000);
    }
}
