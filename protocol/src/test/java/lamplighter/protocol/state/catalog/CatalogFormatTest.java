package lamplighter.protocol.state.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Checksum;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

/** Freezes what is stored. If one of these fails, two releases can no longer share a bucket. */
class CatalogFormatTest {
    private static final PageRef REF = new PageRef(true, 7, 12, "00ff", 0xab, true);
    private static final List<Row> ROWS = List.of(
            new HostRow("www.shop.example", "shop", 3, HostRow.Status.ARRIVING, 12, 12),
            new AppRow(
                    "shop",
                    new AppId("a".repeat(32)),
                    3,
                    9,
                    AppRow.Status.MOVING,
                    new AppRow.Move(5, 10, 10, new StoreTime(1000)),
                    10),
            new HostRow("www.shop.example", "www.shop.example", 1, HostRow.Status.LEAVING, 4, 12));

    @Test
    void thePageHash() {
        assertThat(Stream.of("a", "shop.example.com", "*.example.com", "xn--bcher-kva.example", "Shop")
                        .map(name -> Long.toHexString(Range.positionOf(name))))
                .containsExactly(
                        "17ca70aab766e149",
                        "3fd00805c7967de1",
                        "119b2dec544fc3d",
                        "2ae22b4c20f13fa3",
                        "182efee6f2c58bff");
        assertThat(Range.ofSlot(255)).isEqualTo(new Range(0x4000_00ff_0000_0000L, 0x4000_00ff_ffff_ffffL));
    }

    @Test
    void similarNamesSpreadEvenly() {
        int[] counts = new int[256];
        IntStream.range(0, 256_000).forEach(n -> counts[(int) (Range.positionOf("app-" + n + ".example.com") >> 54)]++);

        assertThat(Arrays.stream(counts)).allMatch(count -> count > 800 && count < 1200);
    }

    @Test
    void aPage() {
        assertThat(Base64.getEncoder().encodeToString(encode(ROWS)))
                .isEqualTo(
                        "Y2F0YWxvZy9wYWdlcy8xLTctMTItMDBmZgoCk28ALScDDAN4DxBIAQwEApNvAsaYkMgDHCcDDAN4DxADeA8QKWVjqqqqqqqqqqqqqqqqqqqqqgMJBQoK6AcKCfCAYGYjAVPMBQAeT15JlSMiZgAAABoAAABaAAAAAw3D+hM=");
    }

    @Test
    void theHead() {
        var counts = new SlotCounts.Tally(SlotCounts.NONE);
        ROWS.forEach(row -> counts.replace(null, row));
        var head = new CatalogHead(
                13,
                List.of("aa", "bb"),
                2,
                null,
                16384,
                false,
                64,
                3,
                counts.counts(),
                7,
                List.of(REF),
                11,
                ROWS.subList(0, 1),
                500,
                new TreeMap<>(),
                new TreeMap<>());
        String stored = """
                {"version":13,"writes":["aa","bb"],"recovered":2,"slotLimit":16384,"splitting":false,"pageSize":64,"apps":3,"counts":"eJxjYAABRkYgZgAAABkABA==","mark":7,\
                "pages":["1-7-12-00ff-ab-u"],"since":11,"log":["www.shop.example A shop 3 12"],"reservedMillis":500}\
                """;

        byte[] body = Checksum.addTo(stored.getBytes(UTF_8));
        assertThat(Json.encode(head)).isEqualTo(body);
        assertThat(Json.decode(body, CatalogHead.class)).contains(head);
    }

    @Test
    void aRowThatIsGoneStaysOnlyInItsOwnPageAndOnlyForAWhile() {
        var gone = new HostRow("shop.example", "shop", 3, HostRow.Status.GONE, 5, 5);
        long[] positions = Range.positionsOf(gone);
        Entry own = Entry.of(positions[0], gone.name(), List.of(gone));

        assertThat(own.pruned(5).rows()).containsExactly(gone);
        assertThat(Entry.of(positions[1], gone.name(), List.of(gone)).pruned(5).rows())
                .isEmpty();
        assertThat(Entry.of(positions[2], gone.name(), List.of(gone)).pruned(5).rows())
                .isEmpty();
        assertThat(own.pruned(5 + Row.TOMBSTONE_LIFE).rows()).isEmpty();
    }

    @Test
    void anotherPagesBodyIsDamage() {
        assertThatThrownBy(() -> Page.decode(new PageRef(true, 8, 12, "00ff", 0xab, true), encode(ROWS)))
                .isInstanceOf(CatalogDamage.class);
    }

    @Property
    void aPageWithAChangedByteIsDamageOrStillTheSame(@ForAll @IntRange(max = 10_000) int position, @ForAll byte value) {
        byte[] body = encode(ROWS);
        body[position % body.length] = value;
        try {
            assertThat(Page.decode(REF, body).rows()).containsExactlyInAnyOrderElementsOf(ROWS);
        } catch (CatalogDamage damage) {
            assertThat(damage).hasMessageContaining(REF.key());
        }
    }

    @Property
    void aPageFindsExactlyItsNames(@ForAll("names") Set<String> names, @ForAll("names") Set<String> asked) {
        List<Row> rows = names.stream()
                .<Row>map(name -> new HostRow(name, name, 2, HostRow.Status.LIVE, 2, 2))
                .toList();
        Page page = Page.decode(REF, encode(rows));

        for (String name : asked) {
            assertThat(page.rowsAt(Range.positionOf(name), name, null))
                    .isEqualTo(
                            rows.stream().filter(row -> row.name().equals(name)).toList());
        }
    }

    @Property
    void foldingReplacesRowsByKeyAndKeepsTheOrder(
            @ForAll("names") Set<String> stored, @ForAll("names") Set<String> changed) {
        Page older = Page.decode(REF, encode(rowsOf(stored, 1)));
        var expected = new TreeSet<>(Row.BY_KEY);
        expected.addAll(rowsOf(changed, 2));
        expected.addAll(rowsOf(stored, 1));

        Page folded = Page.decode(REF, encode(Entry.merge(older.entries(Range.NAMES), entries(rowsOf(changed, 2)))));

        assertThat(folded.rows())
                .containsExactlyElementsOf(expected.stream()
                        .sorted(Comparator.comparingLong(row -> Range.positionOf(row.name())))
                        .toList());
    }

    private static Iterator<Entry> entries(List<Row> rows) {
        return new SortedChanges(ChangedRows.of(rows)).in(Range.NAMES);
    }

    private static byte[] encode(List<Row> rows) {
        return encode(entries(rows));
    }

    private static byte[] encode(Iterator<Entry> entries) {
        var page = new PageBuilder(REF.isLeaf(), REF.from(), REF.version(), REF.id());
        entries.forEachRemaining(page::add);
        return page.finish().body();
    }

    /** Several of the names share a hostname, each with another app. */
    private static List<Row> rowsOf(Set<String> names, long version) {
        return names.stream()
                .<Row>map(name -> new HostRow(
                        name.substring(name.length() / 2), name, 0, HostRow.Status.LEAVING, version, version))
                .toList();
    }

    @Provide
    Arbitrary<Set<String>> names() {
        return Arbitraries.strings()
                .withChars("azA*_.-")
                .ofMinLength(1)
                .ofMaxLength(3)
                .set()
                .ofMaxSize(30);
    }
}
