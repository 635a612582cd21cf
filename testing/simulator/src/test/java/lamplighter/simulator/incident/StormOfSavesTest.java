package lamplighter.simulator.incident;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import lamplighter.protocol.state.app.AppVolume;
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
import lamplighter.simulator.kernel.Timeline;
import org.junit.jupiter.api.Test;

/** Apps write to their volumes faster than the one bucket takes requests. */
class StormOfSavesTest extends Incident {
    private final Map<String, Integer> confirmed = new HashMap<>();
    /** The hostnames of the steady writers that have had a write confirmed. */
    private final Set<String> answered = new HashSet<>();

    private final List<Double> millis = new ArrayList<>();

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

    /** Uploads take no turn in the agent's budget, and these could fill the bucket forty times over. */
    @Test
    void norDoAppsThatWriteLargeFilesWithoutPause() {
        startWriters(20, 80, 300, 50);
        List<IncarnationHistory> lives = lives();
        var isStreaming = new AtomicBoolean(true);
        fleet.boxes().forEach(box -> box.agent().keeper().streamWhile(isStreaming::get));
        Map<String, Long> before = objectsByVolume();
        answered.clear();
        runFor(30);

        assertThat(answered).as("a save of each app, behind its uploads").hasSize(80);
        Map<String, Long> after = objectsByVolume();
        assertThat(before)
                .hasSize(80)
                .allSatisfy((volume, objects) -> assertThat(after.get(volume))
                        .as("an upload every two seconds")
                        .isGreaterThan(objects + 15));

        double inTheStorm = meanRebind();
        isStreaming.set(false);
        runFor(30);
        double usual = meanRebind();

        assertThat(lives.stream().filter(life -> life.agent().process().isAlive()))
                .allMatch(this::isMember);
        assertThat(inTheStorm).isLessThan(usual + 1);
    }

    @Test
    @Wide
    void aThousandWritesASecondAreAllConfirmed() {
        startWriters(100, 800, 3000, 100);
        var _ = new Traffic(fleet, 800, 900, 0, 0, (request, answer) -> {
            assertThat(answer).isInstanceOf(Answer.Served.class);
            note(request);
        });
        runFor(30);

        assertThat(confirmed).hasSize(800);
        System.out.printf("simulated, 1000 writes/s offered: %s%n", waits());
    }

    private void note(Traffic.Request served) {
        confirmed.merge(served.hostname(), 1, Integer::sum);
        millis.add((fleet.world().now() - served.sentAt()) * 1000.0 / Timeline.SECOND);
    }

    private String waits() {
        Map<Integer, Double> waits = Quantiles.percentiles().indexes(50, 99).compute(millis);
        return "%.0f/%.0f ms".formatted(waits.get(50), waits.get(99));
    }

    private Map<String, Long> objectsByVolume() {
        return fleet.store().table().keysUnder(AppVolume.KEYS).stream()
                .collect(groupingBy(key -> key.split("/", -1)[1], counting()));
    }

    private List<IncarnationHistory> lives() {
        return fleet.boxes().stream()
                .filter(box -> box.process().isAlive())
                .map(this::lifeOf)
                .toList();
    }

    private void startWriters(int boxes, int apps, int budget, int writesPerSecond) {
        var pools = List.of(new FleetSpec.Pool("dc", boxes));
        Settings settings = Settings.DEFAULT.withBudget(budget).withRebalance(false);
        build(new FleetSpec(pools, 3, apps, CatalogHead.MAX_SLOTS, settings, Set.of(), budget, 1, false));
        fleet.keepVolumes();
        fleet.open();
        runFor(20);
        var sets = new ArrayList<Command>();
        for (int app = 0; app < apps; app++) {
            Command set = fleet.operator()
                    .change(new DefinitionCommand(
                            DefinitionCommand.Verb.SET,
                            SimulatedFleet.hostname(app),
                            Map.of("volume", "/data", RunFiles.WRITES, "always")));
            sets.add(set);
            if (app % 10 == 9) {
                complete(set);
            }
        }
        sets.forEach(this::complete); // An app that woke before its set had ended would run with no volume.
        var _ = new Traffic(fleet, apps, writesPerSecond, 0, 0, (request, answer) -> {
            if (answer instanceof Answer.Served) {
                answered.add(request.hostname());
            }
        });
        runFor(40);
    }

    private void storm(int boxes, int apps, int budget, int writesPerSecond) {
        startWriters(boxes, apps, budget, writesPerSecond / 10);
        var storm = new Traffic(fleet, apps, 0.9 * writesPerSecond, 0, 0, (request, answer) -> {
            if (answer instanceof Answer.Served) {
                note(request);
            }
        });
        List<IncarnationHistory> lives = lives();
        runFor(30);
        assertThat(lives).allMatch(this::isMember);
        assertThat(confirmed.values())
                .as("every app has at least half of its share")
                .hasSize(apps)
                .allMatch(count -> count > 30 * writesPerSecond / apps / 2);
        String waits = waits();
        double inTheStorm = meanRebind();
        storm.stop();
        runFor(30);
        double usual = meanRebind();
        assertThat(lives.stream().filter(life -> life.agent().process().isAlive()))
                .allMatch(this::isMember);
        System.out.printf(
                "simulated, %d writes/s offered: %s, no box sealed, rebind %+.2f s%n",
                writesPerSecond, waits, inTheStorm - usual);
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
