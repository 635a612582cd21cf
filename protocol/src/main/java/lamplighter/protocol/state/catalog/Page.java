package lamplighter.protocol.state.catalog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Suppliers;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Streams;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.packed.Packer;
import lamplighter.protocol.kernel.packed.Unpacker;
import org.jspecify.annotations.Nullable;

/**
 * An immutable page of rows. It is searched in the form in which it is stored, so loading it costs one checksum, and rows cost no objects.
 *
 * <pre>
 * its own key, and a line feed
 * entries    a name's first label; where the rest is among the domains; its group; its {@link RowBytes}
 * domains    each once
 * index      the position and the offset of every sixteenth entry
 * trailer    the offset of the domains; the number of entries; a CRC-32C of all before it
 * </pre>
 */
public final class Page {
    static final int BLOCK = 16;

    static final int OWN_GROUP = 0;
    static final int SAME_GROUP = 1;
    static final int OTHER_GROUP = 2;

    private static final int INDEX_BYTES = Long.BYTES + Integer.BYTES;
    private static final int TRAILER_BYTES = 3 * Integer.BYTES;
    private static final int LARGE = 64 << 10;

    private final PageRef ref;
    private final ByteBuffer body;
    private final ChunkSums sums;
    private final int domainsAt;
    private final int size;
    private final int indexAt;
    private final Supplier<List<Entry>> unsettled = Suppliers.memoize(this::findUnsettled);

    private Page(PageRef ref, ByteBuffer body) {
        this(ref, body, new ChunkSums(body));
    }

    private Page(PageRef ref, ByteBuffer body, ChunkSums sums) {
        this.ref = ref;
        this.body = body;
        this.sums = sums;
        int trailerAt = body.limit() - TRAILER_BYTES;
        domainsAt = body.getInt(trailerAt);
        size = body.getInt(trailerAt + Integer.BYTES);
        indexAt = trailerAt - Math.ceilDiv(size, BLOCK) * INDEX_BYTES;
    }

    /** The checksum catches a changed or cut body, and the first line catches another page's. */
    public static Page decode(PageRef ref, byte[] body) {
        byte[] line = (ref.key() + '\n').getBytes(US_ASCII);
        var buffer = ByteBuffer.wrap(body);
        if (body.length < line.length + TRAILER_BYTES
                || !Arrays.equals(body, 0, line.length, line, 0, line.length)
                || buffer.getInt(body.length - Integer.BYTES) != checksumOf(body)) {
            throw new CatalogDamage(ref.key() + " is corrupt");
        }
        return new Page(ref, buffer);
    }

    /** Fills in the checksum. */
    static Page sealing(PageRef ref, byte[] body) {
        return new Page(ref, ByteBuffer.wrap(body).putInt(body.length - Integer.BYTES, checksumOf(body)));
    }

    static int endOfLabel(String name) {
        int dot = name.indexOf('.');
        return dot < 0 ? name.length() : dot;
    }

    public PageRef ref() {
        return ref;
    }

    /** As it is stored. */
    public byte[] body() {
        return new Unpacker(body, 0).bytes(body.limit());
    }

    public Page storedAs(ETag tag) {
        return new Page(ref.storedAs(tag), body, sums);
    }

    Page standingFor(PageRef other) {
        return new Page(other, body, sums);
    }

    /** Each once in its family. */
    public Stream<Row> rows() {
        return Streams.stream(entries(ref.family()))
                .filter(entry -> entry.isOwn() || Range.SLOTS.contains(entry.position))
                .flatMap(entry -> entry.rows().stream());
    }

    /** For a page that is kept for long. A collector keeps about twice the room of what is live in its heap. */
    public Page offHeap() {
        return body.isDirect() || body.limit() < LARGE
                ? this
                : new Page(ref, ByteBuffer.allocateDirect(body.limit()).put(0, body, 0, body.limit()), sums);
    }

    /** Its entries. */
    int size() {
        return size;
    }

    /** @param ifChanged unless null, it is run if a byte that decides the answer is not as it was loaded */
    List<Row> rowsAt(long position, String name, @Nullable Runnable ifChanged) {
        var cursor = new Cursor(position, ifChanged);
        List<Row> rows = find(cursor, position, name);
        cursor.checkWhatItPassed();
        return rows;
    }

