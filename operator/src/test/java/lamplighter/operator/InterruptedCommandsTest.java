package lamplighter.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import lamplighter.operator.apps.AppMove;
import lamplighter.operator.apps.AppRestart;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.fleet.Confirmation;
import lamplighter.operator.fleet.Draining;
import lamplighter.operator.fleet.Init;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.CatalogMaintenance;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.recovery.Recovery;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.operator.status.AppReport;
import lamplighter.protocol.CutPath;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogFollower;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.CatalogReader;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterChoices;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts each command off at each of its calls to the bucket in turn, before that call lands and after. */
class InterruptedCommandsTest {
    private static final Duration LIMIT = Duration.ofMinutes(2);
    private static final String SHOP = "shop.test";
    private static final String UNDER = "acme.w.test";

    /**
     * @param next what others go on to do once a repeat has been confirmed
     * @param more what else the command is for, besides the catalog, the states and the operator's choices
     */
    record Case(
            Function<Context, CompletableFuture<?>> command,
            @Nullable Consumer<TestCluster> next,
            Function<TestCluster, Object> more,
            Consumer<TestCluster> before) {
        Case(
                Function<Context, CompletableFuture<?>> command,
                @Nullable Consumer<TestCluster> next,
                Function<TestCluster, Object> more) {
            this(command, next, more, _ -> {});
        }

        Case(Function<Context, CompletableFuture<?>> command, @Nullable Consumer<TestCluster> next) {
            this(command, next, _ -> "");
        }
    }

    static Stream<Named<Case>> commands() {
        return Stream.of(
                named("hosts add", new Case(add(false, "new.test", null), c -> delete(c, "new.test"))),
                named("hosts add, again", new Case(add(false, "old.test", "old.test"), c -> c.remove("old.test"))),
                named("hosts add, under a wildcard", new Case(add(false, "b.w.test", "b"), c -> c.remove("b.w.test"))),
                named("hosts add, a wildcard", new Case(add(false, "*.test2.test", "b"), c -> delete(c, "b"))),
                named("hosts add --replace", new Case(add(true, SHOP, "green"), c -> c.replace(SHOP, SHOP))),
                named(
                        "hosts add --replace, to the wildcard's app",
                        new Case(add(true, UNDER, "wild"), c -> c.replace(UNDER, UNDER))),
                named(
                        "hosts add --replace, a wildcard",
                        new Case(add(true, "*.w.test", "green"), c -> c.replace("*.w.test", "wild"))),
                named(
                        "hosts import",
                        new Case(
                                add(true, SHOP, "green", "new.test", null, "b.w.test", "b", "old.test", "b"),
                                c -> c.remove(SHOP, "new.test"))),
                named("hosts remove", new Case(remove(SHOP), c -> c.add(SHOP, SHOP))),
                named("hosts remove, under a wildcard", new Case(remove(UNDER), c -> c.add(UNDER, "wild"))),
                named("hosts remove, a wildcard", new Case(remove("*.w.test"), c -> c.add("*.w.test", "wild"))),
                named("apps delete", new Case(deleteApp(SHOP), c -> newCustomer(c, SHOP))),
                named("apps delete, under a wildcard", new Case(deleteApp(UNDER), c -> newCustomer(c, UNDER))),
                named("apps delete, and a customer who comes and goes", new Case(deleteApp(SHOP), c -> {
                    newCustomer(c, SHOP);
                    c.remove(SHOP);
                })),
                named(
                        "apps delete, without a hostname",
                        new Case(deleteApp("old.test"), c -> newCustomer(c, "old.test"))),
                named("cluster set slots", new Case(context -> new HostChanges(context).raiseSlotLimit(16), null)),
                named(
                        "cluster set",
                        new Case(budget(900), c -> c.world.await(budget(3000).apply(c.context)))),
                named(
                        "drain",
                        new Case(
                                context -> Draining.drain(context, "a", LIMIT, Progress.NONE),
                                c -> c.world.await(Draining.undrain(c.context, "a")))),
                named(
                        "undrain",
                        new Case(
                                context -> Draining.undrain(context, "spare"),
                                c -> c.world.await(Draining.drain(c.context, "spare", LIMIT, Progress.NONE)))),
                named("evict", new Case(context -> Draining.evict(context, "a", LIMIT, Progress.NONE), null)),
                named(
                        "apps restart",
                        new Case(
                                context -> AppRestart.run(context, SHOP, LIMIT),
                                null,
                                c -> c.restarted.contains(SHOP))),
                named(
                        "apps move",
                        new Case(
                                context -> AppMove.run(context, SHOP, "b", LIMIT, Progress.NONE),
                                c -> {
                                    c.commit(SHOP, "after its move");
                                    c.world.await(AppMove.run(c.context, SHOP, "a", LIMIT, Progress.NONE));
                                    c.commit(SHOP, "back again");
                                },
                                c -> c.tenuresOf("b").contains(c.serving(SHOP).tenure()))),
                named(
                        "confirm-down",
                        new Case(
                                context -> Confirmation.confirmDown(
                                        context, List.of(new BoxIncarnation("lost", "lost-1"))),
                                null,
                                c -> c.status().roster().unconfirmed(),
                                InterruptedCommandsTest::loseARider)),
                named(
                        "recover",
                        new Case(context -> Recovery.run(context, RiderPolicy.NONE_CUT_OFF, Progress.NONE), null)));
    }

