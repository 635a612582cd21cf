package lamplighter.simulator.scenario;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A file of {@code scenarios/}. Unknown fields and actions are errors. Those about real programs and CPUs are skipped. */
@JsonIgnoreProperties({"apps", "edge_cores"})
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
        @Nullable Map<String, String> settings,
        List<Happening> events) {

    public record Store(double latencyP50Ms, double latencyP99Ms, int maxRps) {}

    @JsonIgnoreProperties({"share_of_peak", "polls", "streams", "websockets"})
    public record Traffic(
            double rps,
            double zipf,
            double writeShare,
            @Nullable Double hotSetShiftsEveryS) {}

    public record Happening(
            double atS,
            @JsonProperty("do") Action action,
            double forS,
            double spreadS,
            long extraMs,
            int maxRps,
            int count,
            @Nullable String pool,
            @Nullable Target target) {}

    public record Target(Role role, @Nullable String pool, int count, double share, Pick pick) {}

    public enum Role {
        BOX,
        EDGE
    }

    public enum Pick {
        RANDOM,
        HOTTEST,
        HEIRS_OF_LAST
    }

    public enum Action {
        POWER_OFF,
        KILL,
        RESTART,
        RESTART_EMPTY,
        PAUSE,
        DRAIN,
        CUT_BUCKET,
        SLOW_BUCKET,
        CUT_EDGES,
        JOIN,
        STORE_THROTTLE,
        STORE_RESTART,
        ADD_HOSTNAMES,
        REMOVE_HOSTNAMES
    }

    public Scenario {
        Objects.requireNonNull(pools, "\"pools\" is missing");
        Objects.requireNonNull(store, "\"store\" is missing");
        Objects.requireNonNull(traffic, "\"traffic\" is missing");
        Objects.requireNonNull(events, "\"events\" is missing");
        if (pools.isEmpty() || hostnames < 1) {
            throw new IllegalArgumentException("a scenario needs at least one pool and one hostname");
        }
    }

    public static Scenario read(Path file) throws IOException {
        return JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
                .build()
                .readValue(file.toFile(), Scenario.class);
    }

    public int boxes() {
        return pools.values().stream().mapToInt(Integer::intValue).sum();
    }

    /** The same story on a fleet of another size. Events that name a count keep it. */
    public Scenario resized(int boxes, int newHostnames, int newEdges) {
        var resized = new LinkedHashMap<String, Integer>();
        pools.forEach((pool, size) -> resized.put(pool, (int) Math.round((double) size * boxes / boxes())));
        return new Scenario(
                about, seed, resized, newHostnames, newEdges, clockSkewS, store, traffic, durationS, settings, events);
    }
}
