package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Fences;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.cluster.Hashes;

/**
 * Which app was in which slot, in one version of a small catalog. A box's own slots lie in nearly all of such a catalog's pages, so it keeps
 * what they say of the other slots too, and reads nothing when it inherits one (rule 26).
 *
 * <p>It is as good as a sound edge's route: it stands for an app until that app is fenced above its version, and no app leaves a slot without that.
 */
final class CatalogIndex {
    static final CatalogIndex NONE = new CatalogIndex(new long[0], -1);

    /** About 65,000 apps with a hostname each, in 8 bytes each. */
    private static final int MOST_PAGES = 8;

    /** A beat must not wait while all rows are parsed. */
    private static final int STEPS = 16;

    private final long[] hashes;
    private final long version;

    private CatalogIndex(long[] hashes, long version) {
        this.hashes = hashes;
        this.version = version;
    }

    static boolean fits(CatalogHead head) {
        return head.leavesOf(Range.SLOTS).size() <= MOST_PAGES;
    }

    /** Of the first so many slots. The catalog must have their pages. */
    static CompletableFuture<CatalogIndex> of(Context context, Catalog catalog, int slots) {
        LongStream.Builder found = LongStream.builder();
        CompletableFuture<Void> parsed = Futures.done();
        int step = Math.ceilDiv(slots, STEPS);
        for (int first = 0; first < slots; first += step) {
            Range some = Range.ofSlots(first, first + step - 1);
            parsed = parsed.thenCompose(_ -> Futures.sleep(context, Duration.ZERO))
                    .thenRun(() -> catalog.rowsIn(some).forEach(row -> {
                        if (row instanceof AppRow app && app.status() == AppRow.Status.LIVE) {
                            found.add(hash(app.id(), app.slot()));
                        }
                    }));
        }
        return parsed.thenApply(_ -> new CatalogIndex(
                found.build().sorted().toArray(), catalog.head().version()));
    }

    /** Whether it can speak for every app that the slot had at its version. */
    boolean isAsNewAs(Fences fences) {
        return version >= fences.highest();
    }

    boolean vouchesFor(AppId app, int slot, Fences fences) {
        return version >= fences.of(app) && Arrays.binarySearch(hashes, hash(app, slot)) >= 0;
    }

    private static long hash(AppId app, int slot) {
        return Hashes.mix(Hashes.of(app.text()) + slot);
    }
}