    static Stream<Named<Case>> reversible() {
        return commands().filter(named -> named.getPayload().next() != null);
    }

    @ParameterizedTest
    @MethodSource("commands")
    void aCommandThatIsKilledAndRepeatedHasTheSameResult(Case tried) {
        TestCluster undisturbed = fleet();
        tried.before().accept(undisturbed);
        undisturbed.world.await(tried.command().apply(undisturbed.context));
        Object expected = List.of(result(undisturbed), tried.more().apply(undisturbed));

        atEachCall(tried, false, (cluster, path, _, where) -> {
            path.kill();
            // Every other time, an edge gets there first.
            cluster.world.runFor(Duration.ofSeconds(where.call() % 2 == 0 ? 0 : 12));
            cluster.world.await(tried.command().apply(cluster.context));
            assertThat(List.of(result(cluster), tried.more().apply(cluster)))
                    .as("%s", where)
                    .isEqualTo(expected);
        });
    }

    @ParameterizedTest
    @MethodSource("reversible")
    void aCommandThatStallsUndoesNothingThatFollowedItsRepeat(Case tried) {
        atEachCall(tried, true, (cluster, path, stalled, where) -> {
            cluster.world.await(tried.command().apply(cluster.context));
            tried.next().accept(cluster);
            // Enough that the head no longer names the stalled command's write.
            for (int i = 0; i < (where.call() % 2 == 0 ? 40 : 0); i++) {
                cluster.add("filler-" + i + ".example", "green");
            }
            Object expected = result(cluster);
            path.mend();
            cluster.world.runUntil(stalled::isDone);
            if (stalled.isCompletedExceptionally()) {
                assertThat(stalled.exceptionNow()).isInstanceOf(OperatorException.class);
            }
            assertThat(result(cluster)).as("%s", where).isEqualTo(expected);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anInitThatIsKilledAndRepeatedMakesOneWholeCluster(boolean lands) {
        for (int call = 0; ; call++) {
            var world = new TestWorld(1);
            var path = new CutPath(world, call, lands, false);
            var first = Init.run(path.context(), 4);
            world.runUntil(() -> path.isCut() || first.isDone());
            if (!path.isCut()) {
                assertThat(call).isPositive();
                return;
            }
            path.kill();
            world.runFor(Duration.ofMillis(100));

            String id = world.await(Init.run(world.context("again"), 4)).cluster();

            assertThat(stored(world).id()).isEqualTo(id);
            assertThat(world.await(ClusterSettings.show(world.context("show")))
                            .catalog()
                            .slotLimit())
                    .isEqualTo(4);
            assertThat(world.keys(""))
                    .as("call %d", call)
                    .containsExactlyElementsOf(new TestCluster(1, 4).world.keys(""));
        }
    }

    private record Where(int call, boolean lands) {}

    private interface Sequel {
        void run(TestCluster cluster, CutPath path, CompletableFuture<?> command, Where where);
    }

    private static void atEachCall(Case tried, boolean fromFirstPut, Sequel sequel) {
        for (int call = 0; ; call++) {
            for (boolean lands : List.of(false, true)) {
                TestCluster cluster = fleet();
                tried.before().accept(cluster);
                var path = new CutPath(cluster.world, call, lands, fromFirstPut);
                CompletableFuture<?> command = tried.command().apply(path.context());
                cluster.world.runUntil(() -> path.isCut() || command.isDone());
                if (!path.isCut()) {
                    assertThat(call).isPositive();
                    return;
                }
                cluster.world.runFor(Duration.ofMillis(100));
                sequel.run(cluster, path, command, new Where(call, lands));
            }
        }
    }

    private static TestCluster fleet() {
        var cluster = new TestCluster(1, 4);
        List.of(SHOP, UNDER, "old.test", "x.test2.test").forEach(hostname -> cluster.add(hostname, null));
        cluster.add("green.test", "green");
        cluster.add("gone.test", "green");
        cluster.add("*.w.test", "wild");
        cluster.startBoxes("a", "b", "spare");
        cluster.world.await(Draining.drain(cluster.context, "spare", LIMIT, Progress.NONE));
        cluster.world.await(AppMove.run(cluster.context, SHOP, "a", LIMIT, Progress.NONE));
        List.of(SHOP, UNDER, "old.test", "green.test").forEach(hostname -> cluster.commit(hostname, "of " + hostname));
        cluster.remove("old.test", "gone.test", "x.test2.test");
        Context edge = cluster.world.context("edge");
        var follower = new CatalogFollower(edge, () -> {});
        follower.start();
        new CatalogMaintenance(edge, follower, new HostChanges(edge)).start();
        return cluster;
    }

    /** What users can tell of the cluster, and what a recovery would fall back on. */
    private static Map<String, Object> result(TestCluster cluster) {
        cluster.world.runFor(Duration.ofSeconds(3));
        var result = new TreeMap<String, Object>();
        Catalog catalog = cluster.world.await(new CatalogReader(cluster.context).read(List.of(Range.NAMES)));
        HostRow.among(catalog.rows().toList())
                .forEach(row -> result.put(row.name() + " in " + row.app(), row.status()));
        Roster roster = cluster.status().roster();
        var copies = new HashMap<AppId, Integer>();
        for (int slot = 0; slot < roster.slots(); slot++) {
            Binding.decode(slot, cluster.world.body(Binding.key(slot)))
                    .orElseThrow()
                    .state()
                    .recent()
                    .keySet()
                    .forEach(app -> copies.merge(app, 1, Integer::sum));
        }
        catalog.rows().forEach(row -> {
            if (row instanceof AppRow app && !app.isGone()) {
                byte[] state = cluster.world
                        .await(AppReport.ofApp(cluster.context, app.name()))
                        .state()
                        .bytes();
                result.put(
                        "app " + app.name(),
                        app.status() + " " + Arrays.toString(state) + " " + copies.remove(app.id()));
            }
        });
        assertThat(copies).as("state without an app").isEmpty();
        RosterChoices spare = Json.decode(cluster.world.body(RosterChoices.KEY), RosterChoices.class)
                .orElseThrow();
        result.put("choices", List.of(roster.settings(), roster.drained(), spare.settings(), spare.drained()));
        result.put("totals", List.of(cluster.head().slotLimit(), cluster.head().hostnames()));
        assertThat(Json.decode(cluster.world.body(CatalogHead.COPY_KEY), CatalogHead.class))
                .contains(cluster.head());
        assertThat(cluster.rows()).hasSize((int) cluster.head().hostnames());
        return result;
    }

    private static Cluster stored(TestWorld world) {
        return Json.decode(world.body(Cluster.KEY), Cluster.class).orElseThrow();
    }

    private static void loseARider(TestCluster cluster) {
        var rider = new Departure(
                99,
                "lost",
                "lost-1",
                1,
                new StoreTime(0),
                "it fell silent",
                true,
                WitnessTerm.unknown(Settings.LONGEST_RIDE));
        cluster.world.await(Session.once(
                cluster.context,
                session -> session.roster()
                        .thenCompose(_ -> session.amendRoster(
                                _ -> Optional.of(Change.ofMembers(List.of(rider), List.of(), new TreeMap<>()))))));
        assertThat(cluster.status().roster().unconfirmed()).hasSize(1);
    }

    private static void newCustomer(TestCluster cluster, String hostname) {
        cluster.add(hostname, null);
        cluster.world.runFor(Duration.ofSeconds(3));
        cluster.commit(hostname, "new");
    }

    private static void delete(TestCluster cluster, String app) {
        cluster.world.await(cluster.changes.deleteApp(app));
    }

    private static Function<Context, CompletableFuture<?>> add(boolean replace, @Nullable String... namesAndApps) {
        var assignments = new ArrayList<Assignment>();
        for (int i = 0; i < namesAndApps.length; i += 2) {
            assignments.add(new Assignment(namesAndApps[i], namesAndApps[i + 1]));
        }
        return context -> new HostChanges(context).add(assignments, replace, Progress.NONE);
    }

    private static Function<Context, CompletableFuture<?>> remove(String hostname) {
        return context -> new HostChanges(context).remove(List.of(hostname), Progress.NONE);
    }

    private static Function<Context, CompletableFuture<?>> deleteApp(String app) {
        return context -> new HostChanges(context).deleteApp(app);
    }

    private static Function<Context, CompletableFuture<?>> budget(int budget) {
        return context -> ClusterSettings.set(context, settings -> settings.withBudget(budget));
    }
}
