package lamplighter.runner.meter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import lamplighter.apps.RunUsage;
import lamplighter.protocol.state.app.Resources;
import lamplighter.runner.cgroups.Cgroup;
import lamplighter.runner.cgroups.MachineLimits;
import lamplighter.runner.run.Members;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On copies of the kernel's files, so that both versions of cgroups are tried on any machine. */
class LinuxMachineTest {
    private static final long MIB = 1 << 20;
    private static final long SECOND = 1_000_000_000;

    @TempDir
    Path dir;

    @BeforeEach
    void describeAMachineOfFourCoresOfWhichTheBoxHasTwo() throws IOException {
        write("proc/meminfo", "MemTotal:        4194304 kB\nMemFree:  1 kB\nMemAvailable:    3145728 kB");
        write("proc/self/status", "Name:\tjava\nCpus_allowed_list:\t1,3");
        idleTicks(100);
    }

    @Test
    void withNoLimitsItHasTheMachineLessAReserve() throws IOException {
        var machine = machine(Map.of(), null);
        idleTicks(150);
        machine.read(1, SECOND);

        assertThat(machine.capacity()).isEqualTo(new Resources(4096 - 192, 1900));
        assertThat(machine.freeMemoryBytes()).isEqualTo((3072 - 96) * MIB);
        assertThat(machine.idleCores()).isEqualTo(1);
    }

    @Test
    void theTightestLimitsAboveItCountInVersionTwo() throws IOException {
        cgroup("v2", "memory.max", 1024 * MIB, "memory.current", 900 * MIB, "cpu.max", "50000 100000");
        write("v2/memory.stat", "anon 1\ninactive_file %d\nactive_file %d".formatted(300 * MIB, 100 * MIB));
        write("v2/cpu.stat", "usage_usec 0");
        cgroup("v2/box", "memory.max", "max", "memory.current", 1, "cpu.max", "max 100000");
        var machine = machine(Map.of(), null);
        idleTicks(180);
        write("v2/cpu.stat", "usage_usec 400000");
        machine.read(1, SECOND);

        assertThat(machine.capacity()).isEqualTo(new Resources(1024 - 192, 450));
        assertThat(machine.freeMemoryBytes()).isEqualTo((1024 - 500 - 96) * MIB);
        assertThat(machine.idleCores()).isCloseTo(0.1, within(1e-6));
    }

    @Test
    void andInVersionOne() throws IOException {
        cgroup("memory", "memory.limit_in_bytes", 1024 * MIB, "memory.usage_in_bytes", 900 * MIB);
        write("memory/memory.stat", "inactive_file 1\ntotal_inactive_file " + 400 * MIB);
        cgroup("memory/box", "memory.limit_in_bytes", 9223372036854771712L);
        cgroup("cpu", "cpu.cfs_quota_us", -1, "cpu.cfs_period_us", 100_000);
        cgroup("cpu/box", "cpu.cfs_quota_us", 150_000, "cpu.cfs_period_us", 100_000);
        var machine = machine(Map.of("memory", dir + "/memory/box", "cpu", dir + "/cpu/box"), null);

        assertThat(machine.capacity()).isEqualTo(new Resources(1024 - 192, 1400));
        assertThat(machine.freeMemoryBytes()).isEqualTo((1024 - 500 - 96) * MIB);
    }

    @Test
    void runsUseUpTheMemoryThatTheOperatorGaveAndTheirOwnQuotaIsNoWait() throws IOException {
        cgroup("v2/run", "memory.current", 70 * MIB, "memory.stat", "active_file " + 10 * MIB);
        write("v2/run/cpu.stat", "usage_usec 2000000\nthrottled_usec 1000000");
        write("v2/run/cpu.pressure", "some avg10=0.00 total=9000000\nfull avg10=0.00 total=4000000");
        var machine = machine(Map.of(), 100 * MIB);
        machine.started(1, new Members.OfCgroup(dir + "/v2/run", Map.of()));
        machine.read(1, SECOND);

        assertThat(machine.usage(1)).isEqualTo(new RunUsage(Duration.ofSeconds(2), Duration.ofSeconds(3), 60 * MIB));
        assertThat(machine.freeMemoryBytes()).isEqualTo(40 * MIB);

        machine.gone(1);
        machine.read(2, SECOND);
        assertThat(machine.freeMemoryBytes()).isEqualTo(100 * MIB);
    }

    private LinuxMachine machine(Map<String, String> legacy, Long memory) {
        return new LinuxMachine(
                MachineLimits.of(dir.resolve("proc"), new Cgroup(dir + "/v2/box", legacy)), memory, dir);
    }

    private void idleTicks(int each) throws IOException {
        var text = new StringBuilder("cpu  0 0 0 9999 0 0 0");
        for (int core = 0; core < 4; core++) {
            text.append("\ncpu%d 5 0 5 %d 0 0 0".formatted(core, each));
        }
        write("proc/stat", text);
    }

    private void cgroup(String folder, Object... filesAndValues) throws IOException {
        write(folder + "/cgroup.procs", "");
        for (int i = 0; i < filesAndValues.length; i += 2) {
            write(folder + "/" + filesAndValues[i], filesAndValues[i + 1]);
        }
    }

    private void write(String file, Object text) throws IOException {
        Files.createDirectories(dir.resolve(file).getParent());
        Files.writeString(dir.resolve(file), text + "\n");
    }
}
