package lamplighter.simulator.incident;

import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import lamplighter.apps.RunTenure;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.app.Definition;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.DefinitionCommand.Verb;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.Traffic;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After a deploy that fails, the version that served goes on, and nothing is held against it or its box. */
class FailedDeployTest extends Incident {
    private static final Map<String, String> BROKEN = Map.of("image", "v2:CRASHES");

    private final List<Answer> answers = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"1, cloud-a", "4, cloud-a", "4, 'dc,cloud-a'", "1, nowhere", "4, nowhere"})
    void theVersionThatServedComesBackThoughItMovedTheApp(int appsInItsSlot, String pools) {
        openShared(6, 2 * appsInItsSlot, 2);
        complete(change(Verb.DEPLOY, Map.of("image", "v1:GOOD", "pools", "dc")));
        visit(2 * appsInItsSlot);
        complete(change(Verb.SET, BROKEN));

        fail(change(Verb.DEPLOY, Map.of("pools", pools)));
        runFor(10);

        assertThat(answers).hasSizeGreaterThan(100).allMatch(Answer.Served.class::isInstance);
        assertThat(running().image()).contains("v1:GOOD");
    }

    @ParameterizedTest
    @CsvSource({"dc", "cloud-a", "nowhere"})
    void butWhatWasSetRunsIfItStarts(String pools) {
        openShared(6, 2, 2);
        complete(change(Verb.DEPLOY, Map.of("image", "v1:GOOD", "pools", "dc", "env.A", "revoked")));
        visit(2);
        complete(change(Verb.SET, Map.of("env.A", "")));

        fail(change(Verb.DEPLOY, Map.of("pools", pools, "image", "v2:CRASHES")));
        runFor(10);
        complete(fleet.operator().restartApp(SHOP));
        runFor(5);

        assertThat(answers).allMatch(Answer.Served.class::isInstance);
        assertThat(running().image()).contains("v1:GOOD");
        assertThat(running().variables()).isEmpty();
    }

    @Test
    void anHeirDoesNotTryAVersionThatHasFailed() {
        open(3, 1);
        complete(change(Verb.DEPLOY, Map.of("image", "v1:GOOD")));
        complete(change(Verb.SET, BROKEN));
        complete(fleet.operator().restartApp(SHOP));
        assertThat(get()).isInstanceOf(Answer.Served.class);
        runFor(2);
        var started = new ArrayList<Long>();
        fleet.watch(new Observer() {
            @Override
            public void woke(Agent agent, RunTenure run, byte @Nullable [] state) {
                started.add(run.definition().version());
            }
        });

        BoxMachine first = owner();
        first.powerOff();
        runUntilShopLeaves(first);
        runFor(2);

        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(started).containsExactly(1L);
    }

    @Test
    void aVersionThatFailedIsTriedAgainOnceItsFallbackFails() {
        open(3, 1);
        complete(change(Verb.DEPLOY, Map.of("image", "v1:GOOD", "env.PASSWORD", "old")));
        complete(change(Verb.SET, Map.of("env.PASSWORD", "new")));

        visitAfterOneFailedStart();
        assertThat(running().variables()).containsEntry("PASSWORD", "old");
        visitAfterOneFailedStart();

        assertThat(running().variables()).containsEntry("PASSWORD", "new");
        assertThat(history.versionsOf(history.catalog().app(SHOP)).failure()).isNull();
    }

    private void visitAfterOneFailedStart() {
        complete(fleet.operator().restartApp(SHOP));
        var apps = owner().agent().apps();
        apps.failStarts(FOR_GOOD);
        fleet.watch(new Observer() {
            @Override
            public void neverReady(RunTenure run) {
                apps.failStarts(ZERO);
            }
        });
        assertThat(get()).isInstanceOf(Answer.Served.class);
        runFor(2);
    }

    @Test
    void aVersionIsNotBlamedForABoxOnWhichNothingStarts() {
        open(3, 1);
        complete(change(Verb.DEPLOY, Map.of("image", "v1:GOOD")));
        complete(change(Verb.SET, Map.of("image", "v2:GOOD")));
        complete(fleet.operator().restartApp(SHOP));
        BoxMachine sick = owner();
        sick.agent().apps().failStarts(FOR_GOOD);

        visit(1);
        runUntilShopLeaves(sick);
        runFor(10);

        assertThat(running().image()).contains("v2:GOOD");
    }

    @Test
    void visitorsWhoWaitedForASleepingAppGetTheVersionThatServed() {
        open(3, 1);
        complete(change(Verb.SET, BROKEN));
        complete(fleet.operator().restartApp(SHOP));
        Command deploy = change(Verb.DEPLOY, Map.of());
        runUntil(() -> !owner().agent().apps().awake().isEmpty());
        var answer = send(false);

        fail(deploy);

        assertThat(await(answer)).isInstanceOf(Answer.Served.class);
    }

    @Test
    void aVersionWhoseImageCannotBeHadFailsNoVisitorOfTheLastThatServed() {
        open(4, 1);
        complete(change(Verb.DEPLOY, Map.of("image", "v1:GOOD")));
        complete(change(Verb.SET, Map.of("image", "v2:MISSING")));
        complete(fleet.operator().restartApp(SHOP));

        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void theSuccessOfAFixAccusesNoBoxOnWhichTheBrokenVersionFailed() {
        open(4, 1);
        complete(fleet.operator().deleteApp(SHOP)); // So that it has nothing to fall back to.
        complete(change(Verb.CREATE, Map.of("image", "v2:MISSING")));
        complete(fleet.operator().add(List.of(new Assignment(SHOP, SHOP)), false));
        runFor(2);
        BoxMachine first = owner();
        for (int second = 0; second < 60 && shop().failedStarts().isEmpty(); second++) {
            var _ = send(false);
            runFor(1);
        }
        runUntilShopLeaves(first);
        assertThat(shop().failedStarts()).isNotEmpty();
        runFor(2);

        complete(change(Verb.DEPLOY, Map.of("image", "v3:GOOD")));
        assertThat(get()).isInstanceOf(Answer.Served.class);
        runFor(30);

        assertThat(lifeOf(owner()).lastBeat().load().starts().recovered()).isEmpty();
    }

    @Test
    void startsThatFailAsAnOutageBeginsMoveNothing() {
        open(4, 3, 4, WITNESSED.withRideOut(true));
        runFor(20);
        complete(fleet.operator().restartApp(SHOP));
        long released = count(Event.RELEASED);
        fleet.store().goAway(seconds(30), false);
        owner().agent().apps().failStarts(seconds(30));

        for (int second = 0; second < 12; second++) {
            var _ = send(false);
            runFor(1);
        }
        runFor(60);

        assertThat(count(Event.RELEASED)).isEqualTo(released);
    }

    private void visit(int hostnames) {
        new Traffic(fleet, hostnames, 20, 0, 0, (_, answer) -> answers.add(answer));
        runFor(3);
    }

    private Definition running() {
        return run().orElseThrow();
    }

    private Optional<Definition> run() {
        return owner().agent().apps().awake().stream()
                .filter(run -> run.app().name().equals(SHOP))
                .map(RunTenure::definition)
                .findAny();
    }

    private void fail(Command deploy) {
        runUntil(deploy::isOver);
        assertThat(deploy.succeeded()).isFalse();
    }

    private Command change(Verb verb, Map<String, String> keys) {
        return fleet.operator().change(new DefinitionCommand(verb, SHOP, keys));
    }
}
