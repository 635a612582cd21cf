package lamplighter.runner.guard;

import static java.time.Duration.ofHours;
import static lamplighter.runner.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import lamplighter.node.ProtocolThread;
import lamplighter.runner.linux.Manners;
import lamplighter.runner.output.KeptOutput;
import lamplighter.runner.plain.PlainEnclosures;
import lamplighter.runner.run.Run;
import lamplighter.runner.run.RunSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an app makes of its own processes harms no other run. */
class OddProcessesTest {
    @TempDir
    Path dir;

    @Test
    void aProcessWhoseNameLooksLikeALineOfItsStatusGetsToSave() throws Exception {
        String script = """
                printf 'a\\rSigCgt:' >/proc/$$/comm
                trap ': >saved; exit' TERM
                : >ready
                while :; do sleep 0.1; done
                """;
        try (var guard = GuardFixture.ofCommand(dir, script, ofHours(1))) {
            guard.lease(ofHours(1));
            guard.start(1, "odd");
            eventually("it runs", () -> Files.exists(dir.resolve("ready")) && guard.started.containsKey(1));

            guard.tell(runs -> runs.stop(1));

            eventually("it is gone", () -> guard.gone.containsKey(1));
            assertThat(dir.resolve("saved")).exists();
        }
    }

    @Test
    void aTaskThatThrowsEndsItsRunAndNotTheThread() {
        try (var thread = new ProtocolThread("runs")) {
            var gone = new CompletableFuture<ToAgent>();
            var tasks = new RunTasks(thread);
            var run = new Run(1, "0".repeat(32), "odd", 1, Map.of(), RunSpec.NONE);
            tasks.belongTo(new GuardedRun(run, new PlainEnclosures(0), tasks, new KeptOutput(), gone::complete));

            tasks.execute(() -> Integer.parseInt("a customer's words"));

            assertThat(gone.join()).asString().contains("the box failed to handle it: NumberFormatException");
        }
    }

    @Test
    void noMoreDescriptorsAreSearchedThanWereAllowed() throws Exception {
        Process app = new ProcessBuilder(
                        "bash", "-c", "exec 5<\"$0\"/low 500<\"$0\"/high; echo; read -r", files("low", "high"))
                .start();
        try {
            app.getInputStream().read();

            assertThat(Manners.inputs((int) app.pid(), 1024).values()).contains(5, 500);
            assertThat(Manners.inputs((int) app.pid(), 16).values()).contains(5).doesNotContain(500);
        } finally {
            app.destroyForcibly();
        }
    }

    private String files(String... names) throws IOException {
        for (String name : names) {
            Files.createFile(dir.resolve(name));
        }
        return dir.toString();
    }
}
