package lamplighter.transport.http;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares a bounded resource so that nobody can use it up (rule 14): a party gets one more unit only while it holds less
 * than {@code factor} times what is still free. With a factor of 1, each greedy party takes half of what it finds;
 * as their units come and go, n of them settle at n/(n+1) together. A party that holds nothing gets in while anything is
 * free.
 *
 * <p>The rule nests: what a box may still take is all that is free to its apps. One thread uses each instance.
 */
public final class Shares {
    private final int factor;
    private final IntSupplier capacity;
    private final Map<String, Integer> byBox = new HashMap<>();
    private final Map<String, Integer> byApp = new HashMap<>();
    private int used;

    /** One unit, to be released once. */
    public final class Place {
        private final @Nullable String box;
        private final String app;

        private Place(@Nullable String box, String app) {
            this.box = box;
            this.app = app;
            count(1);
        }

        public void release() {
            count(-1);
        }

        private void count(int change) {
            used += change;
            byApp.merge(app, change, Shares::sumOrNone);
            if (box != null) {
                byBox.merge(box, change, Shares::sumOrNone);
            }
        }
    }

    public Shares(int factor, IntSupplier capacity) {
        this.factor = factor;
        this.capacity = capacity;
    }

    /** Null if the app has its share. */
    public @Nullable Place take(String app) {
        return room(free(), byApp, app) > 0 ? new Place(null, app) : null;
    }

    /** Null if the box has its share, or the app its share of the box's. */
    public @Nullable Place take(String box, String app) {
        return room(room(free(), byBox, box), byApp, app) > 0 ? new Place(box, app) : null;
    }

    int free() {
        return capacity.getAsInt() - used;
    }

    private long room(long free, Map<String, Integer> held, String party) {
        return factor * free - held.getOrDefault(party, 0);
    }

    private static @Nullable Integer sumOrNone(int held, int change) {
        return held + change == 0 ? null : held + change;
    }
}
