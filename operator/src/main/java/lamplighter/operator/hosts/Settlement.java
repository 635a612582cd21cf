package lamplighter.operator.hosts;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lamplighter.operator.Orders;
import lamplighter.operator.Progress;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.HostRow;

/**
 * Takes the steps that are left of changes to some hostnames and apps, until none of their rows is unsettled. Each round gives
 * the orders that the rows call for, and then commits what follows, provided that the rows are still the same. That decides
 * nothing, so anybody may do it, at any time and however late.
 */
final class Settlement {
    private static final int FENCES_AT_ONCE = 1024;

    /** An order that would name more hostnames names none, and its owner reads them from the catalog. */
    private static final int MOST_NAMED = 64;

    private record Fence(AppId app, int slot) {}

    /** The unsettled rows, as one draft has them. */
    record Work(Map<Fence, List<HostRow>> leaving, List<AppRow> apps) {
        boolean isEmpty() {
            return leaving.isEmpty() && apps.isEmpty();
        }

        Stream<HostRow> leavingRows() {
            return leaving.values().stream().flatMap(List::stream);
        }
    }

    private final CatalogWriter writer;
    private final Orders orders;
    private final AppSteps steps;
    private final Progress progress;
    private final Map<HostRow, Binding> fenced = new HashMap<>();
    private final Map<AppSteps.Step, Binding> taken = new HashMap<>();

    Settlement(CatalogWriter writer, Orders orders, Progress progress) {
        this.writer = writer;
        this.orders = orders;
        this.progress = progress;
        steps = new AppSteps(orders);
    }

    /** For the edit that decides a change, so that its first round needs no read of its own. */
    static Work workOf(CatalogDraft draft, Collection<String> hostnames, Collection<AppRef> apps) {
        var leaving = new LinkedHashMap<Fence, List<HostRow>>();
        for (HostRow row : leavingRows(draft, hostnames)) {
            var fence = new Fence(requireNonNull(draft.app(row.app())).id(), row.slot());
            leaving.computeIfAbsent(fence, _ -> new ArrayList<>()).add(row);
        }
        return new Work(
                leaving,
                apps.stream()
                        .map(draft::app)
                        .filter(Objects::nonNull)
                        .filter(AppRow::isUnsettled)
                        .toList());
    }

    /** Goes on from a draft that has been committed. */
    CompletableFuture<Void> finish(Work work) {
        // Each app by itself, so that none is held while another's long request ends. Those that end together share a
        // commit.
        return CompletableFuture.allOf(
                finishTogether(new Work(work.leaving(), List.of())),
                Fanout.each(work.apps(), FENCES_AT_ONCE, app -> finishTogether(new Work(Map.of(), List.of(app)))));
    }

    private CompletableFuture<Void> finishTogether(Work work) {
        if (work.isEmpty()) {
            return Futures.done();
        }
        List<String> hostnames =
                work.leavingRows().map(HostRow::name).distinct().toList();
        List<AppRef> apps = work.apps().stream().map(AppRow::ref).toList();
        Stream<String> names = Stream.concat(
                work.leavingRows()
                        .flatMap(row -> Stream.concat(CatalogDraft.withWildcard(row.name()), Stream.of(row.app()))),
                apps.stream().map(AppRef::name));
        return fence(work)
                .thenCombine(Fanout.each(work.apps(), FENCES_AT_ONCE, this::take), (_, _) -> true)
                .thenCompose(_ -> writer.edit(names, progress, draft -> advance(draft, hostnames, apps)))
                .thenCompose(this::finish);
    }

    private static List<HostRow> leavingRows(CatalogDraft draft, Collection<String> hostnames) {
        List<HostRow> rows = hostnames.stream()
                .flatMap(hostname -> HostRow.among(draft.rows(hostname)).stream())
                .filter(HostRow::isLeaving)
                .toList();
        draft.need(rows.stream().map(HostRow::app));
        return rows;
    }

    private CompletableFuture<Void> fence(Work work) {
        int[] done = {0};
        // In order of slots, so that the orders for one share a write.
        List<Fence> fences = work.leaving().keySet().stream()
                .sorted(Comparator.comparingInt(Fence::slot))
                .toList();
        return Fanout.each(fences, FENCES_AT_ONCE, fence -> {
            List<HostRow> rows = requireNonNull(work.leaving().get(fence));
            var order = new Order.Fence(
                    fence.app(),
                    rows.stream().mapToLong(HostRow::version).max().orElseThrow(),
                    new TreeSet<>(
                            rows.size() > MOST_NAMED
                                    ? List.of()
                                    : rows.stream().map(HostRow::name).toList()));
            return orders.give(fence.slot(), order, Order.USUAL_LIMIT).thenAccept(binding -> {
                rows.forEach(row -> fenced.put(row, binding));
                progress.update("Waiting for owners", ++done[0], fences.size());
            });
        });
    }

    private CompletableFuture<Void> take(AppRow app) {
        return steps.take(app).thenAccept(left -> left.ifPresent(binding -> taken.put(AppSteps.Step.of(app), binding)));
    }

    private Work advance(CatalogDraft draft, List<String> hostnames, List<AppRef> apps) {
        draft.need(hostnames.stream()
                .map(name -> Grants.taker(draft, name))
                .filter(Objects::nonNull)
                .map(HostRow::app));
        for (HostRow row : leavingRows(draft, hostnames)) {
            Binding binding = fenced.get(row);
            if (binding != null) {
                Grants.left(
                        draft,
                        row,
                        requireNonNull(draft.app(row.app())).generation(binding.generation(), binding.claims()));
            }
        }
        for (AppRef ref : apps) {
            AppRow app = draft.app(ref);
            Binding left = app == null ? null : taken.get(AppSteps.Step.of(app));
            if (app != null && left != null) {
                AppSteps.taken(draft, app, left);
            }
        }
        return workOf(draft, hostnames, apps);
    }
}
