package lamplighter.e2e.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.Result;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Deploys, pools and always-on apps, on real processes and under requests. */
@Timeout(300)
class DefinitionsIT {
    private static final String SHOP = "shop.test";

    private final AtomicBoolean done = new AtomicBoolean();

    @TempDir
    Path dir;

    @AfterEach
    void stopVisiting() {
        done.set(true);
    }

    @Test
    void deploysAndRollbacksFailNoRequestEvenWhenTheNewVersionIsBroken() throws IOException {
        var probe = new Probe(dir);
        try (var cluster = Cluster.start(dir, "--slots=1")) {
            cluster.box("a", probe.boxFlags());
            cluster.box("b", probe.boxFlags());
            Daemon edge = cluster.edge("e");
            cluster.ok("apps", "create", "shop", "env.RELEASE=one");
            assertThat(cluster.run("apps", "create", "shop").exit()).isEqualTo(1);
            cluster.ok("hosts", "add", SHOP, "--app=shop");
            cluster.ok("hosts", "add", "neighbour.test");
            cluster.awaitSettled(2);
            assertThat(release(edge)).isEqualTo("one");
            JsonNode neighbour = edge.served("neighbour.test").path("pid");
            var visitors = List.of(visit(edge), visit(edge), visit(edge));

            cluster.ok("apps", "deploy", "shop", "env.RELEASE=two");
            assertThat(release(edge)).isEqualTo("two");

            Result broken = cluster.run("apps", "deploy", "shop", "env.RELEASE=three", "env.PROBE_CRASH=1");
            assertThat(broken.exit()).as("%s", broken).isEqualTo(1);
            assertThat(broken.err()).contains("status 7");
            assertThat(release(edge)).isEqualTo("two");
            JsonNode shown = cluster.json("apps", "show", "shop");
            assertThat(shown.path("definition").toString()).isEqualTo("{\"env.RELEASE\":\"two\"}");
            assertThat(shown.at("/failed_deploy/version").asInt()).isEqualTo(3);

            cluster.ok("apps", "rollback", "shop");
            assertThat(release(edge)).isEqualTo("one");

            cluster.ok("apps", "set", "shop", "env.RELEASE=four");
            assertThat(release(edge)).isEqualTo("one");
            cluster.ok("apps", "deploy", "shop");
            assertThat(release(edge)).isEqualTo("four");

            cluster.ok("apps", "set", "shop", "env.RELEASE=five", "env.PROBE_CRASH=1");
            // The box tries version 7 next, and may have fallen back by the time that the command reads the outcome.
            assertThat(cluster.run("apps", "deploy", "shop", "env.MORE=1").err())
                    .contains("version 8 of app shop did not become ready", "status 7")
                    .containsAnyOf("version 7, which has yet to serve", "version 6 runs instead");
            assertThat(release(edge)).isEqualTo("four");
            assertThat(cluster.run("apps", "deploy", "shop").err()).contains("runs instead");
            cluster.ok("apps", "restart", "shop");
            assertThat(release(edge)).isEqualTo("four");

            shown = cluster.json("apps", "show", "shop");
            assertThat(shown.at("/definition/env.RELEASE").asText()).isEqualTo("five");
            assertThat(shown.at("/fallback/cause").asText()).contains("status 7");

            assertThat(cluster.run("apps", "rollback", "shop", "--to=3").err()).contains("has not served");
            cluster.ok("apps", "rollback", "shop", "--to=2");
            assertThat(release(edge)).isEqualTo("two");

            assertNoneFailed(visitors);
            assertRanOneAtATime(probe);
            assertThat(edge.served("neighbour.test").path("pid")).isEqualTo(neighbour);
        }
    }

