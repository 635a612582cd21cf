package lamplighter.box;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.lang.ref.WeakReference;
import lamplighter.apps.HostedApps;
import lamplighter.node.Meters;
import lamplighter.node.Node;
import lamplighter.node.admin.AdminServer;
import lamplighter.node.admin.Exchange;
import lamplighter.node.admin.Members;
import lamplighter.protocol.agent.Box;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.roster.Roster;

/** What a box tells its admin port about itself. */
final class AdminRoutes {
    private static final String JSON = "application/json";

    private final Node node;
    private final Box box;
    private final HostedApps apps;
    private final HostnameListing hostnames;

    /** Weak, because 3,000 members make 300 KB, which an agent that nobody asks should not keep. */
    private WeakReference<Rendered> members = new WeakReference<>(null);

    private record Rendered(Roster roster, byte[] json) {}

    AdminRoutes(Node node, Context side, Box box, HostedApps apps) {
        this.node = node;
        this.box = box;
        this.apps = apps;
        hostnames = new HostnameListing(side, box.gate());
    }

    AdminServer addTo(AdminServer server) {
        var meters = new Meters(node.metrics(), "lamplighter_");
        meters.gauge(
                "lease_remaining_seconds",
                "How long the box may serve without another beat.",
                () -> box.gate().leaseLeft().toMillis() / 1e3);
        meters.gauge(
                "slots_held",
                "Slots that the box would serve now.",
                () -> box.gate().tenures().size());
        meters.gauge("apps_awake", "Apps that are starting, running or stopping.", apps::appsAwake);
        GaugeWithCallback.builder()
                .name("lamplighter_app_failing")
                .help("1 for each app whose requests fail here. The series with no app is always 0.")
                .labelNames("app")
                .callback(report -> {
                    report.call(0, "");
                    AppLoad.withInherited(
                                    apps.load(),
                                    box.gate().tenures().stream().flatMap(tenure -> tenure.inheritedFailures()))
                            .stream()
                            .filter(app -> app.trouble() != null)
                            .forEach(app -> report.call(1, app.app()));
                })
                .register(node.metrics());
        meters.gauge("roster_epoch", "The newest roster that this node has read.", () ->
                (double) box.roster().epoch());
        return server.metrics(node.metrics()).get("/v1/members", this::members).get("/v1/hostnames", hostnames::answer);
    }

    private void members(Exchange exchange) {
        Roster roster = box.roster();
        if (Members.refuseIfUnread(roster, exchange)) {
            return;
        }
        Rendered rendered = members.get();
        if (rendered == null || rendered.roster().epoch() != roster.epoch()) {
            rendered = new Rendered(roster, Json.encode(Members.of(roster)));
            members = new WeakReference<>(rendered);
        }
        exchange.reply(200, JSON, rendered.json());
    }
}
