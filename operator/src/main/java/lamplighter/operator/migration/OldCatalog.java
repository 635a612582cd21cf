package lamplighter.operator.migration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPInputStream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.catalog.CatalogReader;

/**
 * One version of an old catalog.
 *
 * @param rows the newest of each hostname and app, in that order
 */
record OldCatalog(Head head, List<OldRow> rows) {
    private static final String KEY = "catalog/head";
    private static final String PAGES = "catalog/pages/";

    /** The pages below this number hold every row by name, and the others hold them all again, by slot. */
    private static final int FAMILY = 256;

    /** @param apps how many had ever been given a slot */
    record Head(long version, int slotLimit, long apps, List<String> pages, List<String> log) {}

    /** A head that no old release can read, and so none writes a successor to. */
    private record Fenced(ObjectNode beforeUpgrade) {}

    /** A change that has not landed by then is refused, and never confirmed. */
    static CompletableFuture<Void> fence(Context context) {
        return Futures.amend(context, KEY, found -> {
            var _ = headIn(Optional.ofNullable(found));
            return OldObjects.tree(Optional.ofNullable(found), "version")
                    .map(head -> new Write(KEY, requireNonNull(found).tag(), Json.encode(new Fenced(head))));
        });
    }

    static CompletableFuture<OldCatalog> read(Context context) {
        return read(context, 0);
    }

    /** @param failed a version whose pages could not be read. That is damage only if the head has not moved on. */
    private static CompletableFuture<OldCatalog> read(Context context, long failed) {
        return Futures.object(context, KEY).thenApply(OldCatalog::headIn).thenCompose(head -> {
            if (head.version() == failed) {
                throw OldObjects.damage("pages of the catalog are missing or corrupt");
            }
            return family(context, head, true)
                    .thenCompose(bySlot -> bySlot.isPresent() ? completedFuture(bySlot) : family(context, head, false))
                    .thenCompose(
                            whole -> whole.isPresent() ? completedFuture(whole.get()) : read(context, head.version()));
        });
    }

    private static Head headIn(Optional<GetResult.Found> found) {
        return found.map(GetResult.Found::body)
                .map(body -> Json.decode(body, Fenced.class)
                        .map(fenced -> Json.encode(fenced.beforeUpgrade()))
                        .orElse(body))
                .flatMap(body -> Json.decode(body, Head.class))
                .orElseThrow(() -> OldObjects.damage(KEY + " is missing or corrupt"));
    }

    private static CompletableFuture<Optional<OldCatalog>> family(Context context, Head head, boolean bySlot) {
        List<String> keys = head.pages().stream()
                .filter(page -> (Integer.parseInt(page, 0, page.indexOf('-'), 10) >= FAMILY) == bySlot)
                .map(page -> PAGES + page)
                .toList();
        var unread = new HashSet<>(keys);
        var rows = new TreeSet<>(Comparator.comparing(OldRow::hostname).thenComparing(OldRow::app));
        head.log().forEach(line -> rows.add(OldRow.parse(line))); // First, since a set keeps the row that it has.
        return Fanout.each(
                        keys,
                        CatalogReader.PAGES_AT_ONCE,
                        key -> Futures.object(context, key)
                                .thenAccept(found -> found.flatMap(page -> unzip(page.body()))
                                        .filter(text -> text.startsWith(key + "\n"))
                                        .ifPresent(text -> {
                                            text.lines()
                                                    .skip(1)
                                                    .map(OldRow::parse)
                                                    .forEach(rows::add);
                                            unread.remove(key);
                                        })))
                .thenApply(_ ->
                        unread.isEmpty() ? Optional.of(new OldCatalog(head, List.copyOf(rows))) : Optional.empty());
    }

    private static Optional<String> unzip(byte[] body) {
        try (var gzip = new GZIPInputStream(new ByteArrayInputStream(body))) {
            return Optional.of(new String(gzip.readAllBytes(), ISO_8859_1));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
