package lamplighter.simulator.incident;

import static lamplighter.protocol.kernel.bucket.BucketHealth.Access.READ;
import static lamplighter.protocol.kernel.bucket.BucketHealth.Access.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bucket comes back to a backlog, to few survivors, or only in part. */
class ReturnFromOutageTest extends Incident {
    @ParameterizedTest
    @CsvSource({"UNAVAILABLE, false", "THROTTLED, false", "REJECTED, false", "UNAVAILABLE, true", "THROTTLED, true"})
    void oneThatRefusesEveryWriteAndAThirdOfTheReadsIsStillAway(Failure.Kind kind, boolean riding) {
        open(30, 3, 60, riding ? WITNESSED.withRideOut(true) : Settings.DEFAULT);
        runFor(20);
        long claims = count(Event.CLAIMED);
        fleet.store().goAway(seconds(20), false);
        fleet.store().refuse(WRITE, kind, 1, seconds(110));
        fleet.store().refuse(READ, kind, 1 / 3.0, seconds(110));
        runFor(105);

        assertThat(serves(owner())).isEqualTo(riding);
        assertThat(get()).isInstanceOf(Answer.Served.class);
        runFor(30);
        assertThat(count(Event.SEALED) + count(Event.SEALED_BY_WITNESS) + count(Event.DIED))
                .isZero();
        assertThat(count(Event.CLAIMED)).isEqualTo(claims);
    }
}
