package lamplighter.runner.guard;

import static lamplighter.runner.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import lamplighter.runner.cgroups.Cgroup;
import lamplighter.runner.drivers.Driver;
import lamplighter.runner.meter.LinuxMachine;
import lamplighter.runner.run.Limits;
import lamplighter.runner.run.Members;
import lamplighter.runner.run.Reach;
import lamplighter.runner.run.Run;
import lamplighter.runner.run.RunSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a definition does to a command's or a driver's run, and what is measured of it. */
class DefinedRunTest {
    private static final Duration LONG = Duration.ofMinutes(5);
    private static final String HOLD_20_MB = "held=$(head -c 20000000 /dev/zero | tr '\\0' x)\n";

    @TempDir
    Path dir;

    @Test
    void aCommandGetsItsAppsVariablesButIsNotReplaced() throws Exception {
        try (var guard = GuardFixture.ofCommand(dir, "echo \"$COLOUR\" >seen; cat /proc/self/oom_score_adj >>seen")) {
            guard.lease(LONG);
            guard.start(
                    1,
                    new RunSpec(
                            1,
                            null,
                            null,
                            List.of("/bin/false"),
                            Map.of("COLOUR", "deep\nblue"),
                            Limits.NONE,
                            null,
                            null));

            eventually("its end", () -> guard.gone.containsKey(1));
            assertThat(guard.lines("seen")).containsExactly("deep", "blue", "1000");
        }
    }

    @Test
    void aDeploysFetchDoesNotRunTheProgramThatPrepares() throws Exception {
        try (var guard = GuardFixture.ofCommand(dir, "echo ran >>seen")) {
            guard.lease(LONG);
            guard.prepare(1, true);
            guard.prepare(2, false);

            eventually("their ends", () -> guard.gone.size() == 2);
            assertThat(guard.lines("seen")).containsExactly("ran");
        }
    }

    @Test
    void anAppWithAnImageDoesNotRunAsTheBoxsCommand() throws Exception {
        try (var guard = GuardFixture.ofCommand(dir, "echo ran >seen")) {
            guard.lease(LONG);
            guard.start(1, new RunSpec(1, "example.org/shop", null, List.of(), Map.of(), Limits.NONE, null, null));

            assertThat(guard.gone.get(1)).contains("no --app-runtime");
            assertThat(guard.lines("seen")).isEmpty();
        }
    }

    @Test
    void aCommandThatMustReachNothingDoesNotStart() throws Exception {
        try (var guard = GuardFixture.ofCommand(dir, "echo ran >seen")) {
            guard.lease(LONG);
            var run = new Run(1, "0".repeat(32), "app", 1, Map.of("FOLDER", dir.toString()), RunSpec.NONE);
            guard.tell(runs -> runs.start(run.withReach(Reach.SHUT)));

            eventually("its end", () -> guard.gone.containsKey(1));
            assertThat(guard.gone.get(1)).contains("it must reach nothing");
            assertThat(guard.lines("seen")).isEmpty();
        }
    }

    @Test
    void noVariableOfAnAppsSteersTheDriver() throws Exception {
        try (var guard = new GuardFixture(dir, Driver.Settings::new, "env >seen; exit 1", LONG, true)) {
            guard.lease(LONG);
            var variables = Map.of("BASH_ENV", "x", "COLOUR", "deep blue", "ANY", "y", "LAMPLIGHTER_CGROUP", "/");
            guard.start(1, new RunSpec(1, null, null, List.of(), variables, Limits.NONE, null, null));

            eventually("its end", () -> guard.gone.containsKey(1));
            assertThat(guard.lines("seen"))
                    .contains(
                            "COLOUR=grey",
                            "LAMPLIGHTER_APP_VARIABLES=ANY BASH_ENV COLOUR",
                            "LAMPLIGHTER_VAR_BASH_ENV=x",
                            "LAMPLIGHTER_VAR_COLOUR=deep blue")
                    .doesNotContain("BASH_ENV=x", "ANY=y", "LAMPLIGHTER_CGROUP=/");
        }
    }

    @Test
    void aDriversStartIsMeasuredBeforeItReturns() throws Exception {
        try (var guard = new GuardFixture(dir, Driver.Settings::new, "while :; do :; done", LONG, true);
                var machine = new LinuxMachine(null, dir).start()) {
            guard.lease(LONG);
            guard.start(1, RunSpec.NONE);
            machine.started(1, guard.spawned.get(1));

            eventually("CPU used", () -> machine.usage(1).cpu().toMillis() > 200);
            assertThat(guard.started).isEmpty();
        }
    }

