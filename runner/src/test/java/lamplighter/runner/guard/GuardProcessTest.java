package lamplighter.runner.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import lamplighter.node.ProtocolThread;
import lamplighter.runner.linux.Linux;
import org.junit.jupiter.api.Test;

class GuardProcessTest {
    @Test
    void anInheritedGuardIsGoneThoughItsParentNeverReapsIt() throws Exception {
        Process parent = new ProcessBuilder(
                        "python3",
                        "-c",
                        "import subprocess, sys; child = subprocess.Popen(['sleep', '600']); print(child.pid, flush=True); sys.stdin.read()")
                .start();
        try (var thread = new ProtocolThread("traffic")) {
            long pid = Long.parseLong(parent.inputReader().readLine());
            int[] pipe = Linux.pipe();
            var guard = new GuardProcess(
                    new GuardProcess.Saved(pid, pipe[0], pipe[1], null, null, false, null, null),
                    IntUnaryOperator.identity(),
                    thread);
            var gone = new CompletableFuture<Boolean>();

            thread.execute(() -> guard.kill(List.of(), () -> gone.complete(true)));

            assertThat(gone).succeedsWithin(Duration.ofMinutes(1));
        } finally {
            parent.destroyForcibly();
        }
    }
}
