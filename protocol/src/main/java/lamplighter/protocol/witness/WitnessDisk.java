package lamplighter.protocol.witness;

import java.util.Optional;
import java.util.function.Consumer;

/**
 * Where a witness keeps its {@link Ledger}. It never gives back an older one than was last saved under its name: a disk that
 * may be old must take a new name. Callbacks run on the protocol thread.
 */
public interface WitnessDisk {
    /** Tells this witness from the others that its edge has been. */
    String name();

    /** Gives the ledger, if one was ever saved, once no other process can act under this name. */
    void open(Consumer<Optional<byte[]>> opened);

    /** Whether the name may have passed to another process. */
    default boolean isClosed() {
        return false;
    }

    /** Calls back once no earlier ledger can be opened again, and never if it is closed. One call at a time. */
    void save(byte[] ledger, Runnable saved);
}
