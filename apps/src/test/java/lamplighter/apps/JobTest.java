package lamplighter.apps;

import static lamplighter.apps.TestBox.definition;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import lamplighter.apps.AppRun.Exit;
import lamplighter.apps.TestBox.TestApp;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.DeployFailure;
import lamplighter.protocol.agent.slots.NextRun;
import lamplighter.protocol.agent.slots.Want;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.JobResult;
import lamplighter.protocol.state.app.JobResult.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one box makes of the times in an app's schedule. */
class JobTest {
    private static final double NEVER = 1e6;

    private final TestBox box = new TestBox();
    private final TestApp job = box.app("job");

    @Test
    void aJobOutlastsTheStartTimeoutAndRunsOnce() {
        start();
        box.pass(300);
        assertThat(job.job.status()).isEqualTo(Status.RUNNING);

        job.run().exit(Exit.CLEAN);
        box.pass(100);

        assertThat(box.runs).hasSize(1);
        assertEnded(Status.SUCCEEDED, 1);
        assertThat(job.job.tookMillis()).isBetween(300_000L, 302_000L);
        assertThat(job.complaints).isEmpty();
        assertThat(box.troubles()).isEmpty();
    }

    @Test
    void itIsStoppedAtItsOwnLimit() {
        start("job-timeout", "5s", "job-tries", "1");
        box.pass(100);

        assertThat(box.runs).hasSize(1);
        assertThat(box.awake()).isEmpty();
        assertEnded(Status.TIMED_OUT, 1);
        assertThat(job.job.cause()).contains("job-timeout of 5");
    }

    @Test
    void aFailingJobHasThreeTriesForEachTimeAndBlamesNoBox() {
        start("image", "broken");
        box.pass(9);
        assertThat(box.runs).as("it pauses").hasSize(1);
        box.pass(300);
        assertThat(box.runs).hasSize(3);
        assertEnded(Status.FAILED, 3);

        comes(2);
        box.pass(300);

        assertThat(box.runs).hasSize(6);
        assertThat(job.complaints).isEmpty();
    }

    @Test
    void aTimeIsSkippedDuringATryAndNeverKeptTwice() {
        start();
        comes(2);
        job.run().exit(Exit.CLEAN);
        box.pass(5);
        comes(1);
        box.pass(60);

        assertThat(box.runs).hasSize(1);
    }

    @Test
    void norDoesItsNextBoxMakeUpForTheTimeThatWasSkipped() {
        start();
        comes(2);
        job.run().exit(Exit.CLEAN);
        box.pass(5);
        var heir = new TestBox();
        TestApp inherited = heir.app("job");
        inherited.definition = job.definition;
        inherited.job = job.job;

        heir.apps.wakeFor(inherited, hour(2), 1);
        heir.pass(5);
        assertThat(heir.runs).isEmpty();

        heir.apps.wakeFor(inherited, hour(3), 1);
        heir.pass(5);
        assertThat(heir.runs).hasSize(1);
    }

    @Test
    void aFinishedTimeThatComesAgainWhileTheHeirOpensItsVolumeStartsNothing() {
        start();
        job.run().exit(Exit.CLEAN);
        box.pass(5);
        var heir = new TestBox();
        TestKeeper keeper = heir.keepVolumes();
        TestApp inherited = heir.app("job");
        inherited.definition = definition(1, "schedule", "0 * * * *", "volume", "/data");
        inherited.job = job.job;
        keeper.isAway = true;
        heir.apps.wake(inherited, Want.VISITOR, 1);
        heir.pass(1);

        heir.apps.wakeFor(inherited, hour(1), 1);
        heir.pass(1);
        keeper.isAway = false;
        heir.pass(10);

        assertThat(heir.runs).isEmpty();
    }

    @Test
    void aCommandIsRefusedAndStartsNoJob() {
        job.definition = definition(1, "schedule", "0 * * * *");

        for (int calls = 0; calls < 2; calls++) {
            var _ = job.get(TestBox.EXEC, Duration.ZERO);
            box.pass(5);
        }

        assertThat(job.answers).containsExactly("app-failed", "app-failed");
        assertThat(box.runs).isEmpty();
        assertThat(box.troubles()).isEmpty();
    }

