package lamplighter.runner.guard;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static lamplighter.runner.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each line of a table is a start script, whose app must get to save. Under a timeout of an hour, no stop can have waited for a share of it. */
class TerminationTest {
    /** A line that names {@code up}, a helper or a master is stopped only once that has begun. */
    private static final String WORDS = """
            P="/usr/bin/python3 $PWD/stopping.py"
            export APP="$P app" HELPER="$P helper" MASTER="$P master" HOME="$PWD"
            cd "$LAMPLIGHTER_APP"
            up() { : >up; exec "$@"; }
            idle() { up sleep 600 & wait; }
            forward() { sleep 1; kill "$1"; }
            await() { until [ -e "$1" ]; do sleep 0.1; done; }
            sidecar() { exec 9>sidecar; flock 9; "$@" & exec 9>&-; }
            npm_start() {
              printf '{"scripts": {"start": "%s"}}' "$1" >package.json
              shift
              exec "$@" npm --offline --no-update-notifier --logs-max 0 --silent start
            }
            . ./line
            """;

    /** Some stops take over 20 s by design. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir
    Path folder;

    private GuardFixture fixture;

    @TestFactory
    Stream<DynamicTest> scriptsAndMasters() throws Exception {
        return allSave(ofHours(1), """
                exec $APP
                $APP; true
                sh -c '$APP; true'; true
                $APP & up sleep 600
                while :; do $APP; done
                exec flock lock sh -c '$APP; true'
                sidecar $HELPER; $APP; true
                trap 'forward $p; wait $p' TERM; $APP & p=$!; idle
                trap 'forward $p; await asked' TERM; $APP dies & p=$!; idle
                sidecar $HELPER; trap 'sleep 2; flock -n sidecar true || : >saved; exit' TERM; : >ready; wait
                exec $MASTER forwards $APP
                exec $MASTER leaves $APP
                exec $MASTER forwards sh -c 'trap ": >saved; exit" TERM; (: >ready; exec sleep 600) & wait'
                $MASTER forwards $APP; true
                """);
    }

    @TestFactory
    Stream<DynamicTest> pipes() throws Exception {
        return allSave(ofHours(1), """
                $APP | up tee log
                SAVE_SECONDS=10 $APP | up cat
                $APP 2>&1 | up logger --no-act --socket-errors=off
                $APP | $HELPER
                $APP | { : >first; exec cat; } | { await first; up cat; }
                $APP | { : >up; while read -r _; do :; done; }
                mkfifo pipe; up cat <pipe & exec $APP >pipe
                exec bash -c 'exec > >(: >up; exec tee log) 2>&1; exec $APP'
                $MASTER forwards $APP | cat
                trap 'forward $(cat pid); wait' TERM; $APP | up cat & wait
                up sleep 600 | $APP
                up sleep 600 | $APP & wait
                $HELPER | $APP
                mkfifo pipe; $APP >pipe & up cat <pipe
                mkfifo pipe; SAVE_SECONDS=10 $APP >pipe & exec $HELPER <pipe
                mkfifo pipe; LAST_BYTES=500000 $APP >pipe & exec $HELPER <pipe
                mkfifo pipe; trap 'kill $p; wait $p' TERM; ($APP >pipe & { : >first; exec cat; } <pipe) & p=$!; await first; idle
                mkfifo pipe; sh -c '$APP; true' >pipe & up cat <pipe
                exec bash -c '{ : >up; while read -r _; do :; done; } < <($APP)'
                bash -c '{ : >up; while read -r _; do :; done; } < <($APP)'; true
                """);
    }

    /** At one pipeful for each look, this would take five minutes. */
    @Test
    void aLoudAppIsNotSlowedOnceItsReaderHasGone() throws Exception {
        stop(ofSeconds(60), List.of("mkfifo pipe; LAST_BYTES=4000000 LAST_WRITES=100 $APP >pipe & exec $HELPER <pipe"));
        assertThat(hasSaved(0)).isTrue();
        eventually(
                "the pipe is let go",
                () -> Thread.getAllStackTraces().keySet().stream()
                        .noneMatch(thread -> thread.getName().equals("held-pipe")));
    }

    @TestFactory
    Stream<DynamicTest> daemons() throws Exception {
        return allSave(ofHours(1), """
                ($APP &); up sleep 600
                ($HELPER &); exec $APP
                ($APP &); exec $HELPER
                sidecar $HELPER; ($APP &); wait
                trap 'forward $(cat pid); exit' TERM; ($APP &); idle
                (trap 'forward $(cat pid); exit' TERM; ($APP &); idle); true
                trap 'sleep 5; kill $(cat pid)' TERM; (SAVE_SECONDS=20 $APP &); idle; kill $!
                """);
    }

