package lamplighter.protocol.agent.slots;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A box's copies of its slots' state pages, kept outside its memory, so that apps can wake while the bucket is away. Any
 * copy may be lost or corrupt. They outlast the agent, since a box may have the only good one.
 * Calls come on the protocol thread, take effect in order, and must not block.
 */
public interface PageCache {
    PageCache NONE = new PageCache() {
        @Override
        public void get(String key, Consumer<byte @Nullable []> reply) {
            reply.accept(null);
        }

        @Override
        public void keys(Consumer<List<String>> reply) {
            reply.accept(List.of());
        }

        @Override
        public boolean isFull() {
            return true;
        }

        @Override
        public void put(String key, byte[] body) {}

        @Override
        public void keepOnly(int slot, Predicate<String> keys) {}
    };

    /** @param reply may run on any thread, and is given null if there is no copy */
    void get(String key, Consumer<byte @Nullable []> reply);

    /** @param reply may run on any thread */
    void keys(Consumer<List<String>> reply);

    boolean isFull();

    /** Does nothing while it is full. */
    void put(String key, byte[] body);

    /** Drops the slot's other pages. The test may run on any thread. */
    void keepOnly(int slot, Predicate<String> keys);
}
