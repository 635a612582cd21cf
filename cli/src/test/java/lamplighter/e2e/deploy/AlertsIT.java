package lamplighter.e2e.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.tools.Tools;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AlertsIT {
    private static final Path RULES = Tools.CHECKOUT.resolve("deploy/prometheus/alerts.yml");
    private static final Path DASHBOARD = Tools.CHECKOUT.resolve("deploy/grafana/lamplighter.json");
    private static final Pattern SELECTOR = Pattern.compile("(lamplighter_[a-z_]+)(?:\\{([a-z]+)=~?\"([^\"]+)\"})?");

    @Test
    void promtoolAcceptsTheRulesAndTheirTestsPass() throws Exception {
        String promtool = Tools.find("promtool");
        Tools.run(Map.of(), promtool, "check", "rules", RULES.toString()).orFail();
        String tests = RULES.resolveSibling("alerts-test.yml").toString();
        assertThat(Tools.run(Map.of(), promtool, "test", "rules", tests).orFail())
                .contains("SUCCESS");
    }

    @Test
    void promtoolAcceptsEveryQueryOfTheDashboard(@TempDir Path dir) throws Exception {
        var rules = dashboardsQueries().stream()
                .map(query -> Map.of("record", "panel", "expr", query))
                .toList();
        Path file = dir.resolve("rules.json");
        new ObjectMapper().writeValue(file.toFile(), Map.of("groups", List.of(Map.of("name", "all", "rules", rules))));
        Tools.run(Map.of(), Tools.find("promtool"), "check", "rules", "--lint=none", file.toString())
                .orFail();
    }

    private static List<String> dashboardsQueries() throws IOException {
        List<String> queries = new ObjectMapper().readTree(DASHBOARD.toFile()).findValuesAsText("expr");
        assertThat(queries).isNotEmpty();
        return queries.stream()
                .map(query -> query.replace("$__rate_interval", "1m").replace("{app=~\"$app\"}", ""))
                .toList();
    }

    /** A series that appears only with its first failure has no increase, so that failure would raise no alert. */
    @Test
    void aHealthyFleetExportsEverySeriesThatARuleOrTheDashboardReads(@TempDir Path dir) throws Exception {
        try (var cluster = Cluster.start(dir)) {
            Daemon box = cluster.box("a");
            Daemon edge = cluster.edge("e");
            cluster.ok("hosts", "add", "shop.example");
            edge.served("shop.example");
            List<String> series = (box.admin("/metrics").body()
                            + edge.admin("/metrics").body())
                    .lines()
                    .toList();

            List<MatchResult> selectors = SELECTOR.matcher(Files.readString(RULES) + dashboardsQueries())
                    .results()
                    .toList();
            assertThat(selectors).isNotEmpty();
            for (MatchResult selector : selectors) {
                String name = selector.group(1);
                assertThat(series).as(name).anyMatch(line -> line.matches(name + "[{ ].*"));
                for (String value : selector.group(3) == null
                        ? new String[0]
                        : selector.group(3).split("\\|", -1)) {
                    String label = selector.group(2) + "=\"" + value + "\"";
                    assertThat(series).as(name + label).anyMatch(line -> line.startsWith(name) && line.contains(label));
                }
            }
        }
    }
}
