package lamplighter.runner.run;

import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import lamplighter.protocol.agent.slots.Urgency;
import org.jspecify.annotations.Nullable;

/**
 * One life of an app, from a wake to its confirmed stop; or one preparation for it.
 *
 * @param id unique among this agent's runs
 * @param appId what the app's user, files and cgroup go by. Its name is only a label.
 * @param port reserved for this run on the whole machine; 0 for a preparation
 * @param environment the box's variables. A run inherits no others.
 * @param reach as it starts; null from an agent of 0.6.1
 * @param urgency of its start or preparation; null from an agent of 0.6.1
 * @param orphansWeight for the CPU, as an orphan. An app that serves has 1, and no other start gets more. Null from an agent of 0.6.1
 */
public record Run(
        int id,
        String appId,
        String app,
        int port,
        Map<String, String> environment,
        RunSpec spec,
        @Nullable Reach reach,
        @Nullable Urgency urgency,
        @Nullable Double orphansWeight) {
    public Run {
        if (!appId.matches("[0-9a-f]{32}")) {
            throw new IllegalArgumentException("'" + appId + "' is not an app's id");
        }
    }

    /** Until it is given a weight, its start has the least. */
    public Run(int id, String appId, String app, int port, Map<String, String> environment, RunSpec spec) {
        this(id, appId, app, port, environment, spec, Reach.OPEN, Urgency.WANTED, 0.0);
    }

    /** Only a container can have any but {@link Reach#OPEN}. Another run ends before it starts. */
    public Run withReach(Reach next) {
        return new Run(id, appId, app, port, environment, spec, next, urgency, orphansWeight);
    }

    public Run withUrgency(Urgency next) {
        return new Run(id, appId, app, port, environment, spec, reach, next, orphansWeight);
    }

    public Run withOrphansWeight(double next) {
        return new Run(id, appId, app, port, environment, spec, reach, urgency, next);
    }

    @Override
    public Double orphansWeight() {
        return requireNonNullElse(orphansWeight, 1.0);
    }

    @Override
    public Urgency urgency() {
        return requireNonNullElse(urgency, Urgency.WANTED);
    }

    @Override
    public Reach reach() {
        return requireNonNullElse(reach, Reach.OPEN);
    }

    /** The app's, as the run began. Empty for a preparation. */
    public Optional<Long> generation() {
        return Optional.ofNullable(environment.get("LAMPLIGHTER_GENERATION")).map(Long::valueOf);
    }

    /** Those of its app's definition, in order, but for any that Lamplighter sets. They are for the app alone. */
    public Map<String, String> ownVariables() {
        Map<String, String> own = new TreeMap<>(spec.variables());
        own.keySet().removeIf(name -> name.equals("PORT") || name.startsWith("LAMPLIGHTER_"));
        return own;
    }

    /** Its app's own variables replace the box's. */
    public Map<String, String> allVariables() {
        Map<String, String> all = new HashMap<>(environment);
        all.putAll(ownVariables());
        return all;
    }
}
