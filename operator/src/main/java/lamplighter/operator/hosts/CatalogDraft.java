package lamplighter.operator.hosts;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.ChangedRows;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Hostname;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.catalog.Revision;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.catalog.SlotCounts;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.SlotClass;
import org.jspecify.annotations.Nullable;

/**
 * The catalog as a batch of edits sees and changes it. Asked about a name whose page it lacks, it throws {@link Unloaded},
 * since what was not loaded is not absent. {@link Grants} and {@link AppSteps} have the rules for changing it.
 */
final class CatalogDraft {
    private static final int MOST_REMEMBERED = 1024;

    private final Catalog catalog;
    private final boolean hasAllNames;
    private final long version;
    private final StoreTime now;
    private final StoreTime nowAtLatest;
    private final Dealer dealer;
    private final Roster roster;

    private final ChangedRows changed = new ChangedRows();
    private final SlotCounts.Tally counts;

    /** An edit asks about the same few names again and again. */
    private final Map<String, List<Row>> remembered = new HashMap<>();

    /** Of the changed names, by number: the hostnames that have a row for an app of another name. */
    private final BitSet aliases = new BitSet();

    /** The same by app. Made at its first use, since an import of millions has none for it. */
    private @Nullable SetMultimap<String, String> aliasesByApp;

    private final BitSet toRaise = new BitSet();

    private int slotLimit;
    private boolean splitting;
    private long apps;
    private long turn;

    private long mark;
    private boolean releasesAName;

    /** The edit must run again, on a draft that has these ranges too. */
    static final class Unloaded extends RuntimeException {
        final transient List<Range> ranges;

        Unloaded(List<Range> ranges) {
            super(null, null, false, false);
            this.ranges = ranges;
        }
    }

    /**
     * @param firstTurn that of the batch's first attempt. Once apps share slots, each attempt deals the same ones, whose bindings
     *     {@link Raises} has read. Reading others would make it slow enough to lose again.
     */
    CatalogDraft(Catalog catalog, RosterFollower rosters, long firstTurn) {
        this.catalog = catalog;
        now = rosters.storeClock();
        nowAtLatest = now.minus(rosters.lastReadTook().negated());
        roster = rosters.roster();
        dealer = new Dealer(
                this, rosters.roster(), requireNonNull(rosters.head()).steps());
        CatalogHead head = catalog.head();
        version = head.version() + 1;
        slotLimit = head.slotLimit();
        splitting = head.splitting();
        apps = head.apps();
        turn = firstTurn >= slotLimit ? firstTurn : apps;
        counts = new SlotCounts.Tally(head.counts());
        hasAllNames = catalog.has(Range.NAMES);
        mark = head.mark();
    }

    /** The hostname, and the wildcard that would cover it. */
    static Stream<String> withWildcard(String hostname) {
        return Stream.concat(Stream.of(hostname), Stream.ofNullable(Hostname.wildcardOver(hostname)));
    }

    /** Asks for many pages at once, where meeting each in turn would repeat the edit for each. */
    void need(Stream<String> names) {
        if (!hasAllNames) {
            need(Range.ofNames(names));
        }
    }

    void need(List<Range> ranges) {
        if (!ranges.stream().allMatch(catalog::has)) {
            throw new Unloaded(ranges);
        }
    }

    /** The catalog without the changes of this batch, which may never be committed. */
    Catalog stored() {
        return catalog;
    }

    /** The version that the draft is to become. */
    long version() {
        return version;
    }

    /** As it was read beside the catalog. */
    Roster roster() {
        return roster;
    }

    StoreTime nowAtLatest() {
        return nowAtLatest;
    }

    StoreTime now() {
        return now;
    }

    List<Row> storedRows(String name) {
        List<Row> rows = remembered.get(name);
        if (rows == null) {
            if (!hasAllNames) {
                need(List.of(Range.ofName(name)));
            }
            if (remembered.size() == MOST_REMEMBERED) {
                remembered.clear();
            }
            rows = catalog.named(name);
            remembered.put(name, rows);
        }
        return rows;
    }

