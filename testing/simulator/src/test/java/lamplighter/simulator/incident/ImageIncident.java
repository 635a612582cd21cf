package lamplighter.simulator.incident;

import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.fleet.Workload;

/** A fleet whose apps each have an image of their own, which takes 2 s to fetch, and a visitor every second. */
abstract class ImageIncident extends Incident {
    final List<String> failures = new ArrayList<>();
    double longestWait;

    static final AppCost USUAL = new AppCost(16, seconds(0.2), ZERO, ZERO, seconds(2));

    /** A test may change it before the fleet opens. */
    Workload workload = new Workload(_ -> USUAL, _ -> new BoxSize(1, 1000), FOR_GOOD);

    void openWithImages(int boxes, int apps, int slots, Settings settings) {
        build(FleetSpec.of(boxes, 2, apps, slots, settings, Set.of()));
        fleet.setWorkload(workload);
        fleet.waitForTakers();
        fleet.open();
        runFor(20);
        IntStream.range(0, apps)
                .mapToObj(SimulatedFleet::hostname)
                .map(app -> deploy(app, app + ":GOOD"))
                .toList()
                .forEach(this::complete);
        new Traffic(fleet, apps, apps, 0, 0, (request, answer) -> {
            longestWait = Math.max(longestWait, secondsSince(request.sentAt()));
            if (!(answer instanceof Answer.Served)) {
                failures.add(request.hostname() + ": " + answer);
            }
        });
        runFor(30);
        longestWait = 0;
    }

    Command deploy(String app, String image) {
        return fleet.operator()
                .change(new DefinitionCommand(DefinitionCommand.Verb.DEPLOY, app, Map.of("image", image)));
    }

    Command set(String app, String image) {
        return fleet.operator().change(new DefinitionCommand(DefinitionCommand.Verb.SET, app, Map.of("image", image)));
    }

    /** A later change does not wait for the fetch, and has the set stored at once. */
    void setWithoutItsImage(String app) {
        long began = fleet.world().now();
        Command set = set(app, "next:GOOD");
        runFor(1);
        complete(fleet.operator().change(new DefinitionCommand(DefinitionCommand.Verb.SET, app, Map.of("env.A", "1"))));
        complete(set);
        assertThat(secondsSince(began)).isLessThan(15);
    }

    static List<RunTenure> runsOn(BoxMachine box) {
        return box.agent().apps().awake();
    }

    BoxMachine boxOf(String app) {
        return history.owner(history.catalog().app(app).slot()).agent().machine();
    }

    /** The live boxes that have that run's image. */
    List<BoxMachine> withImageOf(RunTenure run) {
        return fleet.boxes().stream()
                .filter(box -> box.process().isAlive() && box.agent().apps().hasImage(run.app(), run.definition()))
                .toList();
    }
}
