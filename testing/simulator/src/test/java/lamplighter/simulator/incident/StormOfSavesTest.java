package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.RunFiles;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Traffic;
import org.junit.jupiter.api.Test;

/** Apps write to their volumes faster than the one bucket takes requests. */
class StormOfSavesTest extends Incident {
    private final Map<String, Integer> confirmed = new HashMap<>();

    /** A tenth of the bucket, and of the writes. */
    @Test
    void itSealsNoBoxAndHardlyDelaysARebind() {
        storm(20, 80, 300, 500);
    }

    @Test
    @Wide
    void norDoFiveThousandWritesASecond() {
        storm(100, 800, 3000, 5000);
    }

    private void storm(int boxes, int apps, int budget, int writesPerSecond) {
        var pools = List.of(new FleetSpec.Pool("dc", boxes));
        Settings settings = Settings.DEFAULT.withBudget(budget).withRebalance(false);
        build(new FleetSpec(pools, 3, apps, CatalogHead.MAX_SLOTS, settings, Set.of(), budget, 1, false));
        fleet.keepVolumes();
        fleet.open();
        runFor(20);
        for (int app = 0; app < apps; app++) {
            Command set = fleet.operator()
                    .change(new DefinitionCommand(
                            DefinitionCommand.Verb.SET,
                            SimulatedFleet.hostname(app),
                            Map.of("volume", "/data", RunFiles.WRITES, "always")));
            if (app % 10 == 9) {
                complete(set);
            }
        }
        var _ = new Traffic(fleet, apps, writesPerSecond / 10.0, 0, 0, (_, _) -> {});
        runFor(40);

        var storm = new Traffic(fleet, apps, 0.9 * writesPerSecond, 0, 0, (request, answer) -> {
            if (answer instanceof Answer.Served) {
                confirmed.merge(request.hostname(), 1, Integer::sum);
            }
        });
        List<IncarnationHistory> lives = fleet.boxes().stream()
                .filter(box -> box.process().isAlive())
                .map(this::lifeOf)
                .toList();
        runFor(30);
        assertThat(lives).allMatch(this::isMember);
        assertThat(confirmed.values())
                .as("every app has at least half of its share")
                .hasSize(apps)
                .allMatch(count -> count > 30 * writesPerSecond / apps / 2);
        double inTheStorm = meanRebind();
        storm.stop();
        runFor(30);
        double usual = meanRebind();
        assertThat(lives.stream().filter(life -> life.agent().process().isAlive()))
                .allMatch(this::isMember);
        assertThat(inTheStorm).isLessThan(usual + 1);
    }

    /** From a box's last beat, since where in the gap between beats it dies is luck. */
    private double meanRebind() {
        double sum = 0;
        for (int deaths = 0; deaths < 3; deaths++) {
            BoxMachine victim = bystanders().stream()
                    .filter(box -> box.process().isAlive())
                    .findFirst()
                    .orElseThrow();
            String key = "beats/" + victim.name();
            var before = fleet.store().table().peek(key);
            runUntil(() -> !before.tag().equals(fleet.store().table().peek(key).tag()));
            int slots = slotsServed();
            victim.powerOff();
            sum += runUntil(() -> slotsServed() >= slots);
            runFor(5);
        }
        return sum / 3;
    }
}