    @TestFactory
    Stream<DynamicTest> npmAndInits() throws Exception {
        assumeTrue(System.getenv("LAMPLIGHTER_TEST_REQUIRE_TOOLS") != null
                || new ProcessBuilder("which", "npm", "tini", "dumb-init", "catatonit")
                                .start()
                                .waitFor()
                        == 0);
        return allSave(ofHours(1), """
                npm_start '$APP; true'
                npm_start 'exec $APP'
                npm_start '$APP | (: >up; exec tee log)'
                npm_start '$APP; true' | $HELPER
                sidecar $HELPER; (npm_start '$APP; true'); true
                npm_start '$APP; true' tini -s --
                npm_start 'exec tini -s -- $APP'
                exec tini -s -- $APP
                exec tini -s -- sh -c '$APP; true'
                exec tini -s -- sh -c '$APP | (: >up; exec cat)'
                exec tini -s -- bash -c '{ : >up; while read -r _; do :; done; } < <($APP)'
                exec bash -c 'exec tini -s -- $APP < <(: >up; exec sleep 600)'
                exec bash -c 'exec tini -s -- sh -c "exec $APP </dev/null" < <(: >up; exec sleep 600)'
                exec tini -s -- bash -c 'exec tini -s -- $APP < <(: >up; exec sleep 600)'
                exec bash -c 'exec tini -s -- sh -c ": >up; exec cat" < <($APP)'
                exec tini -s -g -- sh -c '$APP ignores; true'
                exec tini -s -- tini -s -- $APP
                exec dumb-init $APP
                exec dumb-init sh -c '$APP ignores; true'
                tini -s -- $APP; true
                exec $MASTER forwards tini -s -- $APP
                exec $MASTER forwards dumb-init $APP
                exec $MASTER forwards catatonit -- $APP
                """);
    }

    @TestFactory
    Stream<DynamicTest> parentsThatPassNothingOn() throws Exception {
        return allSave(ofSeconds(30), """
                trap : TERM; $APP; true
                trap '' TERM; $APP; true
                trap : TERM; $APP | up cat
                trap : TERM; $APP; mv saved kept; sleep 1 && mv kept saved
                exec $MASTER waits $APP
                exec $MASTER forwards sh -c 'trap "wait; : >saved" TERM; (: >ready; exec sleep 600) & wait'
                trap : TERM; sidecar sleep 600; $APP; true
                trap exit TERM; ($APP &); idle
                trap exit TERM; sidecar sleep 600; ($APP &); idle
                trap exit TERM; sidecar $HELPER; ($APP &); wait
                """);
    }

    @TestFactory
    Stream<DynamicTest> trapsBehindAForegroundJob() throws Exception {
        return allSave(ofSeconds(30), """
                $APP dies & p=$!; trap 'forward $p; wait $p' TERM; $HELPER
                env --default-signal=INT $APP & p=$!; trap 'forward $p; wait $p' TERM; $HELPER | cat
                sh -c '$APP; true' & trap 'forward $(cat pid); await saved' TERM; $HELPER
                ($APP &); trap 'forward $(cat pid)' TERM; $HELPER
                $APP & trap : TERM; $HELPER
                trap : TERM; $APP | $HELPER
                """);
    }

    /** The master is signalled after 20 s and takes 11 s, which is over half of its third. */
    @Test
    void aMasterThatIsSignalledLateHasItsTimeToPassItOn() throws Exception {
        stop(ofSeconds(60), List.of("trap exit TERM; (FORWARD_SECONDS=11 $MASTER forwards $APP dies &); idle"));
        eventually("the master is signalled", PATIENCE, () -> Files.exists(folder.resolve("app0/forwarding")));
        assertThat(hasSaved(0)).isTrue();
    }

    @TestFactory
    Stream<DynamicTest> foregroundJobsThatStay() throws Exception {
        return allSave(ofSeconds(10), """
                SAVE_SECONDS=0 $APP & trap : TERM; (trap : TERM; : >up; while :; do sleep 1; done)
                $APP dies & p=$!; trap 'kill $p; wait $p' TERM; (trap : TERM; : >up; await asked)
                $APP dies | (: >first; exec cat) & await first; trap 'kill $(cat pid); wait' TERM; (trap : TERM; : >up; await asked)
                SAVE_SECONDS=1 $APP | (: >first; exec cat) & await first; trap : TERM; (trap : TERM; : >up; await asked)
                """);
    }

    /** They save in no time, so the timeout can be short. */
    @TestFactory
    Stream<DynamicTest> readersWhoseWriterStays() throws Exception {
        return allSave(ofSeconds(10), """
                (trap '' TERM; up sleep 600) | (trap ': >saved' TERM; sleep 600 & : >ready; wait)
                mkfifo pipe; up cat <pipe & exec >pipe; trap 'wait; : >saved' TERM; : >ready; wait
                """);
    }

