package lamplighter.box.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/**
 * Gives each app a user id of its own. It follows from the app's name, so the files of one run are the next run's too,
 * also after a restart. Of two names that come to the same id, the later gets the next free one.
 */
final class AppIds {
    /** From here, 2^27 ids lie above those that systemd and shadow give to containers, and below 2^31. */
    static final int FIRST = 0x7000_0000;

    private static final int COUNT = 1 << 27;

    /** Has one entry for each app that this agent has started or prepared. */
    private final Map<Integer, String> appsById = new HashMap<>();

    synchronized int of(String app) {
        long hash = UUID.nameUUIDFromBytes(app.getBytes(UTF_8)).getLeastSignificantBits();
        for (; ; hash++) {
            int id = FIRST + Math.floorMod(hash, COUNT);
            if (appsById.computeIfAbsent(id, _ -> app).equals(app)) {
                return id;
            }
        }
    }
}