    @Test
    void aServerThatIsGivenAScheduleAsItServesStaysAServer() {
        job.definition = definition(1);
        job.visit();
        box.pass(2);

        job.definition = definition(2, "schedule", "0 * * * *");
        box.apps.redefine(job, new NextRun(job.definition, null), () -> {});
        box.pass(400);
        assertThat(box.awake()).isEmpty();
        var command = job.get(TestBox.EXEC, Duration.ofMillis(10));
        box.pass(2);

        assertThat(command).isCompletedWithValue("200 from version 2");
        assertThat(job.job.status()).isEqualTo(Status.LISTENED);
    }

    @Test
    void aBoxThatKeepsAppsOnRunsAJobOnlyAtItsTimes() {
        var keepsOn = new TestBox(definition(0, "always-on", "on"));
        TestApp its = keepsOn.app("job");
        its.definition = definition(1, "schedule", "0 * * * *");
        its.startSleep = NEVER;
        keepsOn.apps.wakeFor(its, hour(1), 1);
        keepsOn.pass(1);

        its.run().exit(Exit.CLEAN);
        keepsOn.pass(100);

        assertThat(keepsOn.runs).hasSize(1);
        assertThat(its.job.status()).isEqualTo(Status.SUCCEEDED);
        assertThat(keepsOn.troubles()).isEmpty();
    }

    @Test
    void visitorsNeitherEndItNorMoveIt() {
        start();
        job.visit();
        box.pass(40);
        job.visit();
        box.pass(40);
        assertThat(job.answers).containsExactly("app-failed", "app-failed");

        job.run().exit(Exit.CLEAN);
        box.pass(60);

        assertThat(box.runs).hasSize(1);
        assertThat(job.complaints).isEmpty();
    }

    @Test
    void anOptionalMoveWaitsForIt() {
        var quiet = new ArrayList<Boolean>();
        start();

        box.apps.awaitQuiet(box, false, quiet::add);
        box.pass(5);

        assertThat(quiet).containsExactly(false);
    }

    @Test
    void anHeirDoesNotRunItBecauseTheLastBoxHadItAwake() {
        job.definition = definition(1, "schedule", "0 * * * *");

        box.apps.wake(job, Want.VISITOR, 1);
        box.pass(5);

        assertThat(box.runs).isEmpty();
    }

    @Test
    void aRunThatTheBoxCouldNotStartIsNoTryAndAsksForAnotherBox() {
        start("job-tries", "1");
        for (int i = 0; i < 2; i++) {
            job.run().exit(Exit.UNAVAILABLE);
            box.pass(3);
        }
        job.run().exit(Exit.CLEAN);

        assertEnded(Status.SUCCEEDED, 1);
        assertThat(job.complaints).containsExactly("it exited");
    }

    @Test
    void noTryFollowsOnceItsScheduleIsUnset() {
        start("image", "broken");
        box.pass(3);

        box.apps.redefine(job, new NextRun(definition(2, "image", "broken"), null), () -> {});
        box.pass(100);

        assertThat(box.runs).hasSize(1);
        assertEnded(Status.FAILED, 1);
    }

    @Test
    void aDeployGivesAKnownJobItsOwnLimit() {
        var failures = new ArrayList<Optional<DeployFailure>>();
        start();
        job.run().exit(Exit.CLEAN);

        box.apps.deploy(job, definition(2, "schedule", "0 * * * *"), failures::add);
        box.pass(100);
        job.run().exit(Exit.CLEAN);
        box.pass(5);

        assertThat(box.runs).hasSize(2);
        assertThat(failures).containsExactly(Optional.empty());
    }

    @Test
    void aRestartEndsSuchADeploy() {
        var verdicts = new ArrayList<Optional<DeployFailure>>();
        start();
        job.run().exit(Exit.CLEAN);
        box.apps.deploy(job, definition(2, "schedule", "0 * * * *"), verdicts::add);
        box.pass(100);

        box.apps.restart(job, () -> {});
        box.pass(100);

        assertThat(verdicts).containsExactly(Optional.of(DeployFailure.ofBox("a later command ended its job")));
        assertThat(box.runs).hasSize(2);
        assertThat(box.awake()).isEmpty();
    }

