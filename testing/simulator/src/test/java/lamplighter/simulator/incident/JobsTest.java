package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.state.app.JobResult;
import lamplighter.protocol.state.app.JobResult.Status;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.JobSpec;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.Release;
import lamplighter.simulator.fleet.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A scheduled job keeps its result and its count of tries, whatever becomes of its box. */
class JobsTest extends Incident {
    /** Where each run of the job began. */
    private final List<BoxMachine> runs = new ArrayList<>();

    @Test
    void aJobThatHasSucceededIsNotMadeUpForByAnHeir() {
        begin(new JobSpec(Release.JOB, 2, 3600, 3));
        runFor(5);

        runs.getFirst().powerOff();
        runFor(120);

        assertEnded(Status.SUCCEEDED, 1);
    }

    @Test
    void norByTheSlotThatItMovesTo() {
        begin(new JobSpec(Release.JOB, 2, 3600, 3));
        runFor(5);

        complete(fleet.operator()
                .moveApp("job", allBut(runs.getFirst()).getFirst().name()));
        runFor(120);

        assertEnded(Status.SUCCEEDED, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 40, 103})
    void anUpgradeInPlaceNeitherEndsNorRepeatsIt(int afterSeconds) {
        begin(new JobSpec(Release.JOB, 100, 3600, 3));
        runFor(afterSeconds);

        upgrade(runs.getFirst());
        runFor(200);

        assertEnded(Status.SUCCEEDED, 1);
    }

    @Test
    void norGivesItMoreTimeOrTries() {
        begin(new JobSpec(Release.NEVER_LISTENS, 0, 60, 2));
        runFor(45);
        upgrade(runs.getFirst());
        runFor(20);
        upgrade(runs.getFirst());
        runFor(300);

        assertEnded(Status.TIMED_OUT, 2);
        assertThat(result().tookMillis()).isBetween(60_000L, 63_000L);
    }

    @Test
    void anHeirTakesUpAJobWhoseBoxDiedLongAfterItsTime() {
        begin(new JobSpec(Release.JOB, 300, 3600, 3));
        runFor(200);
        assertThat(result().status()).isEqualTo(Status.RUNNING);

        runs.getFirst().powerOff();
        runFor(400);

        assertEnded(Status.SUCCEEDED, 2);
    }

    @Test
    void unlessThatWasItsLastTry() {
        begin(new JobSpec(Release.JOB, 300, 3600, 1));
        runFor(10);

        runs.getFirst().powerOff();
        runFor(400);

        assertEnded(Status.INTERRUPTED, 1);
    }

    @Test
    void failedTriesAreCountedAcrossBoxes() {
        begin(new JobSpec(Release.FAILING_JOB, 1, 3600, 3));
        runUntil(() -> runs.size() == 2);
        runFor(3);

        runs.getFirst().terminate(() -> {});
        runFor(400);

        assertEnded(Status.FAILED, 3);
        assertThat(runs.getLast()).isNotSameAs(runs.getFirst());
    }

    @Test
    void anHeirOfAJobThatWasSentAwayMakesUpForNoTimeBeforeItsResult() {
        build(3, 1, 1, Settings.DEFAULT, Set.of());
        var cost = new AppCost(0, Duration.ZERO, Duration.ZERO, Duration.ZERO, seconds(0.1));
        fleet.setWorkload(new Workload(_ -> cost, _ -> BoxSize.BOUNDLESS, FOR_GOOD));
        fleet.open();
        runFor(20);
        fleet.registry().goAway(seconds(100));
        create(new JobSpec(Release.FAILING_JOB, 1, 3600, 1));
        runFor(5);
        assertThat(history.binding(history.catalog().app("job").slot()).failedStarts())
                .isNotEmpty();

        fleet.store().table().stepClock(seconds(-600));
        runs.getFirst().powerOff();
        runFor(60);

        assertEnded(Status.FAILED, 1);
    }

    @Test
    void norForLastYearsIfItHasNoResultAndTheClockHasGoneBack() {
        sendAwayAfterMinutesOfFetching(() -> fleet.store().table().stepClock(seconds(-600)));
        runFor(60);
        assertThat(runs).isEmpty();

        runFor(600);

        assertEnded(Status.SUCCEEDED, 1);
    }

    @Test
    void butItDoesForTheTimeThatItsLastBoxSpentMinutesOn() {
        sendAwayAfterMinutesOfFetching(() -> {});
        runFor(60);

        assertEnded(Status.SUCCEEDED, 1);
    }

