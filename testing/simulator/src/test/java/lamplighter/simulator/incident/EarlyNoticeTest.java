package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.Observer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twelve boxes have six busy apps each. A box beats every 1.5 s, and its lease is 7.2 s. */
class EarlyNoticeTest extends ImageIncident {
    private static final int APPS_A_BOX = 6;

    private final Map<String, Long> noticedAt = new HashMap<>();
    private BoxMachine victim;

    @BeforeEach
    void open() {
        noticedAt.clear();
        openWithImages(12, 12 * APPS_A_BOX, 12 * APPS_A_BOX, Settings.DEFAULT.withRebalance(false));
        victim = bystanders().getFirst();
        fleet.watch(new Observer() {
            @Override
            public void noticed(Agent agent, String app) {
                noticedAt.putIfAbsent(app, fleet.world().now());
            }
        });
    }

    @Test
    void heirsHearOfADeathBeforeABeatIsMissed() {
        runUntilItHasBeaten(victim);
        long lastBeat = lifeOf(victim).lastBeatAt();

        victim.powerOff();
        runUntil(() -> noticedAt.size() == APPS_A_BOX);

        assertThat(secondsSince(lastBeat)).isLessThan(2.5);
    }

    /** Each heir then finds it by its own reads of the roster. */
    @Test
    void withNoEdgeStandbysAreNamedBeforeASecondIsMissed() {
        fleet.edges().forEach(EdgeMachine::powerOff);
        runUntilItHasBeaten(victim);
        long lastBeat = lifeOf(victim).lastBeatAt();

        victim.powerOff();
        runUntil(() -> history.roster().standbys() != null);

        assertThat(secondsSince(lastBeat)).isLessThan(3.5);
        runUntil(() -> noticedAt.size() == APPS_A_BOX);
        assertThat(lifeOf(victim).isSealed()).isFalse();
    }

    @Test
    void aWardenWhoseOwnBeatsHangDoesNotCallOffItsStandbys() {
        BoxMachine warden = wardens().getFirst();
        IncarnationHistory life = lifeOf(warden);

        warden.uplink().delayRequests("put beats/", FOR_GOOD, FOR_GOOD);
        runUntil(() -> history.roster().standbys() != null);
        runUntil(() -> life.isSealed() || history.roster().standbys() == null);

        assertThat(life.isSealed()).isTrue();
    }

    @Test
    void aFalseAlarmMovesNothingAndIsCalledOff() {
        List<RunTenure> runs = runsOn(victim);

        victim.pause(seconds(2));
        runFor(6);

        assertThat(noticedAt).hasSize(APPS_A_BOX);
        assertThat(history.roster().standbys()).isNull();
        assertThat(runsOn(victim)).isEqualTo(runs);
        assertThat(failures).isEmpty();
    }

    @Test
    void aBoxThatKeepsPausingRaisesNoSecond() {
        victim.pause(seconds(1.5));
        runFor(6);
        noticedAt.clear();

        for (int pauses = 0; pauses < 10; pauses++) {
            victim.pause(seconds(1.5));
            runFor(6);
        }

        assertThat(noticedAt).isEmpty();
    }

    @Test
    void norDoManyThatPauseInTurn() {
        for (BoxMachine box : bystanders()) {
            runUntilItHasBeaten(box);
            box.pause(seconds(1.2));
            runFor(2);
        }

        assertThat(noticedAt).hasSizeBetween(APPS_A_BOX, 4 * APPS_A_BOX);
    }

    @Test
    void anEdgeThatIsCutFromMostBoxesRaisesFew() {
        cutTheEdgeAndExpectFewAlarms();
    }

    private void cutTheEdgeAndExpectFewAlarms() {
        bystanders().forEach(box -> {
            edge().cutPathTo(box, seconds(60));
            box.cutPathTo(edge(), seconds(60));
        });

        runFor(90);

        assertThat(noticedAt).hasSizeLessThanOrEqualTo(3 * APPS_A_BOX);
    }

    /** In these timings it finds them silent two by two. */
    @ParameterizedTest
    @ValueSource(longs = {4, 11})
    void evenIfItsReportsComeInTurn(long timing) {
        seed = timing;
        open();

        cutTheEdgeAndExpectFewAlarms();
    }

    @Test
    void anOutageOfTheBucketRaisesNone() {
        for (int length : List.of(3, 5, 22)) {
            fleet.store().goAway(seconds(length), true);
            runFor(length + 40);
        }

        assertThat(noticedAt).isEmpty();
    }
}
