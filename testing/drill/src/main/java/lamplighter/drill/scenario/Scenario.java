package lamplighter.drill.scenario;

import static lamplighter.drill.scenario.InputFile.inRange;
import static lamplighter.drill.scenario.InputFile.require;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import lamplighter.drill.scenario.InputFile.OrEmpty;
import lamplighter.drill.scenario.InputFile.OrNull;
import org.jspecify.annotations.Nullable;

/**
 * A scenario file: a fleet, its traffic and what happens to it. Anything misspelt, out of range or impossible is refused
 * before a process starts. The simulator reads the same records.
 *
 * @param edgeCores how many cores all the edges share and have to themselves; 0 leaves them free
 * @param edgeData whether each edge has a {@code --data}
 */
public record Scenario(
        String about,
        long seed,
        Map<String, Integer> pools,
        int hostnames,
        int edges,
        double clockSkewS,
        Store store,
        Traffic traffic,
        double durationS,
        @OrEmpty Map<String, String> settings,
        @OrNull @Nullable Apps apps,
        @OrNull @Nullable Containers containers,
        @OrEmpty int edgeCores,
        @OrEmpty boolean edgeData,
        List<Event> events) {
    static final double LONGEST_S = 86_400;
    private static final int MOST_BOXES = 10_000;
    private static final int MOST_HOSTNAMES = 10_000_000;
    private static final int MOST_RPS = 1_000_000;
    private static final int MOST_LONG_REQUESTS = 1_000;

    public Scenario {
        require(!pools.isEmpty(), "pools must name at least one pool");
        pools.forEach((pool, boxes) -> {
            requirePoolName("pools." + pool, pool);
            inRange("pools." + pool, boxes, 1, MOST_BOXES);
        });
        inRange("hostnames", hostnames, 1, MOST_HOSTNAMES);
        inRange("edges", edges, 1, 100);
        inRange("clock_skew_s", clockSkewS, 0, LONGEST_S);
        inRange("duration_s", durationS, 1, LONGEST_S);
        inRange("edge_cores", edgeCores, 0, 1_024);
        require(apps == null || containers == null, "containers cannot be given together with apps");
    }

    /** Real apps: each box's {@code --app-command} and {@code --app-prepare}. */
    public record Apps(Path command, @OrNull @Nullable Path prepare) {
        Apps beside(Path file) {
            return new Apps(file.resolveSibling(command), prepare == null ? null : file.resolveSibling(prepare));
        }
    }

    /**
     * Apps as containers, on boxes that are each held to one core and {@code boxMib} of memory.
     *
     * @param images a program that is given {@code arguments}, a folder and the apps' names. It makes their images, and in
     *     that folder {@code definitions.json} with each app's keys.
     * @param registry whether to run a registry, and a server for the apps to call. The program gets their addresses first.
     * @param registryDownAtS from when the registry answers nothing
     * @param idleTimeoutS 0 for the boxes' default
     */
    public record Containers(
            Path images,
            @OrEmpty List<String> arguments,
            @OrEmpty boolean registry,
            @OrNull @Nullable Double registryDownAtS,
            int boxMib,
            @OrEmpty int idleTimeoutS) {
        public Containers {
            require(registry || registryDownAtS == null, "registry_down_at_s needs a registry");
            inRange("registry_down_at_s", registryDownAtS, 0, LONGEST_S);
            inRange("idle_timeout_s", idleTimeoutS, 0, LONGEST_S);
            inRange("box_mib", boxMib, 256, 1 << 20);
        }

        Containers beside(Path file) {
            return new Containers(
                    file.resolveSibling(images), arguments, registry, registryDownAtS, boxMib, idleTimeoutS);
        }
    }

    /** The latencies of a put, and the throttle (0 for none). */
    public record Store(int latencyP50Ms, int latencyP99Ms, int maxRps) {
        public Store {
            inRange("latency_p50_ms", latencyP50Ms, 0, 60_000);
            inRange("latency_p99_ms", latencyP99Ms, latencyP50Ms, 60_000);
            inRange("max_rps", maxRps, 0, MOST_RPS);
        }
    }

    /**
     * Requests at a fixed rate, drawn from a Zipf distribution over the hostnames.
     *
     * @param shareOfPeak if above 0, the rate is this share of the most that the edges carry, and {@code rps} only warms up
     * @param polls how many long polls are open at all times; so for {@code streams} and {@code websockets}
     */
    public record Traffic(
            double rps,
            double zipf,
            double writeShare,
            @OrNull @Nullable Double hotSetShiftsEveryS,
            @OrEmpty double shareOfPeak,
            @OrEmpty int polls,
            @OrEmpty int streams,
            @OrEmpty int websockets) {
        public Traffic {
            inRange("rps", rps, 0, MOST_RPS);
            inRange("zipf", zipf, 0, 10);
            inRange("write_share", writeShare, 0, 1);
            inRange("hot_set_shifts_every_s", hotSetShiftsEveryS, 0.1, LONGEST_S);
            inRange("share_of_peak", shareOfPeak, 0, 1);
            inRange("polls", polls, 0, MOST_LONG_REQUESTS);
            inRange("streams", streams, 0, MOST_LONG_REQUESTS);
            inRange("websockets", websockets, 0, MOST_LONG_REQUESTS);
        }
    }

    /** Numbers that the action does not take are 0. */
    public record Event(
            double atS,
            @JsonProperty("do") Action action,
            @OrNull @Nullable Double forS,
            @OrEmpty double spreadS,
            @OrEmpty int extraMs,
            @OrEmpty int maxRps,
            @OrEmpty int count,
            @OrNull @Nullable String pool,
            @OrNull @Nullable Target target) {
        public Event {
            action.check("target", target != null);
            action.check("for_s", forS != null);
            action.check("spread_s", spreadS != 0);
            action.check("extra_ms", extraMs != 0);
            action.check("max_rps", maxRps != 0);
            action.check("count", count != 0);
            action.check("pool", pool != null);
            inRange("for_s", forS, 0, LONGEST_S);
            inRange("extra_ms", extraMs, 0, 600_000);
            inRange("max_rps", maxRps, 0, MOST_RPS);
            inRange("count", count, 0, action == Action.JOIN ? MOST_BOXES : MOST_HOSTNAMES);
            if (pool != null) {
                requirePoolName("pool", pool);
            }
            require(
                    action != Action.CUT_EDGES || target == null || target.role() == Role.BOX,
                    "target.role must be box");
        }
    }

    /** Exactly one of {@code count} and {@code share} is above 0. */
    public record Target(
            Role role,
            @OrNull @Nullable String pool,
            @OrEmpty int count,
            @OrEmpty double share,
            Pick pick) {
        public Target {
            require(role != Role.STORE, "role must be box or edge");
            require((count == 0) != (share == 0), "count or share must be given, but not both");
            inRange("share", share, 0, 1);
        }

        /** How many of {@code candidates} nodes this asks for. */
        public int among(int candidates) {
            return Math.min(candidates, count > 0 ? count : Math.max(1, (int) Math.round(share * candidates)));
        }

        public boolean covers(String otherPool) {
            return pool == null || pool.equals(otherPool);
        }
    }

    /** How an event chooses among the nodes that it could hit. */
    public enum Pick {
        RANDOM,
        HOTTEST,
        HEIRS_OF_LAST;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** @throws BadInput if the file is not a valid scenario */
    public static Scenario read(Path file) {
        Scenario given = InputFile.read(file, Scenario.class);
        given.requirePossibleEvents(file + ": ");
        return given.with(
                given.seed,
                given.apps == null ? null : given.apps.beside(file),
                given.containers == null ? null : given.containers.beside(file),
                Map.of());
    }

    /** Each event must fit the run, and the fleet as the events listed before it leave it. */
    private void requirePossibleEvents(String file) {
        var poolsNow = new LinkedHashMap<>(pools);
        long hostnamesNow = hostnames;
        Target last = null;
        for (int i = 0; i < events.size(); i++) {
            Event event = events.get(i);
            String at = file + "events[" + i + "].";
            inRange(at + "at_s", event.atS, 0, durationS);
            inRange(at + "spread_s", event.spreadS, 0, durationS - event.atS);
            if (event.pool != null) {
                poolsNow.merge(event.pool, event.count, Integer::sum);
            } else {
                hostnamesNow += event.action == Action.REMOVE_HOSTNAMES ? -event.count : event.count;
                require(hostnamesNow >= 0, at + "count is more than the hostnames that are left");
            }
            Target target = event.target;
            if (target != null) {
                require(
                        target.pool == null || poolsNow.containsKey(target.pool),
                        at + "target.pool must be one of " + poolsNow.keySet());
                require(
                        target.pick != Pick.HEIRS_OF_LAST
                                || (target.role == Role.BOX && last != null && last.role == Role.BOX),
                        at + "target.pick can be heirs_of_last only if this event and the one before it target boxes");
                int boxes = poolsNow.entrySet().stream()
                        .filter(pool -> target.covers(pool.getKey()))
                        .mapToInt(Map.Entry::getValue)
                        .sum();
                inRange(
                        at + "target.count",
                        target.share > 0 ? null : target.count,
                        1,
                        target.role == Role.BOX ? boxes : edges);
            }
            last = target;
        }
    }

    private static void requirePoolName(String field, String name) {
        require(
                name.matches("[a-z0-9][a-z0-9-]{0,39}"),
                field + " is not a pool name: use up to 40 lower-case letters, digits and hyphens");
    }

    public int boxes() {
        return pools.values().stream().mapToInt(Integer::intValue).sum();
    }

    /** This scenario with another seed and other apps, and with {@code moreSettings} laid over its own. */
    public Scenario with(long otherSeed, @Nullable Apps otherApps, Map<String, String> moreSettings) {
        return with(otherSeed, otherApps, containers, moreSettings);
    }

    private Scenario with(
            long otherSeed,
            @Nullable Apps otherApps,
            @Nullable Containers otherContainers,
            Map<String, String> moreSettings) {
        var merged = new LinkedHashMap<>(settings);
        merged.putAll(moreSettings);
        return new Scenario(
                about,
                otherSeed,
                pools,
                hostnames,
                edges,
                clockSkewS,
                store,
                traffic,
                durationS,
                merged,
                otherApps,
                otherContainers,
                edgeCores,
                edgeData,
                events);
    }

    /** The same story on a fleet of another size. Events that name a count keep it. */
    public Scenario resized(int boxes, int otherHostnames, int otherEdges) {
        var resized = new LinkedHashMap<String, Integer>();
        pools.forEach((pool, size) ->
                resized.put(pool, Math.max(1, (int) Math.round((double) size * boxes / boxes()))));
        return new Scenario(
                about,
                seed,
                resized,
                otherHostnames,
                otherEdges,
                clockSkewS,
                store,
                traffic,
                durationS,
                settings,
                apps,
                containers,
                edgeCores,
                edgeData,
                events);
    }
}
