package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.DefinitionCommand.Verb;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.Workload;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A box loses the bucket during a version's first start. Every lookup of a tag here finds another build. */
class FirstPinTest extends Incident {
    private static final Map<String, String> TAG = Map.of("image", "v1:GOOD");

    private final List<Definition> runs = new ArrayList<>();

    @Test
    void itsFirstVisitorWaitsForNoBucket() {
        openWithATag(Settings.DEFAULT);
        var answer = beginAStart();

        owner().uplink().cut(seconds(4));
        runFor(2);

        assertThat(answer).isCompletedWithValueMatching(Answer.Served.class::isInstance);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anHeirRunsTheBuildThatFirstServed(boolean inARide) {
        openWithATag(inARide ? WITNESSED.withRideOut(true) : Settings.DEFAULT);
        var answer = beginAStart();
        if (inARide) {
            fleet.store().goAway(seconds(120), false);
        } else {
            owner().uplink().cut(FOR_GOOD);
        }
        assertThat(await(answer)).isInstanceOf(Answer.Served.class);

        owner().powerOff();
        runFor(180);

        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(runs).hasSize(2).containsOnly(stored()).noneMatch(Definition::lacksDigest);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAppThatWasCreatedBeforeAnyBoxRanStartsOnlyOnceItsDigestIsStored(boolean forGood) {
        prepare(Settings.DEFAULT);
        fleet.makeCluster();
        complete(fleet.operator()
                .change(new DefinitionCommand(Verb.CREATE, SHOP, Map.of("image", "v1:GOOD", "always-on", "on"))));
        assertThat(stored().lacksDigest()).isTrue();
        fleet.startBoxes();

        runUntil(() -> fetcher().isPresent());
        fetcher().orElseThrow().uplink().cut(forGood ? FOR_GOOD : seconds(3));
        runFor(2);
        assertThat(runs).isEmpty();

        runFor(60);
        assertThat(runs).containsExactly(stored()).noneMatch(Definition::lacksDigest);
    }

    private Optional<BoxMachine> fetcher() {
        return fleet.boxes().stream()
                .filter(box -> box.agent().apps().prepared().contains(SHOP))
                .findFirst();
    }

    private Definition stored() {
        return history.versionsOf(history.catalog().app(SHOP)).current();
    }

    private void prepare(Settings settings) {
        build(4, 3, 1, settings, Set.of());
        var cost = new AppCost(0, Duration.ZERO, seconds(1), Duration.ZERO, Duration.ZERO);
        fleet.setWorkload(new Workload(_ -> cost, _ -> BoxSize.BOUNDLESS, FOR_GOOD));
        fleet.watch(new Observer() {
            @Override
            public void woke(Agent agent, RunTenure run, byte @Nullable [] state) {
                runs.add(run.definition());
            }
        });
    }

    private void openWithATag(Settings settings) {
        prepare(settings);
        fleet.open();
        runFor(40);
        complete(fleet.operator().change(new DefinitionCommand(Verb.SET, SHOP, TAG)));
    }

    private CompletableFuture<Answer> beginAStart() {
        var answer = send(false);
        runUntil(() -> !runs.isEmpty());
        return answer;
    }
}
