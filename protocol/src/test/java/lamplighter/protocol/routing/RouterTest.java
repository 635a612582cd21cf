package lamplighter.protocol.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import lamplighter.protocol.Desk;
import lamplighter.protocol.link.EdgeDirectory;
import lamplighter.protocol.link.EdgeProfile;
import lamplighter.protocol.link.Refusal;
import org.junit.jupiter.api.Test;

class RouterTest {
    @Test
    void aPreloadedEdgeStaysUnknownUntilItStarts() {
        var desk = new Desk(1, 16);
        desk.add("shop.example", null);
        Links none = (_, _) -> {
            throw new AssertionError("the roster has no box");
        };
        var router = new Router(desk.bench.context("edge"), new EdgeProfile("edge", "p", "key"), none, _ -> {});

        router.preload();
        desk.bench.runFor(Duration.ofSeconds(10));
        assertThat(router.catalog().lookup("shop.example")).isNotNull();
        assertThat(router.roster().epoch()).isPositive();
        assertThat(desk.bench.keys(EdgeDirectory.KEY)).isEmpty();
        assertThat(router.route("shop.example")).isEqualTo(new Decision.Hold(Refusal.STARTING));

        router.start();
        desk.bench.runFor(Duration.ofSeconds(10));
        assertThat(router.isReady()).isTrue();
    }
}
