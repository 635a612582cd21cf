package lamplighter.keeper.fuse;

import lamplighter.volume.tree.FileData;
import lamplighter.volume.tree.RegularFile;
import org.jspecify.annotations.Nullable;

/** Fetches ahead of a file that is read from end to end. The kernel looks only 128 KiB ahead, and so would wait for each object in turn. */
final class ReadAhead {
    private static final long STEP = 512 << 10;
    private static final long FURTHEST = 16 << 20;
    private static final int MOST_OBJECTS = 16;

    private final FileData data;
    private final Backing backing;
    private @Nullable RegularFile file;
    private long start;
    private long end;

    ReadAhead(FileData data, Backing backing) {
        this.data = data;
        this.backing = backing;
    }

    void read(RegularFile read, long offset, int length) {
        if (read != file || offset != end) {
            file = read;
            start = offset;
        }
        end = offset + length;
        long run = end - start;
        if (run / STEP > (offset - start) / STEP) {
            long far = end + Math.min(Math.min(8 * run, FURTHEST), read.size() - end);
            backing.prefetch(
                    data.objectsOf(read, end, far).stream().limit(MOST_OBJECTS).toList());
        }
    }
}
