package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.DefinitionCommand.Verb;
import lamplighter.simulator.fleet.Workload;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A box loses the bucket during a version's first start. */
class FirstPinTest extends Incident {
    @Test
    void itsFirstVisitorWaitsUntilTheBuildIsStored() {
        openWith(Settings.DEFAULT);

        assertThat(await(visitAndCutFor(seconds(3)))).isInstanceOf(Answer.Served.class);

        assertThat(storedBuild()).isEqualTo("first");
    }

    @Test
    void orIsServedByTheHeir() {
        openWith(Settings.DEFAULT);
        var cutOff = owner();

        assertThat(await(visitAndCutFor(FOR_GOOD))).isInstanceOf(Answer.Served.class);

        assertThat(owner()).isNotSameAs(cutOff);
    }

    @Test
    void butARideKeepsNobodyWaitingForItsEnd() {
        visitInARide();

        runFor(180);

        assertThat(storedBuild()).isEqualTo("first");
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/G554-build-serves-before-its-pin.md",
            withExceptions = MultipleFailuresError.class)
    void anHeirKnowsTheBuildThatFirstServedInARide() {
        visitInARide();

        owner().powerOff();
        runFor(180);

        String build = storedBuild();
        assertSoftly(bug -> bug.assertThat(build).isEqualTo("first"));
    }

    private @Nullable String storedBuild() {
        return history.states()
                .versionsIn(shop(), history.catalog().app(SHOP).id())
                .current()
                .digest();
    }

    private void openWith(Settings settings) {
        build(4, 3, 1, settings, Set.of());
        var cost = new AppCost(0, Duration.ZERO, seconds(1), Duration.ZERO, Duration.ZERO);
        fleet.setWorkload(new Workload(_ -> cost, _ -> BoxSize.BOUNDLESS, FOR_GOOD));
        fleet.open();
        runFor(40);
    }

    private void visitInARide() {
        openWith(WITNESSED.withRideOut(true));
        var answer = beginAFirstStart();
        fleet.store().goAway(seconds(120), false);
        assertThat(await(answer)).isInstanceOf(Answer.Served.class);
    }

    private CompletableFuture<Answer> visitAndCutFor(Duration length) {
        var answer = beginAFirstStart();
        owner().uplink().cut(length);
        return answer;
    }

    private CompletableFuture<Answer> beginAFirstStart() {
        complete(fleet.operator().change(new DefinitionCommand(Verb.SET, SHOP, Map.of("image", "v1:GOOD"))));
        var answer = send(false);
        var apps = owner().agent().apps();
        runUntil(() -> !apps.awake().isEmpty());
        apps.awake().forEach(run -> run.imageResolved("first"));
        return answer;
    }
}
