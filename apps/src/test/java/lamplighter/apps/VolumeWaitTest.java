package lamplighter.apps;

import static java.time.Duration.ofHours;
import static lamplighter.apps.TestBox.definition;
import static org.assertj.core.api.Assertions.assertThat;

import lamplighter.apps.TestBox.TestApp;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.kernel.time.Waits;
import lamplighter.protocol.state.app.JobResult;
import org.junit.jupiter.api.Test;

/** The time that an app waits for its volume is not its own, until it has moved a multiple of its quota (rule 29). */
class VolumeWaitTest {
    private static final long MIB = 1 << 20;

    private final TestBox box = new TestBox();
    private final TestKeeper keeper = box.keepVolumes();
    private final TestApp db = box.app("db");

    VolumeWaitTest() {
        db.definition = definition(1, "volume", "/data", "volume-size", "1GiB");
    }

    @Test
    void aStartThatWaitsForItsVolumeIsFinished() {
        db.startSleep = 200;
        db.visit();
        box.pass(1);
        waitForVolume(200, 10 * MIB);
        db.visit();
        box.pass(1);

        assertThat(box.runs).hasSize(1);
        assertThat(db.answers).endsWith("200 from version 1");
    }

    @Test
    void aStartThatWritesForEverIsEnded() {
        db.startSleep = 1e6;
        db.visit();
        box.pass(1);
        TestBox.Run first = db.run();
        waitForVolume(200, 100 * MIB);

        assertThat(first.isGone()).isTrue();
    }

    @Test
    void aJobsLimitStandsStillWhileItWaits() {
        db.definition =
                definition(1, "volume", "/data", "schedule", "* * * * *", "image", "deaf", "job-timeout", "60s");
        box.apps.wakeFor(db, new StoreTime(60_000), 0);
        box.pass(1);
        waitForVolume(200, MIB);
        assertThat(db.job.status()).isEqualTo(JobResult.Status.RUNNING);
        assertThat(box.runs).hasSize(1);

        box.pass(45);
        assertThat(db.job.status()).isEqualTo(JobResult.Status.TIMED_OUT);
    }

    @Test
    void aRunThatIsSilentWhileItWaitsIsNotHung() {
        fallSilent();
        waitForVolume(200, MIB);
        assertThat(box.awake()).containsExactly("db");

        box.pass(70);
        assertThat(box.runs.getFirst().isGone()).isTrue();
    }

    @Test
    void aHungRunThatWritesForEverIsEnded() {
        fallSilent();
        waitForVolume(100, 100 * MIB);

        assertThat(box.runs.getFirst().isGone()).isTrue();
    }

    @Test
    void aHungRunWhoseOutputIsAlwaysHeldIsEndedWhateverItsQuota() {
        db.definition = definition(1, "volume", "/data", "volume-size", "10GiB");
        fallSilent();
        holdOutput(100, 10);

        assertThat(box.runs.getFirst().isGone()).isTrue();
    }

    @Test
    void aRunThatIsSilentThroughAnOutageIsNotHung() {
        fallSilent();
        holdOutput(1, 1);
        holdOutput(600, 0);

        assertThat(box.runs.getFirst().isGone()).isFalse();
    }

    @Test
    void aJobsLimitStandsStillThroughManySaves() {
        db.definition =
                definition(1, "volume", "/data", "schedule", "* * * * *", "image", "deaf", "job-timeout", "60s");
        box.apps.wakeFor(db, new StoreTime(60_000), 0);
        box.pass(1);
        holdOutput(150, 10);

        assertThat(db.job.status()).isEqualTo(JobResult.Status.RUNNING);
    }

    @Test
    void theKeeperHearsWhenMoreThanPacketsComeToWaitForASave() {
        db.visit();
        box.pass(2);
        TestKeeper.Kept files = keeper.loaded.getLast();
        keeper.isAway = true;
        files.write();
        files.holdPacket();
        box.pass(1);
        assertThat(files.isAwaited).isFalse();

        db.visit();
        box.pass(1);
        assertThat(files.isAwaited).isTrue();
    }

    private void fallSilent() {
        db.visit();
        box.pass(2);
        db.status = 502;
        var _ = db.get("/", ofHours(1));
        var _ = db.get("/", ofHours(1));
        db.visit();
        box.pass(0.2);
    }

    /** It waits nine tenths of the time. */
    private void waitForVolume(int seconds, long bytesASecond) {
        TestKeeper.Kept files = keeper.loaded.getLast();
        for (int i = 0; i < seconds * 10; i++) {
            Waits was = files.waits;
            files.waits = new Waits(
                    was.waited().plusMillis(90),
                    was.inCalls().plusMillis(90),
                    was.saves(),
                    was.movedBytes() + bytesASecond / 10);
            box.pass(0.1);
        }
    }

    /** Some output is held all the time. */
    private void holdOutput(int seconds, int savesASecond) {
        TestKeeper.Kept files = keeper.loaded.getLast();
        for (int i = 0; i < seconds; i++) {
            Waits was = files.waits;
            files.waits = new Waits(
                    was.waited().plusSeconds(1),
                    was.inCalls(),
                    was.saves() + savesASecond,
                    was.movedBytes() + savesASecond * MIB);
            box.pass(1);
        }
    }
}
