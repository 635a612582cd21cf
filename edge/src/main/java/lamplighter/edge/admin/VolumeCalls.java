package lamplighter.edge.admin;

import java.util.concurrent.CompletableFuture;
import lamplighter.node.admin.AdminServer;
import lamplighter.node.admin.Scope;
import lamplighter.node.operations.Operator;
import lamplighter.node.operations.VolumeJson;
import lamplighter.operator.volumes.Orphans;
import lamplighter.operator.volumes.VolumeReport;
import org.jspecify.annotations.Nullable;

/** The {@code volumes} commands, as HTTP calls. */
final class VolumeCalls {
    record Restoring(@Nullable String snapshot) {}

    private VolumeCalls() {}

    static void addTo(AdminServer server, Calls calls) {
        server.get("/v1/volumes/*", calls.read(VolumeCalls::show))
                .route("POST", "/v1/volumes/*/snapshot", Scope.APPS, calls.conditionalChange(VolumeCalls::snapshot))
                .route("POST", "/v1/volumes/*/restore", Scope.APPS, calls.conditionalChange(VolumeCalls::restore))
                .get("/v1/orphaned-volumes", calls.read(_ -> VolumeCalls::orphans))
                .route("DELETE", "/v1/orphaned-volumes/*", Scope.FLEET, calls.change(VolumeCalls::deleteOrphan));
    }

    private static CompletableFuture<?> orphans(Operator operator) {
        return Orphans.list(operator.context()).thenApply(VolumeJson::orphans);
    }

    private static Calls.Operation deleteOrphan(Arguments given) {
        String id = given.volume();
        return operator -> Orphans.delete(operator.context(), id).thenApply(_ -> VolumeJson.deleted(id));
    }

    private static Calls.Operation show(Arguments given) {
        String app = given.app();
        return operator -> VolumeReport.of(operator.context(), app)
                .thenApply(volume -> VolumeJson.of(volume).put("app", app));
    }

    private static Calls.Operation snapshot(Arguments given) {
        String app = given.app();
        return operator -> operator.volumeOf(app).snapshot().thenApply(id -> VolumeJson.snapshot(app, id));
    }

    private static Calls.Operation restore(Arguments given) {
        String app = given.app();
        String snapshot = given.body(Restoring.class, "{\"snapshot\": ID}").snapshot();
        if (snapshot == null) {
            throw new IllegalArgumentException("the body needs the snapshot's id, as {\"snapshot\": ID}");
        }
        return operator -> operator.volumeOf(app).restore(snapshot).thenApply(undo -> VolumeJson.replaced(app, undo));
    }
}
