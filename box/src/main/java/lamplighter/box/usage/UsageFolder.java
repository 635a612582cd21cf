package lamplighter.box.usage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import lamplighter.node.LineFile;
import org.jspecify.annotations.Nullable;

/**
 * The files of a box's usage. Each has one writer and keeps its name for life, so a collector can follow them by a pattern. The oldest
 * are deleted to keep the folder within its bound.
 */
final class UsageFolder implements LineFile.Name {
    private static final int FILES_IN_BOUND = 32;

    private final Path folder;
    private final long mostBytes;
    private final String writer;
    private @Nullable Path current;
    private int begun;

    UsageFolder(Path folder, long mostBytes, String writer) {
        this.folder = folder;
        this.mostBytes = mostBytes;
        this.writer = writer;
    }

    @Override
    public Path get() throws IOException {
        long fileBytes = mostBytes / FILES_IN_BOUND;
        if (current == null || !Files.exists(current) || Files.size(current) >= fileBytes) {
            Files.createDirectories(folder);
            trimTo(mostBytes - 2 * fileBytes); // A retired agent may have a file open too.
            current = folder.resolve("%d-%s-%d.jsonl".formatted(Instant.now().getEpochSecond(), writer, ++begun));
        }
        return current;
    }

    private void trimTo(long bytes) throws IOException {
        record Found(Path path, long changedAt, long bytes) {}
        List<Found> newestFirst;
        try (Stream<Path> files = Files.list(folder)) {
            newestFirst = files.filter(file -> file.toString().endsWith(".jsonl"))
                    .map(file -> new Found(
                            file, file.toFile().lastModified(), file.toFile().length()))
                    .sorted(Comparator.comparingLong(Found::changedAt).reversed())
                    .toList();
        }
        long kept = 0;
        for (Found file : newestFirst) {
            kept += Math.max(file.bytes(), 4096); // The least that a file takes of a disk.
            if (kept > bytes) {
                Files.deleteIfExists(file.path());
            }
        }
    }
}
