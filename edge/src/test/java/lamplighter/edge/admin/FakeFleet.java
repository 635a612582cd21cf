package lamplighter.edge.admin;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import lamplighter.edge.logs.FakeBoxes;
import lamplighter.edge.logs.FormerBoxes;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.routing.Router.Holder;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Hostname;
import lamplighter.protocol.state.catalog.Mapping;
import lamplighter.protocol.state.catalog.SlotCounts;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.link.FailingApps;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.SlotClasses;
import lamplighter.protocol.state.roster.SlotTable;

/** A fleet that a test arranges by hand. Box n starts with slot n, at generation 1. */
final class FakeFleet implements Fleet {
    volatile BooleanSupplier nextRead = () -> true;

    static final AppId ID = new AppId("a".repeat(32));

    private static final List<String> POOLS = List.of("cloud-east", "cloud-west", "datacenter");

    final List<Member> members = new CopyOnWriteArrayList<>();
    final List<Departure> departures = new CopyOnWriteArrayList<>();
    final Map<Integer, Holder> holders = new ConcurrentHashMap<>();
    final Map<String, HostRow> catalog = new ConcurrentSkipListMap<>();
    final Set<String> silent = ConcurrentHashMap.newKeySet();
    final Map<String, Decision> answers = new ConcurrentHashMap<>();
    final Map<String, FailingApps> failing = new ConcurrentHashMap<>();
    private final int slots;

    FakeFleet(int boxes) {
        slots = boxes;
        List<Member> all = new ArrayList<>();
        for (int i = 0; i < boxes; i++) {
            var profile = new Profile("box-%04d".formatted(i), POOLS.get(i % 3), "127.0.0.1:" + i, "key", 1, "0.1.0");
            all.add(new Member(i + 1, "run-" + i, 1, profile, BoxState.SERVING));
            holders.put(i, new Holder(all.get(i), 1));
        }
        members.addAll(all);
    }

    void add(String hostname, String app, int slot) {
        catalog.put(hostname, new HostRow(hostname, app, slot, HostRow.Status.LIVE, 1, 1));
    }

    void kill(int slot, String cause) {
        Member dead = holders.remove(slot).member();
        members.remove(dead);
        var at = new StoreTime(Instant.parse("2027-01-05T09:30:00Z").toEpochMilli());
        departures.add(new Departure(dead.number(), dead.box(), dead.incarnation(), 2, at, cause));
    }

    @Override
    public FailingApps failingOn(Member member) {
        return failing.getOrDefault(member.box(), FailingApps.NONE);
    }

    @Override
    public Roster roster() {
        return new Roster(
                1 + departures.size(),
                0,
                Settings.DEFAULT,
                null,
                slots,
                List.copyOf(members),
                SlotTable.of(new long[slots]),
                SlotTable.EMPTY,
                new TreeSet<>(),
                List.copyOf(departures),
                null,
                null,
                null,
                null,
                null,
                SlotClasses.NONE,
                null,
                null,
                null,
                null,
                Format.NEWEST);
    }

    @Override
    public String trouble() {
        return null;
    }

    @Override
    public boolean hears(Member member) {
        return !silent.contains(member.box());
    }

    @Override
    public Holder holder(int slot) {
        return holders.get(slot);
    }

    @Override
    public Decision peek(String hostname) {
        Mapping row = mapping(hostname);
        if (answers.containsKey(hostname)) {
            return answers.get(hostname);
        } else if (row == null) {
            return new Decision.Refuse(Refusal.UNKNOWN_HOSTNAME);
        }
        Holder holder = holder(row.slot());
        return holder == null
                ? new Decision.Refuse(Refusal.NO_OWNER)
                : new Decision.Forward(
                        new Route(hostname, row.app().ref(), row.slot(), holder.generation(), holder.generation(), 1),
                        holder.member());
    }

    @Override
    public Supplier<Decision> lookUp(String hostname) {
        return () -> peek(hostname);
    }

    @Override
    public BooleanSupplier readsCatalog() {
        return nextRead;
    }

    @Override
    public List<AppRow> arrived() {
        return List.of();
    }

    @Override
    public Mapping mapping(String hostname) {
        String wildcard = Hostname.wildcardOver(hostname);
        HostRow host = catalog.getOrDefault(hostname, wildcard == null ? null : catalog.get(wildcard));
        return host == null
                ? null
                : new Mapping(host, new AppRow(host.app(), ID, host.slot(), 0, AppRow.Status.LIVE, null, 1));
    }

    @Override
    public SlotCounts counts() {
        var tally = new SlotCounts.Tally(SlotCounts.NONE);
        rows().forEach(row -> tally.replace(null, row));
        return tally.counts();
    }

    @Override
    public long catalogVersion() {
        return catalog.values().stream().mapToLong(HostRow::version).max().orElse(0);
    }

    @Override
    public Iterable<HostRow> rows() {
        return catalog.values();
    }

    LogCalls logs() {
        return new LogCalls(this, new FakeBoxes(), new FormerBoxes());
    }
}
