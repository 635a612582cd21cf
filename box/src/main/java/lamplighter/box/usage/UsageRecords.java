package lamplighter.box.usage;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import lamplighter.node.JsonLines;
import lamplighter.node.LineFile;
import lamplighter.protocol.state.app.AppId;

/**
 * Writes closed accounts as records that add up: nothing is in two of them. While the disk takes none, an app's accounts are added
 * together, and a later record covers the whole time. For one thread, but for {@link #flush}.
 */
final class UsageRecords {
    private static final long MOST_BYTES_ON_DISK = 1 << 30;
    private static final int MOST_BYTES_WAITING = 1 << 20;

    /** With a disk that takes nothing, the usage of further apps is dropped, and counted. */
    static final int MOST_UNWRITTEN = 100_000;

    /** Random, since a box may lose its disk, and so any count that it kept there. */
    private final String writer = HexFormat.of().toHexDigits(new SecureRandom().nextLong());

    /** The oldest first, so that every app has its turn on a slow disk. */
    private final SequencedMap<AppId, Account> unwritten = new LinkedHashMap<>();

    private final JsonLines lines;
    private final String box;
    private final Runnable dropped;
    private long written;

    UsageRecords(Path folder, String box, Runnable dropped) {
        this.box = box;
        this.dropped = dropped;
        var file = new LineFile(new UsageFolder(folder, MOST_BYTES_ON_DISK, writer), true);
        lines = new JsonLines("usage log", MOST_BYTES_WAITING, file);
    }

    /** It keeps the account. */
    void add(Account closed) {
        Account earlier = unwritten.get(closed.app.id());
        if (earlier != null) {
            earlier.add(closed);
        } else if (unwritten.size() < MOST_UNWRITTEN) {
            unwritten.put(closed.app.id(), closed);
        } else {
            dropped.run();
        }
    }

    /** Returns false if the disk is behind. */
    boolean writeUpTo(int records) {
        for (int i = 0; i < records && !unwritten.isEmpty(); i++) {
            Account account = unwritten.firstEntry().getValue();
            String id = writer + "-" + (written + 1);
            if (!lines.offer(json -> account.writeRecord(json, id, box))) {
                return false;
            }
            written++;
            unwritten.pollFirstEntry();
        }
        return true;
    }

    int unwritten() {
        return unwritten.size();
    }

    void flush() {
        lines.flush();
    }
}
