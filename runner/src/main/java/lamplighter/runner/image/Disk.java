package lamplighter.runner.image;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static lamplighter.node.SystemCall.STATFS;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import lamplighter.runner.tools.Tool;

/** The folder of the box's images, and the disk that it lies on. Images leave a reserve of its bytes and of its inodes free. Every call blocks. */
record Disk(Path folder, Tool tool) {
    private static final Duration WORK_TIME = Duration.ofMinutes(10);

    /** Each reserve is a tenth of the disk's, up to these. */
    private static final long MOST_RESERVED_BYTES = 2L << 30;

    private static final long MOST_RESERVED_INODES = 128 << 10;

    /** The fields of {@code struct statfs}, each of 64 bits. A file system with no limit on inodes says that it has none. */
    private record Counts(long bytes, long freeBytes, long inodes, long freeInodes) {
        private static final int FIELDS = 15;

        static Counts of(Path folder) throws IOException {
            try (var arena = Arena.ofConfined()) {
                MemorySegment reply = arena.allocate(JAVA_LONG, FIELDS);
                STATFS.call(folder, reply);
                long[] field = reply.toArray(JAVA_LONG);
                return new Counts(field[2] * field[1], field[4] * field[1], field[5], field[6]);
            }
        }
    }

    boolean isShort() throws IOException {
        Counts disk = counts();
        return disk.freeBytes() < Math.min(MOST_RESERVED_BYTES, disk.bytes() / 10)
                || disk.freeInodes() < Math.min(MOST_RESERVED_INODES, disk.inodes() / 10);
    }

    long bytes() throws IOException {
        return counts().bytes();
    }

    /** Zero if it has no limit on them. */
    long inodes() throws IOException {
        return counts().inodes();
    }

    private Counts counts() throws IOException {
        return Counts.of(Files.exists(folder) ? folder : folder.resolveSibling("."));
    }

    /** Makes it if need be, since an operator may delete all the images. They hold strangers' set-user-id programs and device files. */
    Path subfolder(String name) throws IOException {
        Files.setPosixFilePermissions(Files.createDirectories(folder), PosixFilePermissions.fromString("rwx------"));
        return Files.createDirectories(folder.resolve(name));
    }

    /** What is left here goes when the guard starts. */
    Path partial() throws IOException {
        return subfolder("partial");
    }

    /** A name for a folder that comes or goes. */
    Path unusedName() throws IOException {
        return partial().resolve(UUID.randomUUID().toString());
    }

    /** The same disk, with work on it done by that tool. */
    Disk by(Tool other) {
        return new Disk(folder, other);
    }

    /** Returns once all that has been written to it would survive a loss of power. */
    void sync() throws IOException {
        run("sync", "--file-system", folder.toString());
    }

    /** Unlike a walk by paths, this copes with a tree of any depth. */
    void delete(Path tree) throws IOException {
        delete(tree, Tool.Watch.NONE);
    }

    void delete(Path tree, Tool.Watch watch) throws IOException {
        if (Files.exists(tree)) {
            tool.run(List.of("rm", "-rf", "--one-file-system", tree.toString()), "", WORK_TIME, watch);
        }
    }

    /** Files may vanish while it counts, which du takes for a failure. */
    Size sizeOf(Path tree) throws IOException {
        return Size.parse(
                new String(run("sh", "-c", "du -sB1 \"$0\"; du -s --inodes \"$0\"; true", tree.toString()), UTF_8));
    }

    private byte[] run(String... command) throws IOException {
        return tool.run(List.of(command), "", WORK_TIME, Tool.Watch.NONE);
    }
}
