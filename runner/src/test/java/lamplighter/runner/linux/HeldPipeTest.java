package lamplighter.runner.linux;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** On a thread that is refused {@code pidfd_getfd}, as a box in a container may be. */
class HeldPipeTest {
    private static final int PIDFD_GETFD = 438;
    private static final int REFUSE = 0x50001;
    private static final int PR_SET_NO_NEW_PRIVS = 38;

    /** Closes its end for reading when told to, and says whether it can still write. */
    private static final String PROGRAM = """
            import os, socket, sys
            reads, writes = os.pipe() if sys.argv[1] == "pipe" else (end.detach() for end in socket.socketpair())
            print(reads, flush=True)
            sys.stdin.read()
            os.close(reads)
            try:
                os.write(writes, b".")
            except BrokenPipeError:
                sys.exit(32)
            """;

    @Test
    void aPipeIsHeld() throws Exception {
        assertThat(breaks("pipe")).isFalse();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/G627-launcher-that-reads-its-app-dies-first.md", withExceptions = Gap.class)
    void soIsASocket() throws Exception {
        if (breaks("socket")) {
            throw new Gap();
        }
    }

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    private static boolean breaks(String kind) throws Exception {
        Process reader = new ProcessBuilder("/usr/bin/python3", "-c", PROGRAM, kind).start();
        int pid = (int) reader.pid();
        int descriptor = Integer.parseInt(reader.inputReader(US_ASCII).readLine());
        var held = CompletableFuture.supplyAsync(
                        () -> {
                            new Libc("prctl").call(PR_SET_NO_NEW_PRIVS, 1);
                            assertThat(Seccomp.install(
                                            0,
                                            Seccomp.load(Seccomp.CALL),
                                            Seccomp.ifEqual(PIDFD_GETFD, 0, 1),
                                            Seccomp.answer(REFUSE),
                                            Seccomp.answer(Seccomp.ALLOW)))
                                    .isZero();
                            return HeldPipe.inputOf(
                                    pid,
                                    descriptor,
                                    Manners.stream(pid, descriptor).orElseThrow());
                        },
                        task -> Thread.ofPlatform().start(task))
                .get();
        reader.getOutputStream().close();
        int status = reader.waitFor();
        held.ifPresent(HeldPipe::close);
        assertThat(status).isIn(0, 32);
        return status != 0;
    }
}
