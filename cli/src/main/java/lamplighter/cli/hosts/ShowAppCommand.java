package lamplighter.cli.hosts;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import lamplighter.cli.common.Table;
import lamplighter.cli.common.Words;
import lamplighter.node.operations.AppJson;
import lamplighter.node.operations.VolumeJson;
import lamplighter.operator.status.AppReport;
import lamplighter.operator.volumes.VolumeReport;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Symptoms;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.catalog.HostRow;
import picocli.CommandLine.Command;

@Command(
        name = "show",
        description = "Shows an app's definition, hostnames and box, or why it does not run.",
        footer = "%nExample:%n  lamplighter apps show shop")
final class ShowAppCommand extends AppCommand {

    @Override
    protected int run() {
        AppReport report = await(context -> AppReport.ofApp(context, app));
        List<String> hostnames = report.hosts().stream().map(HostRow::name).toList();
        VolumeReport.OfApp volume = await(context -> VolumeReport.of(context, report));
        ObjectNode json = VolumeJson.addTo(AppJson.app(report), volume);
        byte[] state = report.state().bytes();

        var table = new Table()
                .row("App", app + " (" + json.path("status").asText() + ")")
                .row("Id", report.app().id())
                .row("Hostnames", hostnames.isEmpty() ? "none" : String.join(", ", hostnames))
                .row(
                        "State",
                        state != null
                                ? Words.count(state.length, "byte")
                                : report.state().lost() ? "lost" : "none");
        volume.volume().ifPresent(found -> table.row("Volume", Words.folders(found) + ": " + Words.volume(found)));
        Optional.ofNullable(volume.error()).ifPresent(error -> table.row("Volume", "unread: " + error));
        addDefinition(table, report.versions());
        JsonNode job = json.get("last_job");
        if (job != null) {
            table.row("Last job", describe(job));
        }
        Optional.ofNullable(report.versions().symptoms()).ifPresent(symptoms -> addSymptoms(table, symptoms));
        report(json, new Ownership(report).addTo(table));
        return 0;
    }

    private static String describe(JsonNode job) {
        int left = job.path("tries_left").asInt();
        long took = job.path("took_ms").asLong();
        return "%s, for %s, on %s%s (%s%s)%s"
                .formatted(
                        job.path("status").asText().replace('_', ' '),
                        job.path("due").asText(),
                        job.path("box").asText(),
                        took == 0 ? "" : " after " + Spans.text(Duration.ofSeconds(Math.ceilDiv(took, 1000))),
                        "try " + job.path("tries").asInt(),
                        left == 0 ? "" : ", with " + left + " left",
                        job.hasNonNull("cause") ? ": " + job.path("cause").asText() : "");
    }

    private static void addSymptoms(Table table, Symptoms seen) {
        String version = "version " + seen.version();
        if (seen.killedStops() > 0) {
            table.row(
                    "Killed stops",
                    "%d%s of %s, the last at %s; have it exit when asked, or raise its stop-timeout"
                            .formatted(
                                    seen.killedStops(),
                                    seen.killedStops() == Symptoms.MOST_COUNTED ? " or more" : "",
                                    version,
                                    seen.lastKilled()));
        }
        if (seen.strayBytes()) {
            table.row("Stray bytes", version + " wrote past the end of a reply, so its connections are not reused");
        }
        if (seen.unframedReplies()) {
            table.row(
                    "Unframed replies", version + " sends neither a length nor chunks, so a cut reply can look whole");
        }
        if (seen.cutUploads()) {
            table.row(
                    "Cut uploads",
                    version
                            + " had a connection closed before it had ended its reply, since the visitor had left. That is harmless unless it was still storing that visitor's upload");
        }
    }

    private static void addDefinition(Table table, Versions versions) {
        Definition current = versions.current();
        table.row(
                "Version",
                current.version() + (versions.status() == Versions.Status.UNTRIED ? ", which has not served yet" : ""));
        AppJson.shown(current).forEach((key, value) -> table.row("  " + key, value));
        if (current.digest() != null) {
            table.row("Image digest", current.digest());
        }
        if (versions.failure() != null) {
            table.row(
                    "Runs instead",
                    "version %d, since this one failed to start: %s"
                            .formatted(versions.next().version(), versions.failure()));
        }
        if (versions.earlier() != null) {
            table.row("Rolls back to", "version " + versions.earlier().version());
            table.row(
                    "Kept versions",
                    versions.kept().stream()
                            .map(kept -> Long.toString(kept.version()))
                            .collect(joining(", ")));
        }
        if (versions.deploying() != null) {
            table.row(
                    "Deploying", "version " + versions.deploying().definition().version());
        }
        versions.failedDeploy()
                .ifPresent(failed -> table.row(
                        "Failed deploy",
                        "version " + failed.version() + (failed.cause() == null ? "" : ": " + failed.cause())));
    }
}
