package lamplighter.protocol.routing;

import java.util.Optional;
import java.util.function.Consumer;
import lamplighter.protocol.witness.WitnessDisk;

/** What an edge keeps, so that it can restart without the bucket. */
public interface EdgeDisk extends WitnessDisk {
    /** Of an edge that keeps nothing, and so must take a new name at each start. */
    record None(String name) implements EdgeDisk {
        @Override
        public void open(Consumer<Optional<byte[]>> opened) {
            opened.accept(Optional.empty());
        }

        @Override
        public void save(byte[] ledger, Runnable saved) {
            saved.run();
        }
    }
}
