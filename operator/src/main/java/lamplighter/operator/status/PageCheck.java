package lamplighter.operator.status;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.PageRef;
import lamplighter.protocol.state.catalog.Range;

/**
 * Looks for the damage that a new node would meet, without reading a large catalog. Of each family it reads the buffer, a few leaves at random, and
 * every leaf that a listing does not show as it was written.
 */
final class PageCheck {
    private static final int SAMPLED = 8;

    private PageCheck() {}

    static CompletableFuture<Catalog> run(Session session, CompletableFuture<Catalog> read) {
        var listed = Futures.list(session.context(), PageRef.PREFIX);
        return read.thenCompose(catalog -> listed.thenCompose(listing -> {
            var tags = new HashMap<String, ETag>();
            listing.entries().forEach(entry -> tags.put(entry.key(), entry.tag()));
            return session.catalogs()
                    .load(
                            catalog,
                            head -> Stream.of(Range.NAMES, Range.SLOTS).flatMap(family -> {
                                var pages = new ArrayList<>(head.pagesOf(family));
                                Collections.shuffle(pages, session.context().random());
                                return IntStream.range(0, pages.size())
                                        .filter(i -> i < SAMPLED || !isLeafAsWritten(pages.get(i), tags))
                                        .mapToObj(pages::get);
                            }),
                            catalog);
        }));
    }

    private static boolean isLeafAsWritten(PageRef page, Map<String, ETag> tags) {
        ETag tag = tags.get(page.key());
        return page.isLeaf() && tag != null && page.isStoredAs(tag);
    }
}
