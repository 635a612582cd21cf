package lamplighter.protocol.state.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Route;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A leaf has every app in slot 1. The buffer has moved them all to slot 2. */
class RouteProofsTest {
    private static final int APPS = 34;
    private static final long VERSION = 9;

    private final Page leaf = page(
            true,
            IntStream.range(0, APPS)
                    .boxed()
                    .flatMap(n -> rowsIn(n, 1, 2).stream())
                    .toList());
    private final Page buffer = page(
            false,
            IntStream.range(0, APPS).boxed().flatMap(n -> moved(n).stream()).toList());

    @Test
    void aProofIsForOneAppSlotAndVersion() {
        Catalog.Lookup found = catalog(List.of(buffer, leaf), List.of()).lookupWithProof(name(0));
        AppRef app = found.app().ref();

        assertThat(proves(app, 2, VERSION, found.proof())).isTrue();
        assertThat(proves(app, 3, VERSION, found.proof())).isFalse();
        assertThat(proves(app, 2, VERSION + 1, found.proof())).isFalse();
        assertThat(proves(new AppRef(id(1), app.name()), 2, VERSION, found.proof()))
                .isFalse();
        assertThat(proves(app, 2, VERSION, Route.NO_PROOF)).isFalse();
    }

    @Test
    void noWrongBitInAPageGivesAProofOfAnotherSlotOrApp() {
        byte[] memory = buffer.body();
        Catalog catalog = catalog(List.of(Page.decode(buffer.ref(), memory), leaf), List.of());
        int olderRows = 0;
        int otherWrongRows = 0;

        for (int bit = 0; bit < memory.length * Byte.SIZE; bit += Byte.SIZE - 1) {
            memory[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            for (int n = 0; n < APPS; n++) {
                Catalog.Lookup found = lookUpUnlessItFails(catalog, name(n));
                if (found != null
                        && (found.app().slot() != 2 || !found.app().id().equals(id(n)))) {
                    assertThat(found.proof()).as("app %d, bit %d", n, bit).isEqualTo(Route.NO_PROOF);
                    olderRows += found.app().version() == 2 ? 1 : 0;
                    otherWrongRows += found.app().version() == 2 ? 0 : 1;
                }
            }
            memory[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        }

        assertThat(olderRows).isPositive();
        assertThat(otherWrongRows).isPositive();
    }

    @Test
    void norDoesAChangeInTheLoggedRows() {
        var proofs = new RouteProofs(catalog(List.of(), moved(0)).head());

        assertThat(proofs.isAsLogged(name(0), moved(0))).isTrue();
        assertThat(proofs.isAsLogged(name(0), List.of())).isFalse();
        assertThat(proofs.isAsLogged(name(0), rowsIn(0, 3, 5))).isFalse();
        assertThat(proofs.isAsLogged(name(1), List.of())).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"MOVING", "DELETING"})
    void anAppThatIsLeavingItsSlotHasNone(AppRow.Status status) {
        var leaving = new AppRow(name(0), id(0), 2, 0, status, null, VERSION);

        assertThat(catalog(List.of(buffer, leaf), List.of(leaving))
                        .lookupWithProof(name(0))
                        .proof())
                .isEqualTo(Route.NO_PROOF);
    }

    /** As after a resumption, or a first deploy that failed. Without a proof it could not wake in a ride. */
    @Test
    void anAppThatMayHaveADefinitionHasOne() {
        var app = new AppRow(name(0), id(0), 2, 0, AppRow.Status.LIVE, null, VERSION).withDefined(true);

        int proof = catalog(List.of(buffer, leaf), List.of(app))
                .lookupWithProof(name(0))
                .proof();

        assertThat(proves(app.ref(), 2, VERSION, proof)).isTrue();
    }

    private static Catalog.@Nullable Lookup lookUpUnlessItFails(Catalog catalog, String name) {
        try {
            return catalog.lookupWithProof(name);
        } catch (RuntimeException _) {
            return null;
        }
    }

    private static boolean proves(AppRef app, int slot, long catalog, int proof) {
        return RouteProofs.proves(new Route(app.name(), app, slot, 1, 1, catalog, proof));
    }

    private static String name(int n) {
        return "www.site-" + n + ".example";
    }

    private static AppId id(int n) {
        return new AppId("%032x".formatted(n + 1));
    }

    private static List<Row> rowsIn(int n, int slot, long version) {
        return List.of(
                new AppRow(name(n), id(n), slot, 0, AppRow.Status.LIVE, null, version),
                new HostRow(name(n), name(n), slot, HostRow.Status.LIVE, 2, version));
    }

    private static List<Row> moved(int n) {
        var rows = new ArrayList<>(rowsIn(n, 2, 5));
        rows.add(new AppRow(name(n), id(n), 1, 0, AppRow.Status.GONE, null, 5));
        rows.add(new HostRow(name(n), name(n), 1, HostRow.Status.GONE, 2, 5));
        return rows;
    }

    private static Page page(boolean isLeaf, List<Row> rows) {
        var page = new PageBuilder(isLeaf, 0, 5, isLeaf ? "0a" : "0b");
        rows.stream().collect(Collectors.groupingBy(Row::name)).entrySet().stream()
                .map(named -> Entry.of(Range.positionOf(named.getKey()), named.getKey(), named.getValue()))
                .sorted(Entry.IN_ORDER)
                .forEach(page::add);
        return page.finish();
    }

    private static Catalog catalog(List<Page> pages, List<Row> log) {
        var head = new CatalogHead(
                VERSION,
                List.of("aa"),
                0,
                null,
                8,
                false,
                64,
                APPS,
                SlotCounts.NONE,
                0,
                pages.stream().map(Page::ref).toList(),
                4,
                log,
                0,
                new TreeMap<>(),
                new TreeMap<>());
        return new Catalog(head, new ETag(""), pages);
    }
}
