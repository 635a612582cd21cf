package lamplighter.operator.hosts;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.PageRef;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.catalog.Row;
import org.jspecify.annotations.Nullable;

/**
 * Tells that no row of the catalog has an id, without a walk of them all for each sign-up. Pages never change, so each is walked
 * once. It may say yes wrongly, but never no.
 */
final class KnownIds {
    private static final double WRONGLY_YES = 1e-5;
    private static final long LEAST_ROOM = 10_000;

    private BloomFilter<CharSequence> ids = filter(1);
    private long room;
    private Set<PageRef> walked = Set.of();
    private @Nullable ETag last;

    /** Needs all names. */
    boolean mayHave(Catalog catalog, AppId id) {
        if (!catalog.tag().equals(last)) {
            learn(catalog);
            last = catalog.tag();
        }
        return ids.mightContain(id.text());
    }

    private void learn(Catalog catalog) {
        if (catalog.head().apps() >= room) {
            room = Math.max(LEAST_ROOM, 2 * catalog.head().apps());
            ids = filter(room);
            walked = Set.of();
        }
        List<PageRef> pages = catalog.head().pagesOf(Range.NAMES);
        pages.stream()
                .filter(ref -> !walked.contains(ref))
                .forEach(ref -> note(requireNonNull(catalog.loaded(ref)).rows()));
        note(catalog.head().log().stream());
        walked = Set.copyOf(pages);
    }

    private void note(Stream<Row> rows) {
        rows.forEach(row -> {
            if (row instanceof AppRow app) {
                ids.put(app.id().text());
            }
        });
    }

    private static BloomFilter<CharSequence> filter(long room) {
        return BloomFilter.create(Funnels.stringFunnel(US_ASCII), room, WRONGLY_YES);
    }
}
