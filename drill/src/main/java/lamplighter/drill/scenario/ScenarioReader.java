package lamplighter.drill.scenario;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import lamplighter.drill.scenario.Scenario.Event;
import lamplighter.drill.scenario.Scenario.Pick;
import lamplighter.drill.scenario.Scenario.Target;

/** Reads a scenario file, refusing anything misspelt, out of range or impossible before a process starts. */
public final class ScenarioReader {
    static final double LONGEST_S = 86_400;
    private static final int MOST_BOXES = 10_000;
    private static final int MOST_HOSTNAMES = 10_000_000;
    private static final int MOST_RPS = 1_000_000;
    private static final Pattern POOL_NAME = Pattern.compile("[a-z0-9][a-z0-9-]{0,39}");

    private final Path file;
    private final Fields root;
    private final double durationS;
    private final int edges;
    private final Map<String, Integer> pools = new LinkedHashMap<>();
    private final Map<String, Integer> poolsAfterJoins = new LinkedHashMap<>();
    private final List<Event> events = new ArrayList<>();
    private long hostnamesLeft;

    private ScenarioReader(Path file) {
        root = Fields.of(file)
                .allowing(
                        "about",
                        "seed",
                        "pools",
                        "hostnames",
                        "edges",
                        "clock_skew_s",
                        "store",
                        "traffic",
                        "duration_s",
                        "settings",
                        "apps",
                        "edge_cores",
                        "events");
        this.file = file;
        durationS = root.number("duration_s", 1, LONGEST_S);
        edges = root.whole("edges", 1, 100);
    }

    /** @throws BadInput if the file is not a valid scenario */
    public static Scenario read(Path file) {
        return new ScenarioReader(file).scenario();
    }

    private Scenario scenario() {
        readPools();
        int hostnames = root.whole("hostnames", 1, MOST_HOSTNAMES);
        hostnamesLeft = hostnames;
        root.objects("events").forEach(event -> events.add(event(event)));
        return new Scenario(
                root.text("about"),
                root.whole("seed"),
                pools,
                hostnames,
                edges,
                root.number("clock_skew_s", 0, LONGEST_S),
                store(root.object("store")),
                traffic(root.object("traffic")),
                durationS,
                settings(),
                root.has("apps") ? apps(root.object("apps").allowing("command", "prepare")) : null,
                root.has("edge_cores") ? root.whole("edge_cores", 1, 1024) : 0,
                events);
    }

    private Scenario.Apps apps(Fields apps) {
        return new Scenario.Apps(
                file.resolveSibling(apps.text("command")),
                apps.has("prepare") ? file.resolveSibling(apps.text("prepare")) : null);
    }

    private void readPools() {
        Fields given = root.object("pools");
        for (String name : given.names()) {
            pools.put(poolName(given, name, name), given.whole(name, 1, MOST_BOXES));
        }
        if (pools.isEmpty()) {
            throw root.bad("pools", "must name at least one pool");
        }
        poolsAfterJoins.putAll(pools);
    }

    private static String poolName(Fields fields, String field, String name) {
        if (!POOL_NAME.matcher(name).matches()) {
            throw fields.bad(field, "is not a pool name: use up to 40 lower-case letters, digits and hyphens");
        }
        return name;
    }

    private static Scenario.Store store(Fields store) {
        store.allowing("latency_p50_ms", "latency_p99_ms", "max_rps");
        int median = store.whole("latency_p50_ms", 0, 60_000);
        return new Scenario.Store(
                median, store.whole("latency_p99_ms", median, 60_000), store.whole("max_rps", 0, MOST_RPS));
    }

    static Scenario.Traffic traffic(Fields traffic) {
        String shifts = "hot_set_shifts_every_s";
        traffic.allowing("rps", "zipf", "write_share", shifts, "share_of_peak", "polls", "streams", "websockets");
        return new Scenario.Traffic(
                traffic.number("rps", 0, MOST_RPS),
                traffic.number("zipf", 0, 10),
                traffic.number("write_share", 0, 1),
                traffic.has(shifts) ? traffic.number(shifts, 0.1, LONGEST_S) : null,
                traffic.has("share_of_peak") ? traffic.number("share_of_peak", 0, 1) : 0,
                traffic.has("polls") ? traffic.whole("polls", 0, 1000) : 0,
                traffic.has("streams") ? traffic.whole("streams", 0, 1000) : 0,
                traffic.has("websockets") ? traffic.whole("websockets", 0, 1000) : 0);
    }

    private Map<String, String> settings() {
        var settings = new LinkedHashMap<String, String>();
        if (root.has("settings")) {
            Fields given = root.object("settings");
            given.names().forEach(key -> settings.put(key, given.scalar(key)));
        }
        return settings;
    }

    private Event event(Fields event) {
        Action action = event.oneOf("do", List.of(Action.values()));
        var known = new ArrayList<>(List.of("at_s", "do"));
        known.addAll(action.required());
        known.addAll(action.optional());
        event.allowing(known.toArray(String[]::new));
        for (String name : action.required()) {
            if (!event.has(name)) {
                throw event.bad(name, "is missing: " + action + " needs it");
            }
        }
        double atS = event.number("at_s", 0, durationS);
        int count = event.has("count") ? event.whole("count", 1, mostOf(action)) : 0;
        String pool = event.has("pool") ? poolName(event, "pool", event.text("pool")) : null;
        if (pool != null) {
            poolsAfterJoins.merge(pool, count, Integer::sum);
        } else {
            hostnamesLeft += action == Action.REMOVE_HOSTNAMES ? -count : count;
        }
        return new Event(
                atS,
                action,
                event.has("for_s") ? event.number("for_s", 0, LONGEST_S) : null,
                event.has("spread_s") ? event.number("spread_s", 0, durationS - atS) : 0,
                event.has("extra_ms") ? event.whole("extra_ms", 1, 600_000) : 0,
                event.has("max_rps") ? event.whole("max_rps", 1, MOST_RPS) : 0,
                count,
                pool,
                event.has("target") ? target(event.object("target"), action) : null);
    }

    private int mostOf(Action action) {
        if (action == Action.JOIN) {
            return MOST_BOXES;
        }
        return action == Action.REMOVE_HOSTNAMES ? (int) Math.min(hostnamesLeft, MOST_HOSTNAMES) : MOST_HOSTNAMES;
    }

    private Target target(Fields target, Action action) {
        target.allowing("role", "pool", "count", "share", "pick");
        Role role = target.oneOf("role", action == Action.CUT_EDGES ? List.of(Role.BOX) : List.of(Role.BOX, Role.EDGE));
        String pool = target.has("pool") ? target.oneOf("pool", List.copyOf(poolsAfterJoins.keySet())) : null;
        Pick pick = target.oneOf("pick", List.of(Pick.values()));
        if (pick == Pick.HEIRS_OF_LAST) {
            Target last = events.isEmpty() ? null : events.getLast().target();
            if (role != Role.BOX || last == null || last.role() != Role.BOX) {
                throw target.bad("pick", "can be heirs_of_last only if this event and the one before it target boxes");
            }
        }
        if (target.has("count") == target.has("share")) {
            throw target.bad("count", "or share must be given, but not both");
        }
        if (target.has("share")) {
            return new Target(role, pool, 0, target.number("share", 0.0001, 1), pick);
        }
        int boxes = poolsAfterJoins.entrySet().stream()
                .filter(entry -> pool == null || entry.getKey().equals(pool))
                .mapToInt(Map.Entry::getValue)
                .sum();
        return new Target(role, pool, target.whole("count", 1, role == Role.BOX ? boxes : edges), 0, pick);
    }
}
