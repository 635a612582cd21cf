package lamplighter.simulator.fleet;

import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lamplighter.protocol.agent.slots.PageCache;
import lamplighter.protocol.state.binding.StatePage;
import org.jspecify.annotations.Nullable;

/** One box's copies of state pages. */
final class PageMap implements PageCache {
    private final TreeMap<String, byte[]> pages = new TreeMap<>();

    void wipe() {
        pages.clear();
    }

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
        String prefix = StatePage.prefix(slot);
        pages.subMap(prefix, prefix + Character.MAX_VALUE).keySet().removeIf(keys.negate());
    }
}
