package lamplighter.protocol.witness;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.state.cluster.Lineup;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.state.link.ToBox;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WithdrawalsTest {
    /** The box has proposed d for the seat of c. A capital is a witness that tells of that as it withdraws. */
    @ParameterizedTest
    @CsvSource({
        "B c d, true",
        "B D, true",
        "a B, true",
        "b c, true",
        "B c, false",
        "B d, false",
        "c d, false",
        "c D, false"
    })
    void aProofHoldsWhicheverLineupIsInForce(String witnesses, boolean proves) {
        var term = new WitnessTerm(1, List.of("a", "b", "c"), Duration.ofSeconds(1), Duration.ofHours(4));
        Lineup proposed = Lineup.first(term).replacing("c", "d");
        var withdrawals = new Withdrawals(new TestWorld(1).context("warden"), (_, _) -> {});

        for (String witness : witnesses.split(" ", -1)) {
            String edge = witness.toLowerCase(Locale.ROOT);
            withdrawals.add(edge, new ToBox.Withdrawal("box", "life", 1, 0, edge.equals(witness) ? null : proposed));
        }

        assertThat(withdrawals.counted("life", term).size() >= term.toEndRide()).isEqualTo(proves);
    }
}
