package lamplighter.node.operations;

import static com.fasterxml.jackson.databind.node.JsonNodeFactory.instance;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import lamplighter.operator.BoxIncarnation;
import lamplighter.operator.fleet.DrainTarget;
import lamplighter.operator.status.BoxReport;
import lamplighter.operator.status.Status;
import lamplighter.protocol.state.app.Resources;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.warden.placement.Headroom;

/** What is said of the fleet and its boxes. */
public final class FleetJson {
    private FleetJson() {}

    public static ObjectNode status(Status status) {
        Roster roster = status.roster();
        ObjectNode json = instance.objectNode()
                .put("ok", status.allServed())
                .put("settled", status.settled())
                .put("halted", roster.halt())
                .put("over_budget", status.overBudget().orElse(null))
                .put("hostnames", status.hostnames())
                .put("dark", status.darkHostnames())
                .put("moving_hostnames", status.movingHostnames())
                .put("slots", roster.slots())
                .put("moving_slots", status.movingSlots())
                .put("unread_slots", status.unreadSlots())
                .put("boxes", roster.members().size())
                .put("epoch", roster.epoch())
                .put("etag", roster.choicesTag())
                .put("lease_ms", roster.timings().lease().toMillis());
        json.set("volumes", VolumeJson.of(status.volumes()));
        BoxReport.tally(status.boxes(), BoxReport::state).forEach(json.putObject("states")::put);
        BoxReport.tally(status.beating(), box -> box.profile().version()).forEach(json.putObject("versions")::put);
        BoxReport.tally(status.beating(), box -> box.profile().pool()).forEach(json.putObject("pools")::put);
        ObjectNode use = json.putObject("pool_use");
        for (Headroom.Pool pool : status.pools()) {
            Double after = pool.shareAfterLoss();
            use(use.putObject(pool.name()), pool.used(), pool.capacity())
                    .put("drained", roster.drained().contains(Roster.poolMark(pool.name())))
                    .put("fleet_fits_without", pool.fleetFitsWithout())
                    .put("share_after_loss", after == null || after.isInfinite() ? null : after);
        }
        status.unconfirmed().stream()
                .map(BoxIncarnation::box)
                .distinct()
                .forEach(json.putArray("unconfirmed_boxes")::add);
        status.unconfirmed().stream()
                .map(BoxIncarnation::toString)
                .forEach(json.putArray("unconfirmed_incarnations")::add);
        status.reach().edgesAtFault().forEach(json.putArray("edges_at_fault")::add);
        status.stuckBoxes().forEach(json.putArray("stuck_boxes")::add);
        status.edgeAdvice().forEach(json.putArray("edge_advice")::add);
        status.lostApps().forEach(json.putArray("lost_apps")::add);
        var refused = json.putArray("refused_apps");
        status.refusedApps().entrySet().stream()
                .limit(Status.MOST_NAMED)
                .forEach(app -> refused.addObject().put("app", app.getKey()).put("why", app.getValue()));
        var failing = json.putArray("failing_apps");
        status.failingApps().stream()
                .limit(Status.MOST_NAMED)
                .forEach(app -> failing.addObject()
                        .put("app", app.load().app())
                        .put("box", app.box().name())
                        .put("why", app.load().trouble()));
        return json.put("failing_count", status.failingCount())
                .put("format", status.roster().format());
    }

    public static ObjectNode boxes(List<BoxReport> reports, Map<String, Long> hostnames) {
        ObjectNode json = instance.objectNode();
        var boxes = json.putArray("boxes");

        for (BoxReport box : reports) {
            ObjectNode entry = boxes.addObject()
                    .put("box", box.name())
                    .put("state", box.state())
                    .put("drained", box.drained())
                    .put("hostnames", hostnames.getOrDefault(box.name(), 0L));
            if (box.beat() != null) {
                describe(entry, box);
            }
        }
        return json;
    }

    private static void describe(ObjectNode entry, BoxReport box) {
        Beat beat = requireNonNull(box.beat());
        Profile profile = beat.profile();
        entry.put("incarnation", beat.incarnation())
                .put("pool", profile.pool())
                .put("address", profile.address())
                .put("weight", profile.weight())
                .put("version", profile.version())
                .put("slots", beat.load().slots())
                .put("beat_age_ms", box.beatAge().toMillis())
                .put("lease_ms", beat.leaseMillis())
                .put("witnessed", beat.witnesses() != null)
                .put("uptime_ms", beat.uptimeMillis())
                .put("apps_awake", box.usage().total().apps());
        profile.labels().forEach(entry.putObject("labels")::put);
        use(entry, box.usage().total().resources(), box.capacity());
    }

    public static ObjectNode drained(DrainTarget target, int slotsMoved) {
        return of(target).put("slots_moved", slotsMoved);
    }

    public static ObjectNode undrained(DrainTarget target, boolean wasDrained) {
        return of(target).put("was_drained", wasDrained);
    }

    public static ObjectNode confirmedDown(List<BoxIncarnation> confirmed) {
        ObjectNode json = instance.objectNode();
        confirmed.stream().map(BoxIncarnation::box).distinct().forEach(json.putArray("confirmed")::add);
        return json;
    }

    private static ObjectNode of(DrainTarget target) {
        ObjectNode json = instance.objectNode();
        if (target.pool() != null) {
            return json.put("pool", target.pool());
        } else if (target.boxes().size() == 1) {
            return json.put("box", target.boxes().getFirst());
        }
        target.boxes().forEach(json.putArray("boxes")::add);
        return json;
    }

    private static ObjectNode use(ObjectNode json, Resources used, Resources capacity) {
        return json.put("memory_used_bytes", used.mebibytes() << 20)
                .put("memory_bytes", capacity.mebibytes() == 0 ? null : Long.valueOf(capacity.mebibytes() << 20))
                .put("cpu_used", used.milliCores() / 1000.0)
                .put("cpu", capacity.milliCores() == 0 ? null : Double.valueOf(capacity.milliCores() / 1000.0));
    }
}
