package lamplighter.operator.status;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.recovery.LostApps;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Hostname;
import lamplighter.protocol.state.catalog.Mapping;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.catalog.Row;
import org.jspecify.annotations.Nullable;

/** Hostnames with how they stand, in alphabetical order, and every box. */
public record Listing(List<Entry> hostnames, List<BoxReport> boxes) {
    public record Entry(HostRow row, SlotStatus slotStatus) {
        /** Why requests for it fail, for want of an owner or because its app is failing; null if they do not. */
        public @Nullable String whyDark() {
            return slotStatus.isDark() ? slotStatus.whyDark() : slotStatus.troubleOf(row.app());
        }
    }

    public static CompletableFuture<Listing> read(Context context, Predicate<Entry> wanted, Progress progress) {
        return Session.once(
                context,
                session -> catalog(session, List.of(Range.NAMES))
                        .thenCompose(catalog -> OwnerSurvey.ofEverySlot(session, progress)
                                .thenCompose(survey -> suspendedAndRefused(session, catalog, survey)
                                        .thenCombine(
                                                LostApps.refused(session),
                                                (suspended, refused) -> new Listing(
                                                        entries(catalog, survey, refused, suspended, wanted),
                                                        survey.boxes())))));
    }

    private static CompletableFuture<Set<String>> suspendedAndRefused(
            Session session, Catalog catalog, OwnerSurvey survey) {
        Set<Integer> slots = survey.refusals().keySet();
        return SuspendedApps.among(
                session, slots.isEmpty() ? Stream.empty() : catalog.rows().filter(row -> slots.contains(row.slot())));
    }

    private static List<Entry> entries(
            Catalog catalog,
            OwnerSurvey survey,
            Map<AppRow, SavedState> refused,
            Set<String> suspended,
            Predicate<Entry> wanted) {
        var held = new HashMap<String, Entry>();
        moving(catalog)
                .forEach(mapping -> held.put(
                        mapping.hostname(), new Entry(mapping.host(), SlotStatus.moving(mapping, catalog.head()))));
        var reasons = new HashMap<String, String>();
        refused.forEach((app, state) -> reasons.put(
                app.name(), AppReport.refusal(app, state).orElseThrow().whyDark()));
        Function<HostRow, Entry> settled = host -> {
            SlotStatus status = requireNonNull(survey.slotStatus(host.slot()));
            return new Entry(
                    host,
                    (suspended.contains(host.app()) ? status.forSuspendedApp() : status)
                            .refusing(reasons.get(host.app())));
        };
        return inOrder(
                Stream.concat(
                                catalog.hosts()
                                        .filter(host -> !held.containsKey(host.name()))
                                        .map(settled),
                                held.values().stream())
                        .filter(wanted)
                        .map(Entry::row),
                name -> held.containsKey(name) ? held.get(name) : settled.apply(granted(catalog, name)));
    }

    /** What {@link #moving} needs, as far as the ranges that have been read show. */
    static List<Range> neededForMoving(Catalog catalog) {
        var needed = new ArrayList<>(catalog.head().unsettledRanges());
        if (!needed.stream().allMatch(catalog::has)) {
            return needed;
        }
        List<Supplier<Stream<String>>> steps = List.of(
                () -> catalog.unsettled().stream().map(Row::name),
                () -> withWildcards(affected(catalog)),
                () -> withWildcards(affected(catalog))
                        .flatMap(name -> HostRow.among(catalog.named(name)).stream())
                        .map(HostRow::app));
        for (int step = 0; step < steps.size() && needed.stream().allMatch(catalog::has); step++) {
            needed.addAll(Range.ofNames(steps.get(step).get()));
        }
        return needed;
    }

    private static Stream<String> withWildcards(Stream<String> hostnames) {
        return hostnames.flatMap(
                name -> Stream.concat(Stream.of(name), Stream.ofNullable(Hostname.wildcardOver(name))));
    }

    private static Stream<String> affected(Catalog catalog) {
        return catalog.unsettled().stream()
                .flatMap(row -> row instanceof AppRow app ? catalog.hostsOf(app.name()).stream() : Stream.of(row))
                .map(Row::name);
    }

    /** The hostnames whose requests edges hold, because they are between two apps or their app is between two slots. */
    static Stream<Mapping> moving(Catalog catalog) {
        return affected(catalog)
                .map(name -> Mapping.resolve(name, catalog::named))
                .filter(Objects::nonNull)
                .filter(Mapping::isMoving)
                .distinct();
    }

    private static HostRow granted(Catalog catalog, String hostname) {
        return requireNonNull(HostRow.granted(catalog.named(hostname)));
    }

    /** Only the names are kept, and each element is looked up when it is asked for. */
    private static <T> List<T> inOrder(Stream<? extends Row> rows, Function<String, T> lookUp) {
        return Lists.transform(rows.map(Row::name).sorted().toList(), lookUp::apply);
    }

    /** Every app, in alphabetical order. */
    public static CompletableFuture<List<AppRow>> apps(Context context) {
        return Session.once(context, session -> catalog(session, List.of(Range.NAMES)))
                .thenApply(read -> inOrder(
                        read.rows().filter(row -> row instanceof AppRow app && !app.isGone() && !app.isDeleting()),
                        name -> requireNonNull(read.app(name))));
    }

    /** The app of every hostname, in alphabetical order. One that is moving has the app that it is going to. */
    public static CompletableFuture<List<Assignment>> assignments(Context context) {
        return Session.once(context, session -> catalog(session, List.of(Range.NAMES)))
                .thenApply(read -> inOrder(read.hosts(), name -> {
                    String app = granted(read, name).app();
                    return new Assignment(
                            name, app, requireNonNull(read.app(app)).id());
                }));
    }

    static CompletableFuture<Catalog> catalog(Session session, List<Range> ranges) {
        var catalog = session.catalogs().read(ranges);
        return session.rosterEvenIfHalted().thenCompose(_ -> catalog);
    }
}
