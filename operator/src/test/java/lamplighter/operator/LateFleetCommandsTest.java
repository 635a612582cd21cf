package lamplighter.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import lamplighter.operator.apps.AppMove;
import lamplighter.operator.apps.AppRestart;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.fleet.Confirmation;
import lamplighter.operator.fleet.Draining;
import lamplighter.operator.recovery.LostApps;
import lamplighter.operator.recovery.Recovery;
import lamplighter.operator.recovery.RideNotice;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.protocol.CutPath;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Sender;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** G490 to G492: a command on the fleet that is held up, or given up, undoes nothing that came after it. */
class LateFleetCommandsTest {
    private static final Duration LIMIT = Duration.ofMinutes(2);
    private static final Duration STALL = Duration.ofSeconds(5);
    private static final String SHOP = "shop.test";
    private static final String OVERTAKEN = "since this command was given";

    private TestCluster cluster = fleet();

    interface Command extends Function<Context, CompletableFuture<?>> {}

    record Opposites(Command first, Command second) {}

    static Stream<Named<Opposites>> opposites() {
        return Stream.of(
                named("drain", new Opposites(drain("b"), undrain("b"))),
                named("undrain", new Opposites(undrain("spare"), drain("spare"))),
                named("cluster set", new Opposites(budget(900), budget(3000))),
                named("apps move", new Opposites(move("b"), move("a"))));
    }

    static Stream<Named<Command>> calls() {
        return Stream.of(
                named("drain", drain("b")),
                named("undrain", undrain("spare")),
                named("evict", LateFleetCommandsTest::evict),
                named("cluster set", budget(900)),
                named("a ride's notice", context -> RideNotice.give(context, Duration.ofHours(1), Progress.NONE)),
                named("confirm-down", LateFleetCommandsTest::confirmDown),
                named("apps move", move("b")),
                named("apps restart", context -> AppRestart.run(context, SHOP, LIMIT)),
                named("apps confirm-lost", LateFleetCommandsTest::confirmLost));
    }

    @ParameterizedTest
    @MethodSource("calls")
    void aCallThatWasGivenUpChangesNothing(Command call) {
        loseARider("lost-1");
        assertRefused(call, given(cluster.context, () -> false), "has given it up");
    }

    @ParameterizedTest
    @MethodSource("opposites")
    void aStalledCommandLeavesWhatFollowedItsRepeat(Opposites commands) {
        Context stalled = stalled();
        run(commands.first());
        run(commands.second());
        assertRefused(commands.first(), stalled, OVERTAKEN);
    }

    @ParameterizedTest
    @MethodSource("opposites")
    void aSlowCommandReversesWhatCameJustBeforeIt(Opposites commands) {
        run(commands.first());
        Object before = state();
        cluster.world.await(commands.second().apply(stalled()));
        assertThat(state()).isNotEqualTo(before);
    }

    @Test
    void aSlowCommandGoesAheadBesideChangesToOtherThings() {
        run(budget(900));
        Context stalled = stalled();
        run(context -> ClusterSettings.set(context, settings -> settings.withRetryReads(!settings.retryReads())));
        run(undrain("spare"));

        cluster.world.await(budget(3000).apply(stalled));
        cluster.world.await(drain("b").apply(stalled));

        assertThat(roster().settings().budget()).isEqualTo(3000);
        assertThat(roster().drained()).containsExactly("b");
    }

    @Test
    void aCommandIsRefusedOnceTheRosterHasForgottenWhatFollowedIt() {
        Context stalled = stalled();
        for (int i = 0; i < 40; i++) {
            run(budget(900 + i));
        }
        cluster.world.runFor(LIMIT);
        assertRefused(budget(900), stalled, "held up for too long");
    }

    @Test
    void aWordAboutOneLifeOfABoxDoesNotConfirmALaterOneDown() {
        loseARider("lost-1");
        Context stalled = stalled();
        cluster.world.await(confirmDown(stalled()));
        assertThat(roster().unconfirmed()).isEmpty();
        loseARider("lost-2");
        assertRefused(LateFleetCommandsTest::confirmDown, stalled, "another incarnation");
    }

    @Test
    void norDoesItAfterAWaitInAQueueThatLeftNoTrace() {
        loseARider("lost-1");
        run(LateFleetCommandsTest::confirmDown);
        run(LateFleetCommandsTest::confirmDown);
        loseARider("lost-2");
        assertRefused(LateFleetCommandsTest::confirmDown, cluster.context, "another incarnation");
    }