    @Test
    void aCommandThatOutgrowsItsMemoryIsEndedThoughOnlyAChildWasKilled() throws Exception {
        try (var guard = GuardFixture.ofCommand(dir, "(" + HOLD_20_MB + "); sleep 600")) {
            guard.lease(LONG);
            guard.start(1, new RunSpec(1, null, null, List.of(), Map.of(), new Limits(16 << 20, 0, 0), null, null));

            eventually("its end", () -> guard.gone.containsKey(1));
            assertThat(guard.gone.get(1)).startsWith("ran out of memory");
        }
    }

    /** Each of the start's processes is smaller than its neighbour's one. */
    @Test
    void aStartThatFillsTheBoxIsKilledAndNotItsNeighbour() throws Exception {
        String script = """
                hold() { dd if=/dev/zero bs="$1" count=1 2>/dev/null | { head -c 1 >/dev/null; echo >>"$2"; sleep 600; }; }
                [ "$LAMPLIGHTER_APP" = neighbour ] && hold 80M held
                for _ in $(seq 30); do hold 10M grown & sleep 0.1; done
                until [ "$(wc -l <grown)" = 30 ]; do sleep 0.1; done
                exit 1
                """;
        try (var guard = GuardFixture.ofCommand(dir, script)) {
            guard.lease(LONG);
            guard.start(1, "neighbour");
            eventually("its memory", () -> Files.exists(dir.resolve("held")));
            guard.tell(all -> all.promote(1));
            var members = (Members.OfCgroup) guard.started.get(1).members();
            boolean legacy = members.legacy().containsKey("memory");
            Path own = new Cgroup(members.folder(), members.legacy())
                    .accounts("memory")
                    .folder();
            Files.writeString(own.resolveSibling(legacy ? "memory.limit_in_bytes" : "memory.max"), "200M");
            Path swap = own.resolveSibling(legacy ? "memory.memsw.limit_in_bytes" : "memory.swap.max");
            if (Files.exists(swap)) {
                Files.writeString(swap, legacy ? "200M" : "0");
            }
            guard.start(2, "stranger");

            Path kills = own.resolve(legacy ? "memory.oom_control" : "memory.events");
            eventually("an end", () -> !guard.gone.isEmpty());
            assertThat(guard.gone).doesNotContainKey(1);
            assertThat(Files.readAllLines(kills)).contains("oom_kill 0");
            assertThat(guard.gone.get(2)).startsWith("ran out of memory");
        }
    }

    @Test
    void aStartHasALowWeightUntilItServes() throws Exception {
        try (var guard = GuardFixture.ofCommand(dir, "sleep 600")) {
            guard.lease(LONG);
            guard.start(1, RunSpec.NONE);
            var members = (Members.OfCgroup) guard.started.get(1).members();
            Path weight = new Cgroup(members.folder(), members.legacy())
                    .accounts("cpu")
                    .folder()
                    .resolve(members.legacy().containsKey("cpu") ? "cpu.shares" : "cpu.weight");
            int low = Integer.parseInt(Files.readString(weight).strip());
            guard.tell(all -> all.promote(1));

            assertThat(Integer.parseInt(Files.readString(weight).strip())).isGreaterThan(4 * low);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void runsThatShareACoreAreSeenToWaitForIt(boolean withCgroups) throws Exception {
        String script =
                "taskset -pc \"$(taskset -pc $$ | sed 's/.*[ ,-]//')\" $$\n" + HOLD_20_MB + "while :; do :; done";
        try (var guard = new GuardFixture(dir, GuardFixture::command, script, LONG, withCgroups);
                var machine = new LinuxMachine(null, dir).start()) {
            guard.lease(LONG);
            for (int run = 1; run <= 2; run++) {
                guard.start(run, RunSpec.NONE);
                machine.started(run, guard.started.get(run).members());
            }

            eventually("CPU used", () -> machine.usage(1).cpu().toMillis() > 500);
            eventually(
                    "a wait for the core",
                    () -> machine.usage(1).waitedForCore().toMillis() > 300);
            eventually("memory held", () -> machine.usage(1).memoryBytes() / 1_000_000 >= 19);
            assertThat(machine.usage(1).memoryBytes()).isLessThan(200_000_000);
        }
    }
}
