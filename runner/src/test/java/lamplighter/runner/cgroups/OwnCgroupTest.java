package lamplighter.runner.cgroups;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwnCgroupTest {
    private static final String CPU =
            "37 36 0:33 / /sys/fs/cgroup/cpu,cpuacct rw shared:9 - cgroup cgroup rw,cpu,cpuacct";

    @Test
    void aHybridMachineHasAFolderForEachControllerThatIsMounted() throws IOException {
        List<String> mounts = List.of(
                CPU,
                "40 36 0:36 /docker/c1 /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory",
                "46 36 0:42 / /sys/fs/cgroup/unified rw - cgroup2 cgroup2 rw");

        Cgroup own = OwnCgroup.find(
                List.of("5:pids:/", "4:memory:/docker/c1", "1:cpu,cpuacct:/a:b", "0::/box.service"),
                mounts,
                Cgroup.CONTROLLERS);

        assertThat(own.file("cgroup.kill")).hasToString("/sys/fs/cgroup/unified/box.service/cgroup.kill");
        assertThat(own.legacy())
                .isEqualTo(Map.of("cpu", "/sys/fs/cgroup/cpu,cpuacct/a:b", "memory", "/sys/fs/cgroup/memory"));
    }

    @Test
    void aSecondBoxFromOneShellNestsNoDeeperThanTheFirst() throws IOException {
        List<String> mounts = List.of("30 24 0:26 / /my\\040cgroups rw shared:4 - cgroup2 cgroup2 rw,nsdelegate");

        assertThat(OwnCgroup.find(List.of("0::/session.scope/lamplighter.agent"), mounts, Cgroup.CONTROLLERS))
                .isEqualTo(new Cgroup("/my cgroups/session.scope", Map.of()));
    }

    @Test
    void onlyTheMachinesRootCgroupIsSafeFromTheOlderFreezer(@TempDir Path freezer) throws IOException {
        List<String> mounts = List.of("41 36 0:37 / " + freezer + " rw - cgroup cgroup rw,freezer");
        List<String> atTheTop = List.of("6:freezer:/", "4:memory:/docker/c1", "0::/box.service");

        assertThat(OwnCgroup.isUnderV1Freezer(List.of("0::/box.service"), List.of()))
                .isFalse();
        assertThat(OwnCgroup.isUnderV1Freezer(atTheTop, mounts)).isFalse();
        assertThat(OwnCgroup.isUnderV1Freezer(List.of("6:freezer:/docker/c1"), List.of()))
                .isTrue();

        Files.createFile(freezer.resolve("freezer.state")); // As in a cgroup namespace.
        assertThat(OwnCgroup.isUnderV1Freezer(atTheTop, mounts)).isTrue();
    }

    @Test
    void aMachineWithOnlyVersionOneIsRefused() {
        assertThatIOException()
                .isThrownBy(() -> OwnCgroup.find(List.of("1:cpu,cpuacct:/", "0::/"), List.of(CPU), Cgroup.CONTROLLERS))
                .withMessage("cgroup v2 is not mounted");
    }
}
