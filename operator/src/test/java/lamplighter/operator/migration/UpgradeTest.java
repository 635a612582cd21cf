package lamplighter.operator.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lamplighter.operator.migration.OldBucket.EMPTY;
import static lamplighter.operator.migration.OldBucket.LOST;
import static lamplighter.operator.migration.OldBucket.count;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.recovery.LostApps;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.cluster.Settings;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradeTest {
    private final OldBucket old = new OldBucket("0.5.0");

    @Test
    void oneRunSurvivesAnErrorOnEachOfItsCalls() {
        Runnable reset = old.world.backUp();
        Optional<Upgrade.Result> result = old.upgrade();
        OldBucket.Contents expected = old.contents();
        reset.run();
        Set<String> failed = old.world.failEachOnce("command");

        assertThat(old.world.await(Upgrade.run(old.world.context("command"), false, Progress.NONE)))
                .isEqualTo(result);

        assertThat(failed).isNotEmpty();
        assertThat(old.contents()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.4.0", "0.5.0"})
    void aBucketWithThreeAbandonedCommandsOpensWhole(String release) {
        var bucket = new OldBucket(release);
        var hostnames = new TreeMap<>(Map.of("reborn.example", "reborn.example", "site0.example", "site0.example"));
        Stream.of("shop", "*.shop", "moved", "moving").forEach(name -> hostnames.put(name + ".example", "shop"));
        IntStream.range(0, 530).forEach(n -> hostnames.put("www" + n + ".example", "site0.example"));
        if (release.equals("0.4.0")) { // It stored a removal under a wildcard just as a move to the wildcard's app.
            hostnames.put("leaving.shop.example", "shop");
        }

        assertThat(bucket.upgrade()).contains(new Upgrade.Result(8, hostnames.size(), List.of(), List.of()));

        OldBucket.Contents contents = bucket.contents();
        assertThat(contents.hostnames()).isEqualTo(hostnames);
        assertThat(contents.states())
                .isEqualTo(Map.of(
                        "shop", count(3),
                        "dormant.example", count(2),
                        "reborn.example", count(4),
                        "moved.example", count(1),
                        "moving.example", count(1),
                        "leaving.shop.example", count(1),
                        "doomed.example", EMPTY,
                        "site0.example", EMPTY));
        assertThat(contents.settings())
                .isEqualTo(Settings.DEFAULT.withBudget(3070).withLeaseMillis(20_000));
        assertThat(contents.drained()).containsExactly("b1");
    }

    @Test
    void aBucketOfTheFirstReleaseOpensWhole() {
        var bucket = new OldBucket("0.1.0");
        var hostnames = new TreeMap<String, String>();
        var states = new TreeMap<>(Map.of("shop", count(3), "dormant.example", count(2), "moved.example", count(1)));
        Stream.of("shop", "*.shop", "moved").forEach(name -> hostnames.put(name + ".example", "shop"));
        IntStream.range(0, 510).forEach(n -> hostnames.put("www" + n + ".example", "site0.example"));
        IntStream.range(0, 6).mapToObj(n -> "site" + n + ".example").forEach(site -> {
            hostnames.put(site, site);
            states.put(site, EMPTY);
        });

        assertThat(bucket.upgrade()).contains(new Upgrade.Result(9, 519, List.of(), List.of()));

        OldBucket.Contents contents = bucket.contents();
        assertThat(contents.hostnames()).isEqualTo(hostnames);
        assertThat(contents.states()).isEqualTo(states);
        assertThat(contents.settings().budget()).isEqualTo(3070);
        assertThat(contents.drained()).containsExactly("b1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.4.0", "0.5.0"})
    void boxesServeItAboveEveryOldGenerationEvenOneAheadOfTheClock(String release) {
        var bucket = new OldBucket(release);
        long ahead = 1_900_000_000_000L;
        bucket.edit("apps/2", binding -> binding.put("generation", ahead));
        bucket.upgrade();

        TestCluster fleet = bucket.fleet();
        fleet.startBoxes("b0");

        assertThat(fleet.state("any.shop.example")).isEqualTo(count(3));
        assertThat(fleet.tenuresOf("b0")).hasSize(OldBucket.SLOTS).allMatch(tenure -> tenure.generation() > ahead);
        fleet.commit("shop.example", "later");
        assertThat(bucket.upgrade()).isEmpty();
        assertThat(bucket.contents().states()).containsEntry("shop", "later");
    }

    @Test
    void pagesOfStateThatNoRowAccountsForAreKept() {
        var expected = new TreeMap<String, String>();
        for (int n = 0; n < 40; n++) {
            String name = "stray" + n;
            String state = "%04d".formatted(n).repeat(1024);
            old.edit("apps/1", commit(name, state));
            expected.put(name + ".slot-1", state);
        }

        assertThat(old.upgrade().orElseThrow().notes()).hasSize(40);

        assertThat(old.contents().states()).containsAllEntriesOf(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.4.0", "0.5.0"})
    void aDryRunForetellsTheResultAndWritesNothing(String release) {
        var bucket = new OldBucket(release);

        Optional<Upgrade.Result> foretold = bucket.world.await(Upgrade.dryRun(bucket.whole, Progress.NONE));

        assertThat(bucket.world.takeCalls()).extracting(TestWorld.Call::kind).containsOnly("get", "list");
        assertThat(foretold).isPresent().isEqualTo(bucket.upgrade());
    }

    /** What becomes of the call at which the command dies. */
    enum LastCall {
        NEVER_ARRIVES,
        LANDS_UNANSWERED,
        LANDS_AFTER_THE_REPEAT
    }

    @ParameterizedTest
    @EnumSource
    void interruptedAtAnyCallItDestroysNothingAndARepeatGivesTheSame(LastCall last) {
        turnRideOutOn();
        for (OldBucket bucket : List.of(new OldBucket("0.1.0"), new OldBucket("0.4.0"), old)) {
            TestWorld world = bucket.world;
            Runnable reset = world.backUp();
            List<String> keys = world.keys("");
            List<JsonNode> states = bucket.oldBindings("states");
            Optional<Upgrade.Result> result = bucket.upgrade();
            OldBucket.Contents expected = bucket.contents();
            int call = 0;
            for (reset.run(); ; reset.run()) {
                var path = new DyingPath(world.machine("dying"), ++call);
                var run = Upgrade.run(path.context(), false, Progress.NONE);
                world.runUntil(() -> run.isDone() || path.lastCall != null);
                if (path.lastCall == null) {
                    assertThat(run).isCompletedWithValue(result);
                    break;
                } else if (last == LastCall.LANDS_UNANSWERED) {
                    path.lastCall.run();
                }
                world.runFor(Duration.ofSeconds(1));
                assertThat(world.keys("")).as("call %d", call).containsAll(keys);
                if (bucket.isCommitted()) {
                    assertThat(bucket.contents()).as("call %d", call).isEqualTo(expected);
                } else {
                    assertThat(bucket.oldBindings("states")).as("call %d", call).isEqualTo(states);
                }

                Optional<Upgrade.Result> left = bucket.isCommitted() ? Optional.empty() : result;
                assertThat(bucket.upgrade()).as("call %d", call).isEqualTo(left);
                if (last == LastCall.LANDS_AFTER_THE_REPEAT) {
                    path.lastCall.run();
                    world.runFor(Duration.ofSeconds(1));
                }

                assertThat(bucket.contents()).as("call %d", call).isEqualTo(expected);
                assertThat(world.body(Cluster.COPY_KEY)).isEqualTo(world.body(Cluster.KEY));
            }
            assertThat(call).isGreaterThan(50);
        }
    }

    @Test
    void ofTwoUpgradesSideBySideTheFirstCommitStands() {
        Runnable reset = old.world.backUp();
        old.upgrade();
        OldBucket.Contents expected = old.contents();
        for (int lead = 0; lead < 30_000; lead += 10 + lead / 4) {
            reset.run();
            var first = Upgrade.run(old.world.context("first"), false, Progress.NONE);
            old.world.runFor(Duration.ofMillis(lead));
            var second = Upgrade.run(old.world.context("second"), false, Progress.NONE);
            old.world.runUntil(old::isCommitted);
            byte[] committed = old.world.body(Cluster.KEY);

            old.world.await(first);
            old.world.await(second);

            assertThat(old.world.body(Cluster.KEY)).isEqualTo(committed).isEqualTo(old.world.body(Cluster.COPY_KEY));
            assertThat(old.contents()).as("%d ms apart", lead).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"cluster", "roster", "beats/b0", "catalog/head", "apps/0", "apps/1", "apps/2", "apps/3"})
    void aWriteThatWasPreparedBeforeTheFenceIsRefused(String key) {
        Write late = old.prepare(key, tree -> tree.put("write", "late"));
        var run = Upgrade.run(old.whole, false, Progress.NONE);
        old.world.runFor(Duration.ofSeconds(10));

        assertThat(old.isCommitted()).isFalse();
        assertThat(old.lands(late)).isFalse();
        old.world.await(run);
        assertThat(old.lands(late)).isFalse();
    }

    @Test
    void aCommitThatLandsJustBeforeTheFenceIsInTheResult() {
        old.world.await(overtakenBy(old.prepare("apps/0", commit("shop", "last"))));

        assertThat(old.contents().states()).containsEntry("shop", "last");
    }

    @Test
    void aHostnameThatLandsJustBeforeTheFenceIsInTheResult() {
        old.world.await(overtakenBy(old.prepare(
                "catalog/head",
                head -> head.put("version", 18).withArrayProperty("log").add("last.example shop 0 0 L 18"))));

        assertThat(old.contents().hostnames()).containsEntry("last.example", "shop");
    }

    @Test
    void nothingIsCommittedOrServedUntilTheLeaseOfTheLastBeatHasEnded() {
        TestCluster fleet = old.fleet();
        fleet.launchBox("test", "early");

        var run = overtakenBy(old.prepare("beats/b0", beat -> beat.put("sequence", 17)));
        old.world.runFor(
                Duration.ofMillis(old.tree("beats/b0").required("leaseMillis").asLong() + 1000));

        assertThat(old.isCommitted()).isFalse();
        assertThat(fleet.tenuresOf("early")).isEmpty();
        old.world.await(run);
        assertThat(fleet.state("shop.example")).isEqualTo(count(3));
    }

    @Test
    void aBoxThatMayBeRidingStopsItBeforeAnyFenceUnlessTheOperatorVouches() {
        turnRideOutOn();
        old.edit("beats/b0", riding(true));
        Write commit = old.prepare("apps/0", commit("shop", "still serving"));

        assertThatThrownBy(old::upgrade).hasMessageContainingAll("b0", "--none-cut-off");

        assertThat(old.tree(Cluster.KEY).path("format").asInt()).isEqualTo(2);
        assertThat(old.lands(commit)).isTrue();
        old.world.await(Upgrade.run(old.whole, true, Progress.NONE));
        assertThat(old.contents().settings().rideOut()).isTrue();
    }

    @Test
    void itGoesOnOnceTheBoxHasHeardThatRideOutIsOff() {
        turnRideOutOn();
        old.edit("beats/b0", riding(true));
        var run = Upgrade.run(old.whole, false, Progress.NONE);
        old.world.runFor(Duration.ofSeconds(10));
        assertThat(old.world
                        .await(OldRoster.read(old.whole))
                        .roster()
                        .settings()
                        .rideOut())
                .isFalse();

        old.edit("beats/b0", riding(false));

        assertThat(old.world.await(run)).isPresent();
        assertThat(old.contents().settings().rideOut()).isTrue();
    }

    @Test
    void aBoxThatGetsLeaveToRideJustBeforeItsFenceStopsItToo() {
        var run = overtakenBy(old.prepare("beats/b0", riding(true)));

        assertThatThrownBy(() -> old.world.await(run)).hasMessageContainingAll("b0", "--none-cut-off");
        assertThatThrownBy(old::upgrade).hasMessageContainingAll("b0", "--none-cut-off", "halted");
        assertThat(old.isCommitted()).isFalse();
    }

    @Test
    void soDoesOneThatTheRosterGivesUpAsARiderJustBeforeItsOwnFence() {
        var run = overtakenBy(old.prepare(
                "roster",
                head -> head.findParents("cause").forEach(left -> ((ObjectNode) left).put("mayRideOn", true))));

        assertThatThrownBy(() -> old.world.await(run)).hasMessageContainingAll("b1", "--none-cut-off");
        assertThatThrownBy(old::upgrade).hasMessageContainingAll("b1", "--none-cut-off");
    }

    @Test
    void aBackupOfARecoveredBucketHasTheIdsThatTheUpgradeGives() {
        old.edit("roster", head -> head.put("floor", 1_799_404_900L).put("collected", 0));
        old.backUp();
        assertThat(old.world.takeCalls()).extracting(TestWorld.Call::kind).containsOnly("get", "list");
        old.upgrade();
        OldBucket.Contents upgraded = old.contents();

        old.restore();

        assertThat(old.contents()).isEqualTo(upgraded);
    }

    @Test
    void theAppsOfAMissingOrCorruptBindingAreLostAndNotEmpty() {
        old.world.erase("apps/1");
        old.world.store("apps/3", Arrays.copyOf(old.world.body("apps/3"), 100));
        List<String> lost = List.of("dormant.example", "leaving.shop.example", "moving.example", "reborn.example");

        assertThat(old.upgrade().orElseThrow().lostApps()).isEqualTo(lost);

        Map<String, String> states = old.contents().states();
        assertThat(lost).map(states::get).containsOnly(LOST);
        assertThat(states).containsEntry("shop", count(3));
        assertThat(old.world.await(
                        Session.once(old.command(), LostApps::refused).thenApply(LostApps::lostAmong)))
                .map(AppRow::name)
                .isEqualTo(lost);
    }

    @Test
    void soAreThoseOfOneThatTheOldRecoverHasReplaced() {
        old.backUp();
        old.edit("apps/1", binding -> {
            binding.put("cause", "replaced by recover").remove("owner");
            binding.putObject("states");
        });

        assertThat(old.upgrade().orElseThrow().lostApps()).contains("dormant.example");

        assertThat(old.contents().states()).containsEntry("dormant.example", LOST);
        old.restore();
        assertThat(old.contents().states()).containsEntry("dormant.example", count(2));
    }

    @Test
    void butNotOnceABoxHasClaimedThatWhichKeepsItsCause() {
        old.edit("apps/0", binding -> binding.put("cause", "replaced by recover"));
        old.edit("apps/1", binding -> {
            binding.put("cause", "replaced by recover")
                    .set("owner", old.tree("apps/0").get("owner"));
            binding.putObject("states");
        });

        assertThat(old.upgrade().orElseThrow().lostApps()).isEmpty();

        assertThat(old.contents().states()).containsEntry("shop", count(3));
        assertThat(old.tree("apps/0").get("states")).isEmpty();
    }

    @Test
    void theNewRosterIsAboveTheFenceThoughTheStoresClockIsBehind() {
        long ahead = 1_900_000_000_000L;
        old.edit("roster", roster -> roster.put("revision", ahead));

        old.upgrade();

        assertThat(old.fleet().status().roster().floor())
                .isGreaterThanOrEqualTo(old.tree("roster").path("revision").asLong());
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 600})
    void stateIsLeftNeitherInTheOldObjectsNorInAnInterruptedAttempt(int size) {
        byte[] state = "secret".repeat(size).getBytes(UTF_8);
        old.edit(
                "apps/0",
                binding -> List.of("shop", "stray-1", "stray-2")
                        .forEach(app -> binding.withObjectProperty("states").put(app, state)));
        TestWorld.Machine interrupted = old.world.machine("interrupted");
        var _ = Upgrade.run(interrupted.context(), false, Progress.NONE);
        old.world.runFor(Duration.ofSeconds(10));
        interrupted.kill();
        old.upgrade();
        String live = old.tree(Cluster.KEY).path("root").asText();
        String stored = Base64.getEncoder().encodeToString(state);

        assertThat(old.world.keys(""))
                .filteredOn(key -> new String(old.world.body(key), UTF_8).contains(stored))
                .isNotEmpty()
                .allMatch(key -> key.startsWith(live));
        assertThat(old.oldBindings("owner"))
                .allMatch(owner -> owner.path("box").asText().equals("cluster-upgrade"));
    }

    @Test
    void aSecondConversionFindsTheStateLostAndLeavesTheFirstFleetsAlone() {
        byte[] unconverted = old.world.body(Cluster.KEY);
        old.upgrade();
        TestCluster fleet = old.fleet();
        fleet.startBoxes("b0");
        fleet.shutDown("b0");
        OldBucket.Contents expected = old.contents();
        byte[] first = old.world.body(Cluster.KEY);
        old.world.erase(Cluster.COPY_KEY);
        old.world.store(Cluster.KEY, unconverted);
        old.edit(Cluster.KEY, cluster -> cluster.put("format", Format.OLDEST).put("upgrading", true));

        assertThat(old.upgrade().orElseThrow().lostApps()).contains("shop");

        old.world.store(Cluster.KEY, first);
        assertThat(old.contents()).isEqualTo(expected);
    }

    /** Starts an upgrade, and lands the write some seconds after the upgrade has read that object to fence it. */
    private CompletableFuture<Optional<Upgrade.Result>> overtakenBy(Write write) {
        var slow = new HeldCalls(old.world.context("slow"));
        slow.hold("put " + write.key());
        var run = Upgrade.run(slow.context(), false, Progress.NONE);
        old.world.runUntil(slow::holdsAny);
        old.world.runFor(Duration.ofSeconds(5));
        assertThat(old.lands(write)).isTrue();
        slow.release();
        return run;
    }

    private void turnRideOutOn() {
        old.edit(
                "roster",
                head -> head.findValues("settings")
                        .forEach(settings ->
                                ((ObjectNode) settings).put("witness", true).put("rideOut", true)));
    }

    private static Consumer<ObjectNode> riding(boolean ridesOut) {
        return beat -> beat.withObjectProperty("witnesses").put("ridesOut", ridesOut);
    }

    private static Consumer<ObjectNode> commit(String app, String state) {
        return binding -> binding.withObjectProperty("states").put(app, state.getBytes(UTF_8));
    }

    /** Kills its machine at the call of that number, and keeps that call. */
    private static final class DyingPath implements Bucket {
        private final TestWorld.Machine machine;
        private int left;

        @Nullable
        Runnable lastCall;

        DyingPath(TestWorld.Machine machine, int calls) {
            this.machine = machine;
            left = calls;
        }

        Context context() {
            return machine.context().on(this);
        }

        @Override
        public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
            pass(() -> machine.get(key, known, reply));
        }

        @Override
        public void put(Write write, Consumer<PutResult> reply) {
            pass(() -> machine.put(write, reply));
        }

        @Override
        public void list(String prefix, @Nullable String continuation, Consumer<ListResult> reply) {
            pass(() -> machine.list(prefix, continuation, reply));
        }

        @Override
        public void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply) {
            pass(() -> machine.delete(key, version, reply));
        }

        private void pass(Runnable send) {
            if (--left > 0) {
                send.run();
            } else if (left == 0) {
                machine.kill();
                lastCall = send;
            }
        }
    }
}
