package lamplighter.drill.scenario;

import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A valid scenario file: a fleet, its traffic and what happens to it. {@link ScenarioReader} makes them. */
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
        Map<String, String> settings,
        @Nullable Apps apps,
        int edgeCores,
        List<Event> events) {
    /** Real apps: each box's {@code --app-command} and {@code --app-prepare}. */
    public record Apps(Path command, @Nullable Path prepare) {}

    /** The latencies of a put, and the throttle (0 for none). */
    public record Store(int latencyP50Ms, int latencyP99Ms, int maxRps) {}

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
            @Nullable Double hotSetShiftsEveryS,
            double shareOfPeak,
            int polls,
            int streams,
            int websockets) {}

    /** Numbers that the action does not take are 0. */
    public record Event(
            double atS,
            Action action,
            @Nullable Double forS,
            double spreadS,
            int extraMs,
            int maxRps,
            int count,
            @Nullable String pool,
            @Nullable Target target) {}

    /** Exactly one of {@code count} and {@code share} is above 0. */
    public record Target(Role role, @Nullable String pool, int count, double share, Pick pick) {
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

    public int boxes() {
        return pools.values().stream().mapToInt(Integer::intValue).sum();
    }

    /** This scenario with another seed and other apps, and with {@code moreSettings} laid over its own. */
    public Scenario with(long otherSeed, @Nullable Apps otherApps, Map<String, String> moreSettings) {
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
                edgeCores,
                events);
    }
}
