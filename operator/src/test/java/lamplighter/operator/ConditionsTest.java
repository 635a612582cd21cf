package lamplighter.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import lamplighter.operator.apps.AppConditions;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.apps.AppMove;
import lamplighter.operator.apps.AppRestart;
import lamplighter.operator.apps.Sealer;
import lamplighter.operator.backup.ArchiveInMemory;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.backup.Restore;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.fleet.Draining;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.operator.status.AppReport;
import lamplighter.protocol.CutPath;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Sender;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.state.catalog.RequestRow;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterHead;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A command with a precondition or a request id does what was meant, though it waited in a queue and left no trace of that. */
class ConditionsTest {
    private static final Duration LIMIT = Duration.ofMinutes(2);
    private static final String SHOP = "shop.test";

    /** Small pages, so that requests' rows pass through them. */
    private TestCluster cluster = fleet(new TestCluster(1, 4, 16));

    interface Command extends Function<Context, CompletableFuture<?>> {}

    /**
     * @param tag of its target, or null if that is yet to exist
     * @param later what others do once it has been made, and what it must then leave alone
     */
    record Case(Command command, Function<ConditionsTest, @Nullable String> tag, Consumer<ConditionsTest> later) {}

    static Stream<Named<Case>> cases() {
        return Stream.of(
                named(
                        "hosts remove",
                        new Case(remove(SHOP), test -> test.hostnameTag(SHOP), test -> test.cluster.add(SHOP, "bob"))),
                named(
                        "hosts remove, and the same app has it again",
                        new Case(
                                remove(SHOP), test -> test.hostnameTag(SHOP), test -> test.cluster.add(SHOP, "alice"))),
                named(
                        "hosts add --replace",
                        new Case(
                                add(SHOP, "carol"),
                                test -> test.hostnameTag(SHOP),
                                test -> test.cluster.replace(SHOP, "bob"))),
                named(
                        "hosts add",
                        new Case(add("new.test", "alice"), _ -> null, test -> test.cluster.remove("new.test"))),
                named(
                        "apps delete",
                        new Case(delete("alice"), ConditionsTest::appTag, test -> test.cluster.add(SHOP, "alice"))),
                named(
                        "apps restart",
                        new Case(
                                context -> AppRestart.run(context, "alice", LIMIT),
                                ConditionsTest::appTag,
                                ConditionsTest::replaceAlice)),
                named("apps move", new Case(move("b"), ConditionsTest::appTag, test -> {
                    test.replaceAlice();
                    test.run(move("a"));
                })),
                named("drain", new Case(drain("b"), ConditionsTest::fleetTag, test -> test.run(undrain("b")))),
                named(
                        "undrain",
                        new Case(undrain("spare"), ConditionsTest::fleetTag, test -> test.run(drain("spare")))),
                named(
                        "evict",
                        new Case(
                                context -> Draining.evict(context, "b", LIMIT, Progress.NONE),
                                ConditionsTest::fleetTag,
                                test -> {
                                    test.run(undrain("b"));
                                    test.cluster.settle();
                                })),
                named("cluster set", new Case(budget(900), ConditionsTest::fleetTag, test -> test.run(budget(3000)))));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void aRepeatWithTheSameIdChangesNothing(Case given) {
        var conditions =
                new Conditions(Stream.ofNullable(given.tag().apply(this)).toList(), "order-17");
        Object first = state();
        run(given.command(), conditions);
        assertThat(state()).isNotEqualTo(first);
        given.later().accept(this);
        cluster.add(TestCluster.numbered("other", 40));
        cluster.settle();
        Object before = state();

        var repeat = given.command().apply(under(conditions));
        cluster.world.runUntil(repeat::isDone);

        assertThat(state()).isEqualTo(before);
        if (repeat.isCompletedExceptionally()) {
            assertThat(repeat.exceptionNow()).hasMessageContaining("somebody has undrained meanwhile");
        }
    }

    static Stream<Named<Case>> casesWithATarget() {
        return cases().filter(given -> !given.getName().equals("hosts add"));
    }

    @ParameterizedTest
    @MethodSource("casesWithATarget")
    void aCommandWhoseTargetHasChangedSinceItWasReadIsRefused(Case given) {
        Conditions conditions = ifMatch(given.tag().apply(this));
        run(given.command(), conditions);
        given.later().accept(this);

        assertRefused(given.command(), conditions, "the precondition failed");
    }

    @ParameterizedTest
    @MethodSource("casesWithATarget")
    void aCommandWhoseOwnWriteIsRefusedAsARepeatSucceeds(Case given) {
        var balancer = new HeldCalls(cluster.world.context("balancer")) {
            @Override
            public void put(Write write, Consumer<PutResult> reply) {
                super.put(write, _ -> super.put(write, reply));
            }
        };
        Object before = state();

        cluster.world.await(given.command()
                .apply(balancer.context()
                        .sentBy(Sender.SELF.with(ifMatch(given.tag().apply(this))))));

        assertThat(state()).isNotEqualTo(before);
    }

    @Test
    void thePreconditionIsCheckedAgainWhenAnotherWriteComesFirst() {
        var path = new HeldCalls(cluster.world.context("slow"));
        path.hold("put " + RosterHead.KEY);
        var late = budget(900).apply(path.context().sentBy(Sender.SELF.with(ifMatch(fleetTag()))));
        cluster.world.runUntil(path::holdsAny);
        run(budget(2000));
        path.release();

        assertThatThrownBy(() -> cluster.world.await(late)).hasMessageContaining("the precondition failed");
        assertThat(roster().settings().budget()).isEqualTo(2000);
    }

    @Test
    void aRequestIsStoredByTheWriteThatMakesIt() {
        for (int call = 1; ; call++) {
            cluster = fleet(new TestCluster(1, 4));
            var path = new CutPath(cluster.world, call, false, true);
            var first = remove(SHOP).apply(path.context().sentBy(Sender.SELF.with(id("order-17"))));
            cluster.world.runUntil(() -> path.isCut() || first.isDone());
            if (first.isDone()) {
                assertThat(call).isGreaterThan(3);
                return;
            }
            assertThat(run(remove(SHOP), id("order-17"))).as("call %d", call).isEqualTo(1);
            cluster.add(SHOP, "bob");
            path.mend();

            assertThat((Object) cluster.world.await(first)).as("call %d", call).isEqualTo(1);
            assertThat(cluster.routed(SHOP).app().name()).isEqualTo("bob");
        }
    }

    @Test
    void aRepeatOfARemovalThatFoundNothingSparesALaterCustomer() {
        assertRefused(remove("new.test"), id("order-17"), "there is no hostname");
        cluster.add("new.test", "bob");
        assertRefused(remove("new.test"), id("order-17"), "there was nothing to remove");
    }

    @Test
    void aRepeatedEvictionSparesALaterIncarnation() {
        Command evict = context -> Draining.evict(context, "b", LIMIT, Progress.NONE);
        run(evict, id("order-17"));
        cluster.world.runFor(LIMIT);
        assertThat(roster().named("b")).as("the box has joined again").isNotNull();
        Object before = state();

        run(evict, id("order-17"));

        assertThat(state()).isEqualTo(before);
    }

    @Test
    void anIdIsForOneChange() {
        run(add("new.test", "alice"), id("order-17"));
        assertRefused(add("other.test", "alice"), id("order-17"), "used for another change");
        run(drain("b"), id("order-18"));
        assertRefused(undrain("b"), id("order-18"), "used for another change");
    }

    @Test
    void aRefusedChangeMayBeGivenAgainUnderItsId() {
        assertRefused(remove(SHOP), new Conditions(List.of("0.1"), "order-17"), "the precondition failed");
        assertThat(run(remove(SHOP), id("order-17"))).isEqualTo(1);
    }

    @Test
    void aRepeatedCreateGetsItsAppAndNeverMakesAnother() {
        Function<Context, CompletableFuture<AppDefinitions.Defined>> create = context ->
                new AppDefinitions(context, new HostChanges(context), Sealer.NONE).create("blog", Map.of("env.A", "1"));
        var twins = List.of(create.apply(under(id("order-17"))), create.apply(under(id("order-17"))));
        AppDefinitions.Defined made = cluster.world.await(twins.getFirst());

        assertThat(cluster.world.await(twins.getLast()).app()).isEqualTo(made.app());
        assertThat(cluster.world.await(create.apply(under(id("order-17"))))).isEqualTo(made);
        assertRefused(create::apply, id("order-18"), "there is an app blog already");
        run(delete("blog"));
        assertRefused(create::apply, id("order-17"), "has been deleted since");
        assertThat(cluster.catalog().app("blog")).isNull();
    }

    @Test
    void aSignUpWhoseImageIsMissingLeavesNeitherItsAppNorItsId() {
        Function<String, Command> create =
                image -> context -> new AppDefinitions(context, new HostChanges(context), Sealer.NONE)
                        .create("blog", Map.of("image", image));
        assertThatThrownBy(() -> run(create.apply("unknown"), id("order-17"))).hasMessageContaining("no such tag");
        assertThat(cluster.catalog().app("blog")).isNull();

        run(create.apply("registry.test/blog:1"), id("order-17"));
        assertThat(cluster.catalog().app("blog")).isNotNull();
    }

    @Test
    void anAppsTagEndsWithItsVersionAndItsIdAloneDoesNot() {
        String tag = appTag();
        cluster.world.await(
                new AppDefinitions(cluster.context, cluster.changes, Sealer.NONE).set("alice", Map.of("env.A", "1")));

        assertRefused(delete("alice"), ifMatch(tag), "the precondition failed");
        assertRefused(
                context -> AppConditions.confirmLost(context, List.of("alice")),
                ifMatch(tag),
                "the precondition failed");
        assertThat(run(delete("alice"), ifMatch(cluster.routed(SHOP).app().id().text())))
                .isEqualTo(1);
    }

    @Test
    void aRequestOutlastsARecoveryAndStaysOutOfBackups() {
        run(remove(SHOP), id("order-17"));
        cluster.add(SHOP, "bob");
        var archive = new ArchiveInMemory(new TreeMap<>());
        cluster.world.await(Backup.run(cluster.context, archive, Progress.NONE));
        cluster.recover();

        run(remove(SHOP), id("order-17"));
        assertThat(cluster.routed(SHOP).app().name()).isEqualTo("bob");

        cluster.world.await(Restore.run(cluster.context, archive, RiderPolicy.USUAL, Progress.NONE));
        assertThat(cluster.catalog().rows()).noneMatch(RequestRow.class::isInstance);
    }

    @Test
    void format3RefusesWhatItCannotStore() {
        cluster = fleet(TestCluster.ofFormat3(1, 4));

        assertRefused(remove(SHOP), id("order-17"), "needs format 4");
        assertRefused(drain("b"), ifMatch(Conditions.ANY), "needs format 4");
        assertThat(roster().choices()).isNull();
        assertThat(run(remove(SHOP), ifMatch(hostnameTag(SHOP)))).isEqualTo(1);
    }

    private static TestCluster fleet(TestCluster cluster) {
        cluster.add(SHOP, "alice");
        cluster.add("bob.test", "bob");
        cluster.startBoxes("a");
        cluster.world.await(ClusterSettings.set(cluster.context, settings -> settings.withRebalance(false)));
        cluster.startBoxes("b", "spare");
        cluster.world.await(drain("spare").apply(cluster.context));
        return cluster;
    }

    private void assertRefused(Command command, Conditions conditions, String why) {
        Object before = state();
        assertThatThrownBy(() -> run(command, conditions)).hasMessageContaining(why);
        assertThat(state()).isEqualTo(before);
    }

    private Object state() {
        Roster roster = roster();
        return List.of(
                roster.settings(),
                roster.drained(),
                roster.members().stream().map(Member::incarnation).toList(),
                cluster.rows(),
                cluster.rows().stream().anyMatch(row -> row.name().equals(SHOP))
                        ? cluster.serving(SHOP).tenure()
                        : "",
                List.copyOf(cluster.restarted));
    }

    private void replaceAlice() {
        run(delete("alice"));
        cluster.add(SHOP, "alice");
        cluster.settle();
    }

    private String hostnameTag(String hostname) {
        AppReport report = cluster.explain(hostname);
        return report.hosts().getFirst().tag(report.app());
    }

    private String appTag() {
        return AppDefinitions.tagOf(alice().app().ref(), alice().versions());
    }

    private AppReport alice() {
        return cluster.world.await(AppReport.ofApp(cluster.context, "alice"));
    }

    private String fleetTag() {
        return roster().choicesTag();
    }

    private Roster roster() {
        return cluster.world.await(Session.once(cluster.context, Session::roster));
    }

    private void run(Command command) {
        run(command, Conditions.NONE);
    }

    private Object run(Command command, Conditions conditions) {
        return cluster.world.await(command.apply(under(conditions)));
    }

    private Context under(Conditions conditions) {
        return cluster.context.sentBy(Sender.SELF.with(conditions));
    }

    private static Conditions id(String id) {
        return new Conditions(List.of(), id);
    }

    private static Conditions ifMatch(String tag) {
        return new Conditions(List.of(tag), null);
    }

    private static Command add(String hostname, String app) {
        return context -> new HostChanges(context).add(List.of(new Assignment(hostname, app)), true, Progress.NONE);
    }

    private static Command remove(String hostname) {
        return context -> new HostChanges(context).remove(List.of(hostname), Progress.NONE);
    }

    private static Command delete(String app) {
        return context -> AppConditions.delete(context, new HostChanges(context), app);
    }

    private static Command move(String to) {
        return context -> AppMove.run(context, "alice", to, LIMIT, Progress.NONE);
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
}
