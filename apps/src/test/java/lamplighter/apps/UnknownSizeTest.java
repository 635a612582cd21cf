package lamplighter.apps;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A box of 1,000 MiB limits each app that declares no memory to 512. */
class UnknownSizeTest {
    private final TestBox box = new TestBox();

    @BeforeEach
    void fill() {
        box.mebibytes = 1000;
        List.of("a", "b", "c").forEach(name -> {
            box.app(name).size = 200;
            box.app(name).visit();
            box.pass(1);
        });
        box.usualLimitBytes = 512 << 20;
    }

    @Test
    void asManyIdleAppsGiveWayAsItsLimitTakes() {
        box.pass(120);

        box.app("new").size = 500;
        box.app("new").visit();
        box.pass(1);

        assertThat(box.awake()).hasSize(3).contains("new");
        assertThat(box.mostUsed).isLessThan(1000);
    }

    @Test
    void appsInUseDoNotAndItStartsAllTheSame() {
        List.of("a", "b", "c").forEach(name -> box.app(name).visitEvery(1));
        box.pass(120);

        box.app("new").visit();
        box.pass(0.5);

        assertThat(box.awake()).containsExactly("a", "b", "c", "new");
    }

    @Test
    void norDoesItWaitLongForOneThatIsSlowToStop() {
        List.of("a", "b", "c").forEach(name -> box.app(name).stopTime = ofSeconds(10));
        box.pass(120);

        box.app("new").visit();
        box.pass(1.5);

        assertThat(box.app("new").answers).containsExactly("200 from version 0");
    }
}
