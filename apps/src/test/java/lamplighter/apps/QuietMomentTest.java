package lamplighter.apps;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class QuietMomentTest {
    @ParameterizedTest
    @CsvSource({"10000, 0, true", "9000, 0, false", "9000, 500, true", "1900, 500, false", "9000, 3000, false"})
    void butOneOfAKindThatIsKnownToEndInTimeIs(long leftMillis, long knownMillis, boolean hasTime) {
        assertThat(QuietMoment.hasTime(
                        ofMillis(leftMillis), ofSeconds(10), knownMillis == 0 ? null : ofMillis(knownMillis)))
                .isEqualTo(hasTime);
    }

    @Test
    void evenAGentleMoveFindsItsMomentInAnAppWhoseLongRequestsNeverRepeatAPath() {
        var box = new TestBox();
        var shop = box.app("shop");
        var downloads = new ArrayList<CompletableFuture<String>>();
        var lull = new CompletableFuture<Boolean>();

        for (int round = 0; round < 50 && !lull.isDone(); round++) {
            if (round == 6) {
                box.apps.awaitLull(shop, false, lull::complete);
            }
            downloads.add(shop.get("/file-" + round, ofMillis(9500)));
            box.world.runFor(ofMillis(500));
        }
        box.world.runFor(ofSeconds(1));

        assertThat(lull).isCompletedWithValue(true);
        assertThat(downloads).map(reply -> reply.getNow("open")).allMatch(reply -> reply.matches("200.*|.*moving.*"));
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/G421-new-quick-path-waits-in-a-move.md",
            withExceptions = AssertionError.class)
    void aNewQuickPathGoesOnAfterTheDrainTimeout() {
        var box = new TestBox();
        var shop = box.app("shop");
        var _ = shop.get("/first", ofMillis(9500));
        box.world.runFor(ofSeconds(1));
        box.apps.awaitLull(shop, true, _ -> {});
        box.world.runFor(ofSeconds(7));
        var _ = shop.get("/second", ofMillis(9500));
        box.world.runFor(ofSeconds(4));

        var quick = shop.get("/quick", ofMillis(10));
        box.world.runFor(ofSeconds(1));

        assertThat(quick.getNow("held")).startsWith("200");
    }
}
