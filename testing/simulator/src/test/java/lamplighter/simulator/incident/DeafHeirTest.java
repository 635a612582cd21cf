package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A box's beats land, and its reads do not. No warden would seal it, and it claims nothing that it is given. */
class DeafHeirTest extends Incident {
    @ParameterizedTest
    @ValueSource(strings = {"get roster", "get "})
    void itSaysThatItIsUnwellAndAnotherHeirIsNamedInTime(String calls) {
        anotherHeirTakesOverFrom(deaf -> deaf.uplink().delayRequests(calls, FOR_GOOD, FOR_GOOD));
    }

    @Test
    void soItDoesWhenItsReadsAloneAreThrottled() {
        anotherHeirTakesOverFrom(deaf -> deaf.uplink().throttle("get ", FOR_GOOD));
    }

    @Test
    void oneThatHearsOfTheSealFromAnEdgeServes() {
        open(6, 1);
        BoxMachine dead = owner();
        BoxMachine deaf = standbyAfterTheDeathOf(dead);

        deaf.uplink().delayRequests("get roster", FOR_GOOD, FOR_GOOD);

        runUntilShopLeaves(dead);
        assertThat(owner()).isEqualTo(deaf);
        for (int i = 0; i < 12; i++) {
            runFor(10);
            assertThat(get()).isInstanceOf(Answer.Served.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soItDoesWhenItHearsOfTheSealAndCannotReadTheBinding(boolean throttled) {
        open(6, 1);
        BoxMachine dead = owner();
        BoxMachine deaf = standbyAfterTheDeathOf(dead);

        if (throttled) {
            deaf.uplink().throttle("get ", FOR_GOOD);
        } else {
            deaf.uplink().delayRequests("get ", FOR_GOOD, FOR_GOOD);
        }

        runUntilShopLeaves(dead);
        assertThat(owner()).isNotEqualTo(deaf);
    }

    private void anotherHeirTakesOverFrom(Consumer<BoxMachine> deafen) {
        open(6, 0);
        BoxMachine dead = owner();
        BoxMachine deaf = standbyAfterTheDeathOf(dead);

        deafen.accept(deaf);

        runUntilShopLeaves(dead);
        assertThat(owner()).isNotEqualTo(deaf);
    }

    private BoxMachine standbyAfterTheDeathOf(BoxMachine dead) {
        dead.powerOff();
        runUntil(() -> history.roster().standbyNumber(shop().slot()) != 0);
        String standby = history.roster()
                .member(history.roster().standbyNumber(shop().slot()))
                .box();
        return fleet.boxes().stream()
                .filter(box -> box.name().equals(standby))
                .findFirst()
                .orElseThrow();
    }
}
