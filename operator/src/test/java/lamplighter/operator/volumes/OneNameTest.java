package lamplighter.operator.volumes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import lamplighter.operator.OperatorException;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.status.AppReport;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.catalog.AppRow;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One customer's restores, another's sign-ups, snapshots and deletions run beside each other on one name, and some lose power. */
class OneNameTest extends WithVolumes {
    private static final Map<String, String> OF_BOB = Map.of("image", "bob:1", "secret.B", "pw", "volume", "/data");

    private final AppId alice = cluster.routed(SHOP).app().id();
    private final Definition ofAlice = versions(SHOP).current();

    private final List<Function<Context, CompletableFuture<?>>> commands = List.of(
            context -> restoringApp(context, SHOP, SHOP),
            context -> new AppDefinitions(context, new HostChanges(context), (_, id, _, _) -> "key:" + id)
                    .create(SHOP, OF_BOB)
                    .thenAccept(made -> assertThat(made.app().id()).isNotEqualTo(alice)),
            context -> new HostChanges(context).deleteApp(SHOP),
            context -> commands(context, SHOP).snapshot());

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void whoeverHasTheNameHasNothingOfTheOthers(int seed) {
        var random = new Random(seed);
        backUp();
        for (int round = 0; round < 15; round++) {
            var running = new ArrayList<CompletableFuture<?>>();
            for (int i = 0; i < 3; i++) {
                TestWorld.Machine machine = world.machine("command-" + round + "-" + i);
                CompletableFuture<?> result =
                        commands.get(random.nextInt(commands.size())).apply(machine.context());
                world.runFor(ofMillis(random.nextInt(1 << random.nextInt(5, 12))));
                if (random.nextInt(4) == 0) {
                    machine.kill();
                } else {
                    running.add(result.exceptionally(failure -> {
                        assertThat(Futures.cause(failure)).isInstanceOf(OperatorException.class);
                        return null;
                    }));
                }
            }
            running.forEach(world::await);
            check();
        }
        assertThat(List.of(text(BLOG), cluster.state(BLOG))).containsExactly("first of " + BLOG, "first");
    }

    private void check() {
        AppRow row = world.await(cluster.changes.registryOf(SHOP).read()).app();
        AppReport app =
                row == null || row.isBeingCreated() ? null : world.await(AppReport.ofApp(cluster.context, SHOP));
        if (app == null || !app.versions().mayRun()) {
            return;
        } else if (row.id().equals(alice)) {
            assertThat(app.versions().current().keys()).isEqualTo(ofAlice.keys());
            assertThat(new String(app.state().bytes(), UTF_8)).isEqualTo("first");
            assertThat(text(SHOP)).isEqualTo("first of " + SHOP);
        } else {
            assertThat(app.versions().current().sealedSecrets()).isEqualTo(Map.of("B", "key:" + row.id()));
            assertThat(app.state().bytes()).isNullOrEmpty();
            assertThat(copyOf(cluster, SHOP).soundIndex().tree().root().child("file"))
                    .isNull();
        }
    }
}
