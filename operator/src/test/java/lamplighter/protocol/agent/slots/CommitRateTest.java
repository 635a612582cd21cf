package lamplighter.protocol.agent.slots;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.state.binding.Binding;
import org.junit.jupiter.api.Test;

/** An app's state is written at most ten times a second, however often it commits and whoever shares its slot. */
class CommitRateTest {
    private static final int SECONDS = 20;

    private final TestCluster cluster = new TestCluster(1, 1);
    private final List<AppTenure.Commit> outcomes = new ArrayList<>();
    private final Map<String, Set<String>> statesStored = new HashMap<>();

    /** Each app commits a new state every millisecond, which is less than any write takes. */
    private void commitFlatOut(String... apps) {
        for (String app : apps) {
            cluster.add(app + ".example", app);
        }
        cluster.startBoxes("a");
        List<AppTenure> tenures =
                Stream.of(apps).map(app -> cluster.serving(app + ".example")).toList();
        cluster.world.takeCalls();
        for (int millis = 1; millis <= SECONDS * 1000; millis++) {
            for (AppTenure tenure : tenures) {
                tenure.commit(Integer.toString(millis).getBytes(UTF_8), outcomes::add);
            }
            cluster.world.runFor(Duration.ofMillis(1));
            Json.decode(cluster.world.body(Binding.key(0)), Binding.class)
                    .orElseThrow()
                    .state()
                    .recent()
                    .values()
                    .forEach(state -> statesStored
                            .computeIfAbsent(state.app(), _ -> new HashSet<>())
                            .add(new String(state.bytes(), UTF_8)));
        }
    }

    @Test
    void anAppThatCommitsFlatOutCostsTenWritesASecondAndLosesNothing() {
        commitFlatOut("shop");

        long writes = cluster.world.takeCalls().stream()
                .filter(call -> call.kind().equals("put") && call.key().equals(Binding.key(0)))
                .count();
        assertThat(writes).isBetween(9L * SECONDS, 10L * SECONDS);
        cluster.world.runFor(Duration.ofSeconds(1));
        assertThat(outcomes).hasSize(SECONDS * 1000).containsOnly(AppTenure.Commit.SAVED);
        assertThat(cluster.state("shop.example")).isEqualTo(Integer.toString(SECONDS * 1000));
    }

    @Test
    void underAThrottleItCostsOneWriteASecond() {
        cluster.add("shop.example", "shop");
        cluster.startBoxes("a");
        AppTenure tenure = cluster.serving("shop.example");
        var stored = new TreeSet<Integer>();
        for (int step = 1; step <= 100 * SECONDS; step++) {
            cluster.world.failWith(step / 5 % 3 == 0 ? new Failure(Failure.Kind.THROTTLED, "SlowDown") : null);
            tenure.commit(Integer.toString(step).getBytes(UTF_8), outcomes::add);
            cluster.world.runFor(Duration.ofMillis(10));
            if (step > 50 * SECONDS) {
                stored.add(Integer.parseInt(cluster.state(tenure)));
            }
        }

        // A state is the number of the step that made it, and a second has 100.
        assertThat(stored).hasSizeGreaterThanOrEqualTo(SECONDS / 4);
        assertThat(stored.tailSet(stored.first(), false)).allMatch(step -> step - stored.lower(step) >= 100);
    }

    @Test
    void aCommitIsStillBeingSavedAfterItsCallerIsToldUnknown() {
        cluster.add("shop.example", "shop");
        cluster.add("blog.example", "blog");
        cluster.startBoxes("a");
        AppTenure neighbour = cluster.serving("blog.example");
        AppTenure tenure = cluster.serving("shop.example");
        cluster.world.failWith(new Failure(Failure.Kind.UNAVAILABLE, "away"));

        tenure.commit("1".getBytes(UTF_8), outcomes::add);

        assertThat(tenure.isSaving()).isTrue();
        cluster.world.runFor(Duration.ofSeconds(21));
        assertThat(outcomes).containsExactly(AppTenure.Commit.UNKNOWN);
        assertThat(tenure.isSaving()).isTrue();
        assertThat(tenure.isStuckSaving(Duration.ofSeconds(20))).isTrue();
        assertThat(neighbour.isSaving()).isFalse();

        cluster.world.failWith(null);
        cluster.world.runUntil(() -> !tenure.isSaving());
        assertThat(cluster.state(tenure)).isEqualTo("1");
    }

    @Test
    void anAppThatCommitsWithoutABreakIsNotStuck() {
        cluster.add("shop.example", "shop");
        cluster.startBoxes("a");
        AppTenure tenure = cluster.serving("shop.example");

        for (int i = 0; i < 1000; i++) {
            tenure.commit(Integer.toString(i).getBytes(UTF_8), outcomes::add);
            cluster.world.runFor(Duration.ofMillis(2));
            assertThat(tenure.isStuckSaving(Duration.ofMillis(500))).isFalse();
        }
    }

    @Test
    void appsThatShareASlotAreEachHeldToTheRate() {
        commitFlatOut("shop", "blog", "wiki");

        assertThat(statesStored)
                .containsOnlyKeys("shop", "blog", "wiki")
                .allSatisfy((_, states) -> assertThat(states).hasSizeBetween(7 * SECONDS, 10 * SECONDS));
    }
}
