package lamplighter.operator.status;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lamplighter.operator.Beats;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.operator.Slots;
import lamplighter.operator.hosts.AppRegistry;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Hostname;
import lamplighter.protocol.state.catalog.Mapping;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.link.ReachReports;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * One app, or one hostname of it, as the bucket has it now: who serves it, or why nobody does, and why it last moved.
 *
 * @param app it may be gone
 * @param hosts the row that the hostname goes by, or all that the app is granted
 * @param binding null if its object is missing or corrupt
 */
public record AppReport(
        AppRow app,
        List<HostRow> hosts,
        @Nullable Binding binding,
        SavedState state,
        SlotStatus slotStatus,
        StoreTime now) {
    /** Finds the name as the edge does: its own row, or else the wildcard's. */
    public static CompletableFuture<AppReport> ofHostname(Context context, String hostname) {
        List<String> names = Stream.of(hostname, Hostname.wildcardOver(hostname))
                .filter(Objects::nonNull)
                .toList();
        return Session.once(
                context,
                session -> obeyingFence(
                        session,
                        () -> read(session, names).thenCompose(catalog -> withApps(session, catalog, names)),
                        catalog -> {
                            Mapping mapping = Mapping.resolve(hostname, catalog::named);
                            if (mapping == null) {
                                throw notFound(hostname, catalog);
                            }
                            return explain(session, catalog, mapping.app(), List.of(mapping.host()));
                        },
                        (report, later) -> {
                            Mapping mapping = Mapping.resolve(hostname, later::named);
                            return mapping != null
                                    && report.hosts().contains(mapping.host())
                                    && report.appHasStayed(later);
                        }));
    }

    public static CompletableFuture<AppReport> ofApp(Context context, String name) {
        return Session.once(
                context,
                session -> obeyingFence(
                        session,
                        () -> read(session, List.of(name)),
                        catalog -> {
                            AppRow app = (AppRow) catalog.named(name).stream()
                                    .filter(AppRow.class::isInstance)
                                    .max(Comparator.comparing((Row row) -> !row.isGone())
                                            .thenComparingLong(Row::version))
                                    .orElseThrow(() -> OperatorException.notFound("there is no app " + name));
                            return explain(
                                    session,
                                    catalog,
                                    app,
                                    catalog.hostsOf(name).stream()
                                            .filter(HostRow::isGranted)
                                            .toList());
                        },
                        AppReport::appHasStayed));
    }

    /** The app's, or 0 if its binding cannot be read. */
    public long generation() {
        return binding == null ? 0 : app.generation(binding.generation(), binding.claims());
    }

    /** Why its requests fail, or null. */
    public @Nullable String whyDark() {
        return standing().isDark() ? standing().whyDark() : standing().troubleOf(app.name());
    }

    public @Nullable StoreTime darkSince() {
        return standing().darkSince(app.name());
    }

    private SlotStatus standing() {
        return versions().isSuspended() ? slotStatus.forSuspendedApp() : slotStatus;
    }

    public Versions versions() {
        return state.versions();
    }

    private boolean appHasStayed(Catalog later) {
        AppRow row = later.app(app.name());
        return row != null && row.hasStayedSince(app);
    }

    /**
     * An app that has moved since the catalog was read looks empty or stale in its old slot. So it reads again, as an edge would.
     *
     * @param stands whether a later catalog shows that the fence was for something else
     */
    private static CompletableFuture<AppReport> obeyingFence(
            Session session,
            Supplier<CompletableFuture<Catalog>> read,
            Function<Catalog, CompletableFuture<AppReport>> explain,
            BiPredicate<AppReport, Catalog> stands) {
        return read.get()
                .thenCompose(catalog -> explain.apply(catalog).thenCompose(report -> {
                    long version = catalog.head().version();
                    Binding binding = report.binding();
                    if (binding == null || binding.fenceOf(report.app().id()) <= version) {
                        return completedFuture(report);
                    }
                    return read.get()
                            .thenCompose(later -> later.head().version() > version && !stands.test(report, later)
                                    ? obeyingFence(session, read, explain, stands)
                                    : completedFuture(report));
                }));
    }

    static Optional<SlotStatus> refusal(AppRow app, SavedState state) {
        if (app.isBeingCreated()) {
            return Optional.of(SlotStatus.dark(AppRegistry.unfinished(app), null));
        } else if (state.lost()) {
            return Optional.of(SlotStatus.stateLost(app.name()));
        }
        return state.versions().mayRun()
                ? Optional.empty()
                : Optional.of(SlotStatus.undefined(app.name(), state.versions()));
    }

    /** Adds the pages of the apps that these names' rows name. */
    private static CompletableFuture<Catalog> withApps(Session session, Catalog catalog, List<String> names) {
        return session.catalogs()
                .following(
                        catalog,
                        read -> Range.ofNames(Stream.concat(
                                names.stream(),
                                names.stream()
                                        .flatMap(name -> read.named(name).stream())
                                        .map(row -> row instanceof HostRow host ? host.app() : row.name()))));
    }

    /** A halted fleet is what most needs explaining, so only a roster that cannot be read at all is an error. */
    private static CompletableFuture<Catalog> read(Session session, List<String> names) {
        var catalog = session.catalogs().read(Range.ofNames(names.stream()));
        return session.rosterEvenIfHalted().thenCompose(_ -> catalog);
    }

    private static CompletableFuture<AppReport> explain(
            Session session, Catalog catalog, AppRow app, List<HostRow> hosts) {
        var slots = session.slots();
        Optional<SlotStatus> moving = hosts.stream().allMatch(host -> new Mapping(host, app).isMoving())
                ? hosts.stream().findFirst().map(host -> SlotStatus.moving(new Mapping(host, app), catalog.head()))
                : Optional.empty();
        return slots.find(app.slot())
                .thenCompose(stored -> session.rosterEvenIfHalted().thenCompose(roster -> {
                    Binding binding = stored.map(Slots.Stored::binding).orElse(null);
                    return slotStatus(session, app.slot(), binding, roster)
                            .thenCombine(
                                    binding == null || app.isGone() || app.isDeleting()
                                            ? completedFuture(SavedState.NONE)
                                            : slots.stateOf(app.id(), binding),
                                    (slotStatus, state) -> new AppReport(
                                            app,
                                            hosts,
                                            binding,
                                            state,
                                            refusal(app, state)
                                                    .or(() -> moving)
                                                    .orElse(slotStatus.refusing(roster, app.slot())),
                                            session.rosters().storeNow()));
                }));
    }

    private static CompletableFuture<SlotStatus> slotStatus(
            Session session, int slot, @Nullable Binding binding, Roster roster) {
        if (roster.halt() != null) {
            return completedFuture(SlotStatus.dark("the fleet is halted: " + roster.halt(), null));
        }
        if (binding == null) {
            return completedFuture(SlotStatus.dark(Slots.damageTo(slot) + "; run 'lamplighter recover'", null));
        }
        Owner owner = binding.holder(roster);
        // The beat that matters is the owner's, and failing an owner, the heir's.
        Member concerned = owner == null ? roster.heir(binding.slot()) : roster.member(owner.number());
        var beat = concerned == null
                ? completedFuture(Optional.<Beats.Stored>empty())
                : new Beats(session).read(concerned.box());

        return beat.thenCombine(
                Futures.object(session.context(), EdgeDirectory.KEY),
                (stored, edges) -> SlotStatus.of(
                        binding,
                        roster,
                        member -> SlotStatus.ownedBy(
                                member,
                                binding.slot(),
                                stored.orElse(null),
                                ReachReports.in(edges.orElse(null), roster)),
                        _ -> stored.filter(Beats.Stored::isRunning).isPresent()));
    }

    private static OperatorException notFound(String hostname, Catalog catalog) {
        String past = catalog.named(hostname).stream()
                .filter(HostRow.class::isInstance)
                .max(Comparator.comparingLong(Row::version))
                .map(row -> ((HostRow) row).app())
                .map(app -> catalog.app(app) == null
                        ? "; its app " + app + " was deleted"
                        : "; it was removed from app " + app)
                .orElse("");
        return OperatorException.notFound("there is no hostname " + hostname + past);
    }
}
