package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import lamplighter.protocol.cluster.Settings;
import lamplighter.protocol.ownership.Tenure;
import lamplighter.simulator.store.StoreQuirk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitCostTest extends Incident {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitWaitsForTheRosterOnlyWhereIfMatchCreates(boolean creates) {
        build(
                4,
                1,
                1,
                Settings.DEFAULT,
                creates ? EnumSet.of(StoreQuirk.IF_MATCH_CREATES) : EnumSet.noneOf(StoreQuirk.class));
        fleet.open();
        runFor(20);
        post();
        runFor(2);
        owner().uplink().delayReplies("get roster", seconds(3), seconds(10));
        runFor(1);
        long saved = count(Tenure.Commit.SAVED);

        var answer = send(true);
        runFor(1.5);

        assertThat(count(Tenure.Commit.SAVED) == saved).isEqualTo(creates);
        await(answer);
        assertThat(count(Tenure.Commit.SAVED)).isGreaterThan(saved);
    }
}
