package lamplighter.operator.apps;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Versions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Commands, pushes and starts in every order, against a model of the manual's rules. The model has secrets in the clear, and knows no
 * repeats and no numbers. After each step the next run and the rollback's target are the model's, and no version has changed or
 * lacks its digest.
 */
class DefinitionModelTest extends DefinedFleet {
    /** After a deploy and a push. Each step more takes twelve times as long. */
    private static final int DEPTH = Integer.parseInt(System.getenv().getOrDefault("MODEL_DEPTH", "2"));

    private static final Map<String, String> IMAGE = keys("image=shop");

    enum Step {
        PUSH,
        PUSH_A_BROKEN_BUILD,
        SET_THE_IMAGE,
        SET_A_VARIABLE,
        DEPLOY_THE_IMAGE,
        DEPLOY_A_SECRET,
        DEPLOY,
        DEPLOY_WHERE_NOTHING_CAN_BE_TRIED,
        ROLL_BACK,
        ROLL_BACK_BY_NUMBER,
        BEGIN_A_START,
        /** It begins one too, if none is under way. */
        END_THE_START
    }

    private record Version(
            Map<String, String> keys, @Nullable String build) {
        static Version of(Definition stored) {
            return new Version(new TreeMap<>(comparable(stored)), stored.digest());
        }

        boolean starts() {
            return !"broken".equals(build);
        }
    }

    private static final class Model {
        Version wanted = new Version(Map.of(), null);
        boolean hasServed = true;
        boolean hasFailed;

        @Nullable
        Version target;

        Version nextRun() {
            return hasFailed ? requireNonNull(target) : wanted;
        }

        Version changed(Map<String, String> given, String tagged) {
            var keys = new TreeMap<>(wanted.keys());
            given.forEach((key, value) -> keys.put(key, key.startsWith("secret.") ? sealed(value) : value));
            keys.keySet().removeIf(key -> "".equals(given.get(key)));
            return new Version(keys, given.containsKey("image") ? tagged : wanted.build());
        }

        boolean set(Version next) {
            if (!next.equals(wanted)) {
                target = hasServed ? wanted : target;
                wanted = next;
                hasServed = false;
            }
            hasFailed = false;
            return true;
        }

        boolean deploy(Version next) {
            if (next.starts()) {
                set(next);
                served(next);
            } else {
                failed(next);
            }
            return next.starts();
        }

        boolean rollBack() {
            if (target != null) {
                wanted = target;
                served(wanted);
            }
            return target != null;
        }

        void served(Version run) {
            hasServed = run.equals(wanted);
            hasFailed &= !hasServed;
            target = hasServed ? target : run;
        }

        void failed(Version run) {
            hasFailed |= run.equals(wanted) && target != null;
        }
    }

    private final List<String> history = new ArrayList<>();
    private final Map<Long, Definition> everStored = new HashMap<>();
    private final Model model = new Model();
    private AppTenure.State.@Nullable Known starting;
    private boolean startIsFirst;

    /** Null if no command is to be interrupted. */
    private @Nullable Random interruptions;