    /** Docker would kill these at the timeout. Here the rest of the script is asked then. */
    @TestFactory
    Stream<DynamicTest> scriptsThatNeedOvertime() throws Exception {
        return allSave(ofSeconds(15), """
                trap 'forward $p; wait $p; exit' TERM; $APP & p=$!; (up sleep 600)
                trap 'forward $p; wait $p; exit' TERM; $APP & p=$!; up sleep 600 | cat
                trap exit TERM; $APP & idle
                trap : TERM; : >ready; (up sleep 600); : >saved
                trap 'forward $(cat pid); await saved' TERM; (setsid $APP &); (up sleep 600)
                trap 'forward $(cat pid); wait' TERM; ($APP &); idle
                """);
    }

    /** Each takes over a third of the timeout, and needs all that is beneath it to be left alone meanwhile. */
    @TestFactory
    Stream<DynamicTest> slowWrappers() throws Exception {
        return allSave(ofSeconds(24), """
                trap 'sleep 10; kill $p; wait $p' TERM; $APP dies & p=$!; idle
                (trap 'sleep 10; kill $p; wait $p' TERM; $APP dies & p=$!; idle); true
                trap 'kill $p; wait $p' TERM; SAVE_SECONDS=12 $APP & p=$!; idle
                SAVE_SECONDS=12 exec $MASTER forwards $APP
                trap 'sleep 10; [ -e asked ] || : >saved; kill -9 $p; exit' TERM; $APP & p=$!; idle
                trap exit TERM; sh -c ': >ready; sleep 12; : >saved'; true
                """);
    }

    @TestFactory
    Stream<DynamicTest> scriptsThatPassItOnAndLeave() throws Exception {
        return allSave(ofHours(1), """
                trap 'kill $p; await asked' TERM; $APP & p=$!; idle
                trap 'kill $p' TERM; $APP & p=$!; idle
                """);
    }

    @TestFactory
    Stream<DynamicTest> launchersThatReadTheirApp() throws Exception {
        return allSave(ofHours(1), """
                exec /usr/bin/python3 -c 'import subprocess, sys; subprocess.check_output(sys.argv[1:])' $APP
                exec $MASTER drops $APP
                said=$($APP)
                mkfifo pipe; $APP >pipe & up cat pipe
                mkfifo pipe; cat pipe & exec $APP >pipe
                """);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/G410-kept-handler-gets-a-second-sigterm.md", withExceptions = Gap.class)
    void anAppThatKeepsItsHandlerAndOutlivesAProgramThatPassedItOnGetsOneSignal() throws Exception {
        stop(ofHours(1), List.of("SAVE_SECONDS=25 exec $MASTER deserts $APP"));
        if (!hasSaved(0)) {
            throw new Gap();
        }
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/G412-sidecar-stops-before-its-app.md", withExceptions = Gap.class)
    void aSidecarWithAHandlerLastsUntilItsAppIsAsked() throws Exception {
        stop(ofHours(1), List.of("sidecar $HELPER; await up; $MASTER waits $APP; true"));
        if (!hasSaved(0)) {
            throw new Gap();
        }
    }

    /** As one in Node does, whose pipes are socket pairs. */
    @Test
    @ExpectedToFail(value = "journal/bugs/G627-launcher-that-reads-its-app-dies-first.md", withExceptions = Gap.class)
    void anAppSavesThoughTheLauncherThatReadsItFromASocketExitsAtOnce() throws Exception {
        stop(ofHours(1), List.of("THROUGH_SOCKET=1 exec $MASTER drops $APP"));
        if (!hasSaved(0)) {
            throw new Gap();
        }
    }

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    @AfterEach
    void close() {
        if (fixture != null) {
            fixture.close();
        }
    }

    private Stream<DynamicTest> allSave(Duration timeout, String table) throws Exception {
        List<String> lines = table.lines().toList();
        stop(timeout, lines);
        return IntStream.range(0, lines.size())
                .mapToObj(run -> dynamicTest(
                        lines.get(run),
                        () -> assertThat(hasSaved(run)).as(lines.get(run)).isTrue()));
    }

    private void stop(Duration timeout, List<String> lines) throws Exception {
        try (var programs = getClass().getResourceAsStream("stopping.py")) {
            Files.copy(programs, folder.resolve("stopping.py"));
        }
        fixture = GuardFixture.ofCommand(folder, WORDS, timeout);
        fixture.lease(ofHours(1));
        for (int run = 0; run < lines.size(); run++) {
            String line = lines.get(run);
            Path own = Files.createDirectory(folder.resolve("app" + run));
            Files.writeString(own.resolve("line"), line);
            fixture.start(run, "app" + run);
            eventually("the app runs: " + line, () -> Files.exists(own.resolve("ready")));
            if (line.matches(".*\\b(up|idle|HELPER|MASTER)\\b.*")) {
                eventually("the rest runs: " + line, () -> Files.exists(own.resolve("up")));
            }
        }
        fixture.tell(guard -> IntStream.range(0, lines.size()).forEach(guard::stop));
    }

    private boolean hasSaved(int run) throws Exception {
        eventually(
                "it is gone: " + fixture.lines("app" + run + "/line"), PATIENCE, () -> fixture.gone.containsKey(run));
        return Files.exists(folder.resolve("app" + run + "/saved"));
    }
}
