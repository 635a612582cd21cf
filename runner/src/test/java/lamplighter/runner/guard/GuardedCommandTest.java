package lamplighter.runner.guard;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static lamplighter.runner.Eventually.eventually;
import static lamplighter.runner.guard.GuardFixture.states;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import lamplighter.runner.commands.Command;
import lamplighter.runner.run.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GuardedCommandTest {
    /** Leaves a child with another session, another parent and no environment. Both write down their ids. */
    private static final String DAEMONIZES = """
            [ "$LAMPLIGHTER_APP" = stubborn ] && trap '' TERM
            (env -i setsid /bin/sh -c 'echo $$ >>"$0"; exec sleep 600' "$LAMPLIGHTER_APP" &)
            echo $$ >>"$LAMPLIGHTER_APP"
            exec sleep 600
            """;

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anAppFreezesWhenTheLeaseEndsAndThawsWhenItResumes(boolean withCgroups) throws Exception {
        String script = (withCgroups ? "setsid " : "") + "sh -c 'while sleep 0.01; do echo >>ticks; done' & wait";
        try (var fixture = new GuardFixture(folder, GuardFixture::command, script, ofMillis(500), withCgroups)) {
            fixture.lease(ofHours(1));
            fixture.start(1, "shop");
            eventually("it runs", () -> fixture.grows("ticks"));

            fixture.lease(ofMillis(300));
            eventually("no timer is set", () -> fixture.killAt == null);
            Thread.sleep(50);
            assertThat(fixture.grows("ticks")).isFalse();

            fixture.lease(ofHours(1));
            eventually("it runs again", () -> fixture.grows("ticks"));

            fixture.tell(runs -> runs.kill(1));
            eventually("it is gone", () -> fixture.gone.containsKey(1));
            assertThat(fixture.grows("ticks")).isFalse();
        }
    }

    @Test
    void aStartWithoutALeaseArrivesFrozen() throws Exception {
        try (var fixture = fixture()) {
            fixture.lease(ofHours(-1));
            fixture.start(1, "shop");
            fixture.start(2, "blog");
            Thread.sleep(1000);
            fixture.tell(runs -> runs.kill(2));
            eventually("one is gone", () -> fixture.gone.containsKey(2));
            assertThat(fixture.lines("shop")).isEmpty();

            fixture.lease(ofHours(1));
            eventually("the other runs", () -> fixture.lines("shop").size() == 2);
            assertThat(fixture.lines("blog")).isEmpty();
        }
    }

    @Test
    void aNewIncarnationKillsWhatTheLastLeft() throws Exception {
        try (var fixture = fixture()) {
            List<String> shop = wake(fixture, 1, "shop");

            fixture.lease("next", ofHours(1));

            eventually("it is gone", () -> fixture.gone.containsKey(1));
            assertThat(states(shop)).isEmpty();
        }
    }

    @Test
    void appsRankBelowTheAgent() throws Exception {
        try (var fixture = fixture()) {
            for (String pid : wake(fixture, 1, "shop")) {
                assertThat(nice(pid)).isEqualTo(GuardFixture.APP_NICE);
            }
        }
    }

    @Test
    void aRunThatIsKilledForMemoryIsSaidToBe() throws Exception {
        String script = "exec dd if=/dev/zero of=/dev/null bs=200M count=1";
        try (var fixture = limited(new Limits(32 << 20, 0, 0), script)) {
            eventually("it is gone", () -> fixture.gone.containsKey(1));

            assertThat(fixture.gone.get(1)).startsWith("ran out of memory");
        }
    }

    @Test
    void aRunGetsNoMoreProcessesThanItsLimit() throws Exception {
        try (var fixture = limited(new Limits(0, 0, 10), "for _ in $(seq 30); do sleep 600 & echo $! >>shop; done")) {
            eventually("it is gone", () -> fixture.gone.containsKey(1));

            assertThat(fixture.lines("shop")).hasSize(9);
        }
    }

    @Test
    void aRunGetsNoMoreCpuThanItsLimit() throws Exception {
        long began = System.nanoTime();
        try (var fixture = limited(new Limits(0, 0.05, 0), "echo $$ >shop; while :; do :; done")) {
            eventually("it runs", () -> fixture.lines("shop").size() == 1);
            Thread.sleep(2000);

            var app = ProcessHandle.of(Long.parseLong(fixture.lines("shop").getFirst()))
                    .orElseThrow();
            assertThat(app.info().totalCpuDuration().orElseThrow().toNanos())
                    .isLessThan((System.nanoTime() - began) / 10);
        }
    }

    private GuardFixture limited(Limits limits, String script) throws IOException {
        var fixture = new GuardFixture(
                folder,
                program -> (_, _) -> live -> {
                    live.enclosure().limit(limits);
                    new Command(program, null).start(live);
                },
                script,
                ofMillis(500),
                true);
        fixture.lease(ofHours(1));
        fixture.start(1, "shop");
        return fixture;
    }

    @Test
    void stopIsConfirmedOnlyWhenTheDaemonIsGoneAndSparesOtherApps() throws Exception {
        try (var fixture = fixture()) {
            List<String> stubborn = wake(fixture, 1, "stubborn");
            List<String> blog = wake(fixture, 2, "blog");

            fixture.tell(guard -> guard.stop(1));
            eventually("the stop is confirmed", () -> fixture.gone.containsKey(1));

            assertThat(states(stubborn)).isEmpty();
            assertThat(fixture.gone.get(1)).contains("did not exit when asked");
            assertThat(states(blog)).hasSize(2);
        }
    }

    @Test
    void whatAnAppStartsOnSigtermGetsNoSigterm() throws Exception {
        String script = """
                save() { sh -c 'sleep 0.05'; echo $? >"$LAMPLIGHTER_APP.saved"; exit; }
                trap save TERM
                for _ in $(seq 100); do sleep 600 & done
                echo $$ >"$LAMPLIGHTER_APP"
                wait
                """;
        try (var fixture = GuardFixture.ofCommand(folder, script, ofSeconds(20))) {
            fixture.lease(ofHours(1));
            for (int run = 1; run <= 3; run++) {
                fixture.start(run, "app" + run);
                String app = "app" + run;
                eventually("it runs", () -> fixture.lines(app).size() == 1);
            }
            fixture.tell(guard -> List.of(1, 2, 3).forEach(guard::stop));
            eventually("they are gone", () -> fixture.gone.size() == 3);

            assertThat(List.of(fixture.lines("app1.saved"), fixture.lines("app2.saved"), fixture.lines("app3.saved")))
                    .containsOnly(List.of("0"));
        }
    }

    @Test
    void parentGetsSigtermBeforeTheChildThatItWaitsFor() throws Exception {
        // The other children keep the guard busy between the two.
        String script = """
                trap 'echo >saved; exit' TERM
                for _ in $(seq 300); do sleep 600 & done
                echo $$ >shop
                wait $!
                """;
        try (var fixture = GuardFixture.ofCommand(folder, script, ofSeconds(20))) {
            fixture.lease(ofHours(1));
            fixture.start(1, "shop");
            eventually("it runs", () -> fixture.lines("shop").size() == 1);

            fixture.tell(guard -> guard.stop(1));
            eventually("it is gone", () -> fixture.gone.containsKey(1));

            assertThat(folder.resolve("saved")).exists();
        }
    }

    /** The parent passes its signal on once the child has had one, or after a second. So the two never merge. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "kill $child; wait $child",
                "kill $child; until [ -e asked ]; do sleep 0.1; done",
                "wait $child",
                ":"
            })
    void aChildGetsOneSigtermWhateverItsParentDoesWithItsOwn(String parent) throws Exception {
        String script = """
                sh -c 'save() { trap - TERM; : >asked; sleep 2; : >saved; exit; }
                  trap save TERM; mkfifo pipe; exec 3<>pipe; echo $$ >child; read -r _ <&3' &
                child=$!
                stop() { for _ in $(seq 10); do [ -e asked ] || sleep 0.1; done; %s; exit; }
                trap stop TERM
                echo $$ >parent
                wait
                """.formatted(parent);
        try (var fixture = GuardFixture.ofCommand(folder, script, ofSeconds(10))) {
            fixture.lease(ofHours(1));
            fixture.start(1, "shop");
            eventually(
                    "it runs",
                    () -> fixture.lines("parent").size()
                                    + fixture.lines("child").size()
                            == 2);
            eventually("the child waits", () -> states(fixture.lines("child")).equals("S"));

            fixture.tell(guard -> guard.stop(1));
            eventually("it is asked", () -> Files.exists(folder.resolve("asked")));
            eventually("it is gone", () -> fixture.gone.containsKey(1));

            assertThat(folder.resolve("saved")).exists();
        }
    }

    /** As tini does. */
    @Test
    void aChildGetsOneSigtermFromAParentThatWaitsForSignals() throws Exception {
        assertThat(savesBeneath("waits")).isTrue();
    }

    @Test
    void aChildGetsOneSigtermThroughTwoWrappers() throws Exception {
        assertThat(savesBeneath("handles handles")).isTrue();
    }

    @Test
    void aChildGetsOneSigtermFromSuchAParentBeneathAWrapper() throws Exception {
        assertThat(savesBeneath("handles waits")).isTrue();
    }

    /** Each wrapper passes every signal on, once the app has had one or after a second. The app saves for over a third of its time. */
    private boolean savesBeneath(String wrappers) throws Exception {
        Files.writeString(folder.resolve("chain.py"), """
                import os, signal, sys, time
                from pathlib import Path

                def pass_on(*_: object) -> None:
                    for _ in range(10):
                        if not Path("asked").exists():
                            time.sleep(0.1)
                    os.kill(child, signal.SIGTERM)

                def save(*_: object) -> None:
                    signal.signal(signal.SIGTERM, signal.SIG_DFL)
                    Path("asked").touch()
                    time.sleep(12)
                    Path("saved").touch()
                    os._exit(0)

                both = {signal.SIGTERM, signal.SIGCHLD}
                below = sys.argv[1:]
                while below:
                    waits = below.pop(0) == "waits"
                    signal.signal(signal.SIGTERM, signal.SIG_DFL if waits else pass_on)
                    signal.pthread_sigmask(signal.SIG_SETMASK, both if waits else [])
                    if child := os.fork():
                        while not os.waitpid(child, os.WNOHANG)[0]:
                            if not waits:
                                time.sleep(0.1)
                            elif signal.sigwait(both) == signal.SIGTERM:
                                pass_on()
                        os._exit(0)
                signal.signal(signal.SIGTERM, save)
                signal.pthread_sigmask(signal.SIG_SETMASK, [])
                Path("ready").touch()
                while True:
                    time.sleep(0.1)
                """);
        try (var fixture =
                GuardFixture.ofCommand(folder, "exec /usr/bin/python3 chain.py " + wrappers, ofSeconds(30))) {
            fixture.lease(ofHours(1));
            fixture.start(1, "shop");
            eventually("it runs", () -> Files.exists(folder.resolve("ready")));

            fixture.tell(guard -> guard.stop(1));
            eventually("it is asked", () -> Files.exists(folder.resolve("asked")));
            eventually("it is gone", () -> fixture.gone.containsKey(1));
            return Files.exists(folder.resolve("saved"));
        }
    }

    @Test
    void timeToStopDoesNotRunWhileTheAppIsFrozen() throws Exception {
        String script = "trap 'echo >saved; exit' TERM; echo $$ >shop; sleep 600 & wait";
        try (var fixture = GuardFixture.ofCommand(folder, script, ofSeconds(3))) {
            fixture.lease(ofHours(1));
            fixture.start(1, "shop");
            eventually("it runs", () -> fixture.lines("shop").size() == 1);
            fixture.setLapsed(true);
            fixture.tell(guard -> guard.stop(1));
            Thread.sleep(ofSeconds(4));

            fixture.setLapsed(false);
            eventually("it is gone", () -> fixture.gone.containsKey(1));

            assertThat(folder.resolve("saved")).exists();
        }
    }

    @Test
    void crashOfTheFirstProcessEndsTheWholeRun() throws Exception {
        try (var fixture = GuardFixture.ofCommand(folder, "setsid sleep 600 & echo $! >child; exit 3")) {
            fixture.lease(ofHours(1));
            fixture.start(1, "shop");
            eventually("it is gone", () -> fixture.gone.containsKey(1));

            assertThat(fixture.gone.get(1)).isEqualTo("exited with status 3");
            assertThat(states(Files.readAllLines(folder.resolve("child")))).isEmpty();
        }
    }

    @Test
    void frozenAppIsKilledWithoutRunningAgain() throws Exception {
        String script = "trap 'echo >>woke' CONT TERM; echo $$ >shop; while :; do sleep 0.01; done";
        try (var fixture = GuardFixture.ofCommand(folder, script)) {
            fixture.lease(ofHours(1));
            fixture.start(1, "shop");
            eventually("it runs", () -> fixture.lines("shop").size() == 1);
            fixture.setLapsed(true);
            eventually("it is frozen", fixture::isFrozen);

            fixture.tell(guard -> guard.kill(1));
            eventually("it is gone", () -> fixture.gone.containsKey(1));

            assertThat(folder.resolve("woke")).doesNotExist();
        }
    }

    @Test
    void frozenWorkersInProcessGroupsOfTheirOwnDoNotWakeWhenTheirParentIsKilled() throws Exception {
        String script = """
                exec bash -c 'set -m
                for _ in $(seq 60); do
                  (trap "echo >>woke" CONT HUP; echo $BASHPID >>shop; while :; do read -rt 60 <>pipe; done) &
                done
                wait -f' 2>/dev/null
                """;
        try (var fixture = GuardFixture.ofCommand(folder, "mkfifo pipe\n" + script)) {
            fixture.lease(ofHours(1));
            fixture.start(1, "shop");
            eventually("the workers run", () -> fixture.lines("shop").size() == 60);
            fixture.setLapsed(true);
            eventually("they are frozen", fixture::isFrozen);

            fixture.tell(guard -> guard.kill(1));
            eventually("it is gone", () -> fixture.gone.containsKey(1));

            assertThat(folder.resolve("woke")).doesNotExist();
        }
    }

    @Test
    void appGetsItsVariablesAndNoOthersAndItsPathChoosesNoToolOfTheGuards() throws Exception {
        String script = "/bin/cat /proc/$$/environ >environment; exit";
        var environment =
                Map.of("PATH", "/nowhere", "FOLDER", folder.toString(), "ODD", "a \"$b\" `c`\n*=", "EMPTY", "");
        try (var fixture = GuardFixture.ofCommand(folder, script)) {
            fixture.lease(ofHours(1));

            fixture.start(1, environment);

            eventually("it has run", () -> fixture.gone.containsKey(1));
            assertThat(Files.readString(folder.resolve("environment")).split("\0"))
                    .containsExactlyInAnyOrderElementsOf(environment.entrySet().stream()
                            .map(Object::toString)
                            .toList());
        }
    }

    @Test
    void shellWithJobControlIsStoppedBeforeItsJobAndContinuedAfterIt() throws Exception {
        String script = "exec bash -c 'set -m; sleep 60 & echo $! $$ | tr \" \" \"\\n\" >shop; fg %1'";
        try (var fixture = GuardFixture.ofCommand(folder, script)) {
            fixture.lease(ofHours(1));
            fixture.start(1, "shop");
            eventually("it has begun", () -> fixture.lines("shop").size() == 2);

            fixture.setLapsed(true);
            eventually("it is frozen", fixture::isFrozen);
            fixture.setLapsed(false);

            eventually("it runs on", () -> states(fixture.lines("shop")).equals("SS"));
        }
    }

    private GuardFixture fixture() throws IOException {
        return GuardFixture.ofCommand(folder, DAEMONIZES);
    }

    private List<String> wake(GuardFixture fixture, int run, String app) throws Exception {
        fixture.lease(ofHours(1));
        fixture.start(run, app);
        eventually(app + " and its daemon run", () -> states(fixture.lines(app)).equals("SS"));
        return fixture.lines(app);
    }

    private static int nice(String pid) throws IOException {
        String stat = Files.readString(Path.of("/proc", pid, "stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
    }
}
