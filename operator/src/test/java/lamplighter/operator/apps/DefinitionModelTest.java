package lamplighter.operator.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.DefinitionKeys;
import lamplighter.protocol.state.app.Versions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random commands, half of them killed and repeated, against a model that has secrets in the clear and knows no repeats. So a
 * command and its repeat equal the command alone, a confirmed key goes only by a later command, and a failure changes nothing but a
 * set that it tried. Commands also come during a start, from the last release, and to a box that can try nothing.
 */
class DefinitionModelTest extends DefinedFleet {
    /** So few that a command often gives a key the value that it has. */
    private static final List<String> PAIRS = List.of(
            "command=v1", "command=v2", "command=broken", "secret.A=1", "secret.A=2", "secret.A=", "env.B=1", "env.B=");

    private enum Action {
        PUSH,
        PUSH_AN_OLD_BUILD,
        SET_A_BROKEN_IMAGE,
        SET,
        WAKE,
        DEPLOY_IMAGE,
        DEPLOY,
        ROLLBACK
    }

    private final List<String> history = new ArrayList<>();
    private Map<String, String> current = Map.of();
    private @Nullable Map<String, String> earlier;
    private boolean hasServed = true;
    private boolean wasTakenBack;

    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void commandsDoWhatTheModelDoes(int seed) {
        var random = new Random(seed);
        for (int step = 0; step < 30; step++) {
            Map<String, String> given =
                    keys(random.ints(2, 0, PAIRS.size()).mapToObj(PAIRS::get).toArray(String[]::new));
            switch (random.nextInt(11)) {
                case 0, 1 -> run(random, "set " + given, by -> by.set(SHOP, given), modelSet(given));
                case 2, 3 -> run(random, "deploy " + given, by -> by.deploy(SHOP, given, LIMIT), modelDeploy(given));
                case 4 -> run(random, "deploy", by -> by.deploy(SHOP, Map.of(), LIMIT), modelDeploy(Map.of()));
                case 5 -> run(random, "rollback", by -> by.rollback(SHOP, LIMIT), modelRollback());
                case 6 -> repeatDuringAStart(given);
                case 7 -> deployWhereNothingCanBeTried(random);
                case 8 -> deployByTheLastRelease();
                case 9 -> restartARunThatMadeWay();
                default -> wake();
            }

            Versions stored = stored();
            assertThat(comparable(onBox(SHOP))).as("after %s", history).isEqualTo(current);
            assertThat(stored.earlier() == null ? null : comparable(stored.earlier()))
                    .as("the rollback's target after %s", history)
                    .isEqualTo(earlier);
        }
    }