    @Test
    void aSetLetsItFinishUntilTheNewVersionHasAVisitor() {
        start("image", "deaf");
        box.pass(40);
        job.definition = definition(2);
        job.startSleep = 0;
        box.apps.redefine(job, new NextRun(job.definition, null), () -> {});
        box.pass(40);
        assertThat(job.job.status()).isEqualTo(Status.RUNNING);

        job.visit();
        box.pass(5);

        assertThat(job.answers).containsExactly("200 from version 2");
    }

    @Test
    void orIsAlwaysOn() {
        start("image", "deaf");
        box.pass(40);
        job.definition = definition(2, "always-on", "on");
        job.startSleep = 0;

        box.apps.redefine(job, new NextRun(job.definition, null), () -> {});
        box.pass(5);

        assertThat(box.runs).hasSize(2);
        assertThat(box.awake()).containsExactly("job");
    }

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    @Test
    void aSlowServerMayStillListen() {
        start();
        box.pass(40);
        job.startSleep = 0;
        box.pass(2);
        job.visit();
        box.pass(1);

        assertThat(job.answers).containsExactly("200 from version 1");
        assertEnded(Status.LISTENED, 1);
    }

    @Test
    void aVersionThatHasListenedKeepsTheStartTimeoutAndIsTriedUntilItAsksForAnotherBox() {
        job.definition = definition(1, "schedule", "0 * * * *", "idle-timeout", "1s");
        comes(1);
        box.pass(10);
        JobResult first = job.job;

        job.startSleep = NEVER;
        comes(2);
        box.pass(45);

        assertThat(job.complaints).containsExactly("accepted no connection within 30000 ms");
        assertThat(box.runs).hasSize(3);
        assertThat(job.job).as("nothing more is stored").isSameAs(first);
    }

    @Test
    void aServersNewVersionThatHangsAtItsFirstTimeFallsBack() {
        job.definition = definition(1, "schedule", "0 * * * *", "idle-timeout", "1s");
        comes(1);
        box.pass(10);
        job.fallback = job.definition;
        job.definition = definition(2, "schedule", "0 * * * *", "image", "deaf");

        comes(2);
        box.pass(200);
        assertThat(job.versionsFailed).hasSize(1);
        assertEnded(Status.LISTENED, 1);

        comes(3);
        job.visit();
        box.pass(35);

        assertThat(job.answers).containsExactly("200 from version 1");
    }

    @Test
    void soDoesThatOfOneWhichHasOnlyEverServedVisitors() {
        job.definition = definition(1, "schedule", "0 * * * *", "idle-timeout", "1s");
        job.visit();
        box.pass(10);
        job.fallback = job.definition;
        job.definition = definition(2, "schedule", "0 * * * *", "image", "deaf");

        comes(1);
        job.visit();
        box.pass(35);

        assertThat(job.answers).containsExactly("200 from version 1", "200 from version 1");
    }

