package lamplighter.runner.guard;

import static java.time.Duration.ofHours;
import static lamplighter.runner.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands share the machine's files, so a process id that one writes there must mean the same to the others. */
class SharedFilesTest {
    @TempDir
    Path folder;

    @Test
    void aLockFileThatNamesALiveAppKeepsAnotherOut() throws Exception {
        String script = """
                if [ -e lock ] && kill -0 "$(cat lock)"; then exit; fi
                echo "$LAMPLIGHTER_APP" >>holders
                sleep 600 &
                echo $! >lock
                wait
                """;
        try (var fixture = GuardFixture.ofCommand(folder, script)) {
            fixture.lease(ofHours(1));
            fixture.start(1, "shop");
            eventually("the first holds it", () -> !fixture.lines("lock").isEmpty());

            fixture.start(2, "blog");

            eventually(
                    "the second has looked",
                    () -> fixture.gone.containsKey(2)
                            || fixture.lines("holders").size() > 1);
            assertThat(fixture.lines("holders")).containsExactly("shop");
        }
    }

    @Test
    void soDoesOneThatNamesAProgramOfTheMachine() throws Exception {
        Files.writeString(
                folder.resolve("lock"), Long.toString(ProcessHandle.current().pid()));
        try (var fixture = GuardFixture.ofCommand(folder, "kill -0 $(cat lock) && echo kept out >result")) {
            fixture.lease(ofHours(1));
            fixture.start(1, "shop");

            eventually("it has looked", () -> fixture.gone.containsKey(1));
            assertThat(fixture.lines("result")).containsExactly("kept out");
        }
    }

    @Test
    void temporaryFilesThatAreNamedByProcessIdStayApart() throws Exception {
        String script = """
                echo "$LAMPLIGHTER_APP" >"tmp.$$"
                echo >>written
                until [ "$(wc -l <written)" = 2 ]; do sleep 0.05; done
                cat "tmp.$$" >>read
                """;
        try (var fixture = GuardFixture.ofCommand(folder, script)) {
            fixture.lease(ofHours(1));
            fixture.start(1, "shop");
            fixture.start(2, "blog");

            eventually("both have ended", () -> fixture.gone.size() == 2);
            assertThat(fixture.lines("read")).containsExactlyInAnyOrder("shop", "blog");
        }
    }
}
