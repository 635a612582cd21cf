package lamplighter.box.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * Gives each app a user id of its own, for as long as the machine keeps its files. The search starts where the app's name
 * points. An id is recorded before its first use, as a symbolic link to the name, which agents that share the folder cannot both make.
 */
record AppIds(Path folder, int first, int count) {
    /** @param isNew whether it has just been recorded, so that the folder must be synced before it is used */
    record Id(int value, boolean isNew) {}

    Id of(String app) throws IOException {
        long hash = UUID.nameUUIDFromBytes(app.getBytes(UTF_8)).getLeastSignificantBits();
        for (int tried = 0; tried < count; tried++) {
            int id = first + Math.floorMod(hash + tried, count);
            Path entry = folder.resolve(Integer.toString(id));
            try {
                Files.createSymbolicLink(entry, Path.of(app));
                return new Id(id, true);
            } catch (FileAlreadyExistsException _) {
                if (Files.readSymbolicLink(entry).equals(Path.of(app))) {
                    return new Id(id, false);
                }
            }
        }
        throw new IOException("all %d user ids from %d are recorded in %s".formatted(count, first, folder));
    }
}
