package lamplighter.operator.status;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lamplighter.operator.BoxIncarnation;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.recovery.LostApps;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.VolumeUse;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.Mapping;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.catalog.SlotCounts;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.link.ReachReports;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.warden.placement.Headroom;

/**
 * Whether every hostname has exactly one live owner. It goes by the catalog's counts, so it reads only a few pages of
 * any catalog. A quiet fleet costs one more read per box, and no binding.
 *
 * @param hostnames those that are granted
 * @param darkHostnames a lower bound if some slots are unread
 * @param movingHostnames those that are between owners for the moment of a planned move. They do not count as dark.
 * @param movingSlots slots that are not yet with their heirs
 * @param unreadSlots doubtful slots that were left unread, because the answer was already no
 * @param examples the first few dark hostnames
 * @param lostApps the names of the {@link LostApps}
 * @param refusedApps those that no box would start, by name, with the reason
 * @param unnamedRefusedApps the apps of further slots that no box would start. Nobody has looked whether they are suspended.
 * @param lostByDeparted writes that boxes gave up before they left the fleet
 */
public record Status(
        Roster roster,
        CatalogHead catalog,
        List<BoxReport> boxes,
        long hostnames,
        long darkHostnames,
        long movingHostnames,
        int movingSlots,
        int unreadSlots,
        List<Listing.Entry> examples,
        List<String> lostApps,
        SortedMap<String, String> refusedApps,
        long unnamedRefusedApps,
        ReachReports reach,
        List<String> edgeAdvice,
        List<VolumeUse.Loss> lostByDeparted,
        StoreTime now) {
    /** Bindings read between two looks at whether a dark hostname has turned up. */
    private static final int ROUND = 512;

    private static final int EXAMPLES = 5;

    /** The hostnames of further dark slots are only counted. */
    private static final int MOST_READ = 20_000;

    /** A report names no more apps than this for one reason, and counts the rest. */
    public static final int MOST_NAMED = 1000;

    private static final int MOST_REFUSED_SLOTS_READ = 128;

    public static CompletableFuture<Status> read(Context context, Progress progress) {
        return Session.once(context, session -> {
            var head = session.catalogs().head();
            var _ = session.refreshRoster(); // The read that counts is then a single call.
            var names = PageCheck.run(session, head)
                    .thenCompose(catalog -> session.catalogs().following(catalog, Listing::neededForMoving));
            var lost = LostApps.refused(session);
            // The catalog comes first: its slots were opened before it was written.
            return head.handle((_, _) -> true)
                    .thenCompose(_ -> session.rosterEvenIfHalted())
                    .thenCompose(_ -> OwnerSurvey.begin(session, progress))
                    .thenCompose(survey -> names.thenCompose(
                            catalog -> lost.thenCompose(apps -> round(session, survey, catalog, catalog, apps))));
        });
    }

    public boolean allServed() {
        return !hasDark();
    }

    /** The boxes that have a beat. */
    public List<BoxReport> beating() {
        return boxes.stream().filter(box -> box.beat() != null).toList();
    }

    /** The boxes that have left the roster, and may be serving still. */
    public List<BoxIncarnation> unconfirmed() {
        return roster.unconfirmed().stream()
                .map(BoxIncarnation::of)
                .sorted(Comparator.comparing(BoxIncarnation::box))
                .toList();
    }

    /** Those that their boxes name, each once, unless they are {@link #refusedApps} anyway. Those that have failed for longest come first. */
    public List<Traffic.App> failingApps() {
        var named = new HashSet<>(refusedApps.keySet());
        return reportedAsFailing()
                .filter(app ->
                        !app.load().standsForTheRest() && named.add(app.load().app()))
                .sorted(Comparator.comparingLong(
                        app -> -requireNonNullElse(app.load().troubleMillis(), 0L)))
                .toList();
    }

    /** Those that their boxes' beats had no room to name. */
    public long unnamedFailingApps() {
        return reportedAsFailing()
                .map(Traffic.App::load)
                .filter(AppLoad::standsForTheRest)
                .mapToLong(AppLoad::standsFor)
                .sum();
    }

    private Stream<Traffic.App> reportedAsFailing() {
        return boxes.stream().flatMap(box -> box.failingApps().stream().map(load -> new Traffic.App(load, box)));
    }

    /** The apps that are failing, refused or lost, named or not. */
    public long failingCount() {
        var named = new HashSet<>(refusedApps.keySet());
        named.addAll(lostApps);
        failingApps().forEach(app -> named.add(app.load().app()));
        return named.size() + unnamedFailingApps() + unnamedRefusedApps;
    }

    /** Whether every app would also answer, unless it is suspended. */
    public boolean allWell() {
        return allServed() && failingCount() == 0;
    }

    /** Which deadline the fleet could miss, if it has outgrown its budget, and the budget that would do. */
    public Optional<String> overBudget() {
        return new Deadlines(roster.timings(), roster.slots()).objection();
    }

    /** The boxes that beat, and cannot write bindings. */
    public List<String> stuckBoxes() {
        return roster.members().stream()
                .filter(Member::isStuck)
                .map(Member::box)
                .sorted()
                .toList();
    }

    public List<Headroom.Pool> pools() {
        return Headroom.pools(roster, BoxReport.usageAmong(boxes));
    }

    private boolean hasDark() {
        return darkHostnames > 0 || roster.halt() != null;
    }

    /** Whether every slot is also where the roster wants it. */
    public boolean settled() {
        return !hasDark() && movingHostnames == 0 && movingSlots == 0 && unreadSlots == 0;
    }

    private static Map<Integer, String> worthNaming(SortedMap<Integer, String> refused, SlotCounts counts) {
        var chosen = new TreeMap<Integer, String>();
        int apps = 0;
        for (Map.Entry<Integer, String> slot : refused.entrySet()) {
            if (apps < MOST_NAMED && chosen.size() < MOST_REFUSED_SLOTS_READ && counts.appsIn(slot.getKey()) > 0) {
                chosen.put(slot.getKey(), slot.getValue());
                apps += counts.appsIn(slot.getKey());
            }
        }
        return chosen;
    }

    private static CompletableFuture<SortedMap<String, String>> refusedIn(
            Session session, Catalog catalog, Map<Integer, String> slots, Map<AppRow, SavedState> lostApps) {
        List<Row> rows = catalog.rowsOfSlots(slots.keySet());
        return SuspendedApps.among(session, rows.stream()).thenApply(suspended -> {
            var apps = new TreeMap<String, String>();
            rows.stream()
                    .filter(row -> row instanceof AppRow app && !app.isDeleting() && !suspended.contains(app.name()))
                    .forEach(app -> apps.put(app.name(), slots.get(app.slot())));
            lostApps.forEach((app, state) -> {
                if (!state.hasLoss() && !state.versions().isSuspended()) {
                    apps.put(
                            app.name(),
                            SlotStatus.undefined(app.name(), state.versions()).whyDark());
                }
            });
            return apps;
        });
    }

    private static CompletableFuture<Status> round(
            Session session,
            OwnerSurvey survey,
            Catalog earlier,
            Catalog names,
            SortedMap<AppRow, SavedState> lostApps) {
        return survey.resolve(ROUND).thenCompose(_ -> {
            var dark = new TreeMap<Integer, SlotStatus>();
            SortedMap<Integer, String> allRefused = survey.refusals();
            Map<Integer, String> refused =
                    worthNaming(allRefused, earlier.head().counts());
            for (int slot = 0; slot < survey.roster().slots(); slot++) {
                SlotStatus slotStatus = survey.slotStatus(slot);
                if (slotStatus != null && slotStatus.isDark()) {
                    dark.put(slot, slotStatus);
                }
            }
            StoreTime now = session.rosters().storeNow();
            Set<Integer> read = worthReading(dark, earlier.head().counts(), now);
            List<Range> ranges = Stream.concat(read.stream(), refused.keySet().stream())
                    .map(Range::ofSlot)
                    .toList();
            return session.catalogs().pages(earlier, ranges).thenCompose(catalog -> {
                var unowned = new LinkedHashMap<Mapping, SlotStatus>();
                Mapping.among(catalog.rowsOfSlots(read)).stream()
                        .filter(mapping -> !mapping.isMoving())
                        .forEach(mapping -> unowned.put(
                                mapping, requireNonNull(dark.get(mapping.host().slot()))));
                List<Mapping> moving = Listing.moving(names).toList();
                Map<Integer, Long> movingBySlot =
                        moving.stream().collect(Collectors.groupingBy(Mapping::slot, Collectors.counting()));
                Map<Boolean, Long> countedByMoving = dark.entrySet().stream()
                        .filter(slot -> !read.contains(slot.getKey()))
                        .collect(Collectors.partitioningBy(
                                slot -> slot.getValue().isMoving(false, now),
                                Collectors.summingLong(slot -> Math.max(
                                        0,
                                        catalog.head().counts().hostnamesIn(slot.getKey())
                                                - movingBySlot.getOrDefault(slot.getKey(), 0L)))));
                long countedDark = countedByMoving.getOrDefault(false, 0L);
                if (countedDark == 0 && darkAmong(unowned, now).isEmpty() && survey.doubtful() > 0) {
                    return survey.reconsider().thenCompose(_ -> round(session, survey, catalog, names, lostApps));
                }
                moving.forEach(mapping -> unowned.put(mapping, SlotStatus.moving(mapping, names.head())));
                List<Listing.Entry> entries = darkAmong(unowned, now);
                return refusedIn(session, catalog, refused, lostApps)
                        .thenApply(refusedApps -> new Status(
                                survey.roster(),
                                catalog.head(),
                                survey.boxes(),
                                names.head().hostnames(),
                                entries.size() + countedDark,
                                countedByMoving.getOrDefault(true, 0L) + unowned.size() - entries.size(),
                                survey.moving(),
                                survey.doubtful(),
                                entries.stream().limit(EXAMPLES).toList(),
                                LostApps.lostAmong(lostApps).stream()
                                        .map(AppRow::name)
                                        .toList(),
                                refusedApps,
                                allRefused.keySet().stream()
                                        .filter(slot -> !refused.containsKey(slot))
                                        .mapToLong(catalog.head().counts()::appsIn)
                                        .sum(),
                                survey.reach(),
                                EdgeAdvice.on(survey),
                                survey.lostByDeparted(),
                                now));
            });
        });
    }

    /** Those that are not just moving go first, since they give the examples. */
    private static Set<Integer> worthReading(SortedMap<Integer, SlotStatus> dark, SlotCounts counts, StoreTime now) {
        var read = new TreeSet<Integer>();
        long hostnames = 0;
        for (var slot : dark.entrySet().stream()
                .sorted(Comparator.comparing(one -> one.getValue().isMoving(false, now)))
                .toList()) {
            if (hostnames < MOST_READ) {
                read.add(slot.getKey());
                hostnames += counts.hostnamesIn(slot.getKey());
            }
        }
        return read;
    }

    private static List<Listing.Entry> darkAmong(Map<Mapping, SlotStatus> unowned, StoreTime now) {
        return unowned.entrySet().stream()
                .filter(entry -> !entry.getValue().isMoving(entry.getKey().app().offset() > 0, now))
                .map(entry -> new Listing.Entry(entry.getKey().host(), entry.getValue()))
                .toList();
    }

    /** Those that the boxes have open. The others sleep in the bucket, and are not read. */
    public VolumeUse volumes() {
        return beating().stream()
                .flatMap(box -> Stream.ofNullable(
                                requireNonNull(box.beat()).load().usage().volumes())
                        .map(use -> box.isRunning() ? use : use.closed()))
                .reduce(VolumeUse.NONE.losing(lostByDeparted), VolumeUse::plus);
    }
}
