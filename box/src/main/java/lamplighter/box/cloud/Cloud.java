package lamplighter.box.cloud;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import lamplighter.protocol.kernel.Json;
import org.jspecify.annotations.Nullable;

/** How each cloud says that the machine is about to go. An answer that is not in its form is a failure, and never a notice. */
public enum Cloud {
    AWS {
        private record Action(String action, String time) {}

        @Override
        Optional<String> notice(Metadata service) throws IOException, InterruptedException {
            String token = Metadata.textOf(
                    service.call("PUT", "/latest/api/token", "X-aws-ec2-metadata-token-ttl-seconds", "60"));
            HttpResponse<String> reply =
                    service.call("GET", "/latest/meta-data/spot/instance-action", "X-aws-ec2-metadata-token", token);
            if (reply.statusCode() == 404) {
                return Optional.empty();
            }
            Action action = decode(reply, Action.class);
            return Optional.of(action.action() + " at " + action.time());
        }
    },

    AZURE {
        // A reboot may be announced days ahead. This is enough for a drain.
        private static final Duration SOON = Duration.ofMinutes(4);

        private record Events(@JsonProperty("Events") List<Event> events) {}

        // NotBefore is empty once it has begun.
        private record Event(
                @JsonProperty("EventType") String type,
                @JsonProperty("Resources") List<String> machines,
                @JsonProperty("NotBefore") @Nullable String notBefore) {

            // A freeze takes a few seconds, which the lease outlasts.
            boolean isImminentAt(Instant now) {
                return switch (type) {
                    case "Preempt" -> true;
                    case "Terminate", "Reboot", "Redeploy" ->
                        notBefore == null
                                || notBefore.isEmpty()
                                || time(notBefore).isBefore(now.plus(SOON));
                    default -> false;
                };
            }
        }

        @Override
        Optional<String> notice(Metadata service) throws IOException, InterruptedException {
            HttpResponse<String> reply =
                    service.call("GET", "/metadata/scheduledevents?api-version=2020-07-01", "Metadata", "true");
            Instant now = reply.headers().firstValue("Date").map(Cloud::time).orElseGet(Instant::now);
            List<Event> imminent = decode(reply, Events.class).events().stream()
                    .filter(event -> event.isImminentAt(now))
                    .toList();
            if (imminent.isEmpty()) {
                return Optional.empty();
            }
            // Every machine of a scale set is shown the events of all.
            String name = Metadata.textOf(service.call(
                    "GET", "/metadata/instance/compute/name?api-version=2021-02-01&format=text", "Metadata", "true"));
            return imminent.stream()
                    .filter(event -> event.machines().stream().anyMatch(name::equalsIgnoreCase))
                    .map(Event::type)
                    .findFirst();
        }
    },

    GOOGLE {
        @Override
        Optional<String> notice(Metadata service) throws IOException, InterruptedException {
            String preempted = Metadata.textOf(
                    service.call("GET", "/computeMetadata/v1/instance/preempted", "Metadata-Flavor", "Google"));
            return switch (preempted) {
                case "TRUE" -> Optional.of("preempted");
                case "FALSE" -> Optional.empty();
                default -> throw new IOException("its answer is neither TRUE nor FALSE");
            };
        }
    };

    /** What is about to befall this machine, if anything. */
    abstract Optional<String> notice(Metadata service) throws IOException, InterruptedException;

    /** As the flag spells it. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }

    private static <T> T decode(HttpResponse<String> reply, Class<T> type) throws IOException {
        return Json.decode(Metadata.textOf(reply).getBytes(UTF_8), type)
                .orElseThrow(() -> new IOException(reply.uri() + " gives no answer of this cloud's"));
    }

    private static Instant time(String text) {
        return RFC_1123_DATE_TIME.parse(text, Instant::from);
    }
}
