package lamplighter.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * stress-ng's tests of file systems, with their checks on. Those that reach beyond their own folder, are left out. Each has one worker, since a second can wait for ever for a file that the first has already removed.
 */
class StressNgTest extends WithMachine {
    @ParameterizedTest
    @CsvSource({
        "access, 200,",
        "chdir, 3, --chdir-dirs 64",
        "chmod, 20,",
        "chown, 200,",
        "copy-file, 5, --copy-file-bytes 128M",
        "dentry, 500, --dentries 200",
        "dir, 500, --dir-dirs 200",
        "dirdeep, 200,",
        "dirmany, 1000,",
        "fallocate, 2, --fallocate-bytes 8M",
        "fcntl, 200,",
        "filename, 200,",
        "flock, 500,",
        "fsize, 20,",
        "hdd, 500, --hdd-bytes 8M",
        "link, 1,",
        "locka, 500,",
        "lockf, 500,",
        "lockofd, 500,",
        "mmap, 2, --mmap-file --mmap-bytes 1M",
        "msync, 50, --msync-bytes 1M",
        "readahead, 50, --readahead-bytes 8M",
        "rename, 500,",
        "seek, 500, --seek-size 8M --seek-punch",
        "symlink, 1,",
        "touch, 500,",
        "utime, 200,"
    })
    void passes(String stressor, int operations, String options) {
        Machine.require(Files.isExecutable(Path.of("/usr/bin/stress-ng")), "stress-ng");
        TestVolume volume = machine.open("shop").mount();
        long before = volume.counters().written();

        String said = volume.run("python3 ~/without_sync.py stress-ng --verify --temp-path . --%s 1 --%1$s-ops %d %s"
                .formatted(stressor, operations, options == null ? "" : options));

        assertThat(said).contains(" successful run").doesNotContain("fail:", "skipping");
        assertThat(volume.counters().written()).isGreaterThan(before);
        volume.close();
        assertThat(machine.open("shop").mount().run("ls -A")).isEmpty();
    }
}
