package lamplighter.drill.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The report in a few lines. The headline figures come last, where a benchmark looks for them. */
final class Verdict {
    private static final int MOST_VIOLATIONS_SHOWN = 10;

    private final JsonNode report;
    private final PrintWriter out;

    private Verdict(JsonNode report, PrintWriter out) {
        this.report = report;
        this.out = out;
    }

    static void print(JsonNode report, PrintWriter out) {
        var verdict = new Verdict(report, out);
        verdict.conditions();
        verdict.figures();
        verdict.promises();
        verdict.headline();
        out.flush();
    }

    private void conditions() {
        line("fleet", "{/boxes} boxes, {/hostnames} hostnames, {/edges} edges, {/duration_s} s, seed {/seed}");
        if (report.path("boxes_per_process").asInt() > 1) {
            line(
                    "",
                    "{/boxes_in_own_process} boxes in processes of their own, the rest up to {/boxes_per_process} in one");
        }
        line("machine", "{/machine/mean_load} of its CPU in use; saturated for {/machine/saturated_s} s");
        line("start", "all bound {/cold_start_s/total} s after the import began");
        line("", "a new edge serves in {/new_edge_s/max} s");
        line("", "a new hostname is served {/new_hostname_s/from_command_start/p99} s after the command starts (p99)");
    }

    private void figures() {
        if (report.at("/requests/drill_send_lag_max_s").asDouble() > 1) {
            line(
                    "WARNING",
                    "the drill itself fell {/requests/drill_send_lag_max_s} s behind: this machine is too busy for these figures");
        }
        if (report.at("/requests/dropped_by_drill").asLong() > 0) {
            line(
                    "WARNING",
                    "the drill dropped {/requests/dropped_by_drill} requests itself: the load was less than stated");
        }
        line(
                "requests",
                "{/requests/sent} sent; {/requests/failed_reads} reads and {/requests/failed_writes} writes failed");
        line(
                "",
                "victims lost {/failed/victims/reads} reads, {/failed/victims/writes} writes and {/failed/victims/long} long requests");
        line(
                "",
                "bystanders lost {/failed/bystanders/reads} reads, {/failed/bystanders/writes} writes and {/failed/bystanders/long} long requests");
        line(
                "",
                "the edges' peak was {/edge_peak/rps} a second, on {/edge_peak/edge_cores} cores; {/edge_peak/sustained_rps} at a fixed rate");
        line("", "reads took {/requests/read_latency_s/p50} s at p50 and {/requests/read_latency_s/p99} s at p99");
        line("", "reads that met a handover took {/requests/read_latency_in_handover_s/p99} s at p99");
        line("moves", "{/moves} hostnames, {/moves_by_cause/other} of them neither from a victim nor to a newcomer");
        line("", "{/claims/lost_races} claims lost a race; {/seals/of_healthy_boxes} healthy boxes were sealed");
        line("bucket", "{/bucket_rps/steady} requests a second steady, {/bucket_rps/peak} at the peak");
        if (report.path("boxes_per_process").asInt() == 1) {
            line(
                    "box",
                    "{/usage/box/pss_mb/end/median} MB and {/usage/box/cpu_cores/median} of a core, with its guard");
        }
        for (int i = 0; i < report.path("outages").size(); i++) {
            outage("/outages/" + i + "/");
        }
        report.path("dark_by_action").fieldNames().forEachRemaining(this::dark);
        growth();
    }

    private void growth() {
        JsonNode growth = report.path("growth");
        int steady = 0;
        for (int i = 0; i < growth.size(); i++) {
            if (growth.get(i).path("grew").asLong() == 0) {
                steady++;
            } else {
                line(
                        "GREW",
                        growth.get(i).path("of").asText()
                                + " in {@grew} of {@processes}, by up to {@largest_rise}; the median from {@early_median} to {@late_median}"
                                        .replace("@", "/growth/" + i + "/"));
            }
        }
        if (!growth.isEmpty()) {
            line("growth", "none in " + steady + " of " + growth.size() + " measures");
        }
    }

