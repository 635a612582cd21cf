package lamplighter.runner.image;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * What has come from registries and is not unpacked yet, so that a fetch goes on where the last one ended. Each registry has its own files, and so
 * cannot spoil or stall another's. A file is named as the {@linkplain Turns turn} of whoever writes it. Every call blocks.
 */
record Downloads(Disk disk, Turns turns) {
    private static final Duration KEEP_TIME = Duration.ofHours(1);

    static String nameOf(String source, String digest) {
        return digest + "-" + Hashing.sha256().hashString(source, UTF_8);
    }

    Path fileOf(String source, String digest) throws IOException {
        return folder().resolve(nameOf(source, digest));
    }

    /** False if there were none. */
    boolean removeIdle() throws IOException {
        return removeIdleSince(Long.MAX_VALUE);
    }

    void removeOld() throws IOException {
        removeIdleSince(System.currentTimeMillis() - KEEP_TIME.toMillis());
    }

    private boolean removeIdleSince(long epochMillis) throws IOException {
        Path folder = disk.folder().resolve("partial/downloads");
        if (Files.notExists(folder)) {
            return false;
        }
        List<Path> all;
        try (Stream<Path> files = Files.list(folder)) {
            all = files.toList();
        }
        boolean any = false;
        for (Path file : all) {
            if (file.toFile().lastModified() < epochMillis
                    && turns.wanting(file.getFileName().toString()) == 0) {
                any |= Files.deleteIfExists(file);
            }
        }
        return any;
    }

    private Path folder() throws IOException {
        return disk.subfolder("partial/downloads");
    }
}
