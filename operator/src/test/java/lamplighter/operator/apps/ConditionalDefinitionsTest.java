package lamplighter.operator.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import lamplighter.operator.status.AppReport;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Sender;
import lamplighter.protocol.state.app.Versions;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Changes to a definition whose caller gives a precondition or a request id. */
class ConditionalDefinitionsTest extends DefinedFleet {
    private static final String ONCE = "order 17, 7c9e6679-7425-40de-944b-e07fc1f90ae7";

    interface Change extends Function<AppDefinitions, CompletableFuture<AppDefinitions.Defined>> {}

    ConditionalDefinitionsTest() {
        deploy("command=v1");
        deploy("command=v2");
    }

    static Stream<Named<Change>> changes() {
        return Stream.of(
                Named.of("a set of a secret", by -> by.set(SHOP, keys("secret.KEY=1"))),
                Named.of("a set of a tag", by -> by.set(SHOP, keys("image=shop"))),
                Named.of("a set that changes nothing", by -> by.set(SHOP, keys("command=v2"))),
                Named.of("a deploy", by -> by.deploy(SHOP, keys("command=v3"), LIMIT)),
                Named.of("a rollback", by -> by.rollback(SHOP, LIMIT)),
                Named.of("a rollback by number", by -> by.rollback(SHOP, 1L, LIMIT)));
    }

    @ParameterizedTest
    @MethodSource("changes")
    void aLateRepeatSucceedsAndChangesNothing(Change change) {
        String seen = tag();
        world.await(change.apply(given(seen, ONCE)));
        cluster.tagged = "later";
        deploy("command=later", "secret.KEY=later");
        Versions before = stored();

        world.await(change.apply(given(seen, ONCE)));

        assertThat(stored()).isEqualTo(before);
    }

    @ParameterizedTest
    @MethodSource("changes")
    void norDoesItReachALaterAppOfThatName(Change change) {
        world.await(change.apply(given(null, ONCE)));
        world.await(cluster.changes.deleteApp(SHOP));
        cluster.add(SHOP, SHOP);
        deploy("command=anothers");
        deploy("command=anothers too");
        Versions before = stored();

        assertThatThrownBy(() -> world.await(change.apply(given(null, ONCE))))
                .hasMessageContaining("has been deleted since");

        assertThat(stored()).isEqualTo(before);
    }

    /** Ann's command is killed after each of its steps in turn, so in some rounds Bob finishes the app that she began, with either's definition. */
    @Test
    void aRepeatedCreationSucceedsOnlyForTheOneWhoseDefinitionTheAppHas() {
        var owners = new HashSet<String>();
        for (int millis = 0; !owners.contains("ann"); millis++) {
            String name = "new-" + millis;
            BiFunction<Context, String, CompletableFuture<?>> create = (context, who) -> definitionsOf(
                            context.sentBy(Sender.SELF.with(new Conditions(List.of(), who + name))))
                    .create(name, keys("command=" + who));
            TestWorld.Machine killed = world.machine(name);
            var _ = create.apply(killed.context(), "ann");
            world.runFor(Duration.ofMillis(millis));
            killed.kill();
            world.runFor(Duration.ofMillis(200));

            var winners = new ArrayList<String>();
            for (String who : List.of("bob", "ann", "bob")) {
                CompletableFuture<?> answer = create.apply(cluster.context, who);
                world.runUntil(answer::isDone);
                if (!answer.isCompletedExceptionally()) {
                    winners.add(who);
                }
            }

            String owner = world.await(AppReport.ofApp(cluster.context, name))
                    .versions()
                    .current()
                    .command()
                    .orElseThrow();
            assertThat(winners).as(name).isEqualTo(owner.equals("ann") ? List.of("ann") : List.of("bob", "bob"));
            owners.add(owner);
        }
        assertThat(owners).contains("bob");
    }

    @ParameterizedTest
    @MethodSource("changes")
    void aStaleTagChangesNothing(Change change) {
        String seen = tag();
        set("env.A=1");
        Versions before = stored();

        assertThatThrownBy(() -> world.await(change.apply(given(seen, null))))
                .hasMessageContaining("the precondition failed");

        assertThat(stored()).isEqualTo(before);
    }

