package lamplighter.simulator.incident;

import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.collect.Iterables;
import java.util.Map;
import java.util.Set;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.AppCost;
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

    /** Only a soft assertion throws what is expected, so a failure in the set-up fails the test. */
    @Test
    void aVisitorIsServedDuringTheFetch() {
        beginToFetch();

        Answer answer = get();

        assertSoftly(bug -> bug.assertThat(answer).isInstanceOf(Answer.Served.class));
    }

    @Test
    void itDoesNotMoveIfThatFetchFails() {
        serveTheFirstVersion();
        var run = Iterables.getOnlyElement(owner().agent().apps().awake());

        Command deploy = deploy(Map.of("image", "v2:MISSING", "pools", "cloud-a"));
        assertThat(fleet.runUntil(deploy::isOver, seconds(600))).isTrue();
        assertThat(deploy.succeeded()).isFalse();

        var awake = owner().agent().apps().awake();
        assertSoftly(bug -> bug.assertThat(awake).containsExactly(run));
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