    @Test
    void aStalledEvictionSparesALaterLifeOfTheBox() {
        Context stalled = stalled();
        cluster.shutDown("b");
        cluster.startBoxes("b");
        assertRefused(LateFleetCommandsTest::evict, stalled, OVERTAKEN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEvictionThatStallsAfterItsMarkSparesABoxThatWasUndrained(boolean givenUp) {
        int stalls = 0;
        for (int call = 1; ; call++) {
            cluster = fleet();
            var path = new CutPath(cluster.world, call, false, true);
            var waits = new AtomicBoolean(true);
            var eviction = evict(given(path.context(), waits::get));
            cluster.world.runUntil(path::isCut);
            if (isBarred("b")) {
                break;
            }
            waits.set(!givenUp);
            run(undrain("b"));
            cluster.world.runFor(givenUp ? STALL : Duration.ofSeconds(21));
            path.mend();
            cluster.world.runUntil(eviction::isDone);
            assertThat(cluster.status().roster().departures())
                    .as("call %d", call)
                    .isEmpty();
            assertThat(isBarred("b")).as("call %d", call).isFalse();
            stalls++;
        }
        assertThat(stalls).isPositive();
    }

    @Test
    void aRecoveryOvertakesTheCommandsThatWereGivenBeforeIt() {
        Context stalled = stalled();
        run(LateFleetCommandsTest::recover);
        cluster.world.runFor(LIMIT);
        assertRefused(LateFleetCommandsTest::recover, stalled, OVERTAKEN);
        assertRefused(LateFleetCommandsTest::confirmLost, stalled, OVERTAKEN);
    }

    @Test
    void aBudgetsLateCapLeavesSlotsThatWereRaisedSince() {
        cluster.world.await(cluster.changes.raiseSlotLimit(16));
        assertThat(cluster.world.await(cluster.changes.capSlotLimit(2, 4))).isEqualTo(16);
        assertThat(cluster.world.await(cluster.changes.capSlotLimit(2, 16))).isEqualTo(2);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/N13-stall-before-the-first-read.md", withExceptions = AssertionError.class)
    void evenIfTheBoxIsDrainedWithinMomentsOfTheCommand() {
        Context stalled = given(cluster.context, () -> true);
        run(undrain("spare"));
        run(drain("spare"));
        var late = undrain("spare").apply(stalled);
        cluster.world.runUntil(late::isDone);
        assertThat(roster().drained()).contains("spare");
    }

    private void assertRefused(Command command, Context late, String why) {
        Object before = state();
        assertThatThrownBy(() -> cluster.world.await(command.apply(late))).hasMessageContaining(why);
        assertThat(state()).isEqualTo(before);
    }

    private Object state() {
        Roster roster = roster();
        return List.of(
                roster.floor(),
                roster.settings(),
                roster.longestRide(),
                roster.drained(),
                roster.unconfirmed(),
                roster.members().stream().map(Member::incarnation).toList(),
                cluster.serving(SHOP).tenure(),
                List.copyOf(cluster.restarted));
    }

    private Roster roster() {
        return cluster.world.await(Session.once(cluster.context, Session::roster));
    }

    private boolean isBarred(String box) {
        var stored = cluster.world.await(Session.once(cluster.context, session -> new Beats(session).read(box)));
        return stored.orElseThrow().beat().verdict() != null;
    }

    private void run(Command command) {
        cluster.world.await(command.apply(cluster.context));
    }

    private Context stalled() {
        Context context = given(cluster.context, () -> true);
        cluster.world.runFor(STALL);
        return context;
    }

    private void loseARider(String incarnation) {
        var term = WitnessTerm.unknown(Settings.LONGEST_RIDE);
        run(context -> Session.once(
                context,
                session -> session.roster().thenCompose(_ -> {
                    var rider = new Departure(
                            99, "lost", incarnation, 1, session.rosters().storeNow(), "it fell silent", true, term);
                    return session.amendRoster(
                            _ -> Optional.of(Change.ofMembers(List.of(rider), List.of(), new TreeMap<>())));
                })));
    }

    private static Context given(Context context, BooleanSupplier waits) {
        LocalTick at = context.now();
        return context.sentBy(new Sender(waits, () -> context.now().since(at)));
    }

    private static TestCluster fleet() {
        var cluster = new TestCluster(1, 4);
        cluster.add(SHOP, null);
        cluster.startBoxes("a", "b", "spare");
        cluster.world.await(drain("spare").apply(cluster.context));
        cluster.world.await(move("a").apply(cluster.context));
        return cluster;
    }

    private static Command drain(String box) {
        return context -> Draining.drain(context, box, LIMIT, Progress.NONE);
    }

    private static Command undrain(String box) {
        return context -> Draining.undrain(context, box);
    }

    private static Command budget(int budget) {
        return context -> ClusterSettings.set(context, settings -> settings.withBudget(budget));
    }

    private static Command move(String to) {
        return context -> AppMove.run(context, SHOP, to, LIMIT, Progress.NONE);
    }

    private static CompletableFuture<?> evict(Context context) {
        return Draining.evict(context, "b", LIMIT, Progress.NONE);
    }

    private static CompletableFuture<?> confirmDown(Context context) {
        return Confirmation.confirmDown(context, List.of(new BoxIncarnation("lost", "lost-1")));
    }

    private static CompletableFuture<?> confirmLost(Context context) {
        return LostApps.confirm(context, List.of(SHOP));
    }

    private static CompletableFuture<?> recover(Context context) {
        return Recovery.run(context, RiderPolicy.NONE_CUT_OFF, Progress.NONE);
    }
}
