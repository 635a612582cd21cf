package lamplighter.apps;

import static lamplighter.apps.TestBox.definition;
import static org.assertj.core.api.Assertions.assertThat;

import lamplighter.apps.TestBox.TestApp;
import lamplighter.protocol.agent.slots.NextRun;
import lamplighter.protocol.state.app.Definition;
import org.junit.jupiter.api.Test;

/** A fetch ends once its app has no use for the image. */
class UnwantedFetchTest {
    private static final String SLOW = "hung.example/shop";

    private final TestBox box = new TestBox();
    private final TestApp shop = box.app("shop");

    @Test
    void afterADeletion() {
        awaitSlowImage();
        delete();

        assertThat(box.calledOff).containsExactly(SLOW);
    }

    @Test
    void afterASuspension() {
        awaitSlowImage();
        shop.isSuspended = true;
        box.apps.suspend(shop, () -> {});
        box.pass(3);

        assertThat(box.calledOff).containsExactly(SLOW);
    }

    @Test
    void afterAnotherImageIsSet() {
        awaitSlowImage();
        set(definition(2, "image", "shop"), null);

        assertThat(box.calledOff).containsExactly(SLOW);
    }

    @Test
    void alsoIfItWasForADeploy() {
        box.apps.deploy(shop, definition(2, "image", SLOW), _ -> {});
        box.pass(5);
        assertThat(box.calledOff).isEmpty();
        delete();

        assertThat(box.calledOff).containsExactly(SLOW);
    }

    @Test
    void orForTheNextRun() {
        Definition served = definition(1, "image", "shop").pinnedTo("first");
        shop.definition = served;
        shop.visit();
        box.pass(2);
        set(definition(2, "image", SLOW), served);
        assertThat(box.calledOff).isEmpty();
        set(definition(3, "image", "mended"), served);

        assertThat(box.calledOff).containsExactly(SLOW);
    }

    /** Its visitor gives up, which does not end the fetch. */
    private void awaitSlowImage() {
        shop.definition = definition(1, "image", SLOW);
        shop.visit();
        box.pass(120);
        assertThat(box.calledOff).isEmpty();
    }

    private void set(Definition next, Definition fallback) {
        shop.definition = next;
        shop.fallback = fallback;
        box.apps.redefine(shop, new NextRun(next, fallback), () -> {});
        box.pass(3);
    }

    private void delete() {
        box.apps.evict(shop, () -> shop.hasEnded = true);
        box.pass(3);
    }
}