    /** Whether a visitor has woken the app, and whether a command is repeated, never decides which build runs. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aBuildThatWasRolledBackReturnsOnlyByName(int seed) {
        var random = new Random(seed);
        cluster.tagged = "first";
        String build = deploy("image=oci:/shop").digest();
        List<String> pushed = new ArrayList<>(List.of(cluster.tagged));
        Set<String> rolledBack = new HashSet<>();
        for (int step = 0; step < 80; step++) {
            String before = build;
            Action action = Action.values()[random.nextInt(Action.values().length)];
            Definition target = stored().earlier();
            if (action == Action.DEPLOY && stored().takeBack().isPresent()) {
                continue; // It would only report that failure again.
            } else if (action == Action.DEPLOY_IMAGE
                    || (action == Action.DEPLOY && !rolledBack.contains(cluster.tagged))) {
                build = cluster.tagged;
            } else if (action == Action.ROLLBACK && target != null && target.digest() != null) {
                build = target.digest();
            } else if (action == Action.ROLLBACK) {
                continue;
            }
            if (action == Action.ROLLBACK) {
                rolledBack.add(before);
            }
            rolledBack.remove(build);
            for (int times = 1 + random.nextInt(2); times > 0; times--) {
                history.add(action.name());
                switch (action) {
                    case PUSH -> cluster.tagged = "build " + step;
                    case PUSH_AN_OLD_BUILD -> cluster.tagged = pushed.get(random.nextInt(pushed.size()));
                    case SET_A_BROKEN_IMAGE -> {
                        set("image=oci:/hotfix", "command=broken");
                        assertThatThrownBy(this::deploy).hasMessageContaining("it exited with 1");
                    }
                    case SET -> set("env.A=" + step);
                    case WAKE -> wake();
                    case DEPLOY_IMAGE -> deploy("image=oci:/shop");
                    case DEPLOY -> deploy();
                    case ROLLBACK -> world.await(definitions.rollback(SHOP, LIMIT));
                }
            }
            pushed.add(cluster.tagged);

            assertThat(onBox(SHOP).digest()).as("after %s", history).isEqualTo(build);
        }
    }

    private void run(
            Random random, String name, Function<AppDefinitions, CompletableFuture<?>> command, boolean succeeds) {
        history.add(name);
        if (random.nextBoolean()) {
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

    private void repeatDuringAStart(Map<String, String> given) {
        history.add("set, and again during its start " + given);
        modelSet(given);
        Definition starting =
                world.await(definitions.set(SHOP, given)).versions().current();
        world.await(definitions.set(SHOP, given));
        becomeReady(starting);
    }

    private void deployWhereNothingCanBeTried(Random random) {
        cluster.canTryDeploys = false;
        run(random, "deploy, not tried", by -> by.deploy(SHOP, Map.of(), LIMIT), false);
        cluster.canTryDeploys = true;
        rewriteAsTheLastRelease();
    }

    private void deployByTheLastRelease() {
        if (wasTakenBack) {
            return; // The command, which is of this release, would place no order to rewrite.
        }
        history.add("deploy by the last release");
        int before = cluster.deployed.size();
        var deploy = definitions.deploy(SHOP, Map.of(), LIMIT);
        world.runUntil(() -> cluster.deployed.size() > before);
        rewriteAsTheLastRelease();
        world.runUntil(deploy::isDone);
        assertThat(!deploy.isCompletedExceptionally()).as("%s", history).isEqualTo(modelDeploy(Map.of()));
    }

    private void restartARunThatMadeWay() {
        history.add("restart");
        Optional.ofNullable(stored().lastServed()).ifPresent(cluster.serving(SHOP)::makesWay);
        world.runFor(Duration.ofSeconds(1));
        world.await(AppRestart.run(cluster.context, SHOP, LIMIT));
    }

    private void wake() {
        history.add("wake");
        becomeReady(onBox(SHOP));
    }

    private void becomeReady(Definition run) {
        if (!isBroken(current)) {
            cluster.serving(SHOP).served(run);
            world.runFor(Duration.ofSeconds(1));
            hasServed = true;
        }
    }

    private boolean modelSet(Map<String, String> given) {
        Map<String, String> next = with(given);
        hasServed &= !replace(next);
        return true;
    }

    private boolean modelDeploy(Map<String, String> given) {
        Map<String, String> next = with(given);
        if (given.isEmpty() && wasTakenBack) {
            return false;
        } else if (!isBroken(next)) {
            replace(next);
            hasServed = true;
        } else if (given.isEmpty() && earlier != null) {
            wasTakenBack = true;
            current = earlier;
            hasServed = true;
        }
        return !isBroken(next);
    }

    private boolean modelRollback() {
        if (earlier != null) {
            wasTakenBack = false;
            current = earlier;
            hasServed = true;
        }
        return earlier != null;
    }

    private boolean replace(Map<String, String> next) {
        boolean differs = !next.equals(current);
        earlier = differs && hasServed ? current : earlier;
        current = next;
        wasTakenBack = false;
        return differs;
    }

    private Map<String, String> with(Map<String, String> given) {
        var next = new TreeMap<>(current);
        next.putAll(Maps.transformEntries(
                given,
                (key, value) -> key.startsWith(DefinitionKeys.SECRET) && !value.isEmpty() ? sealed(value) : value));
        next.values().removeIf(String::isEmpty);
        return next;
    }

    private static boolean isBroken(Map<String, String> keys) {
        return "broken".equals(keys.get("command"));
    }
}
