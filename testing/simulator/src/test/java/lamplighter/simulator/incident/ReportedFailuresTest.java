package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lamplighter.operator.status.Status;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.link.FailingApps;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.Workload;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code status} and the edges know of a failing app, and of its cause, wherever it goes. */
class ReportedFailuresTest extends Incident {
    private String cause;

    @BeforeEach
    void failOnce() {
        build(FleetSpec.of(3, 1, 4, 2, Settings.DEFAULT.withRebalance(false), Set.of()));
        var cost = new AppCost(16, seconds(8), Duration.ZERO, Duration.ZERO, Duration.ZERO);
        fleet.setWorkload(new Workload(_ -> cost, _ -> BoxSize.BOUNDLESS, FOR_GOOD));
        fleet.open();
        runFor(20);
        owner().agent().apps().failStarts(seconds(1));
        assertThat(get()).isInstanceOf(Answer.AppFailed.class);
        runFor(6);
        cause = status().failingApps().getFirst().load().trouble();
        assertIsReported();
    }

    @ParameterizedTest
    @ValueSource(strings = {"drain", "stop", "death", "two deaths", "another slot"})
    void itIsStillReportedAfterAMoveUntilItAnswers(String how) {
        BoxMachine first = owner();
        switch (how) {
            case "drain" -> complete(fleet.operator().drain(first.name()));
            case "stop" -> first.terminate(() -> {});
            case "another slot" -> complete(fleet.operator().moveApp(SHOP, null));
            default -> first.powerOff();
        }
        runUntilShopLeaves(first);
        runFor(8);
        if (how.equals("two deaths")) {
            BoxMachine second = owner();
            second.powerOff();
            runUntilShopLeaves(second);
            runFor(8);
        }

        assertIsReported();
        assertThat(get()).isInstanceOf(Answer.Served.class);
        runFor(8);
        assertIsNotReported();

        BoxMachine last = owner();
        first.start();
        runFor(20);
        last.terminate(() -> {});
        runUntilShopLeaves(last);
        runFor(8);
        assertIsNotReported();
    }

    @Test
    void norIsItForgottenWhileItsNextBoxStartsIt() {
        BoxMachine first = owner();
        complete(fleet.operator().drain(first.name()));

        var answer = send(false);
        runFor(6);

        assertThat(answer).isNotDone();
        assertIsReported();
    }

    @ParameterizedTest
    @ValueSource(strings = {"restart", "deploy", "time"})
    void anHeirForgetsItAfterA(String what) {
        BoxMachine first = owner();
        first.powerOff();
        runUntilShopLeaves(first);
        runFor(8);

        switch (what) {
            case "restart" -> complete(fleet.operator().restartApp(SHOP));
            case "deploy" ->
                complete(fleet.operator()
                        .change(new DefinitionCommand(DefinitionCommand.Verb.DEPLOY, SHOP, Map.of("env.A", "1"))));
            default -> runFor(600);
        }
        runFor(8);

        assertIsNotReported();
    }

    private void assertIsReported() {
        Status status = status();
        assertThat(status.failingCount()).isEqualTo(1);
        assertThat(status.failingApps().getFirst().load().trouble()).contains(cause);
        assertThat(toldToTheEdge()).singleElement().satisfies(app -> {
            assertThat(app.app()).isEqualTo(SHOP);
            assertThat(app.why()).contains(cause);
        });
    }

    private void assertIsNotReported() {
        assertThat(status().allWell()).isTrue();
        assertThat(toldToTheEdge()).isEmpty();
    }

    private List<FailingApps.App> toldToTheEdge() {
        return history.roster().members().stream()
                .flatMap(member -> edge().failingOn(member).named().stream())
                .toList();
    }
}