    /** Of the hostname and of the app of this name, with those that are gone. */
    List<Row> rows(String name) {
        return Catalog.overlay(storedRows(name), changed.named(name));
    }

    @Nullable
    HostRow granted(String hostname) {
        return HostRow.granted(rows(hostname));
    }

    /** The rows of the wildcard that would cover the hostname. */
    List<Row> rowsOver(String hostname) {
        String wildcard = Hostname.wildcardOver(hostname);
        return wildcard == null ? List.of() : rows(wildcard);
    }

    @Nullable
    AppRow app(String name) {
        return AppRow.among(rows(name));
    }

    /** Null if it is gone, whether or not another app has its name. */
    @Nullable
    AppRow app(AppRef ref) {
        AppRow app = app(ref.name());
        return app != null && app.id().equals(ref.id()) ? app : null;
    }

    /** The rows that name the app, but for those that are gone. Their own pages are loaded too. */
    List<HostRow> hostsOf(String app) {
        need(Stream.of(app));
        var hosts = new TreeSet<HostRow>(Row.BY_KEY);
        Stream.concat(Stream.of(app), aliasesOf(app))
                .flatMap(name -> changed.named(name).stream())
                .forEach(row -> {
                    if (row instanceof HostRow host && host.app().equals(app)) {
                        hosts.add(host);
                    }
                });
        hosts.addAll(catalog.hostsOf(app)); // The first row of a key to be added stays.
        hosts.removeIf(HostRow::isGone);
        need(hosts.stream().map(HostRow::name).flatMap(CatalogDraft::withWildcard));
        return List.copyOf(hosts);
    }

    void put(Row row) {
        counts.replace(row.sameKeyAmong(rows(row.name())), row);
        changed.put(row);
        if (row instanceof HostRow host && !host.app().equals(host.name())) {
            aliases.set(changed.numberOf(host.name()));
            if (aliasesByApp != null) {
                aliasesByApp.put(host.app(), host.name());
            }
        }
    }

    /** The app is born in a slot that has its constraint. */
    void createApp(String name, AppId id, Constraint constraint) {
        put(new AppRow(name, id, dealer.deal(SlotClass.shared(constraint)), 0, AppRow.Status.NEW, null, version));
    }

    /** A hostname or an app's name is given up, so another customer may get it. See {@link FirstRead}. */
    void noteRelease() {
        releasesAName = true;
    }

    Dealer dealer() {
        return dealer;
    }

    /** For {@link Dealer}: the number of the next turn. */
    long takeTurn() {
        apps++;
        return turn++;
    }

    /** A hostname has left an app, or an app a slot, and was served at no higher generation. */
    void liftMark(long generation) {
        mark = Math.max(mark, generation);
    }

    /** Before the draft is committed, {@link Raises} puts the app's generation above the mark. */
    void raise(String app) {
        toRaise.set(changed.numberOf(app));
    }

    /** By their numbers among the {@link #changed} names. */
    IntStream toRaise() {
        return toRaise.stream();
    }

    void setSlotLimit(int limit) {
        slotLimit = limit;
    }

    void setSplitting(boolean isSplitting) {
        splitting = isSplitting;
    }

    ChangedRows changed() {
        return changed;
    }

    Revision.Totals totals() {
        return new Revision.Totals(
                slotLimit, splitting, apps, mark, stored().head().mayLackApps());
    }

    Revision revision(String write) {
        return new Revision(catalog.head(), changed, totals(), counts.counts(), write, now, releasesAName);
    }

    private Stream<String> aliasesOf(String app) {
        if (aliasesByApp == null) {
            SetMultimap<String, String> index = LinkedHashMultimap.create();
            aliases.stream()
                    .mapToObj(changed.names()::get)
                    .flatMap(name -> changed.named(name).stream())
                    .forEach(row -> {
                        if (row instanceof HostRow host) {
                            index.put(host.app(), host.name());
                        }
                    });
            aliasesByApp = index;
        }
        return aliasesByApp.get(app).stream();
    }
}
