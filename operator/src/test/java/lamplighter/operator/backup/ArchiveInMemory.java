package lamplighter.operator.backup;

import java.util.Map;
import java.util.Optional;

/** A backup whose files are that map's entries. */
public record ArchiveInMemory(Map<String, byte[]> files) implements Archive {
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
