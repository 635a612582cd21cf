package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import lamplighter.simulator.fleet.BoxMachine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A box's beats land, and its reads do not. No warden would seal it, and it claims nothing that it is given. */
class DeafHeirTest extends Incident {
    @ParameterizedTest
    @ValueSource(strings = {"get roster", "get "})
    void itSaysThatItIsUnwellAndAnotherHeirIsNamedInTime(String calls) {
        open(6, 1);
        BoxMachine dead = owner();
        dead.powerOff();
        runUntil(() -> history.roster().standbyNumber(shop().slot()) != 0);
        String standby = history.roster()
                .member(history.roster().standbyNumber(shop().slot()))
                .box();
        BoxMachine deaf = fleet.boxes().stream()
                .filter(box -> box.name().equals(standby))
                .findFirst()
                .orElseThrow();

        deaf.uplink().delayRequests(calls, FOR_GOOD, FOR_GOOD);
        runUntilShopLeaves(dead);
        assertThat(owner()).isNotEqualTo(deaf);
    }
}
