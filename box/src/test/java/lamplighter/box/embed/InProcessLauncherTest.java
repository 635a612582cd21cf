package lamplighter.box.embed;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import lamplighter.box.apps.FakeTenure;
import lamplighter.box.apps.Launcher;
import lamplighter.node.secrets.SecretKeys;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.state.app.Definition;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.RunListener;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class InProcessLauncherTest {
    @Test
    void anAppsPortServesOnlyTheBox() throws Exception {
        var launcher = new InProcessLauncher(
                _ -> exchange -> exchange.sendResponseHeaders(204, -1),
                () -> new FakeGate(),
                Runnable::run,
                Duration.ZERO,
                SecretKeys.NONE);
        var address = new CompletableFuture<String>();
        int run = launcher.launch(new FakeTenure().run("shop"), new RunListener() {
                    @Override
                    public void started(int id, String at) {
                        address.complete(at);
                    }

                    @Override
                    public void gone(int id, Ending ending) {}
                })
                .orElseThrow();
        try (var client = HttpClient.newHttpClient()) {
            var request = HttpRequest.newBuilder(URI.create("http://" + address.get()));

            assertThat(client.send(request.build(), BodyHandlers.discarding()).statusCode())
                    .isEqualTo(403);
            request.header(Launcher.KEY_HEADER, launcher.keyFor(run));
            assertThat(client.send(request.build(), BodyHandlers.discarding()).statusCode())
                    .isEqualTo(204);
        } finally {
            launcher.kill(run);
        }
    }

    @Test
    void anAppIsGivenItsDefinitionAndIsNotOpenedWithoutItsSecrets(@TempDir Path dir) throws Exception {
        SecretKeys keys = SecretKeys.readOrGenerate(dir.resolve("key"));
        String sealed = keys.newest().seal(FakeTenure.ref("shop").id(), "DB", "hunter2");
        var definition = Definition.NONE.with(3, Map.of("env.MODE", "live", "secret.DB", sealed));

        Ownership given = open(definition, keys).get();

        assertThat(given.version()).isEqualTo(3);
        assertThat(given.definition()).isEqualTo(Map.of("env.MODE", "live"));
        assertThat(given.variables()).isEqualTo(Map.of("MODE", "live", "DB", "hunter2"));
        assertThat(open(definition, SecretKeys.NONE))
                .failsWithin(Duration.ofSeconds(30))
                .withThrowableThat()
                .withMessageContaining("secret.DB");
    }

    @Test
    void whyARunEndedQuotesNothingThatAnAppWithSecretsSaid(@TempDir Path dir) throws Exception {
        SecretKeys keys = SecretKeys.readOrGenerate(dir.resolve("key"));
        String sealed = keys.newest().seal(FakeTenure.ref("shop").id(), "DB", "db://shop:hunter2");

        assertThat(whyItFails(Map.of("secret.DB", sealed), keys))
                .contains("IllegalStateException")
                .doesNotContain("hunter2");
        assertThat(whyItFails(Map.of("env.DB", "db://guest"), keys)).contains("cannot log in as guest");
    }

    private static String whyItFails(Map<String, String> definition, SecretKeys keys) throws Exception {
        EmbeddedApp.Factory factory = ownership -> {
            throw new IllegalStateException(
                    "cannot log in as " + ownership.variables().get("DB").substring(5));
        };
        return ending(factory, Definition.NONE.with(1, definition), keys).get();
    }

    private static CompletableFuture<Ownership> open(Definition definition, SecretKeys keys) {
        var given = new CompletableFuture<Ownership>();
        EmbeddedApp.Factory factory = ownership -> {
            given.complete(ownership);
            throw new IllegalStateException("the test has seen enough");
        };
        var _ = ending(factory, definition, keys)
                .thenAccept(why -> given.completeExceptionally(new IllegalStateException(why)));
        return given;
    }

    private static CompletableFuture<String> ending(
            EmbeddedApp.Factory factory, Definition definition, SecretKeys keys) {
        var why = new CompletableFuture<String>();
        var _ = new InProcessLauncher(factory, FakeGate::new, Runnable::run, Duration.ZERO, keys)
                .launch(new FakeTenure().run("shop", definition), new RunListener() {
                    @Override
                    public void started(int id, String at) {}

                    @Override
                    public void gone(int id, Ending ending) {
                        why.complete(ending.why());
                    }
                });
        return why;
    }

    @Test
    void aPrepareStepThatTakesTooLongIsInterrupted() throws Exception {
        var interrupted = new CountDownLatch(1);
        var outcome = new CompletableFuture<Optional<String>>();
        EmbeddedApp.PrepareById endless = (_, _) -> {
            try {
                new CountDownLatch(1).await();
            } finally {
                interrupted.countDown();
            }
        };

        InProcessLauncher.preparing(endless, Duration.ofMillis(50), Runnable::run)
                .run(FakeTenure.ref("shop"), Definition.NONE, Urgency.PLANNED, outcome::complete);

        assertThat(outcome.get()).contains("did not finish in time");
        interrupted.await();
    }
}
