package lamplighter.protocol.state.catalog;

import java.util.ArrayList;
import java.util.List;
import lamplighter.protocol.kernel.time.StoreTime;

/**
 * The next version of the catalog, worked out but not yet written. Its rows are appended to the log. Rows leave the log once pages
 * have them, but for the last few hundred, by which readers see what has changed, and tell one history from another.
 */
public record Revision(
        CatalogHead base,
        ChangedRows changed,
        Totals totals,
        SlotCounts counts,
        String write,
        StoreTime now,
        boolean releasesAName) {
    private static final int LEAST_LOG = 32;

    /** The numbers in the head that a change may alter. */
    public record Totals(int slotLimit, boolean splitting, long apps, long mark, boolean restored) {
        /** For a catalog that is written afresh. */
        public Totals(int slotLimit, long apps) {
            this(slotLimit, false, apps, 0, false);
        }

        public static Totals of(CatalogHead head) {
            return new Totals(head.slotLimit(), head.splitting(), head.apps(), head.mark(), head.mayLackApps());
        }
    }

    public long version() {
        return base.version() + 1;
    }

    /** Whether, with these pages, its log would be too long. */
    public boolean overflows(List<PageRef> pages) {
        return unpaged(pages) + changed.size() > Math.max(LEAST_LOG, base.pageSize() / 8);
    }

    /** True for one version in every few hundred rows, so that rival writers do not all compact the same log. */
    public boolean isDueForCompaction(List<PageRef> pages) {
        int step = Math.max(LEAST_LOG / 8, base.pageSize() / 64);
        long before = pages.equals(base.pages()) ? base.unpaged().size() : 0;
        return (unpaged(pages) + changed.size()) / step > before / step;
    }

    private long unpaged(List<PageRef> pages) {
        return base.loggedAfter(CatalogHead.versionOf(pages)).stream()
                .filter(this::stays)
                .count();
    }

    private boolean stays(Row logged) {
        return logged.sameKeyAmong(changed.named(logged.name())) == null;
    }

    /** @param pages the base's, or those of a {@link Compaction} of them */
    public CatalogHead head(List<PageRef> pages) {
        long paged = CatalogHead.versionOf(pages);
        int kept = base.pageSize() / 32;
        long skipped = paged == version() ? Math.max(0, changed.size() - kept) : 0;
        var log = new ArrayList<Row>();
        if (skipped == 0) {
            base.log().stream().filter(this::stays).forEach(log::add);
        }
        changed.rows().limit(changed.size() - skipped).forEach(log::add);
        int leaving = 0;
        while (leaving < log.size() - kept && log.get(leaving).version() <= paged) {
            leaving++;
        }
        return new CatalogHead(
                version(),
                base.writesWith(write),
                base.recovered(),
                base.recovered() == 0 ? null : totals.restored(),
                totals.slotLimit(),
                totals.splitting(),
                base.pageSize(),
                totals.apps(),
                counts,
                totals.mark(),
                pages,
                skipped > 0
                        ? version()
                        : Math.max(
                                base.since(),
                                leaving == 0 ? 0 : log.get(leaving - 1).version()),
                log.subList(leaving, log.size()),
                0,
                changed.unsettled() > 0 ? base.movesWith(now) : base.moves(),
                releasesAName ? base.releasesWith(now) : base.releases());
    }
}
