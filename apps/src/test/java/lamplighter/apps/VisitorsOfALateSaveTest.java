package lamplighter.apps;

import static java.time.Duration.ofMillis;
import static lamplighter.apps.TestBox.definition;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import lamplighter.apps.TestBox.TestApp;
import lamplighter.protocol.state.app.Definition;
import org.junit.jupiter.api.Test;

/** Nothing bounds a last save, so its visitors go back with a reason for which an edge holds them only for {@code --hold-timeout}. */
class VisitorsOfALateSaveTest {
    private final TestBox box = new TestBox();
    private final TestKeeper keeper = box.keepVolumes();
    private final TestApp shop = box.app("shop");

    @Test
    void onceAHandoverIsCalledOff() {
        wakeAndFailToSave(definition(1, "volume", "/data"));
        box.open = false;
        box.apps.retire(box, () -> {}, () -> box.open = true);

        assertThat(aLaterVisit()).isCompletedWithValue("bucket-away");
    }

    @Test
    void whenTheAppIsStoppedAheadOfItsSlot() {
        wakeAndFailToSave(definition(1, "volume", "/data", "stop-timeout", "100s"));
        box.apps.awaitQuiet(box, true, _ -> {});

        assertThat(aLaterVisit()).isCompletedWithValue("bucket-away");
    }

    @Test
    void atARestart() {
        wakeAndFailToSave(definition(1, "volume", "/data"));
        box.apps.restart(shop, () -> {});

        assertThat(aLaterVisit()).isCompletedWithValue("bucket-away");
    }

    private void wakeAndFailToSave(Definition definition) {
        shop.definition = definition;
        shop.visit();
        box.pass(2);
        keeper.isAway = true;
        keeper.loaded.getLast().write();
    }

    private CompletableFuture<String> aLaterVisit() {
        box.pass(20);
        CompletableFuture<String> outcome = shop.get("/", ofMillis(10));
        box.pass(2);
        return outcome;
    }
}