    @ParameterizedTest
    @EnumSource
    void everyOrderDoesWhatTheModelDoes(Step first) {
        for (List<Step> rest : Lists.cartesianProduct(Collections.nCopies(DEPTH - 1, List.of(Step.values())))) {
            var fresh = new DefinitionModelTest();
            Stream.concat(Stream.of(Step.DEPLOY_THE_IMAGE, Step.PUSH, first), rest.stream())
                    .forEach(fresh::take);
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aCommandThatIsKilledAndRepeatedEqualsThatCommandAlone(int seed) {
        var random = new Random(seed);
        interruptions = random;
        random.ints(60, 0, Step.values().length).forEach(step -> take(Step.values()[step]));
    }

    private void take(Step step) {
        history.add(step.name());
        switch (step) {
            case PUSH -> cluster.tagged = "build " + history.size();
            case PUSH_A_BROKEN_BUILD -> cluster.tagged = "broken";
            case SET_THE_IMAGE -> setting(IMAGE);
            case SET_A_VARIABLE -> setting(keys("env.A=" + history.size() % 2));
            case DEPLOY_THE_IMAGE -> deploying(IMAGE);
            case DEPLOY_A_SECRET ->
                deploying(keys("secret.B=" + List.of("1", "2", "1", "").get(history.size() % 4)));
            case DEPLOY -> deploying(Map.of());
            case DEPLOY_WHERE_NOTHING_CAN_BE_TRIED -> {
                cluster.canTryDeploys = false;
                run(by -> by.deploy(SHOP, IMAGE, LIMIT), false);
                cluster.canTryDeploys = true;
            }
            case ROLL_BACK -> {
                starting = model.target == null ? starting : null;
                run(by -> by.rollback(SHOP, LIMIT), model.rollBack());
            }
            case ROLL_BACK_BY_NUMBER -> {
                List<Definition> kept = stored().kept();
                Definition back = kept.get(Math.min(2, kept.size() - 1));
                starting = null;
                run(by -> by.rollback(SHOP, back.version(), LIMIT), model.deploy(Version.of(back)));
            }
            case BEGIN_A_START -> beginAStart();
            case END_THE_START -> endTheStart();
        }
        check();
    }

    private void check() {
        Versions stored = stored();
        assertThat(Version.of(stored.current())).as("wanted after %s", history).isEqualTo(model.wanted);
        assertThat(Version.of(onBox(SHOP))).as("the next run after %s", history).isEqualTo(model.nextRun());
        assertThat(stored.earlier() == null ? null : Version.of(stored.earlier()))
                .as("the rollback's target after %s", history)
                .isEqualTo(model.target);
        assertThat(stored.kept())
                .as("kept after %s", history)
                .allMatch(kept -> Version.of(kept).starts());
        Stream.concat(Stream.of(stored.current()), stored.kept().stream()).forEach(version -> {
            assertThat(version.lacksDigest())
                    .as("%s after %s", version, history)
                    .isFalse();
            assertThat(version)
                    .as("after %s", history)
                    .isEqualTo(everStored.computeIfAbsent(version.version(), _ -> version));
        });
    }

    private void setting(Map<String, String> given) {
        run(by -> by.set(SHOP, given), model.set(model.changed(given, cluster.tagged)));
    }

    private void deploying(Map<String, String> given) {
        starting = null; // A deploy ends any run.
        run(by -> by.deploy(SHOP, given, LIMIT), model.deploy(model.changed(given, cluster.tagged)));
    }

    private void beginAStart() {
        starting = (AppTenure.State.Known) cluster.read(cluster.serving(SHOP));
        startIsFirst = !model.hasServed && !model.hasFailed;
    }

    /** Tells the slot what its app would. */
    private void endTheStart() {
        if (starting == null) {
            beginAStart();
        }
        Definition run = requireNonNull(starting).definition();
        Definition fallback = starting.fallback();
        starting = null;
        AppTenure app = cluster.serving(SHOP);
        if (Version.of(run).starts()) {
            app.served(run);
            if (startIsFirst) {
                model.served(Version.of(run));
            }
        } else {
            app.served(requireNonNull(fallback));
            app.failed(run, "it exited");
            model.failed(Version.of(run));
        }
        world.runFor(Duration.ofSeconds(1));
    }

    private void run(Function<AppDefinitions, CompletableFuture<?>> command, boolean succeeds) {
        Random random = interruptions;
        if (random != null && random.nextBoolean()) {
            TestWorld.Machine killed = world.machine("killed-" + history.size());
            CompletableFuture<?> first = command.apply(definitionsOf(killed.context()));
            int millis = random.nextInt(2 * (int) cluster.deployTakes.toMillis());
            world.runFor(Duration.ofMillis(millis));
            killed.kill();
            history.add("killed after " + millis);
            // Its last write may still land.
            world.runFor(Duration.ofMillis(random.nextBoolean() ? 200 : 5000));
            assertThat(succeeds && first.isCompletedExceptionally())
                    .as("%s: %s", history, first)
                    .isFalse();
        }
        CompletableFuture<?> last = command.apply(definitions);
        world.runUntil(last::isDone);
        assertThat(!last.isCompletedExceptionally()).as("%s: %s", history, last).isEqualTo(succeeds);
    }
}
