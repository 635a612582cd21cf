package lamplighter.apps;

import static java.time.Duration.ofHours;
import static org.assertj.core.api.Assertions.assertThat;

import lamplighter.apps.TestBox.TestApp;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An app listens, and has seconds of computing to do before its first answer. Its box is crowded. */
class StarvedRunTest {
    private final TestBox box = new TestBox();
    private final TestApp shop = box.app("shop");

    @BeforeEach
    void fallSilent() {
        shop.status = 502;
        var _ = shop.get("/", ofHours(1));
        var _ = shop.get("/", ofHours(1));
        shop.visit();
        box.pass(1);
    }

    @Test
    void itIsNotHungWhileItGetsHardlyAnyOfACore() {
        compute(100, 0.03);

        assertThat(box.runs.getFirst().isGone()).isFalse();
    }

    @Test
    void butIsOnceItHasHadEnough() {
        compute(250, 0.03);

        assertThat(box.runs.getFirst().isGone()).isTrue();
    }

    @Test
    void oneThatSpinsBesideAFewOthersIsHungOnTime() {
        compute(70, 0.2);

        assertThat(box.runs.getFirst().isGone()).isTrue();
    }

    private void compute(int seconds, double share) {
        TestBox.Run run = box.runs.getFirst();
        for (int i = 0; i < seconds; i++) {
            run.cpu += share;
            run.waited += 1 - share;
            box.pass(1);
        }
    }
}
