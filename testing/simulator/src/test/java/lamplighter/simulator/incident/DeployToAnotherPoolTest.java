package lamplighter.simulator.incident;

import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.Map;
import java.util.Set;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.DefinitionCommand.Verb;
import lamplighter.simulator.fleet.Workload;
import org.junit.jupiter.api.Test;

/** A deploy moves its app to a box that needs 40 s to fetch the image. */
class DeployToAnotherPoolTest extends Incident {
    @Test
    void aDeployThatIsGivenDuringTheFetchComesAfterIt() {
        Command first = beginToFetch();

        Command second = deploy(Map.of("image", "v1:GOOD"));
        assertThat(fleet.runUntil(second::isOver, seconds(600))).isTrue();

        assertThat(first.isOver()).as("the first has ended").isTrue();
        complete(first);
        complete(second);
        assertThat(owner().agent().apps().awake())
                .map(run -> run.definition().image().orElseThrow())
                .containsExactly("v1:GOOD");
    }

    @Test
    void aVisitorIsServedDuringTheFetch() {
        beginToFetch();

        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void theDeployOutlivesItsCommand() {
        beginToFetch().kill();

        runFor(60);

        assertThat(owner().pool()).isEqualTo("cloud-a");
        assertThat(history.versionsOf(shopsApp()).current().image()).contains("v2:GOOD");
    }

    @Test
    void andIsMadeAgainIfItsBoxDiesJustAfterTheMove() {
        Command deploy = beginToFetch();
        BoxMachine from = owner();

        runUntil(() -> owner() != from);
        from.powerOff();
        assertThat(shop().ordersDeployOf(shopsApp().id())).isFalse();

        assertThat(fleet.runUntil(deploy::isOver, seconds(600))).isTrue();
        complete(deploy);
        assertThat(history.versionsOf(shopsApp()).current().image()).contains("v2:GOOD");
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void ifItDoesNotStartThereTheAppReturnsToTheBoxThatHasItsImage() {
        serveTheFirstVersion();
        BoxMachine from = owner();

        Command deploy = deploy(Map.of("image", "v2:CRASHES", "pools", "cloud-a"));
        assertThat(fleet.runUntil(deploy::isOver, seconds(600))).isTrue();

        assertThat(deploy.succeeded()).isFalse();
        assertThat(owner()).isEqualTo(from);
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void itDoesNotMoveIfThatFetchFails() {
        serveTheFirstVersion();
        var run = Iterables.getOnlyElement(owner().agent().apps().awake());

        Command deploy = deploy(Map.of("image", "v2:MISSING", "pools", "cloud-a"));
        assertThat(fleet.runUntil(deploy::isOver, seconds(600))).isTrue();
        assertThat(deploy.succeeded()).isFalse();

        assertThat(owner().agent().apps().awake()).containsExactly(run);
    }

    private void serveTheFirstVersion() {
        build(6, 1, 1, Settings.DEFAULT, Set.of());
        var cost = new AppCost(0, ZERO, ZERO, ZERO, seconds(40));
        fleet.setWorkload(new Workload(_ -> cost, _ -> BoxSize.BOUNDLESS, FOR_GOOD));
        fleet.open();
        runFor(20);
        complete(deploy(Map.of("image", "v1:GOOD", "pools", "dc")));
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    private Command beginToFetch() {
        serveTheFirstVersion();
        Command deploy = deploy(Map.of("image", "v2:GOOD", "pools", "cloud-a"));
        runFor(5);
        assertThat(deploy.isOver()).isFalse();
        return deploy;
    }

    private Command deploy(Map<String, String> keys) {
        return fleet.operator().change(new DefinitionCommand(Verb.DEPLOY, SHOP, keys));
    }
}
