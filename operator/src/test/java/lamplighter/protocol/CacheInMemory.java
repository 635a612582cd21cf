package lamplighter.protocol;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lamplighter.protocol.agent.slots.PageCache;
import lamplighter.protocol.state.binding.StatePage;
import org.jspecify.annotations.Nullable;

/** Stands in for a box's disk. */
final class CacheInMemory implements PageCache {
    private final Map<String, byte[]> pages = new HashMap<>();

    @Override
    public void get(String key, Consumer<byte @Nullable []> reply) {
        reply.accept(pages.get(key));
    }

    @Override
    public void keys(Consumer<List<String>> reply) {
        reply.accept(List.copyOf(pages.keySet()));
    }

    @Override
    public boolean isFull() {
        return false;
    }

    @Override
    public void put(String key, byte[] body) {
        pages.put(key, body);
    }

    @Override
    public void keepOnly(int slot, Predicate<String> keys) {
        pages.keySet().removeIf(key -> key.startsWith(StatePage.prefix(slot)) && !keys.test(key));
    }
}