    private List<Row> find(Cursor cursor, long position, String name) {
        int dot = endOfLabel(name);
        var label = new Packer();
        label.name(name.substring(0, dot));
        byte[] packed = label.toBytes();
        while (cursor.advance(position)) {
            if (new Unpacker(body, cursor.labelAt).nameIs(packed)) {
                Entry entry = cursor.entry();
                if (entry.position == position && entry.name.equals(name)) {
                    return entry.rows();
                }
            }
        }
        return List.of();
    }

    Iterator<Entry> entries(Range range) {
        var cursor = new Cursor(range.from(), null);
        return new AbstractIterator<>() {
            @Override
            protected @Nullable Entry computeNext() {
                while (cursor.advance(range.to())) {
                    Entry entry = cursor.entry();
                    if (range.contains(entry.position)) {
                        return entry;
                    }
                }
                return endOfData();
            }
        };
    }

    List<Entry> unsettled() {
        return ref.unsettled() ? unsettled.get() : List.of();
    }

    private List<Entry> findUnsettled() {
        var found = new ArrayList<Entry>();
        var cursor = new Cursor(0, null);
        while (cursor.advance(Long.MAX_VALUE)) {
            if ((cursor.rows & Entry.HAS_UNSETTLED) != 0) {
                found.add(cursor.entry());
            }
        }
        return found;
    }

    private static int checksumOf(byte[] body) {
        var crc = new CRC32C();
        crc.update(body, 0, body.length - Integer.BYTES);
        return (int) crc.getValue();
    }

    private long startOf(int block) {
        return body.getLong(indexAt + block * INDEX_BYTES);
    }

    /** Steps over entries, and unpacks only those that are asked for. */
    private final class Cursor {
        private final Unpacker in;
        private final @Nullable Runnable ifChanged;
        private final int firstBlock;
        private final int firstAt;
        private int next;
        private int labelAt;
        private int domainAt;
        private int rows;

        /** The entry's group, or -1 if that is the own group of the name at {@code groupsLabelAt}. */
        private int group;

        private int groupsLabelAt;
        private int groupsDomainAt;

        /** Before the first entry that may be at that position. */
        Cursor(long position, @Nullable Runnable ifChanged) {
            this.ifChanged = ifChanged;
            int block = 0;
            for (int beyond = Math.ceilDiv(size, BLOCK); beyond - block > 1; ) {
                int middle = (block + beyond) >>> 1;
                if (startOf(middle) < position) {
                    block = middle;
                } else {
                    beyond = middle;
                }
            }
            next = block * BLOCK;
            in = new Unpacker(body, size == 0 ? 0 : body.getInt(indexAt + block * INDEX_BYTES + Long.BYTES));
            firstBlock = block;
            firstAt = in.at();
        }

        /** The index where it began and ended shows that no other block has the position. */
        void checkWhatItPassed() {
            check(firstAt, in.at());
            check(indexAt + firstBlock * INDEX_BYTES, indexAt + (next / BLOCK + 1) * INDEX_BYTES);
        }

        private void check(int from, int to) {
            if (ifChanged != null && !sums.hold(body, from, to)) {
                ifChanged.run();
            }
        }

        /** False once no further entry can be at or before that position. */
        boolean advance(long last) {
            if (next == size || (next % BLOCK == 0 && startOf(next / BLOCK) > last)) {
                return false;
            }
            next++;
            labelAt = in.at();
            in.skip(in.smallNumber());
            int domain = in.smallNumber();
            domainAt = domainsAt + (domain >>> 2);
            if ((domain & 3) != SAME_GROUP) {
                group = (domain & 3) == OTHER_GROUP ? in.smallNumber() : -1;
                groupsLabelAt = labelAt;
                groupsDomainAt = domainAt;
            }
            rows = in.smallNumber();
            in.skip(rows >>> 2);
            return true;
        }

        Entry entry() {
            String name = nameAt(labelAt, domainAt);
            if (group < 0 && groupsLabelAt != labelAt) {
                group = Range.groupOf(Range.positionOf(nameAt(groupsLabelAt, groupsDomainAt)));
            }
            int length = rows >>> 2;
            return new Entry(
                    group < 0 ? Range.positionOf(name) : Range.positionOf(group, name),
                    name,
                    new Unpacker(body, in.at() - length).bytes(length),
                    rows & 3);
        }

        private String nameAt(int label, int domain) {
            var ofDomain = new Unpacker(body, domain);
            String name = new Unpacker(body, label).name().concat(ofDomain.name());
            check(domain, ofDomain.at());
            return name;
        }
    }
}
