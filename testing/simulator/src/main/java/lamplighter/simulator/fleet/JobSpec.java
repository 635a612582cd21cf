package lamplighter.simulator.fleet;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Map;
import lamplighter.protocol.state.app.Definition;

/** A scheduled job with one time in the year, so that all of its runs are tries for that time. */
public record JobSpec(Release release, int seconds, int timeoutSeconds, int tries) {
    private static final String LENGTH = "JOB_SECONDS";
    private static final DateTimeFormatter YEARLY =
            DateTimeFormatter.ofPattern("m H d M *", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** It is due at the first full minute that is over 5 s away. */
    public DefinitionCommand create(String app, SimulatedFleet fleet) {
        Instant soon =
                Instant.ofEpochMilli(fleet.store().table().date().epochMillis()).plusSeconds(65);
        return new DefinitionCommand(
                DefinitionCommand.Verb.CREATE,
                app,
                Map.of(
                        "image",
                        release.image("job"),
                        "env." + LENGTH,
                        Integer.toString(seconds),
                        "schedule",
                        YEARLY.format(soon),
                        "job-timeout",
                        timeoutSeconds + "s",
                        "job-tries",
                        Integer.toString(tries)));
    }

    public static boolean describes(Definition definition) {
        return definition.variables().containsKey(LENGTH);
    }

    static Duration lengthOf(Definition definition) {
        return Duration.ofSeconds(
                Long.parseLong(requireNonNull(definition.variables().get(LENGTH))));
    }
}