    @Test
    void aServerThatBecomesAJobHasItsLimitOnceThatIsSetOrItHasSucceeded() {
        job.definition = definition(1, "schedule", "0 * * * *", "idle-timeout", "1s");
        comes(1);
        box.pass(10);
        job.startSleep = NEVER;

        for (var next : List.of(
                definition(2, "schedule", "0 * * * *", "job-timeout", "10m"), definition(3, "schedule", "0 * * * *"))) {
            job.definition = next;
            comes((int) next.version());
            box.pass(100);
            job.run().exit(Exit.CLEAN);
            box.pass(1);

            assertEnded(Status.SUCCEEDED, 1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aServersDeployThatExitsWithStatus0Fails(boolean hadASchedule) {
        var verdicts = new ArrayList<Optional<DeployFailure>>();
        job.definition = hadASchedule ? definition(1, "schedule", "0 * * * *") : definition(1, "env.A", "1");
        job.visit();
        box.pass(2);

        box.apps.deploy(job, definition(2, "schedule", "0 * * * *", "image", "deaf"), verdicts::add);
        box.pass(5);
        job.run().exit(Exit.CLEAN);
        job.visit();
        box.pass(5);

        assertThat(verdicts).containsExactly(Optional.of(DeployFailure.ofVersion("it exited")));
        assertThat(job.answers).containsExactly("200 from version 1", "200 from version 1");
    }

    @Test
    void aRollbackToAJobThatDoesSoSucceeds() {
        var verdicts = new ArrayList<Optional<DeployFailure>>();
        Definition asJob = definition(1, "schedule", "0 * * * *", "image", "deaf");
        job.definition = definition(2, "schedule", "0 * * * *");
        job.reads = reply -> reply.accept(
                new AppTenure.State.Known(null, job.definition, null, null, List.of(job.definition, asJob)));
        job.visit();
        box.pass(2);

        box.apps.deploy(job, definition(3, "schedule", "0 * * * *", "image", "deaf"), verdicts::add);
        box.pass(5);
        job.run().exit(Exit.CLEAN);
        box.pass(5);

        assertThat(verdicts).containsExactly(Optional.empty());
        assertThat(job.job.wasServer()).isFalse();
    }

    @Test
    void aVersionThatWasSetAndDoesSoFallsBack() {
        job.definition = definition(1, "schedule", "0 * * * *", "idle-timeout", "1s");
        comes(1);
        box.pass(10);
        job.fallback = job.definition;
        job.definition = definition(2, "schedule", "0 * * * *", "image", "deaf");

        comes(2);
        job.run().exit(Exit.CLEAN);
        box.pass(5);

        assertThat(job.versionsFailed).hasSize(1);
        assertThat(job.job.status()).isEqualTo(Status.LISTENED);
    }

    @Test
    void aDeployWithAJobTimeoutMakesAJobOfAServerThatItsBoxKeptOn() {
        var verdicts = new ArrayList<Optional<DeployFailure>>();
        var keepsOn = new TestBox(definition(0, "always-on", "on"));
        TestApp its = keepsOn.app("job");
        its.definition = definition(1, "schedule", "0 * * * *");
        its.visit();
        keepsOn.pass(2);

        Definition asJob = definition(2, "schedule", "0 * * * *", "image", "deaf", "job-timeout", "10m");
        keepsOn.apps.deploy(its, asJob, verdicts::add);
        keepsOn.pass(100);
        its.definition = asJob;
        its.run().exit(Exit.CLEAN);
        keepsOn.pass(100);

        assertThat(verdicts).containsExactly(Optional.empty());
        assertThat(keepsOn.runs).hasSize(2);
        assertThat(its.job.isOfATry()).isFalse();
    }

    @Test
    void aTimeThatIsOwedPassesToTheNextAgent() {
        start("image", "missing");
        box.pass(70);
        var next = new TestBox();
        next.app("job").definition = definition(1, "schedule", "0 * * * *");

        List<SavedApp.Asleep> saved = box.apps.saveAsleep();
        saved.forEach(app -> next.apps.restore(next.app("job"), app.life()));
        next.pass(5);

        assertThat(next.awake()).containsExactly("job");
        assertThat(next.app("job").job.due()).isEqualTo(hour(1));
    }

    @Test
    void soDoesOneThatAnAgentOfTheLastReleaseOwed() {
        job.definition = definition(1, "schedule", "0 * * * *");

        box.apps.restoreOwed(job);
        box.pass(5);

        assertThat(box.awake()).containsExactly("job");
    }

    private void start(String... keys) {
        job.definition = definition(
                1,
                Stream.concat(Stream.of("schedule", "0 * * * *"), Stream.of(keys))
                        .toArray(String[]::new));
        job.startSleep = NEVER;
        comes(1);
    }

    private void comes(int hour) {
        box.apps.wakeFor(job, hour(hour), 1);
        box.pass(0.5);
    }

    private static StoreTime hour(int hour) {
        return new StoreTime(hour * 3_600_000L);
    }

    private void assertEnded(Status status, int tries) {
        assertThat(job.job.status()).isEqualTo(status);
        assertThat(job.job.tries()).isEqualTo(tries);
        assertThat(job.job.isSettled()).isTrue();
    }
}
