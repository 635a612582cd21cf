package lamplighter.protocol.state.catalog;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.packed.HashIndex;
import lamplighter.protocol.kernel.packed.PackedList;
import lamplighter.protocol.kernel.packed.Packer;
import lamplighter.protocol.kernel.packed.Unpacker;

/** The rows of one commit, the last of each key. All but the latest few are packed, so a new app takes about 65 bytes. */
public final class ChangedRows {
    private static final int MOST_OPEN = 1024;

    /** A name whose rows are objects, since it is likely to be changed again. */
    private static final class Open {
        final int number;
        List<Row> rows;

        Open(int number, List<Row> rows) {
            this.number = number;
            this.rows = rows;
        }
    }

    private final PackedList<String> names = new PackedList<>(Packer::name, Unpacker::name);
    private final HashIndex<String> numbers = new HashIndex<>(names::get);
    private final PackedList<byte[]> packed = new PackedList<>(
            (out, rows) -> {
                out.number(rows.length);
                out.bytes(rows);
            },
            in -> in.bytes(in.smallNumber()));
    private final Map<String, Open> open = new LinkedHashMap<>();
    private long size;
    private long unsettled;

    public static ChangedRows of(List<Row> rows) {
        var all = new ChangedRows();
        rows.forEach(all::put);
        return all;
    }

    public void put(Row row) {
        Open name = open(row.name());
        Row before = row.sameKeyAmong(name.rows);
        size += before == null ? 1 : 0;
        unsettled += (row.isUnsettled() ? 1 : 0) - (before != null && before.isUnsettled() ? 1 : 0);
        name.rows = Catalog.overlay(name.rows, List.of(row));
    }

    public List<Row> named(String name) {
        Open found = open.get(name);
        if (found != null) {
            return found.rows;
        }
        int number = numbers.find(name);
        return number < 0 ? List.of() : RowBytes.parse(name, packed.get(number));
    }

    /** Names are numbered as they come, so that a set of them can be a set of bits. */
    public int numberOf(String name) {
        return open(name).number;
    }

    public List<String> names() {
        return names;
    }

    public Stream<Row> rows() {
        return IntStream.range(0, names.size())
                .boxed()
                .flatMap(number -> RowBytes.parse(names.get(number), packed(number)).stream());
    }

    /** How many rows. */
    public long size() {
        return size;
    }

    long unsettled() {
        return unsettled;
    }

    /** See {@link PackedList#warm}. */
    void warm(int[] some) {
        names.warm(some);
        packed.warm(some);
    }

    byte[] packed(int number) {
        close();
        return packed.get(number);
    }

    private Open open(String name) {
        Open found = open.get(name);
        if (found == null) {
            if (open.size() == MOST_OPEN) {
                close();
            }
            int number = numbers.putIfAbsent(name, names.size());
            boolean isNew = number == names.size();
            if (isNew) {
                names.add(name);
            }
            found = new Open(number, isNew ? List.of() : RowBytes.parse(name, packed.get(number)));
            open.put(name, found);
        }
        return found;
    }

    private void close() {
        if (open.isEmpty()) {
            return;
        }
        for (Open name : open.values()) {
            if (name.number < packed.size()) {
                packed.replace(name.number, RowBytes.of(name.rows));
            } else {
                packed.add(RowBytes.of(name.rows));
            }
        }
        open.clear();
    }
}
