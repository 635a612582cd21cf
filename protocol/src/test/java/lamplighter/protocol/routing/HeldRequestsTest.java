package lamplighter.protocol.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import lamplighter.protocol.routing.HeldRequests.Account;
import org.junit.jupiter.api.Test;

class HeldRequestsTest {
    private final HeldRequests held = new HeldRequests(1600, Duration.ofSeconds(25));

    @Test
    void aHotAppLeavesRoomForItsNeighboursAndADeadBoxForOtherBoxes() {
        assertThat(flood(_ -> new Account("hot", "dead"))).isEqualTo(600);
        assertThat(flood(i -> new Account("neighbour-" + i, "dead"))).isEqualTo(200);

        assertThat(held.take(new Account("bystander", "draining"))).isTrue();
    }

    @Test
    void aDeadSiteLeavesAQuarterFree() {
        assertThat(flood(i -> new Account("app-" + i, "box-" + i % 200))).isBetween(1190L, 1200L);
    }

    @Test
    void anOutageMayUseEveryPlaceButOneAppMayNot() {
        assertThat(flood(_ -> new Account("hot", null))).isEqualTo(1506);
        flood(i -> new Account("app-" + i, null));

        assertThat(held.count()).isEqualTo(1600);
    }

    @Test
    void aPlannedMoveNeedsNoPlaceAndTakesNone() {
        assertThat(flood(_ -> new Account("moved", "draining", true))).isEqualTo(5000);

        assertThat(flood(_ -> new Account("hot", "dead"))).isEqualTo(600);
        assertThat(held.count()).isEqualTo(5600);
    }

    @Test
    void releasedPlacesAreFreeAgain() {
        var account = new Account("hot", "dead");
        long taken = flood(_ -> account);
        for (int i = 0; i < taken; i++) {
            held.release(account);
        }

        assertThat(held.count()).isZero();
        assertThat(flood(_ -> account)).isEqualTo(taken);
    }

    private long flood(IntFunction<Account> accounts) {
        return IntStream.range(0, 5000).mapToObj(accounts).filter(held::take).count();
    }
}
