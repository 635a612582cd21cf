package lamplighter.operator.migration;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.StoredSlots;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.FormerLife;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Revision;
import lamplighter.protocol.state.catalog.Row;

/**
 * Turns an old catalog, and its bindings one at a time, into apps with ids. Each hostname gets the state that the old fleet
 * would have given it once every move and order had been carried out, and no other state is dropped.
 *
 * <p>An old app was a name, which could turn up in several slots. So each name in each slot becomes one app. One of them keeps
 * the name. The others, and state that no row accounts for, are called {@code NAME.slot-N}.
 */
final class Conversion {
    /** Leaves room for the suffix. */
    private static final int LONGEST_STEM = 230;

    private final String cluster;
    private final OldRoster roster;
    private final OldCatalog.Head head;

    /** By slot and name, each app's hostnames. */
    private final SortedMap<Integer, SortedMap<String, List<String>>> places = new TreeMap<>();

    /** The slot of the app that keeps each name. */
    private final Map<String, Integer> homes = new HashMap<>();

    /** For each name, the version of its oldest live row, or else of its newest row. No other app of that name has the same. */
    private final Map<String, Long> since = new HashMap<>();

    private final List<Row> rows = new ArrayList<>();
    private final SortedSet<String> notes = new TreeSet<>();
    private final SortedMap<String, Integer> lostApps = new TreeMap<>();
    private long hostnames;
    private long highest;

    Conversion(String cluster, OldRoster roster, OldCatalog catalog) {
        this.cluster = cluster;
        this.roster = roster;
        head = catalog.head();
        highest = Math.max(roster.highest(), version());
        var granted = new HashSet<String>();
        for (OldRow row : catalog.rows()) {
            highest = Math.max(highest, row.floor());
            if (row.isLive() && granted.add(row.hostname())) {
                place(row.app(), row.slot()).add(row.hostname());
                since.merge(row.app(), row.version(), Math::min);
            }
        }
        var dormant = new HashMap<String, Long>();
        for (OldRow row : catalog.rows()) {
            if (row.showsAnApp() && !since.containsKey(row.app())) {
                place(row.app(), homes.getOrDefault(row.app(), row.slot()));
                dormant.merge(row.app(), row.version(), Math::max);
            }
        }
        since.putAll(dormant);
        for (OldRow row : catalog.rows()) {
            String taker = row.movingTo();
            if (taker != null && granted.add(row.hostname())) {
                place(taker, homes.getOrDefault(taker, row.slot())).add(row.hostname());
            }
        }
    }

    /** Reads each binding in that way, and hands its apps' state on. Completes with how many slots there are. */
    CompletableFuture<Integer> eachSlot(
            Session session,
            Progress progress,
            BiFunction<Context, Integer, CompletableFuture<Optional<OldBinding>>> read,
            BiFunction<Integer, Map<AppId, SavedState>, CompletableFuture<?>> converted) {
        // A roster that was restored may not know of every slot.
        var stored = Futures.list(session.context(), OldBinding.PREFIX)
                .thenCompose(listing -> StoredSlots.find(session, roster.slots(), listing));
        return stored.thenCompose(slots -> {
            int count = Stream.concat(slots.headSet(head.slotLimit()).stream(), places.keySet().stream())
                    .map(slot -> slot + 1)
                    .reduce(roster.slots(), Math::max);
            return session.each(
                            IntStream.range(0, count).boxed().toList(),
                            "Converting slots",
                            progress,
                            slot -> read.apply(session.context(), slot)
                                    .thenCompose(binding -> converted.apply(
                                            slot, binding.map(this::convert).orElseGet(() -> lose(slot)))))
                    .thenApply(_ -> count);
        });
    }

    List<Row> rows() {
        return rows.stream().sorted(Row.BY_KEY).toList();
    }

    /** That of the new catalog. */
    long version() {
        return head.version() + 1;
    }

    Revision.Totals totals(int slots) {
        return new Revision.Totals(Math.max(head.slotLimit(), slots), Math.max(head.apps(), rows.size() - hostnames));
    }