    private void outage(String path) {
        line(
                "outage",
                "{@away_s} s: {@failed_reads} of {@reads} reads failed; {@waited_reads} waited over 0.25 s, up to {@longest_read_wait_s} s"
                        .replace("@", path));
        line(
                "",
                ("{@boxes_seen_serving} boxes served within {@every_box_served_s} s of its end, "
                                + "and all was served within {@all_served_again_s} s; {@moves} hostnames moved")
                        .replace("@", path));
    }

    private void dark(String action) {
        String path = "/dark_by_action/" + action + "/";
        line(
                "dark",
                action
                        + " of {@boxes} boxes: p50 {@p50} s, p99 {@p99} s, max {@max} s; {@never_back} of {@samples} never back"
                                .replace("@", path));
        line(
                "",
                "the true p99 is at least {@at_least/p99} s; 1 hostname in {@probed_one_in} was probed"
                        .replace("@", path));
        if (report.at(path + "app_start/max").asDouble() > 0) {
            line("", "beyond the app's own start: p50 {@p50} s, p99 {@p99} s".replace("@", path + "beyond_app_start/"));
        }
        if (report.at(path + "unmeasured").asLong() > 0) {
            line(
                    "WARNING",
                    action + ": {@unmeasured} samples are missing, since the drill did not ask".replace("@", path));
        }
    }

    private void promises() {
        JsonNode violations = report.path("violations");
        violations
                .valueStream()
                .limit(MOST_VIOLATIONS_SHOWN)
                .forEach(violation -> out.printf(
                        "BROKEN    %s: %s%n",
                        violation.path("checker").asText(),
                        violation.path("what").asText()));
        List<String> broken = report.path("checks")
                .propertyStream()
                .filter(check -> check.getValue().path("broken").asLong() > 0)
                .map(check -> check.getKey() + " (" + check.getValue().path("broken") + ")")
                .toList();
        out.println(broken.isEmpty() ? "PASS      no promise was broken" : "FAIL      " + String.join(", ", broken));
    }

    private void headline() {
        line(
                "deadlines",
                "deaths known within {/detection_max_s} s of the last beat, orphans rebound within {/rebind_max_s} s");
        line("headline", "all rebound {/all_rebound_s} s after the fault");
        line("headline", "dark p50 {/dark_s/p50} s, dark p99 {/dark_s/p99} s, dark max {/dark_s/max} s");
        if (!report.has("containers")) {
            return;
        }
        Stream.of(
                        "{@memory_share_at_start} of the memory in use at first; {@memory_kills} kills for memory",
                        "{/failed/bystanders/reads} reads and {/failed/bystanders/writes} writes of bystanders failed; {/seals/of_healthy_boxes} healthy boxes were sealed",
                        "busiest box over the mean at first: {@busiest_over_mean/at_start/memory} by memory, {@busiest_over_mean/at_start/cpu} by CPU",
                        "and at the end: {@busiest_over_mean/at_end/memory} by memory, {@busiest_over_mean/at_end/cpu} by CPU",
                        "{@given_way/apps} apps still failed at the end, with {@given_way/traffic_share} of the traffic (floor {@given_way/traffic_share_floor})",
                        "all awake again after {@one_blow/all_awake_s} s (floor {@one_blow/all_awake_floor_s} s); {@one_blow/dark_requests} requests met a dark app (floor {@one_blow/dark_requests_floor})",
                        "{@databases/found_whole} of {@databases/all} databases were read through and found whole")
                .forEach(template -> line("container", template.replace("@", "/containers/")));
    }

    /** Fills each {@code {/path}} from the report. A line is left out if the run has no figure for one of them. */
    private void line(String label, String template) {
        var text = new StringBuilder();
        String[] parts = template.split("[{}]", -1);
        for (int i = 0; i < parts.length; i += 2) {
            text.append(parts[i]);
            if (i + 1 < parts.length) {
                JsonNode figure = report.at(parts[i + 1]);
                if (!figure.isNumber()) {
                    return;
                }
                text.append(figure.isIntegralNumber() ? figure.asText() : decimal(figure.asDouble()));
            }
        }
        out.printf("%-9s %s%n", label, text);
    }

    private static String decimal(double value) {
        return String.format(Locale.ROOT, Math.abs(value) < 0.1 ? "%.4f" : "%.2f", value);
    }
}
