package lamplighter.protocol.state.roster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TestimonyTest {
    @Test
    void aLongerRideStandsForAsLongAsItsTestimonyHolds() {
        var stored = new Testimony(9, 4000, 100_000);

        assertThat(stored.and(new Testimony(5, 30, 111_000))).isEqualTo(new Testimony(9, 4000, 111_000));
        assertThat(stored.and(new Testimony(5, 30, 200_000))).isEqualTo(new Testimony(9, 30, 200_000));
    }
}
