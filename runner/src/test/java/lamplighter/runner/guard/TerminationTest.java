package lamplighter.runner.guard;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static lamplighter.runner.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.runner.run.Limits;
import lamplighter.runner.run.RunSpec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each line of a table is a start script, whose app must get to save. Under a timeout of an hour, no stop can have waited for a share of it.
 * Each table is stopped as soon as it runs, so that their timeouts pass together. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TerminationTest {
    /** A line that names {@code up}, a helper or a master is stopped only once that has begun. */
    private static final String WORDS = """
            P="/usr/bin/python3 $PWD/stopping.py"
            export APP="$P app" AWAITER="$P awaiter" HELPER="$P helper" MASTER="$P master" HOME="$PWD"
            export SERVER="env LISTEN_ON=$PORT $APP"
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

    /** The longest stop takes 80 s by design. */
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private enum Table {
        /** The master is signalled after 60 s and takes 11 s, which is over half of its third. */
        A_MASTER_THAT_IS_SIGNALLED_LATE(
                ofSeconds(60), "trap exit TERM; (FORWARD_SECONDS=11 $MASTER forwards $APP dies &); idle"),

        SCRIPTS_AND_MASTERS(ofHours(1), """
                exec $APP
                $APP; true
                sh -c '$APP; true'; true
                $APP & up sleep 600
                while :; do $APP; done
                exec flock lock sh -c '$APP; true'
                sidecar $HELPER; $APP; true
                trap 'forward $p; wait $p' TERM; $APP & p=$!; idle
                trap 'forward $p; await asked' TERM; $APP dies & p=$!; idle
                exec $MASTER forwards $APP
                exec $MASTER leaves $APP
                exec $MASTER forwards sh -c 'trap ": >saved; exit" TERM; (: >ready; exec sleep 600) & wait'
                $MASTER forwards $APP; true
                """),

        PIPES(ofHours(1), """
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
                mkfifo pipe; sh -c '$APP; true' >pipe & up cat <pipe
                exec bash -c '{ : >up; while read -r _; do :; done; } < <($APP)'
                bash -c '{ : >up; while read -r _; do :; done; } < <($APP)'; true
                """),

        DAEMONS(ofHours(1), """
                ($APP &); up sleep 600
                ($HELPER &); exec $APP
                ($APP &); exec $HELPER
                sidecar $HELPER; ($APP &); wait
                trap 'forward $(cat pid); exit' TERM; ($APP &); idle
                (trap 'forward $(cat pid); exit' TERM; ($APP &); idle); true
                trap 'sleep 5; kill $(cat pid)' TERM; (SAVE_SECONDS=20 $APP &); idle; kill $!
                """),

        NPM_AND_INITS(ofHours(1), """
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
                npm_start '$APP ignores; true' dumb-init
                npm_start '$APP; true' dumb-init --single-child
                exec dumb-init sh -c '$APP ignores; true'
                tini -s -- $APP; true
                exec $MASTER forwards tini -s -- $APP
                exec $MASTER forwards dumb-init $APP
                exec $MASTER forwards catatonit -- $APP
                exec node -e 'require("child_process").spawn(process.env.APP, {shell: "bash"}).stdout.resume()'
                """),

        /** These would give the app a second signal. */
        INITS_THAT_SIGNAL_A_GROUP(ofHours(1), """
                npm_start '$APP; true' dumb-init
                npm_start 'exec $APP' dumb-init --
                npm_start 'exec $APP' tini -s -g --
                npm_start '$APP | (: >up; exec tee log)' dumb-init
                npm_start '$MASTER forwards $APP; true' dumb-init
                npm_start 'exec $MASTER waits $APP' dumb-init
                (npm_start '$APP; true' dumb-init); true
                exec dumb-init sh -c '$APP; true'
                exec dumb-init --rewrite 15:10 sh -c 'trap ": >saved; exit" USR1; sleep 600 & : >ready; wait'
                """),

        /** An app exits unsaved if it is not asked soon after its sidecar's exit, or at once if it needs that sidecar to save. */
        SERVERS_WITH_A_SIDECAR(ofSeconds(15), """
                sidecar $HELPER; await up; $MASTER waits $SERVER; true
                sidecar $HELPER; NEEDS_SIDECAR=1 $SERVER; true
                sidecar sh -c ': >up; sleep 600; true'; NEEDS_SIDECAR=1 $SERVER; true
                sidecar $HELPER; trap : TERM; NEEDS_SIDECAR=1 $SERVER; true
                (await up; NEEDS_SIDECAR=1 exec $SERVER) & flock sidecar $HELPER; true
                sidecar $HELPER; trap 'kill $p; wait $p; exit' TERM; NEEDS_SIDECAR=1 $SERVER & p=$!; (up sleep 600)
                """),

        /** The app is not the one that listens, or its server waits for a process beside it. */
        SERVERS_THAT_HOLD_NOBODY_UP(ofSeconds(15), """
                (mkdir front; cd front; SAVE_SECONDS=600 exec $SERVER) & await front/ready; $APP; true
                (mkdir front; cd front; exec $SERVER) & await front/ready; $APP; true
                $SERVER dies & p=$!; trap 'forward $p; wait $p' TERM; $HELPER
                """),

        A_SERVER_THAT_READS_ITS_SIDECAR(ofHours(1), "$HELPER | $SERVER"),

        PARENTS_THAT_PASS_NOTHING_ON(ofSeconds(30), """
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
                """),

        TRAPS_BEHIND_A_FOREGROUND_JOB(ofSeconds(30), """
                $APP dies & p=$!; trap 'forward $p; wait $p' TERM; $HELPER
                env --default-signal=INT $APP & p=$!; trap 'forward $p; wait $p' TERM; $HELPER | cat
                sh -c '$APP; true' & trap 'forward $(cat pid); await saved' TERM; $HELPER
                ($APP &); trap 'forward $(cat pid)' TERM; $HELPER
                $APP & trap : TERM; $HELPER
                trap : TERM; $APP | $HELPER
                """),

        FOREGROUND_JOBS_THAT_STAY(ofSeconds(10), """
                SAVE_SECONDS=0 $APP & trap : TERM; (trap : TERM; : >up; while :; do sleep 1; done)
                $APP dies & p=$!; trap 'kill $p; wait $p' TERM; (trap : TERM; : >up; await asked)
                $APP dies | (: >first; exec cat) & await first; trap 'kill $(cat pid); wait' TERM; (trap : TERM; : >up; await asked)
                SAVE_SECONDS=1 $APP | (: >first; exec cat) & await first; trap : TERM; (trap : TERM; : >up; await asked)
                """),

        /** They save in no time, so the timeout can be short. */
        READERS_WHOSE_WRITER_STAYS(ofSeconds(10), """
                (trap '' TERM; up sleep 600) | (trap ': >saved' TERM; sleep 600 & : >ready; wait)
                mkfifo pipe; up cat <pipe & exec >pipe; trap 'wait; : >saved' TERM; : >ready; wait
                """),

        /** Docker would kill these at the timeout. Here the rest of the script is asked then. */
        SCRIPTS_THAT_NEED_OVERTIME(ofSeconds(15), """
                trap 'forward $p; wait $p; exit' TERM; $APP & p=$!; (up sleep 600)
                trap 'forward $p; wait $p; exit' TERM; $APP & p=$!; up sleep 600 | cat
                trap exit TERM; $APP & idle
                mkfifo pipe; trap 'kill $p; wait $p' TERM; ($APP >pipe & { : >first; exec cat; } <pipe) & p=$!; await first; idle
                sidecar $HELPER; trap 'sleep 2; flock -n sidecar true || : >saved; exit' TERM; : >ready; wait
                trap : TERM; : >ready; (up sleep 600); : >saved
                trap 'forward $(cat pid); await saved' TERM; (setsid $APP &); (up sleep 600)
                trap 'forward $(cat pid); wait' TERM; ($APP &); idle
                """),

        /** Each takes over a third of the timeout, and needs all that is beneath it to be left alone meanwhile. */
        SLOW_WRAPPERS(ofSeconds(24), """
                trap 'sleep 10; kill $p; wait $p' TERM; $APP dies & p=$!; idle
                (trap 'sleep 10; kill $p; wait $p' TERM; $APP dies & p=$!; idle); true
                trap 'kill $p; wait $p' TERM; SAVE_SECONDS=12 $APP & p=$!; idle
                SAVE_SECONDS=12 exec $MASTER forwards $APP
                trap 'sleep 10; [ -e asked ] || : >saved; kill -9 $p; exit' TERM; $APP & p=$!; idle
                trap exit TERM; sh -c ': >ready; sleep 12; : >saved'; true
                """),

        SCRIPTS_THAT_PASS_IT_ON_AND_LEAVE(ofHours(1), """
                trap 'kill $p; await asked' TERM; $APP & p=$!; idle
                trap 'kill $p' TERM; $APP & p=$!; idle
                sidecar $HELPER; trap 'kill $p; wait $p' TERM; $APP & p=$!; wait
                """),

        LAUNCHERS_THAT_READ_THEIR_APP(ofHours(1), """
                exec /usr/bin/python3 -c 'import subprocess, sys; subprocess.check_output(sys.argv[1:])' $APP
                exec $MASTER drops $APP
                said=$($APP)
                mkfifo pipe; $APP >pipe & up cat pipe
                mkfifo pipe; cat pipe & exec $APP >pipe
                THROUGH_SOCKET=1 exec $MASTER drops $APP
                THROUGH_SOCKET=1 LAST_BYTES=500000 exec $MASTER drops $APP
                LAST_BYTES=10000 LAST_WRITES=100 exec $MASTER drops sh -c '$APP | tee log'
                exec bash -c 'for _ in $(seq 99); do exec {n}</dev/null; done; exec 3<&0 4<&0 5<&0 6<&0 7<&0 8<&0 9<&0; exec $MASTER drops $APP'
                """),

        /** Only the kernel's count of signals tells these from those that pass nothing on. */
        PROGRAMS_THAT_PASS_IT_ON_AND_LEAVE(ofHours(1), """
                SAVE_SECONDS=25 exec $MASTER deserts $APP
                exec $MASTER deserts tini -s -- $APP
                exec $MASTER deserts $AWAITER
                exec $MASTER deserts tini -s -- $AWAITER
                exec $MASTER drops $AWAITER
                $MASTER deserts $APP; true
                exec tini -s -g -- sh -c '$APP; true'
                """),

        /** As a container has. */
        A_LAUNCHER_IN_ANOTHER_NETWORK(ofHours(1), "THROUGH_SOCKET=1 exec unshare --net $MASTER drops $APP"),

        /** At one pipeful for each look, this would take five minutes. */
        A_LOUD_APP(ofSeconds(60), "mkfifo pipe; LAST_BYTES=4000000 LAST_WRITES=100 $APP >pipe & exec $HELPER <pipe"),

        /** These are lost under Docker too. */
        GAPS(ofHours(1), String.join("\n", REPEATER, SIDECAR));

        final Duration timeout;
        final String text;

        Table(Duration timeout, String text) {
            this.timeout = timeout;
            this.text = text;
        }
    }

    private static final String REPEATER = "exec $MASTER repeats $APP";
    private static final String SIDECAR = "exec 9>sidecar; flock 9; NEEDS_SIDECAR=1 $SERVER 9>&- & exec $HELPER";

    /** By line. */
    private final Map<String, Integer> runs = new HashMap<>();

    /** Keeps the port that the servers share from other tests. */
    @AutoClose
    private final Socket reserved = new Socket();

    private Path folder;
    private GuardFixture fixture;

    @BeforeAll
    void stopAll(@TempDir Path temporary) throws Exception {
        folder = temporary;
        try (var programs = getClass().getResourceAsStream("stopping.py")) {
            Files.copy(programs, folder.resolve("stopping.py"));
        }
        fixture = GuardFixture.ofCommand(folder, WORDS);
        reserved.setOption(StandardSocketOptions.SO_REUSEPORT, true);
        reserved.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        fixture.port = reserved.getLocalPort();
        fixture.lease(ofHours(1));
        boolean hasTools = System.getenv("LAMPLIGHTER_TEST_REQUIRE_TOOLS") != null
                || new ProcessBuilder("which", "npm", "tini", "dumb-init", "catatonit")
                                .start()
                                .waitFor()
                        == 0;
        for (Table table : Arrays.stream(Table.values())
                .sorted(Comparator.comparingLong(one -> one.timeout.toHours()))
                .toList()) {
            boolean canRun = switch (table) {
                case NPM_AND_INITS, INITS_THAT_SIGNAL_A_GROUP -> hasTools;
                case PROGRAMS_THAT_PASS_IT_ON_AND_LEAVE, A_LAUNCHER_IN_ANOTHER_NETWORK ->
                    hasTools && System.getProperty("user.name").equals("root");
                default -> true;
            };
            if (canRun) {
                stop(table);
            }
        }
    }

    @AfterAll
    void close() {
        if (fixture != null) {
            fixture.close();
        }
    }

    @TestFactory
    Stream<DynamicTest> allSave() {
        return Stream.of(Table.values())
                .filter(table -> table != Table.GAPS)
                .flatMap(table -> table.text.lines())
                .map(line -> dynamicTest(
                        line, () -> assertThat(hasSaved(line)).as(line).isTrue()));
    }

    @Test
    void noPipeStaysHeld() throws Exception {
        eventually("all are gone", PATIENCE, () -> fixture.gone.size() == runs.size());
        eventually(
                "the pipes are let go",
                () -> Thread.getAllStackTraces().keySet().stream()
                        .noneMatch(thread -> thread.getName().equals("held-pipe")));
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/G410-kept-handler-gets-a-second-sigterm.md", withExceptions = Gap.class)
    void anAppWhoseOwnWrapperSignalsTwiceGetsOneSignal() throws Exception {
        mustSave(REPEATER);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/G412-sidecar-stops-before-its-app.md", withExceptions = Gap.class)
    void aSidecarThatIsItsAppsParentLastsUntilTheAppHasSaved() throws Exception {
        mustSave(SIDECAR);
    }

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    private void mustSave(String line) throws Exception {
        if (!hasSaved(line)) {
            throw new Gap();
        }
    }

    private void stop(Table table) throws Exception {
        int first = runs.size();
        var spec = new RunSpec(1, null, null, List.of(), Map.of(), Limits.NONE, table.timeout.toMillis(), null);
        for (String line : table.text.lines().toList()) {
            int run = runs.size();
            assertThat(runs.put(line, run)).as(line).isNull();
            Path own = Files.createDirectory(folder.resolve("app" + run));
            Files.writeString(own.resolve("line"), line);
            fixture.start(run, "app" + run, spec);
            eventually("the app runs: " + line, () -> Files.exists(own.resolve("ready")));
            if (line.matches(".*\\b(up|idle|HELPER|MASTER)\\b.*")) {
                eventually("the rest runs: " + line, () -> Files.exists(own.resolve("up")));
            }
        }
        fixture.tell(guard -> IntStream.range(first, runs.size()).forEach(guard::stop));
    }

    private boolean hasSaved(String line) throws Exception {
        Integer run = runs.get(line);
        assumeTrue(run != null, "it needs root, or tools that are not installed");
        eventually("it is gone: " + line, PATIENCE, () -> fixture.gone.containsKey(run));
        return Files.exists(folder.resolve("app" + run + "/saved"));
    }
}
