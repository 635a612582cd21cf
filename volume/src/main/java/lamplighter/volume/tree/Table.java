package lamplighter.volume.tree;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Things by small numbers, the lowest free of which goes to the next. */
final class Table<T> {
    private final List<@Nullable T> things = new ArrayList<>();
    private final BitSet taken = new BitSet();
    private final int first;

    Table(int first) {
        this.first = first;
    }

    int add(T thing) {
        int number = taken.nextClearBit(first);
        put(number, thing);
        return number;
    }

    void put(int number, T thing) {
        while (things.size() <= number) {
            things.add(null);
        }
        things.set(number, thing);
        taken.set(number);
    }

    void remove(int number) {
        things.set(number, null);
        taken.clear(number);
    }

    @Nullable
    T find(long number) {
        return number >= 0 && number < things.size() ? things.get((int) number) : null;
    }

    T get(int number) {
        return Objects.requireNonNull(find(number));
    }

    int size() {
        return taken.cardinality();
    }

    /** A copy, by number. */
    List<T> all() {
        var all = new ArrayList<T>(things.size());
        for (T thing : things) {
            if (thing != null) {
                all.add(thing);
            }
        }
        return all;
    }
}
