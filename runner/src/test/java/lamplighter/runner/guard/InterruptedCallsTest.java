package lamplighter.runner.guard;

import static java.time.Duration.ofHours;
import static lamplighter.runner.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No program repeats a {@code setpgid} that fails with EINTR, since POSIX has no such failure. Python's handlers restart no call. */
class InterruptedCallsTest {
    private static final String PROGRAM = """
            import os, signal, sys

            if os.fork():  # The first process leads a session, and so can make no group.
                os.wait()
                sys.exit()
            child = os.fork()
            if not child:
                signal.pause()
            named = child if sys.argv[1] == "child" else 0
            signal.signal(signal.SIGALRM, lambda *_: None)
            signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
            interrupted = 0
            for _ in range(5000):
                try:
                    os.setpgid(named, named)
                except InterruptedError:
                    interrupted += 1
                    break
            signal.setitimer(signal.ITIMER_REAL, 0)
            print(interrupted)
            """;

    @TempDir
    Path folder;

    @Test
    void noSignalFailsAParentThatGivesItsChildAGroup() throws Exception {
        assertThat(isInterrupted("child")).isFalse();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/signal-interrupts-setpgid.md", withExceptions = Gap.class)
    void norAProcessThatMakesItsOwn() throws Exception {
        if (isInterrupted("itself")) {
            throw new Gap();
        }
    }

    private boolean isInterrupted(String named) throws Exception {
        Files.writeString(folder.resolve("calls.py"), PROGRAM);
        try (var fixture =
                GuardFixture.ofCommand(folder, "exec /usr/bin/python3 calls.py %s >result".formatted(named))) {
            fixture.lease(ofHours(1));
            fixture.start(1, "shop");
            eventually("it has ended", () -> fixture.gone.containsKey(1));
            return Integer.parseInt(fixture.lines("result").getFirst()) > 0;
        }
    }

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }
}
