package lamplighter.box.process;

import static java.lang.System.Logger.Level.INFO;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.UUID;
import lamplighter.protocol.Json;
import lamplighter.protocol.ownership.AppLife;
import org.jspecify.annotations.Nullable;

/**
 * Gives each app a user id of its own, for as long as the machine keeps its files. The next app of its name gets another.
 *
 * <p>An id is recorded before its first use, as a symbolic link to a key, which agents that share the folder cannot both
 * make. The search starts where the key points. The first app of a name has the name for its key, and so the id that it
 * had before there were records. A second link, one for each name and cluster, says which app of that name ran last.
 */
record AppIds(Path folder, int first, int count) {
    private static final System.Logger LOG = System.getLogger("lamplighter.app");

    /** Follows the name in any other key. No name has it. */
    private static final String APART = "@";

    /** @param isNew whether it has just been recorded, so that the folder must be synced before it is used */
    record Id(int value, boolean isNew) {}

    record LastRun(int id, AppLife.Mark mark) {}

    Id of(AppLife life) throws IOException {
        Path link = folder.resolve("last-" + hash(first + " " + life.cluster() + " " + life.app()));
        LastRun last = lastRun(link, life.app());
        int id;
        if (last == null) {
            id = claim(life.isSuccessor() ? successorsKey(life) : life.app());
        } else if (life.continues(last.mark())) {
            id = last.id();
        } else {
            id = claim(successorsKey(life));
            if (life.app().equals(target(entry(last.id())))) {
                // Or the name would lead back to it once the apps are imported into a new cluster.
                replace(entry(last.id()), life.app() + APART + "deleted");
            }
            LOG.log(
                    INFO,
                    "app %s gets user %d: user %d may have been a deleted app's".formatted(life.app(), id, last.id()));
        }
        var next = new LastRun(id, life.mark());
        if (!next.equals(last)) {
            replace(link, new String(Json.encode(next), UTF_8));
        }
        return new Id(id, last == null || last.id() != id);
    }

    /** The same for every agent that sees this app first at the same time. */
    private static String successorsKey(AppLife life) {
        long version = life.deleted() > 0 ? life.deleted() : life.forgotten();
        return life.app() + APART + life.cluster() + "-" + life.slot() + "-" + version;
    }

    /** Null too if its id has been freed since. */
    private @Nullable LastRun lastRun(Path link, String app) throws IOException {
        String text = target(link);
        if (text == null) {
            return null;
        }
        Optional<LastRun> read = Json.decode(text.getBytes(UTF_8), LastRun.class);
        LastRun last = read.orElseThrow(() -> new IOException(link + " is corrupt"));
        String key = target(entry(last.id()));
        return key != null && (key + APART).startsWith(app + APART) && last.id() - first < count ? last : null;
    }

    private int claim(String key) throws IOException {
        long hash = hash(key).getLeastSignificantBits();
        for (int tried = 0; tried < count; tried++) {
            int id = first + Math.floorMod(hash + tried, count);
            try {
                Files.createSymbolicLink(entry(id), Path.of(key));
                return id;
            } catch (FileAlreadyExistsException _) {
                if (key.equals(target(entry(id)))) {
                    return id;
                }
            }
        }
        throw new IOException("all %d user ids from %d are recorded in %s".formatted(count, first, folder));
    }

    private Path entry(int id) {
        return folder.resolve(Integer.toString(id));
    }

    private void replace(Path link, String target) throws IOException {
        Path draft = Files.createSymbolicLink(folder.resolve("." + UUID.randomUUID()), Path.of(target));
        Files.move(draft, link, StandardCopyOption.ATOMIC_MOVE);
    }

    private static @Nullable String target(Path link) throws IOException {
        try {
            return Files.readSymbolicLink(link).toString();
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    private static UUID hash(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
    }
}