    @Test
    void aServerThatIsSetWhileAJobHangsServesItsFirstVisitor() {
        open(3, 1);
        set(Map.of("image", "shop:NEVER_LISTENS", "schedule", "* * * * *", "job-timeout", "5m"));
        owner().powerOff();
        runFor(120);
        set(Map.of("image", "shop:GOOD"));

        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"SET", "DEPLOY"})
    void aChangeEndsADeployWhoseJobHangs(DefinitionCommand.Verb verb) {
        Command deploy = deployJob(Release.NEVER_LISTENS, Map.of());
        runFor(5);

        complete(fleet.operator()
                .change(new DefinitionCommand(
                        verb, "job", Map.of("image", Release.JOB.image("mended"), "env.JOB_SECONDS", "1"))));

        runUntil(deploy::isOver);
        assertThat(deploy.wasRefusedWith("a later command ended its job")).isTrue();
    }

    @Test
    void aRollbackToAVersionEndsItTooAndGoesThere() {
        Command deploy = deployJob(Release.NEVER_LISTENS, Map.of());

        complete(rollBack(1L));

        runUntil(deploy::isOver);
        assertThat(deploy.wasRefusedWith("a later command ended its job")).isTrue();
    }

    @Test
    void aPlainRollbackSaysThatItHasEndedIt() {
        deployJob(Release.NEVER_LISTENS, Map.of());

        Command rollback = rollBack(null);

        runUntil(rollback::isOver);
        assertThat(rollback.wasRefusedWith("has been ended")).isTrue();
    }

    @Test
    void aChangeThatWouldBeRefusedEndsNoJob() {
        Command deploy = deployJob(Release.JOB, Map.of("env.JOB_SECONDS", "60"));

        Command rollback = rollBack(99L);

        complete(deploy);
        runUntil(rollback::isOver);
        assertThat(rollback.wasRefusedWith("version 99")).isTrue();
    }

    private Command rollBack(Long to) {
        return fleet.operator()
                .change(new DefinitionCommand(DefinitionCommand.Verb.ROLLBACK, "job", new TreeMap<>(), to));
    }

    @Test
    void anUpgradeInPlaceCarriesADeploysJobOver() {
        Command deploy = deployJob(Release.JOB, Map.of("env.JOB_SECONDS", "60"));
        runFor(35);

        upgrade(runs.getLast());
        upgrade(runs.getLast());

        assertThat(deploy.isOver()).isFalse();
        complete(deploy);
        assertThat(runs).hasSize(2);
    }

    /** Returns once the deploy's run has begun. */
    private Command deployJob(Release release, Map<String, String> moreKeys) {
        begin(new JobSpec(Release.JOB, 1, 3600, 3));
        runFor(5);
        var keys = new TreeMap<>(moreKeys);
        keys.put("image", release.image("next"));
        Command deploy = fleet.operator().change(new DefinitionCommand(DefinitionCommand.Verb.DEPLOY, "job", keys));
        runUntil(() -> runs.size() == 2);
        return deploy;
    }

    private void set(Map<String, String> keys) {
        complete(fleet.operator().change(new DefinitionCommand(DefinitionCommand.Verb.SET, SHOP, keys)));
    }

    private void sendAwayAfterMinutesOfFetching(Runnable meanwhile) {
        build(3, 1, 1, Settings.DEFAULT, Set.of());
        var cost = new AppCost(0, Duration.ZERO, Duration.ZERO, Duration.ZERO, seconds(0.1));
        fleet.setWorkload(new Workload(_ -> cost, _ -> BoxSize.BOUNDLESS, FOR_GOOD));
        fleet.open();
        runFor(20);
        fleet.registry().slow(seconds(100), FOR_GOOD);
        fleet.registry().goAway(FOR_GOOD);
        watchRuns();
        complete(fleet.operator().change(new JobSpec(Release.JOB, 1, 3600, 1).create("job", fleet)));
        runFor(90);
        meanwhile.run();
        fleet.registry().slow(Duration.ZERO, Duration.ZERO);
        runUntil(() -> !history.binding(history.catalog().app("job").slot())
                .failedStarts()
                .isEmpty());
        fleet.registry().goAway(Duration.ZERO);
    }

    private void begin(JobSpec job) {
        open(3, 1);
        create(job);
    }

    /** Returns once its first run has begun. */
    private void create(JobSpec job) {
        watchRuns();
        complete(fleet.operator().change(job.create("job", fleet)));
        runUntil(() -> !runs.isEmpty());
    }

    private void watchRuns() {
        fleet.watch(new Observer() {
            @Override
            public void woke(Agent agent, RunTenure app, byte[] state) {
                if (app.app().name().equals("job")) {
                    runs.add(agent.machine());
                }
            }
        });
    }

    private void upgrade(BoxMachine box) {
        int before = box.agent().upgrades();
        box.agent().upgrade();
        runUntil(() -> box.agent().upgrades() > before);
    }

    private JobResult result() {
        AppRow app = history.catalog().app("job");
        return history.states().jobIn(history.binding(app.slot()), app.id());
    }

    private void assertEnded(Status status, int tries) {
        assertThat(runs).hasSize(tries);
        assertThat(result().status()).isEqualTo(status);
        assertThat(result().tries()).isEqualTo(tries);
        assertThat(result().isSettled()).isTrue();
    }
}