    /** No generation, epoch or version was higher. */
    long highest() {
        return highest;
    }

    Set<Integer> slotsWithLostApps() {
        return new TreeSet<>(lostApps.values());
    }

    Upgrade.Result result() {
        return new Upgrade.Result(
                rows.size() - hostnames, hostnames, List.copyOf(notes), List.copyOf(lostApps.keySet()));
    }

    /** The id that a conversion gives the app if its binding is lost, for as long as its oldest hostname stays. */
    AppId idIfLost(String name, int slot) {
        return unknown(name, slot).id(cluster, name);
    }

    private List<String> place(String app, int slot) {
        homes.putIfAbsent(app, slot);
        return places.computeIfAbsent(slot, _ -> new TreeMap<>()).computeIfAbsent(app, _ -> new ArrayList<>(1));
    }

    private Map<AppId, SavedState> convert(OldBinding binding) {
        int slot = binding.slot();
        var states = new HashMap<AppId, SavedState>();
        SortedMap<String, byte[]> left = binding.keptStates();
        highest = Math.max(highest, binding.highest());
        // After a deletion that the catalog has not heard of, the name's state, id and user are a later customer's.
        Predicate<String> isOutlived = name -> binding.mayHaveDeletedAfter(head.version(), name);
        addApps(slot, name -> isOutlived.test(name) ? unknown(name, slot) : binding.lifeOf(name, roster))
                .forEach((name, app) -> {
                    if (isOutlived.test(name)) {
                        states.put(app.id(), lose(app, slot));
                    } else if (left.containsKey(name)) {
                        states.put(app.id(), SavedState.of(app.name(), requireNonNull(left.remove(name))));
                    }
                });
        left.forEach((name, bytes) -> {
            AppRef app = addApart(name, slot, List.of());
            states.put(app.id(), SavedState.of(app.name(), bytes));
            notes.add("state of %s that no hostname leads to is kept as the app %s".formatted(name, app));
        });
        return states;
    }

    private Map<AppId, SavedState> lose(int slot) {
        var states = new HashMap<AppId, SavedState>();
        for (AppRef app : addApps(slot, name -> unknown(name, slot)).values()) {
            if (slot < roster.slots()) { // Otherwise it was never opened.
                states.put(app.id(), lose(app, slot));
            }
        }
        return states;
    }

    private SavedState lose(AppRef app, int slot) {
        lostApps.put(app.name(), slot);
        return SavedState.lostBy(app.name());
    }

    /** By their old names. */
    private Map<String, AppRef> addApps(int slot, Function<String, FormerLife> lives) {
        var apps = new TreeMap<String, AppRef>();
        places.getOrDefault(slot, new TreeMap<>()).forEach((name, hosts) -> {
            if (Objects.equals(homes.get(name), slot)) {
                apps.put(name, addApp(name, lives.apply(name), hosts));
            } else {
                AppRef part = addApart(name, slot, hosts);
                apps.put(name, part);
                notes.add("%s ran twice, each time with its own state; the part that has %s is the app %s"
                        .formatted(name, hosts.getFirst(), part));
            }
        });
        return apps;
    }

    private AppRef addApp(String name, FormerLife life, List<String> hosts) {
        var app = new AppRow(name, life.id(cluster, name), life.slot(), 0, AppRow.Status.LIVE, null, version());
        rows.add(app);
        hosts.forEach(host -> rows.add(new HostRow(host, name, app.slot(), HostRow.Status.LIVE, version(), version())));
        hostnames += hosts.size();
        return app.ref();
    }

    private AppRef addApart(String name, int slot, List<String> hosts) {
        String free = name.substring(0, Math.min(name.length(), LONGEST_STEM)) + ".slot-" + slot;
        while (homes.putIfAbsent(free, slot) != null) {
            free += "_";
        }
        return addApp(free, unknown(free, slot), hosts);
    }

    /** Nothing shows that no earlier app had the name, so it continues none on any machine. */
    private FormerLife unknown(String name, int slot) {
        return new FormerLife(slot, FormerLife.Kind.UNKNOWN, since.getOrDefault(name, head.version()), true);
    }
}
