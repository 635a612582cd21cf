package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import lamplighter.apps.RunTenure;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.apps.Sealer;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.DefinitionCommand.Verb;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.RunFiles;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** From the end of {@code apps suspend} to the start of {@code apps resume}, an app has no run on any box. */
class SuspensionTest extends Incident {
    private static final Answer SUSPENDED = new Answer.AppFailed("suspended");

    /** It shares the shop's slot. */
    private static final String NEIGHBOUR = SimulatedFleet.hostname(2);

    /** The app of each run that has begun. */
    private final List<String> woken = new ArrayList<>();

    @Test
    void itsVisitorsAreRefusedAtOnceAndItsNeighbourRunsOn() {
        begin();
        post();
        await(send(NEIGHBOUR, false));
        woken.clear();

        suspend();

        long saved = shopsCount();
        long askedAt = fleet.world().now();
        assertThat(post()).isEqualTo(SUSPENDED);
        assertThat(secondsSince(askedAt)).isLessThan(0.2);
        assertThat(await(send(NEIGHBOUR, false))).isInstanceOf(Answer.Served.class);
        assertThat(woken).isEmpty();
        runFor(5);
        assertThat(status().allWell()).isTrue();
        assertThat(shopsCount()).isPositive().isEqualTo(saved);

        resume();

        assertThat(post()).isInstanceOf(Answer.Served.class);
        assertThat(shopsCount()).isGreaterThan(saved);
        assertThat(woken).containsExactly(SHOP);
    }

    @ParameterizedTest
    @CsvSource({"always-on, on", "schedule, * * * * *"})
    void nothingWakesItUnaskedUntilItIsResumed(String key, String value) {
        begin();
        complete(change(Verb.DEPLOY, Map.of("image", "shop:GOOD", key, value)));

        suspend();
        runFor(130);
        owner().powerOff();
        runFor(130);
        assertThat(woken).doesNotContain(SHOP);

        resume();
        runUntil(() -> woken.contains(SHOP));
    }

    @Test
    void aDeployThatIsUnderWayCannotPutItOff() {
        begin();
        Command deploy = change(Verb.DEPLOY, Map.of("image", "shop:NEVER_LISTENS"));
        runUntil(() -> runs().anyMatch(run -> run.definition().version() > 0));
        var waiting = send(false);
        long began = fleet.world().now();

        suspend();

        assertThat(secondsSince(began)).isLessThan(10);
        assertThat(waiting).isCompletedWithValue(SUSPENDED);
        runUntil(deploy::isOver);
        assertThat(deploy.wasRefusedWith("suspended")).isTrue();
        resume();
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void anAppThatWasFailingNoLongerCountsAsThat() {
        begin();
        complete(change(Verb.SET, Map.of("image", "shop:CRASHES", "always-on", "on", "pools", "nowhere")));
        runUntil(() -> get().equals(new Answer.AppFailed("wrong-box")));
        runFor(5);
        assertThat(status().allWell()).isFalse();

        suspend();
        runFor(5);

        assertThat(get()).isEqualTo(SUSPENDED);
        assertThat(status().allWell()).isTrue();
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 40));
    }

    /** It draws from a generator of its own, so it shifts no campaign's seeds. */
    @ParameterizedTest
    @MethodSource("seeds")
    void itHoldsThroughWhateverBefallsTheApp(long number) {
        seed = number;
        var random = new Random(number * 0x9E3779B97F4A7C15L);
        begin();
        complete(change(
                Verb.DEPLOY,
                Map.of(
                        "image",
                        "shop:GOOD",
                        "volume",
                        "/data",
                        RunFiles.WRITES,
                        "asked",
                        "always-on",
                        random.nextBoolean() ? "on" : "off")));
        complete(change(Verb.DEPLOY, Map.of("env.EDITION", "2")));
        for (int round = 0; round < 3; round++) {
            runUntil(() -> post() instanceof Answer.Served);
            runFor(random.nextInt(12));
            Runnable repair = disturb(random);
            var _ = send(true);
            runFor(random.nextDouble() * (random.nextBoolean() ? 0.3 : 9));
            suspend();
            repair.run();
            for (int step = 0; step < 3; step++) {
                var _ = send(true);
                repair = disturb(random);
                runFor(random.nextDouble() * 15);
                repair.run();
            }
            runUntil(() -> get().equals(SUSPENDED));
            assertThat(woken).doesNotContain(SHOP);
            resume();
        }
        everythingIsServed();
    }

    /** Returns what ends the trouble. */
    private Runnable disturb(Random random) {
        runUntil(() -> owner() != null
                && fleet.boxes().stream().allMatch(box -> box.process().isAlive()));
        BoxMachine owner = owner();
        Runnable restart = () -> {
            runUntil(() -> !owner.process().isAlive());
            runFor(20);
            owner.start();
            runFor(20);
        };
        switch (random.nextInt(9)) {
            case 0 -> owner.powerOff();
            case 1 -> owner.terminate(() -> {});
            case 2 -> {
                owner.pause(seconds(12));
                return () -> runFor(30);
            }
            case 3 -> {
                owner.agent().upgrade();
                return () -> runFor(10);
            }
            case 4 -> {
                return awaiting(fleet.operator().moveApp(SHOP, null));
            }
            case 5 -> {
                return awaiting(fleet.operator().restartApp(SHOP));
            }
            case 6 -> {
                return awaiting(change(Verb.DEPLOY, Map.of("env.EDITION", "e" + random.nextInt(1000))));
            }
            case 7 -> {
                return awaiting(change(Verb.ROLLBACK, Map.of()));
            }
            default -> {
                return awaiting(change(Verb.SET, Map.of("env.EDITION", "s" + random.nextInt(1000))));
            }
        }
        return restart;
    }

    private Runnable awaiting(Command command) {
        return () -> runUntil(command::isOver);
    }

    private void begin() {
        build(FleetSpec.of(3, 1, 4, 2, Settings.DEFAULT, Set.of()));
        var cost = new AppCost(16, seconds(0.2), Duration.ZERO, Duration.ZERO, seconds(0.5));
        fleet.setWorkload(new Workload(_ -> cost, _ -> BoxSize.BOUNDLESS, seconds(40)));
        fleet.keepVolumes();
        fleet.open();
        runFor(20);
        assertThat(history.catalog().app(NEIGHBOUR).slot()).isEqualTo(shopsApp().slot());
        fleet.watch(new Observer() {
            @Override
            public void woke(Agent agent, RunTenure app, byte[] state) {
                woken.add(app.app().name());
            }
        });
    }

    private void suspend() {
        operate("apps suspend", definitions -> definitions.suspend(SHOP));
        assertThat(runs()).isEmpty();
        woken.clear();
    }

    private void resume() {
        operate("apps resume", definitions -> definitions.resume(SHOP));
    }

    private void operate(String line, Function<AppDefinitions, CompletableFuture<?>> change) {
        complete(fleet.operator()
                .run(
                        line,
                        context -> change.apply(new AppDefinitions(context, new HostChanges(context), Sealer.NONE))));
    }

    private Command change(Verb verb, Map<String, String> keys) {
        return fleet.operator().change(new DefinitionCommand(verb, SHOP, keys));
    }

    /** Those of the shop that can act. */
    private Stream<RunTenure> runs() {
        return fleet.boxes().stream()
                .map(box -> box.agent().apps())
                .flatMap(apps -> apps.awake().stream().filter(apps::isExecuting))
                .filter(run -> run.app().name().equals(SHOP));
    }
}
