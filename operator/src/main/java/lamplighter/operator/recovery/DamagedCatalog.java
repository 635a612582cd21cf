package lamplighter.operator.recovery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.calls.VerifiedRead;
import lamplighter.protocol.state.catalog.CatalogDamage;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.Page;
import lamplighter.protocol.state.catalog.PageRef;
import lamplighter.protocol.state.catalog.Row;
import org.jspecify.annotations.Nullable;

/**
 * Whatever can still be read of one version of the catalog. Every row is in a name page and in a slot page, so one lost page
 * loses nothing. Nor does a lost head, since its spare copy has every change that was confirmed. Pages that the head does not
 * name are never used: they may be out of date, or of a commit that never landed. Nor are the leaves of a family
 * that has lost its buffer.
 */
final class DamagedCatalog {
    private final Session session;
    private final List<PageRef> unreadable = new ArrayList<>();
    private Optional<CatalogHead> head = Optional.empty();
    private @Nullable ETag tag;
    private boolean isFromCopy;

    DamagedCatalog(Session session) {
        this.session = session;
    }

    CompletableFuture<Void> readHead() {
        Predicate<byte[]> isWhole = body -> Json.decode(body, CatalogHead.class).isPresent();
        return read(CatalogHead.KEY, isWhole).thenAcceptBoth(read(CatalogHead.COPY_KEY, isWhole), (found, copy) -> {
            tag = found.map(GetResult.Found::tag).orElse(null);
            isFromCopy = found.filter(object -> isWhole.test(object.body())).isEmpty();
            head = Stream.concat(found.stream(), copy.stream())
                    .flatMap(object -> Json.decode(object.body(), CatalogHead.class).stream())
                    .max(Comparator.comparingLong(CatalogHead::version));
        });
    }

    /** What is dropped by this head must not be missed by a later recovery that has only the spare copy. */
    CompletableFuture<Void> saveCopy() {
        var _ = session.headCopy().read();
        return head.map(session.headCopy()::save).orElseGet(Futures::done);
    }

    Optional<CatalogHead> head() {
        return head;
    }

    /** The copy may lack the last version, by which edges have routed. */
    boolean isFromCopy() {
        return isFromCopy;
    }

    /** Of the head's object, even a corrupt one. */
    @Nullable
    ETag tag() {
        return tag;
    }

    CompletableFuture<Void> readRows(SettledRows into, Progress progress) {
        var newest = new TreeMap<Row, Row>(Row.BY_KEY);
        Consumer<Row> keep = row -> newest.merge(row, row, (a, b) -> a.version() >= b.version() ? a : b);
        head.ifPresent(stored -> stored.log().forEach(keep));
        List<PageRef> pages = head.map(CatalogHead::pages).orElse(List.of());
        Function<Predicate<PageRef>, CompletableFuture<Void>> readThose = which -> session.eachPage(
                pages.stream().filter(which).toList(), "Reading the catalog", progress, page -> read(page, keep));
        return readThose
                .apply(page -> !page.isLeaf())
                .thenCompose(_ -> readThose.apply(page -> page.isLeaf()
                        && unreadable.stream()
                                .noneMatch(buffer -> buffer.family().equals(page.family()))))
                .thenRun(() -> newest.values().forEach(into::add));
    }

    /** Each family of pages has every row. */
    boolean isWhole() {
        return head.isPresent()
                && unreadable.stream().map(PageRef::family).distinct().count() < 2;
    }

    List<String> losses() {
        if (head.isEmpty()) {
            return List.of(
                    "the catalog's head and its copy were lost, and with them every hostname: import your list again, with"
                            + " its app and app_id columns. If you had set slots, set it again first");
        }
        return isWhole()
                ? List.of()
                : List.of(
                        "%d pages of the catalog were lost, and perhaps hostnames with them: import your list again, with its app and app_id columns"
                                .formatted(unreadable.size()));
    }

    private CompletableFuture<Void> read(PageRef page, Consumer<Row> keep) {
        return read(page.key(), body -> decode(page, body).isPresent())
                .thenAccept(found -> found.flatMap(object -> decode(page, object.body()))
                        .ifPresentOrElse(whole -> whole.rows().forEach(keep), () -> unreadable.add(page)));
    }

    /** What is taken for corrupt is given up for good, so a reply that was only garbled is read again. */
    private CompletableFuture<Optional<GetResult.Found>> read(String key, Predicate<byte[]> isWhole) {
        var object = new CompletableFuture<Optional<GetResult.Found>>();
        VerifiedRead.start(session.context(), key, isWhole, found -> object.complete(Optional.ofNullable(found)));
        return object;
    }

    private static Optional<Page> decode(PageRef page, byte[] body) {
        try {
            return Optional.of(Page.decode(page, body));
        } catch (CatalogDamage _) {
            return Optional.empty();
        }
    }
}
