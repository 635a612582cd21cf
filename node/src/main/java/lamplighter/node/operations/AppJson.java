package lamplighter.node.operations;

import static com.fasterxml.jackson.databind.node.JsonNodeFactory.instance;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import lamplighter.node.secrets.SealingKey;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.apps.AppMove;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.status.AppReport;
import lamplighter.operator.status.Traffic;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.DefinitionKeys;
import lamplighter.protocol.state.app.JobResult;
import lamplighter.protocol.state.app.Symptoms;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.roster.Member;
import org.jspecify.annotations.Nullable;

/** What is said of apps and their hostnames. */
public final class AppJson {
    /** Stands for a secret's value. */
    private static final Pattern SEALED = Pattern.compile("\\(sealed to age1\\.\\.\\.\\w*\\)");

    private AppJson() {}

    public static ObjectNode app(AppReport report) {
        AppRow app = report.app();
        ObjectNode json = listed(app)
                .put(
                        "status",
                        app.isGone()
                                ? "deleted"
                                : app.isDeleting() ? "deleting" : report.hosts().isEmpty() ? "dormant" : "live");
        report.hosts().stream().map(HostRow::name).forEach(json.putArray("hostnames")::add);
        byte[] state = report.state().bytes();
        json.put("state_bytes", state == null ? null : state.length);
        JobResult job = report.state().job();
        if (job != null && job.isOfATry()) {
            json.putObject("last_job")
                    .put("due", job.due().toString())
                    .put("status", job.status().name().toLowerCase(Locale.ROOT))
                    .put("tries", job.tries())
                    .put("tries_left", job.triesLeft())
                    .put("version", job.version())
                    .put("box", job.box())
                    .put("took_ms", job.tookMillis())
                    .put("cause", job.cause());
        }
        Symptoms symptoms = report.versions().symptoms();
        if (symptoms != null) {
            json.putObject("symptoms")
                    .put("version", symptoms.version())
                    .put("killed_stops", symptoms.killedStops())
                    .put("last_killed", Objects.toString(symptoms.lastKilled(), null))
                    .put("stray_bytes", symptoms.strayBytes())
                    .put("unframed_replies", symptoms.unframedReplies())
                    .put("cut_uploads", symptoms.cutUploads());
        }
        return ownership(versions(json, app.ref(), report.versions()), report);
    }

    public static ObjectNode hostname(String hostname, AppReport report) {
        HostRow row = report.hosts().getFirst();
        ObjectNode json = instance.objectNode()
                .put("hostname", hostname)
                .put("app", row.app())
                .put("app_id", report.app().id().text())
                .put("suspended", report.versions().isSuspended());
        return ownership(
                row.name().equals(hostname)
                        ? json.put("etag", row.tag(report.app()))
                        : json.put("wildcard", row.name()),
                report);
    }

    public static ObjectNode listed(AppRow app) {
        return instance.objectNode().put("app", app.name()).put("id", app.id().text());
    }

    public static ObjectNode defined(AppDefinitions.Defined defined) {
        return versions(
                instance.objectNode()
                        .put("app", defined.app().name())
                        .put("id", defined.app().id().text()),
                defined.app(),
                defined.versions());
    }

    /** The keys as they may be shown. */
    public static SortedMap<String, String> shown(Definition definition) {
        var keys = new TreeMap<>(definition.keys());
        keys.replaceAll((key, value) ->
                key.startsWith(DefinitionKeys.SECRET) ? "(sealed to " + SealingKey.keyOf(value) + ")" : value);
        return keys;
    }

    /** @throws IllegalArgumentException for a wrong key or value, and for a secret that was copied from {@link #shown} */
    public static Map<String, String> checked(Map<String, String> changes) {
        DefinitionKeys.check(changes);
        changes.forEach((key, value) -> {
            if (key.startsWith(DefinitionKeys.SECRET) && SEALED.matcher(value).matches()) {
                throw new IllegalArgumentException(
                        "'" + key + "': that only stands for its value; leave the key out to keep the secret");
            }
        });
        return changes;
    }

    public static ObjectNode added(HostChanges.Added result, boolean dryRun) {
        return instance.objectNode()
                .put("added", result.added())
                .put("moved", result.moved())
                .put("unchanged", result.unchanged())
                .put("dry_run", dryRun);
    }

    public static ObjectNode restarted(String app, @Nullable String box) {
        return instance.objectNode().put("app", app).put("box", box);
    }

    public static ObjectNode moved(String app, AppMove.Result move) {
        return instance.objectNode()
                .put("app", app)
                .put("slot", move.slot())
                .put("from", move.from())
                .put("to", move.to());
    }

    public static ObjectNode confirmedLost(List<String> apps) {
        ObjectNode json = instance.objectNode();
        apps.forEach(json.putArray("confirmed_apps")::add);
        return json;
    }

    /** @param box null for any */
    public static ObjectNode busiest(Traffic traffic, @Nullable String box, int most) {
        ObjectNode json = instance.objectNode();
        var apps = json.putArray("apps");
        traffic.apps().stream()
                .filter(app -> box == null || app.box().name().equals(box))
                .limit(most)
                .forEach(app -> apps.addObject()
                        .put("app", app.load().app())
                        .put("requests_per_minute", app.load().perMinute())
                        .put("open_requests", app.load().open())
                        .put("slot", app.load().slot())
                        .put("box", app.box().name())
                        .put("box_requests_per_minute", Traffic.perMinute(app.box())));
        return json;
    }

    private static ObjectNode versions(ObjectNode json, AppRef app, Versions versions) {
        json.put("etag", AppDefinitions.tagOf(app, versions))
                .put("version", versions.current().version());
        shown(versions.current()).forEach(json.putObject("definition")::put);
        json.put("image_digest", versions.current().digest())
                .put("suspended", versions.isSuspended())
                .put("served", versions.status() == Versions.Status.SERVED)
                .put(
                        "rollback_version",
                        versions.earlier() == null ? null : versions.earlier().version())
                .put(
                        "deploying_version",
                        versions.deploying() == null
                                ? null
                                : versions.deploying().definition().version());
        versions.kept().stream().map(Definition::version).forEach(json.putArray("kept_versions")::add);
        if (versions.failure() != null) {
            json.putObject("fallback").put("version", versions.next().version()).put("cause", versions.failure());
        }
        versions.failedDeploy()
                .ifPresent(failed -> json.putObject("failed_deploy")
                        .put("version", failed.version())
                        .put("cause", failed.cause()));
        return json;
    }

    private static ObjectNode ownership(ObjectNode json, AppReport report) {
        Member server = report.slotStatus().server();
        Binding binding = report.binding();
        json.put("box", server == null ? null : server.box())
                .put("incarnation", server == null ? null : server.incarnation())
                .put("address", server == null ? null : server.profile().address())
                .put("generation", binding == null ? null : report.generation())
                .put("slot", report.app().slot())
                .put("dark", report.whyDark() != null);
        if (report.whyDark() != null) {
            json.put("why_dark", report.whyDark()).put("dark_since", Objects.toString(report.darkSince(), null));
        }
        if (binding != null && binding.generation() > 0) {
            json.putObject("last_move")
                    .put("cause", binding.cause())
                    .put("at", binding.since().toString());
        }
        return json;
    }
}
