package lamplighter.box.usage;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsageFolderTest {
    @Test
    void twoWritersKeepTheNewestRecordsWithinOneBound(@TempDir Path dir) throws IOException {
        int bound = 1 << 20;
        var writers = List.of(new UsageFolder(dir, bound, "retired"), new UsageFolder(dir, bound, "acting"));
        for (int i = 0; i < 3000; i++) {
            Path file = Files.writeString(writers.get(i % 2).get(), "%1023d\n".formatted(i), CREATE, APPEND);
            Files.setLastModifiedTime(file, FileTime.fromMillis(1000L * i));
            assertThat(Stream.of(dir.toFile().listFiles())
                            .mapToLong(File::length)
                            .sum())
                    .isLessThanOrEqualTo(bound);
        }
        var kept = new TreeSet<Integer>();
        for (File file : dir.toFile().listFiles()) {
            Files.readAllLines(file.toPath()).forEach(line -> kept.add(Integer.valueOf(line.strip())));
        }
        assertThat(kept.tailSet(2200)).hasSize(800);
    }
}
