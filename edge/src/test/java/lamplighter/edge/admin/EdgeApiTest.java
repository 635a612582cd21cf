package lamplighter.edge.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterators;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import lamplighter.node.admin.AdminServer;
import lamplighter.node.admin.Exchange;
import lamplighter.node.operations.Operator;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.hosts.Permits;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.routing.Router.Holder;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.link.EdgeProfile;
import lamplighter.protocol.state.link.Refusal;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class EdgeApiTest implements Changes {
    private final FakeFleet fleet = new FakeFleet(3);
    private final PrometheusRegistry metrics = new PrometheusRegistry();
    private final List<String> written = new CopyOnWriteArrayList<>();
    private final AdminServer server =
            new AdminServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), "secret").metrics(metrics);
    private final EdgeApi api = new EdgeApi(server, metrics, new EdgeProfile("e", "p", "k"), fleet, this, fleet.logs());
    private final String base = "http://" + server.start();
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private volatile boolean behind;

    EdgeApiTest() throws IOException {
        fleet.add("shop.example", "shop", 0);
        fleet.add("*.blog.example", "blog", 1);
    }

    @AfterEach
    void stop() {
        client.shutdownNow();
        api.close();
        server.close();
    }

    @Override
    public CompletableFuture<HostChanges.Added> add(Assignment assignment, Permits permits, Exchange call) {
        written.add(assignment.hostname() + " " + assignment.app() + " " + permits.replace());
        return completedFuture(new HostChanges.Added(1, 0, 0));
    }

    @Override
    public CompletableFuture<Integer> remove(String hostname, Exchange call) {
        written.add("-" + hostname);
        return completedFuture(1);
    }

    @Override
    public CompletableFuture<Integer> deleteApp(String app, Exchange call) {
        written.add("-app " + app);
        return completedFuture(1);
    }

    @Override
    public <T> CompletableFuture<T> operate(Function<Operator, CompletableFuture<T>> operation, Exchange call) {
        written.add("an operation");
        return new CompletableFuture<>();
    }

    @Override
    public BooleanSupplier followed() {
        return () -> !behind;
    }

    private CompletableFuture<HttpResponse<String>> send(String method, String path, String body, String... header) {
        var request = HttpRequest.newBuilder(URI.create(base + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .header("Authorization", "Bearer secret");
        if (header.length > 0) {
            request.headers(header);
        }
        return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    private HttpResponse<String> get(String path) {
        return send("GET", path, "").join();
    }

    @ParameterizedTest
    @CsvSource({
        "If-Match, ''",
        "If-Match, W/\"aa.1\"",
        "If-Match, 'aa.1,'",
        "If-Match, None",
        "Idempotency-Key, ''",
        "If-None-Match, *"
    })
    void aConditionThatCannotBeCheckedChangesNothing(String header, String value) {
        for (String call : List.of(
                "DELETE /v1/hostnames/shop.example",
                "PUT /v1/hostnames/shop.example",
                "DELETE /v1/apps/shop",
                "POST /v1/apps/shop/restart")) {
            String[] parts = call.split(" ", -1);
            assertThat(send(parts[0], parts[1], "", header, value).join().statusCode())
                    .as(call)
                    .isEqualTo(400);
        }
        assertThat(written).isEmpty();
    }

    @Test
    void onlyAHostnamesOwnRowGivesItATag() {
        assertThat(get("/v1/hostnames/shop.example").headers().firstValue("etag"))
                .hasValue("\"" + "a".repeat(32) + ".1\"");
        assertThat(get("/v1/hostnames/www.blog.example").headers().firstValue("etag"))
                .isEmpty();
    }

    @Test
    void aLookupSaysWhereAHostnameIsServedOrWhyNot() {
        assertThat(get("/v1/hostnames/SHOP.example.").body()).isEqualToIgnoringWhitespace("""
                {"hostname": "shop.example", "app": "shop", "app_id": "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa", "slot": 0, "box": "box-0000", "incarnation": "run-0",
                 "address": "127.0.0.1:0", "generation": 1, "etag": "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa.1"}""");
        fleet.kill(0, "silent");
        var dark = get("/v1/hostnames/shop.example");
        assertThat(dark.statusCode()).isEqualTo(503);
        assertThat(dark.body()).contains("\"refused\":\"no-owner\"").doesNotContain("\"box\"");
        assertThat(get("/v1/members").body())
                .contains(
                        "{\"box\":\"box-0001\",\"incarnation\":\"run-1\",\"pool\":\"cloud-west\",\"state\":\"serving\"}")
                .doesNotContain("box-0000");
        assertThat(get("/v1/ask?domain=shop.example").statusCode()).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({
        "/v1/hostnames/other.example, 404",
        "/v1/hostnames/a.blog.example, 200",
        "/v1/hostnames/a%20b, 400",
        "/v1/hostnames?q=, 400",
        "/v1/ask, 400",
        "/v1/ask?domain=other.example, 404",
        "/v1/ask?domain=a.blog.example, 404",
        "/v1/ask?wildcards=true&domain=a.blog.example, 200"
    })
    void questions(String path, int status) {
        assertThat(get(path).statusCode()).isEqualTo(status);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    a..b                 | {}
                    a.example?wait=soon  | {}
                    a.example?wait=2m    | {}
                    a.example            | {"ap": "shop"}
                    a.example            | {"app": "../etc"}
                    a.example            | {} {}
                    a.example            | {"app": 5}
                    a.example            | {"app": true}
                    a.example            | {"replace": "true"}
                    a.example            | {"replace": 1}
                    a.example            | {"app": "a", "app": "b"}
                    a.example            | null
                    a.example            | app=shop
                    """)
    void aBadWriteChangesNothing(String target, String body) {
        var reply = send("PUT", "/v1/hostnames/" + target, body).join();
        assertThat(reply.statusCode()).isEqualTo(400);
        assertThat(reply.body()).contains("\"error\"");
        assertThat(written).isEmpty();
    }

    @Test
    void theDocumentHasEveryRouteWithItsScopeAndNoOther() throws IOException {
        server.readiness(Optional::empty);
        ExecCall.addTo(server, (_, _) -> {});
        var documented = new ArrayList<String>();
        new ObjectMapper()
                .readTree(get("/v1/openapi.json").body())
                .path("paths")
                .forEachEntry((path, methods) -> methods.forEachEntry((method, operation) -> documented.add(String.join(
                        " ",
                        method.toUpperCase(Locale.ROOT),
                        path.replaceAll("\\{\\w+}", "*"),
                        operation.path("x-scope").asText()))));

        assertThat(server.routes().stream()
                        .filter(route -> !route.pattern().matches("/(status\\..*)?"))
                        .map(route -> route.method() + " " + route.pattern() + " " + route.scope()))
                .containsExactlyInAnyOrderElementsOf(documented);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        POST  | /v1/apps                      | {}                                          | name
        POST  | /v1/apps                      | {"app": "a", "secret.A": "hunter2"}         | no fields but
        POST  | /v1/apps                      | {"app": "a", "definition": ["hunter2"]}     | object
        PATCH | /v1/apps/a                    | {"secret.A": hunter2}                       | JSON
        PATCH | /v1/apps/a                    | {"secret.A": {"value": "hunter2"}}          | secret.A
        PATCH | /v1/apps/a                    | {"secret.1": "hunter2"}                     | secret.1
        PATCH | /v1/apps/a                    | {"secret.A": "hunter2", "secret.A": "b"}    | JSON
        PATCH | /v1/apps/a                    | {"secret.A": "hunter2", "always-on": true}  | always-on
        PATCH | /v1/apps/a                    | {"memroy": "1GiB"}                          | memroy
        PATCH | /v1/apps/a                    | {}                                          | at least one
        PATCH | /v1/apps/a                    | null                                        | object
        POST  | /v1/apps/a/deploy?timeout=2h  | {}                                          | timeout
        POST  | /v1/apps/a/rollback           | {"version": 3}                              | no body
        POST  | /v1/apps/a/move               | {"to": "b"}                                 | no body
        POST  | /v1/hostnames?dry_run=true    | {"hostnames": [{"hostname": "a.example"}]}  | dry_run
        POST  | /v1/hostnames                 | {"hostnames": [null]}                       | hostname
        POST  | /v1/drain                     | {"boxes": ["a"], "pool": "p"}               | or else
        POST  | /v1/drain                     | {"boxes": [null]}                           | no box name
        POST  | /v1/drain?force=yes           | {"pool": "p"}                               | force
        PATCH | /v1/cluster                   | {"lease": "1h"}                             | lease
        PATCH | /v1/cluster                   | {"secret-key": "AGE-SECRET-KEY-1hunter2"}   | public key
        GET   | /v1/apps?limit=0              | ''                                          | limit
        GET   | /v1/hostnames?page=%25        | ''                                          | next_page
        """)
    void aBadCallIsRefusedByNameAndNeverReachesTheBucket(String method, String path, String body, String named) {
        var reply = send(method, path, body).join();

        assertThat(reply.statusCode()).isEqualTo(400);
        assertThat(reply.body()).contains(named).doesNotContain("hunter2");
        assertThat(written).isEmpty();
    }

    @Test
    void anAppIsDeletedByItsExactName() {
        assertThat(send("DELETE", "/v1/apps/-x", "").join().statusCode()).isEqualTo(400);
        assertThat(send("DELETE", "/v1/apps/Shop", "").join().statusCode()).isEqualTo(200);
        assertThat(written).containsExactly("-app Shop");
    }

    @Test
    void theDeletionOfAnAppWaitsForThisEdgeIfItIsAskedTo() {
        assertThat(send("DELETE", "/v1/apps/shop?wait=soon", "").join().statusCode())
                .isEqualTo(400);
        assertThat(written).isEmpty();

        behind = true;
        assertThat(send("DELETE", "/v1/apps/shop", "").join().statusCode()).isEqualTo(200);
        assertThat(send("DELETE", "/v1/apps/shop?wait=100ms", "").join().statusCode())
                .isEqualTo(202);
        behind = false;
        assertThat(send("DELETE", "/v1/apps/shop?wait=1m", "").join().statusCode())
                .isEqualTo(200);
    }

    @Test
    void aNameBeneathAWildcardIsRefusedACertificateOnlyByAFreshRead() {
        fleet.nextRead = () -> false;
        assertThat(get("/v1/ask?domain=a.blog.example").statusCode()).isEqualTo(503);

        fleet.nextRead = () -> {
            fleet.add("a.blog.example", "blog", 0);
            return true;
        };
        assertThat(get("/v1/ask?domain=a.blog.example").statusCode()).isEqualTo(200);
    }

    @Test
    void aRemovalThatNamesAnAppIsRefused() {
        var answer = send("DELETE", "/v1/hostnames/shop.example", "{\"app\": \"blog\"}")
                .join();

        assertThat(answer.statusCode()).isEqualTo(400);
        assertThat(written).isEmpty();
    }

    @Test
    void aViewFromBeforeTheChangeSatisfiesNoWait() {
        behind = true;

        assertThat(send("PUT", "/v1/hostnames/shop.example?wait=100ms", "")
                        .join()
                        .statusCode())
                .isEqualTo(202);
        assertThat(send("DELETE", "/v1/hostnames/new.example?wait=100ms", "")
                        .join()
                        .statusCode())
                .isEqualTo(202);
    }

    @Test
    void aPutWaitsForItsOwnRowAndNotAWildcards() throws Exception {
        String path = "/v1/hostnames/New.blog.example?wait=";
        String body = "{\"app\": \"shop\", \"replace\": true}";
        assertThat(send("PUT", path + "100ms", body).join().statusCode()).isEqualTo(202);
        var waiting = send("PUT", path + "1m", body);
        fleet.add("new.blog.example", "shop", 0);
        assertThat(waiting.get(30, SECONDS).statusCode()).isEqualTo(201);
        assertThat(waiting.join().body()).contains("box-0000");

        assertThat(send("DELETE", path + "100ms", "").join().statusCode()).isEqualTo(202);
        fleet.catalog.remove("new.blog.example");
        assertThat(send("DELETE", path + "1m", "").join().statusCode()).isEqualTo(200);
        assertThat(written).containsOnly("new.blog.example shop true", "-new.blog.example");
    }

    private Iterator<String> followChanges() throws Exception {
        return client.send(
                        HttpRequest.newBuilder(URI.create(base + "/v1/changes")).build(),
                        HttpResponse.BodyHandlers.ofLines())
                .body()
                .filter(line -> !line.isEmpty() && !line.startsWith(":"))
                .iterator();
    }

    @Test
    void theStreamSaysOnlyWhatALookupWouldAndTheRestOnceItCan() throws Exception {
        fleet.add("gone.example", "gone", 0);
        fleet.add("taker.example", "taker", 0);
        Iterator<String> lines = followChanges();
        fleet.kill(0, "silent");
        var _ = Iterators.find(lines, "event: dark"::equals);
        assertThat(lines.next()).contains("taker.example");
        var heir = fleet.members.getFirst();

        fleet.answers.put("gone.example", new Decision.Hold(Refusal.MOVING));
        fleet.answers.put("taker.example", new Decision.Hold(Refusal.STALE_CATALOG));
        fleet.holders.put(0, new Holder(heir, 2));
        assertThat(lines.next()).isEqualTo("event: bound");
        assertThat(lines.next()).endsWith("\"generation\":2,\"hostnames\":[\"shop.example\"]}");

        var raised =
                new Route("taker.example", fleet.mapping("taker.example").app().ref(), 0, 2, 7, 2);
        fleet.answers.put("gone.example", new Decision.Refuse(Refusal.UNKNOWN_HOSTNAME));
        fleet.answers.put("taker.example", new Decision.Forward(raised, heir));
        assertThat(lines.next()).isEqualTo("event: bound");
        assertThat(lines.next()).endsWith("\"generation\":7,\"hostnames\":[\"taker.example\"]}");
    }

    @Test
    void aFailoverShowsInTheStreamAndTheMetrics() throws Exception {
        Iterator<String> lines = followChanges();
        fleet.kill(0, "silent");
        assertThat(lines.next()).isEqualTo("event: dark");
        assertThat(lines.next()).isEqualTo("data: {\"slot\":0,\"hostnames\":[\"shop.example\"]}");
        while (get("/metrics").body().contains("lamplighter_edge_orphan_age_seconds 0.0\n")) {
            Thread.sleep(50);
        }
        assertThat(get("/metrics").body())
                .contains("lamplighter_edge_dark_slots 1.0")
                .doesNotContain("shop");

        fleet.holders.put(0, new Holder(fleet.members.getFirst(), 2));
        assertThat(lines.next()).isEqualTo("event: bound");
        assertThat(lines.next()).contains("\"box\":\"box-0001\"", "\"generation\":2", "shop.example");
        assertThat(get("/metrics").body()).contains("lamplighter_edge_orphan_age_seconds 0.0\n");
    }
}
