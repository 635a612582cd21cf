package lamplighter.edge.admin;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import lamplighter.edge.admin.Calls.Operation;
import lamplighter.node.admin.AdminServer;
import lamplighter.node.admin.Scope;
import lamplighter.node.operations.AppJson;
import lamplighter.node.operations.ClusterJson;
import lamplighter.node.operations.FleetJson;
import lamplighter.node.operations.SettingsEdit;
import lamplighter.operator.BoxIncarnation;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.fleet.Confirmation;
import lamplighter.operator.fleet.DrainTarget;
import lamplighter.operator.fleet.Draining;
import lamplighter.operator.status.BoxList;
import lamplighter.operator.status.Status;
import lamplighter.operator.status.Traffic;
import lamplighter.protocol.routing.Router.Holder;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.roster.Member;
import org.jspecify.annotations.Nullable;

/** The commands for boxes and for the whole fleet, as HTTP calls. */
final class FleetCalls {
    private static final Duration USUAL_TIMEOUT = Duration.ofMinutes(5);

    private static final String TARGET = "{\"boxes\": [NAME]} or {\"pool\": NAME}";

    record Target(
            @Nullable List<@Nullable String> boxes,
            @Nullable String pool) {}

    private final Survey<Status> status =
            new Survey<>(operator -> Status.read(operator.context(), operator.progress()));
    private final Fleet fleet;
    private final Survey<Traffic> traffic =
            new Survey<>(operator -> Traffic.read(operator.context(), operator.progress()));

    FleetCalls(Fleet fleet) {
        this.fleet = fleet;
    }

    void addTo(AdminServer server, Calls calls) {
        server.get("/v1/fleet", calls.read(_ -> operator -> status.ask(operator).thenApply(FleetJson::status)))
                .get(
                        "/v1/boxes",
                        calls.read(_ -> operator -> traffic.ask(operator)
                                .thenApply(read -> FleetJson.boxes(
                                        read.boxes(), BoxList.hostnamesByBox(fleet.counts(), this::serverOf)))))
                .get("/v1/top", calls.read(this::top))
                .get(
                        "/v1/cluster",
                        calls.read(_ -> operator ->
                                ClusterSettings.show(operator.context()).thenApply(ClusterJson::of)))
                .route("PATCH", "/v1/cluster", Scope.FLEET, calls.conditionalChange(FleetCalls::set))
                .route("POST", "/v1/drain", Scope.FLEET, calls.conditionalChange(FleetCalls::drain))
                .route("POST", "/v1/undrain", Scope.FLEET, calls.conditionalChange(FleetCalls::undrain))
                .route("POST", "/v1/boxes/*/evict", Scope.FLEET, calls.conditionalChange(FleetCalls::evict))
                .route(
                        "POST",
                        "/v1/boxes/*/confirm-down",
                        Scope.FLEET,
                        calls.conditionalChange(FleetCalls::confirmDown));
    }

    private Operation top(Arguments given) {
        String box = given.box("box");
        int limit = given.limit(20, 10_000);
        return operator -> traffic.ask(operator).thenApply(read -> AppJson.busiest(read, box, limit));
    }

    private static Operation set(Arguments given) {
        var edit = new SettingsEdit(given.somePairs());
        return edit::apply;
    }

    private static Operation drain(Arguments given) {
        DrainTarget target = target(given);
        boolean force = given.isOn("force");
        Duration timeout = given.timeout(USUAL_TIMEOUT);
        return operator -> Draining.drain(operator.context(), target, force, timeout, operator.progress())
                .thenApply(moved -> FleetJson.drained(target, moved));
    }

    private static Operation undrain(Arguments given) {
        DrainTarget target = target(given);
        return operator ->
                Draining.undrain(operator.context(), target).thenApply(was -> FleetJson.undrained(target, was));
    }

    private static Operation evict(Arguments given) {
        String box = given.box();
        Duration timeout = given.timeout(USUAL_TIMEOUT);
        return operator -> Draining.evict(operator.context(), box, timeout, operator.progress())
                .thenApply(moved -> FleetJson.drained(DrainTarget.boxes(List.of(box)), moved));
    }

    private static Operation confirmDown(Arguments given) {
        List<BoxIncarnation> down = List.of(given.incarnation());
        return operator -> Confirmation.confirmDown(operator.context(), down).thenApply(FleetJson::confirmedDown);
    }

    private static DrainTarget target(Arguments given) {
        Target body = given.body(Target.class, TARGET);
        return new DrainTarget(
                body.boxes() == null
                        ? List.of()
                        : body.boxes().stream()
                                .map(name -> Profile.checkName("box", Objects.toString(name, "")))
                                .distinct()
                                .toList(),
                body.pool() == null ? null : Profile.checkName("pool", body.pool()));
    }

    private @Nullable Member serverOf(int slot) {
        Holder holder = fleet.holder(slot);
        return holder == null ? null : holder.member();
    }
}
