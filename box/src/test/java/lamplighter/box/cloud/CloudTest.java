package lamplighter.box.cloud;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;
import static lamplighter.box.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Against a stand-in on loopback, which demands each cloud's header. */
class CloudTest {
    private static final String ACTION = "GET /latest/meta-data/spot/instance-action";
    private static final String EVENTS = "GET /metadata/scheduledevents?api-version=2020-07-01";
    private static final String PREEMPTED = "GET /computeMetadata/v1/instance/preempted";

    private final Map<String, String> answers = new ConcurrentHashMap<>(Map.of(
            "PUT /latest/api/token",
            "token",
            "GET /metadata/instance/compute/name?api-version=2021-02-01&format=text",
            "set_3"));
    private final AtomicInteger requests = new AtomicInteger();
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private HttpServer server;
    private URI address;

    @BeforeEach
    void startTheStandIn() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::answer);
        server.start();
        address = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    @AfterEach
    void stopIt() {
        server.stop(0);
    }

    @Test
    void awsGivesNoticeByAnAction() throws Exception {
        assertThat(notice(Cloud.AWS)).isEmpty();

        answers.put(ACTION, "{\"action\": \"terminate\", \"time\": \"2027-01-10T08:22:00Z\"}");

        assertThat(notice(Cloud.AWS)).contains("terminate at 2027-01-10T08:22:00Z");
    }

    @ParameterizedTest
    @CsvSource({
        "Preempt, set_3, 30, true",
        "Preempt, set_30, 30, false",
        "Terminate, set_3, 200, true",
        "Reboot, set_3, , true",
        "Reboot, set_3, 900, false",
        "Redeploy, set_3, 600000, false",
        "Freeze, set_3, 30, false"
    })
    void azureByAnEventThatWillSoonEndThisMachine(String type, String machine, Integer inSeconds, boolean isNotice)
            throws Exception {
        String notBefore = inSeconds == null
                ? ""
                : RFC_1123_DATE_TIME.format(ZonedDateTime.now(ZoneOffset.UTC).plusSeconds(inSeconds));
        answers.put(EVENTS, """
                {"DocumentIncarnation": 2, "Events": [{"EventId": "1", "EventType": "%s", "ResourceType": "VirtualMachine",
                 "Resources": ["set_1", "%s"], "EventStatus": "Scheduled", "NotBefore": "%s"}]}
                """.formatted(type, machine, notBefore));

        assertThat(notice(Cloud.AZURE).isPresent()).isEqualTo(isNotice);
    }

    @ParameterizedTest
    @EnumSource
    void aStrangersPageIsNoNotice(Cloud cloud) {
        answers.putAll(Map.of(ACTION, "<html></html>", EVENTS, "{}", PREEMPTED, "<html></html>"));

        assertThatIOException().isThrownBy(() -> notice(cloud));
    }

    @Test
    void aBoxJoinsThoughTheServiceFailsAndStopsAtALaterNotice() throws Exception {
        assertThat(watch(false).join()).isNull();
        assertThat(stopped).isNotDone();

        answers.put(PREEMPTED, "TRUE");

        eventually("it stops", stopped::isDone);
    }

    @Test
    void soDoesOneWhoseServiceStallsInMidAnswer() throws Exception {
        server.createContext("/computeMetadata", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().flush();
        });
        eventually("it may join", watch(false)::isDone);

        server.removeContext("/computeMetadata");
        answers.put(PREEMPTED, "TRUE");

        eventually("it stops", stopped::isDone);
    }

    @Test
    void itDoesNotJoinUntilANoticeIsKnownToBeOver() throws Exception {
        answers.put(PREEMPTED, "TRUE");
        CompletableFuture<Void> mayJoin = watch(false);
        eventually("it asks again", () -> requests.get() >= 2);
        answers.remove(PREEMPTED);
        int asked = requests.get();
        eventually("it asks again", () -> requests.get() >= asked + 2);
        assertThat(mayJoin).isNotDone();

        answers.put(PREEMPTED, "FALSE");

        eventually("it may join", mayJoin::isDone);
        assertThat(stopped).isNotDone();
    }

    @Test
    void anAgentThatTakesOverInPlaceStopsAtANoticeThatStands() throws Exception {
        answers.put(PREEMPTED, "TRUE");

        assertThat(watch(true)).isDone();

        eventually("it stops", stopped::isDone);
    }

    private CompletableFuture<Void> watch(boolean hasJoined) {
        return ReclaimWatch.start(Cloud.GOOGLE, address, hasJoined, () -> stopped.complete(null));
    }

    private Optional<String> notice(Cloud cloud) throws IOException, InterruptedException {
        return cloud.notice(new Metadata(address));
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            String request = exchange.getRequestMethod() + " " + exchange.getRequestURI();
            Map.Entry<String, String> demanded = switch (request) {
                case "PUT /latest/api/token" -> Map.entry("X-aws-ec2-metadata-token-ttl-seconds", "60");
                case ACTION -> Map.entry("X-aws-ec2-metadata-token", "token");
                case PREEMPTED -> Map.entry("Metadata-Flavor", "Google");
                default -> Map.entry("Metadata", "true");
            };
            boolean allowed =
                    demanded.getValue().equals(exchange.getRequestHeaders().getFirst(demanded.getKey()));
            String body = answers.get(request);
            requests.incrementAndGet();
            exchange.sendResponseHeaders(!allowed ? 401 : body == null ? 404 : 200, 0);
            exchange.getResponseBody().write((body == null ? "" : body).getBytes(UTF_8));
        }
    }
}
