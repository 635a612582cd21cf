package lamplighter.operator.backup;

import java.util.Optional;

/** Where the files of a backup are kept. Calls may block, and what they throw fails the command. */
public interface Archive {
    void write(String name, byte[] content);

    void delete(String name);

    /** Empty if there is no such file. */
    Optional<byte[]> read(String name);
}