    @Test
    void ofTwoWhoSawTheSameOnlyOneSucceeds() {
        String seen = tag();
        var rivals = List.of(
                given(seen, null).set(SHOP, keys("env.A=1")), given(seen, null).deploy(SHOP, keys("env.B=1"), LIMIT));

        world.runUntil(() -> rivals.stream().allMatch(CompletableFuture::isDone));

        assertThat(rivals)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(1);
        assertThat(stored().current().variables()).hasSize(1);
    }

    @Test
    void noBoxChangesTheTag() {
        var run = set("command=v3");
        String seen = tag();

        cluster.serving(SHOP).served(run);
        world.runFor(Duration.ofSeconds(1));

        assertThat(stored().status()).isEqualTo(Versions.Status.SERVED);
        assertThat(tag()).isEqualTo(seen);
    }

    @Test
    void aDeployThatLosesItsBoxDoesNotFailItsOwnPrecondition() {
        cluster.deployTakes = Duration.ofSeconds(20);
        var deploy = given(tag(), null).deploy(SHOP, keys("command=v3"), LIMIT);
        world.runUntil(() -> cluster.deployed.size() == 3);

        cluster.powerOff(owner());

        assertThat(world.await(deploy).versions().current().command()).contains("v3");
    }

    @Test
    void aRepeatJoinsTheDeployThatIsUnderWayAndSharesItsFailure() {
        String seen = tag();
        var first = given(seen, ONCE).deploy(SHOP, keys("command=broken"), LIMIT);
        world.runUntil(() -> cluster.deployed.size() == 3);

        assertThatThrownBy(() -> world.await(given(seen, ONCE).deploy(SHOP, keys("command=broken"), LIMIT)))
                .hasMessageContainingAll("version 3", "it exited");

        assertThatThrownBy(() -> world.await(first)).hasMessageContaining("version 3");
        assertThat(cluster.deployed).hasSize(3);
    }

    @Test
    void anIdServesOneChange() {
        world.await(given(null, ONCE).set(SHOP, keys("env.A=1")));

        assertThatThrownBy(() -> world.await(given(null, ONCE).set(SHOP, keys("env.A=2"))))
                .hasMessageContaining("used for another change");
    }

    @Test
    void evenIfTheOtherDiffersOnlyInASecretsValue() {
        world.await(given(null, ONCE).set(SHOP, keys("secret.A=1")));

        assertThatThrownBy(() -> world.await(given(null, ONCE).set(SHOP, keys("secret.A=2"))))
                .hasMessageContaining("used for another change");
    }

    @Test
    void andAlsoIfItMakesAnApp() {
        var made = world.await(given(null, ONCE).create("new", keys("secret.A=1")));

        assertThatThrownBy(() -> world.await(given(null, ONCE).create("new", keys("secret.A=2"))))
                .hasMessageContaining("used for another change");
        assertThat(world.await(given(null, ONCE).create("new", keys("secret.A=1")))
                        .app())
                .isEqualTo(made.app());
    }

    @Test
    void anIdThatCanBeGuessedIsNotStoredWithASecret() {
        String seen = tag();

        assertThatThrownBy(() -> world.await(given(null, "order-17").set(SHOP, keys("secret.A=1"))))
                .hasMessageContaining("random UUID");

        assertThat(tag()).isEqualTo(seen);
        world.await(given(null, "order-17").set(SHOP, keys("env.A=1", "secret.B=")));
    }

    /** Or whoever reads the bucket could test guesses at a secret. */
    @Test
    void whatIsStoredOfACommandDependsOnItsId() {
        assertThat(new Conditions(List.of(), "one")
                        .request("secret")
                        .orElseThrow()
                        .command())
                .isNotEqualTo(new Conditions(List.of(), "other")
                        .request("secret")
                        .orElseThrow()
                        .command());
    }

    private String tag() {
        return AppDefinitions.tagOf(cluster.routed(SHOP).app().ref(), stored());
    }
}