    @Test
    void anAlwaysOnAppKeepsToItsPoolAndRunsUnaskedAfterAFailover() throws IOException {
        var probe = new Probe(dir);
        try (var cluster = Cluster.start(dir, "--slots=1")) {
            cluster.ok("cluster", "set", "lease=4s");
            cluster.box("us-1", probe.boxFlags("--pool=us"));
            Daemon edge = cluster.edge("e");
            cluster.ok("hosts", "add", SHOP, "--app=shop");
            cluster.ok("hosts", "add", "neighbour.test");
            cluster.awaitSettled(1);
            var europe = new LinkedHashMap<String, Daemon>();
            Stream.of("eu-1", "eu-2").forEach(name -> europe.put(name, cluster.box(name, probe.boxFlags("--pool=eu"))));
            cluster.awaitSettled(3);
            edge.served(SHOP);
            var visitors = List.of(visit(edge));

            cluster.ok("apps", "set", "shop", "pools=eu", "always-on=on");
            String first = edge.served(SHOP).at("/env/LAMPLIGHTER_BOX").asText();
            assertThat(first).startsWith("eu-");
            assertNoneFailed(visitors);
            int startsBefore = probe.moments("shop", "start").size();

            europe.remove(first).powerOff();
            await().atMost(Cluster.PATIENCE)
                    .until(() -> europe.containsKey(
                            probe.moments("shop", "start").getLast().box()));

            europe.values().forEach(Daemon::kill);
            await().atMost(Cluster.PATIENCE).untilAsserted(() -> {
                assertThat(cluster.json("hosts", "show", SHOP).path("why_dark").asText())
                        .contains("pool", "eu")
                        .doesNotContain("eu-");
                assertThat(cluster.json("hosts", "show", SHOP).path("box").asText())
                        .isEqualTo("us-1");
            });
            assertThat(cluster.ok("apps", "show", "shop")).containsPattern("Dark .*eu");
            assertThat(edge.request("GET", SHOP, "/").statusCode()).isEqualTo(503);
            edge.served("neighbour.test");
            assertThat(cluster.run("apps", "set", "shop", "pools=eu,asia").err())
                    .contains("no eligible box");

            cluster.box("eu-3", probe.boxFlags("--pool=eu"));
            await().atMost(Cluster.PATIENCE)
                    .until(() -> probe.moments("shop", "start").getLast().box().equals("eu-3"));
            assertThat(probe.moments("shop", "start").stream().skip(startsBefore))
                    .allMatch(start -> start.box().startsWith("eu-"));
            assertRanOneAtATime(probe);
        }
    }

    @Test
    void aDeployOrARollbackThatChangesThePoolFailsNoRequestEvenIfItIsBroken() throws IOException {
        var probe = new Probe(dir);
        try (var cluster = Cluster.start(dir, "--slots=1")) {
            Stream.of("us", "eu").forEach(pool -> cluster.box(pool, probe.boxFlags("--pool=" + pool)));
            Daemon edge = cluster.edge("e");
            cluster.awaitSettled(2);
            cluster.ok("apps", "create", "shop", "env.RELEASE=us", "pools=us");
            cluster.ok("hosts", "add", SHOP, "--app=shop");
            edge.served(SHOP);
            var visitors = List.of(visit(edge));

            cluster.ok("apps", "deploy", "shop", "env.RELEASE=eu", "pools=eu");
            assertThat(release(edge)).isEqualTo("eu");
            assertThat(cluster.run("apps", "deploy", "shop", "env.PROBE_CRASH=1", "pools=us")
                            .exit())
                    .isEqualTo(1);
            assertThat(edge.served(SHOP).at("/env/LAMPLIGHTER_POOL").asText()).isEqualTo("eu");
            cluster.ok("apps", "rollback", "shop");
            assertThat(release(edge)).isEqualTo("us");

            assertNoneFailed(visitors);
            assertRanOneAtATime(probe);
            assertThat(probe.moments("shop", "start"))
                    .extracting(Probe.Moment::box)
                    .containsExactly("us", "eu", "us", "eu", "us");
        }
    }

    private static String release(Daemon edge) {
        return edge.served(SHOP).at("/env/RELEASE").asText();
    }

    private CompletableFuture<List<Integer>> visit(Daemon edge) {
        return CompletableFuture.supplyAsync(
                () -> Stream.generate(
                                () -> edge.request("GET", SHOP, "/slow/30").statusCode())
                        .takeWhile(_ -> !done.get())
                        .toList(),
                Thread.ofVirtual()::start);
    }

    private void assertNoneFailed(List<CompletableFuture<List<Integer>>> visitors) {
        done.set(true);
        visitors.forEach(statuses -> assertThat(statuses.join()).isNotEmpty().containsOnly(200));
    }

    /** A deploy keeps the generation, so runs are told apart by their processes. */
    private static void assertRanOneAtATime(Probe probe) {
        var runs = probe.moments("shop").stream()
                .filter(moment -> !moment.role().equals("daemon"))
                .collect(Collectors.groupingBy(
                        Probe.Moment::pid, LinkedHashMap::new, Collectors.summarizingLong(Probe.Moment::nanos)));
        long lastEnded = 0;
        for (LongSummaryStatistics run : runs.values()) {
            assertThat(run.getMin()).as("two runs at once: %s", runs).isGreaterThan(lastEnded);
            lastEnded = run.getMax();
        }
    }
}
