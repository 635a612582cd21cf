package lamplighter.apps;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** In an upgrade, only what no app has seen goes back to its edge. */
class CarriedRequestsTest {
    private final TestBox box = new TestBox();
    private final TestBox.TestApp shop = box.app("shop");
    private final CarriedRequests carried = new CarriedRequests(1);

    @Test
    void aReplyThatALapseHoldsStaysThoughItsAppIsInsideTheAgent() {
        box.runsInsideAgent = true;
        shop.visit();
        box.pass(1);
        shop.visit();
        box.mayReply = false;
        box.pass(1);
        box.mayReply = true;

        assertThat(box.apps.save(carried).getFirst().requests()).hasSize(1);
        box.apps.passOn();
        box.pass(1);

        assertThat(shop.answers).containsExactly("200 from version 0", "200 from version 0");
    }

    @Test
    void soDoesOneWhoseAppHasExitedAndTheNextAgentWaitsForIt() {
        shop.download = Duration.ofSeconds(5);
        shop.visit();
        box.pass(1);
        shop.run().exit(AppRun.Exit.CLEAN);
        var next = new TestBox();
        var carrier = new Carrier(1, _ -> {});
        var vacated = new AtomicBoolean();

        box.apps
                .saveOutlasting(carried)
                .forEach(saved -> next.apps.restore(next, next.app("shop"), saved, _ -> carrier));
        carried.reportTo(carrier::heard);
        box.apps.passOn();
        next.apps.retire(next, () -> vacated.set(true));

        next.pass(1);
        assertThat(vacated).isFalse();
        box.pass(5);
        assertThat(shop.answers).containsExactly("200 from version 0");
        assertThat(vacated).isTrue();
    }

    @Test
    void aHostnameLeavesOnlyOnceTheLastAgentHasCutItsRequests() {
        var next = new TestBox();
        var unheard = new ArrayList<RequestNote>();
        AtomicBoolean left = removeAHostname(next, unheard);

        next.pass(30);
        assertThat(unheard).isNotEmpty();
        assertThat(left).isFalse();

        unheard.forEach(carried::obey);
        next.pass(1);
        assertThat(left).isTrue();
    }

    @Test
    void orOnceItsAppHasBeenEnded() {
        var next = new TestBox();
        AtomicBoolean left = removeAHostname(next, new ArrayList<>());

        next.pass(100);

        assertThat(left).isTrue();
        assertThat(next.started()).containsExactly("shop", "shop");
    }

    @Test
    void howeverManyOtherVisitorsLeave() {
        var next = new TestBox();
        TestBox.TestApp inherited = next.app("shop");
        AtomicBoolean left = removeAHostname(next, inherited, new ArrayList<>());

        for (int i = 0; i < 9000; i++) {
            inherited.hangUp("busy.test");
            next.pass(1.0 / 300);
        }

        assertThat(left).isFalse();
    }

    @Test
    void theNextUpgradeWaitsForThatCutToo() {
        var next = new TestBox();
        var unheard = new ArrayList<RequestNote>();
        var _ = removeAHostname(next, unheard);

        next.pass(10);
        assertThat(next.apps.areAtRest()).isFalse();

        unheard.forEach(carried::obey);
        assertThat(next.apps.areAtRest()).isTrue();
    }

    private AtomicBoolean removeAHostname(TestBox next, List<RequestNote> orders) {
        return removeAHostname(next, next.app("shop"), orders);
    }

    private AtomicBoolean removeAHostname(TestBox next, TestBox.TestApp inherited, List<RequestNote> orders) {
        shop.replies = AppRequest.ReplyKind.WEBSOCKET;
        shop.download = Duration.ofHours(1);
        shop.visit();
        shop.visit();
        box.pass(1);
        var carrier = new Carrier(1, orders::add);
        box.apps.save(carried).forEach(saved -> next.apps.restore(next, inherited, saved, _ -> carrier));
        carried.reportTo(carrier::heard);
        var left = new AtomicBoolean();
        next.apps.endRequests(inherited, route -> route.hostname().equals("shop"), () -> left.set(true));
        inherited.visitEvery(1);
        return left;
    }

    @Test
    void aLongLapseLeavesItToTheLastAgentWhetherARequestEnds() {
        shop.download = Duration.ofHours(1);
        shop.visit();
        box.pass(1);
        var next = new TestBox();
        var orders = new ArrayList<RequestNote>();
        var carrier = new Carrier(1, orders::add);
        box.apps.save(carried).forEach(saved -> next.apps.restore(next, next.app("shop"), saved, _ -> carrier));
        carried.reportTo(carrier::heard);

        next.mayReply = false;
        next.apps.freeze();
        next.pass(30);

        assertThat(orders).extracting(RequestNote::why).containsExactly(RequestNote.LAPSED);
        assertThat(next.apps.load()).anyMatch(load -> load.open() == 1);

        orders.forEach(carried::obey);
        next.pass(2);
        assertThat(next.apps.load()).allMatch(load -> load.open() == 0);
    }

    @Test
    void aRunIsNotTakenForHungWhileTheLastAgentCarriesItsReply() {
        shop.download = Duration.ofSeconds(100);
        shop.visit();
        box.pass(1);
        var next = new TestBox();
        TestBox.TestApp inherited = next.app("shop");
        var carrier = new Carrier(1, _ -> {});
        box.apps.save(carried).forEach(saved -> next.apps.restore(next, inherited, saved, _ -> carrier));
        inherited.status = 502;
        inherited.visitEvery(1);

        next.pass(90);
        assertThat(next.started()).containsExactly("shop");

        carrier.finished();
        next.pass(70);
        assertThat(next.started()).containsExactly("shop", "shop");
    }
}
