package lamplighter.keeper.fuse;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import lamplighter.volume.ObjectId;
import lamplighter.volume.tree.FileData;
import lamplighter.volume.tree.Piece;
import lamplighter.volume.tree.RegularFile;
import org.jspecify.annotations.Nullable;

/**
 * Tells from a mount's reads what will be read next. Ahead of a sequential reader that is nearly certain, and the kernel looks only 128 KiB
 * ahead, so it would wait for each object in turn. After a miss, the best guess is the rest of that file, or for a small file
 * whatever was written next.
 */
final class ReadAhead {
    private static final long STEP = 512 << 10;
    private static final long FURTHEST = 16 << 20;

    /** The one that was read longest ago is forgotten. */
    private static final int MOST_FILES = 32;

    private final FileData data;
    private final Backing backing;
    private final SequencedMap<RegularFile, Reader> readers = new LinkedHashMap<>(2, 0.75f, true);

    /** The length of a run that has reached its file's end. Whoever has read one segment of a log goes on to the next. */
    private long finishedRun;

    private static final class Reader {
        long start;
        long end;
        long plannedTo;

        @Nullable
        Iterator<ObjectId> rest;
    }

    ReadAhead(FileData data, Backing backing) {
        this.data = data;
        this.backing = backing;
    }

    /** @param missing the pieces for which the read has to wait */
    void read(RegularFile file, long offset, int length, List<Piece> missing) {
        if (file.size() <= STEP) {
            if (!missing.isEmpty()) {
                backing.missed(data.objectsRound(missing.getFirst().object()));
            }
            return;
        }
        Reader reader = readers.computeIfAbsent(file, _ -> new Reader());
        if (readers.size() > MOST_FILES) {
            readers.pollFirstEntry();
        }
        follow(reader, file, offset, offset + length);
        if (!missing.isEmpty()) {
            reader.rest = reader.rest == null ? data.objectsRound(file, offset) : reader.rest;
            backing.missed(reader.rest);
        }
    }

    private void follow(Reader reader, RegularFile file, long offset, long end) {
        if (offset == 0 || offset != reader.end) {
            reader.start = offset == 0 ? -finishedRun : offset;
            reader.plannedTo = end;
            finishedRun = offset == 0 ? 0 : finishedRun;
        }
        reader.end = end;
        long run = end - reader.start;
        if (end >= file.size() && run >= STEP) {
            finishedRun = Math.min(run, FURTHEST);
        }
        long far = end + Math.min(Math.min(8 * run, FURTHEST), file.size() - end);
        if (run >= STEP && (far - reader.plannedTo >= STEP || (far == file.size() && far > reader.plannedTo))) {
            backing.prefetch(data.objectsOf(file, reader.plannedTo, far));
            reader.plannedTo = far;
        }
    }
}
