package lamplighter.runner.cgroups;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On copies of the kernel's files. */
class AccountsTest {
    @TempDir
    Path dir;

    @Test
    void cachedNamesAreNotHeldInVersionTwo() throws IOException {
        Files.writeString(dir.resolve("memory.current"), "1000");
        Files.writeString(dir.resolve("memory.stat"), "inactive_file 100\nslab_reclaimable 800\nslab_unreclaimable 20");

        assertThat(new Accounts(dir).memoryHeld()).hasValue(100);
    }

    @Test
    void norInVersionOne() throws IOException {
        Files.writeString(dir.resolve("memory.usage_in_bytes"), "1000");
        Files.writeString(dir.resolve("memory.kmem.usage_in_bytes"), "820");
        Files.writeString(dir.resolve("memory.stat"), "total_inactive_file 100");

        assertThat(new Accounts(dir).memoryHeld()).hasValue(80);
    }
}
