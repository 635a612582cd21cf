package lamplighter.simulator.fleet;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import lamplighter.operator.backup.Archive;

/** Where an operator keeps one backup. */
public final class BackupFolder implements Archive {
    private final Map<String, byte[]> files = new HashMap<>();

    @Override
    public void delete(String name) {
        files.remove(name);
    }

    @Override
    public void write(String name, byte[] content) {
        files.put(name, content);
    }

    @Override
    public Optional<byte[]> read(String name) {
        return Optional.ofNullable(files.get(name));
    }
}
