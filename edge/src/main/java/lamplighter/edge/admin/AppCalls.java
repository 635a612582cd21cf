package lamplighter.edge.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import lamplighter.edge.admin.Calls.Operation;
import lamplighter.node.admin.AdminServer;
import lamplighter.node.admin.Scope;
import lamplighter.node.operations.AppJson;
import lamplighter.node.operations.VolumeJson;
import lamplighter.operator.OperatorException;
import lamplighter.operator.apps.AppConditions;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.apps.AppMove;
import lamplighter.operator.apps.AppRestart;
import lamplighter.operator.status.AppReport;
import lamplighter.operator.status.RowList;
import lamplighter.operator.volumes.VolumeReport;
import lamplighter.protocol.state.catalog.AppName;
import org.jspecify.annotations.Nullable;

/** The {@code apps} commands, as HTTP calls. */
final class AppCalls {
    private static final Duration USUAL_TIMEOUT = Duration.ofMinutes(2);

    record Creation(@Nullable String app, @Nullable JsonNode definition) {}

    private AppCalls() {}

    static void addTo(AdminServer server, Calls calls) {
        server.get("/v1/apps", calls.read(AppCalls::list))
                .get("/v1/apps/*", calls.read(AppCalls::show))
                .route("POST", "/v1/apps", Scope.APPS, calls.creation(AppCalls::create))
                .route("PATCH", "/v1/apps/*", Scope.APPS, calls.conditionalChange(AppCalls::set))
                .route("POST", "/v1/apps/*/deploy", Scope.APPS, calls.conditionalChange(AppCalls::deploy))
                .route("POST", "/v1/apps/*/rollback", Scope.APPS, calls.conditionalChange(AppCalls::rollback))
                .route("POST", "/v1/apps/*/restart", Scope.APPS, calls.conditionalChange(AppCalls::restart))
                .route("POST", "/v1/apps/*/suspend", Scope.APPS, calls.conditionalChange(AppCalls::suspend))
                .route("POST", "/v1/apps/*/resume", Scope.APPS, calls.conditionalChange(AppCalls::resume))
                .route("POST", "/v1/apps/*/move", Scope.APPS, calls.conditionalChange(AppCalls::move))
                .route("POST", "/v1/apps/*/confirm-lost", Scope.APPS, calls.conditionalChange(AppCalls::confirmLost));
    }

    private static Operation list(Arguments given) {
        var paging = new Paging(given);
        return operator -> RowList.apps(operator.context(), paging.from(), paging.limit())
                .thenApply(page -> Paging.json("apps", page.rows().stream().map(AppJson::listed), page.next()));
    }

    /** The catalog remembers a deleted app for a while, which a client would take for one that exists. */
    private static Operation show(Arguments given) {
        String app = given.app();
        return operator -> AppReport.ofApp(operator.context(), app).thenCompose(report -> {
            if (report.app().isGone()) {
                throw new OperatorException(OperatorException.Kind.NOT_FOUND, "app " + app + " was deleted");
            }
            return VolumeReport.of(operator.context(), report)
                    .thenApply(volume -> VolumeJson.addTo(AppJson.app(report), volume));
        });
    }

    private static Operation create(Arguments given) {
        Creation body = given.body(Creation.class, "{\"app\": NAME, \"definition\": {KEY: VALUE}}");
        if (body.app() == null) {
            throw new IllegalArgumentException("the body needs the app's name, as {\"app\": NAME}");
        }
        String app = AppName.check(body.app());
        Map<String, String> keys =
                body.definition() == null || body.definition().isNull()
                        ? Map.of()
                        : AppJson.checked(Arguments.pairs(body.definition()));
        return operator -> operator.definitions().create(app, keys).thenApply(AppJson::defined);
    }

    private static Operation set(Arguments given) {
        String app = given.app();
        Map<String, String> keys = AppJson.checked(given.somePairs());
        return operator -> operator.definitions().set(app, keys).thenApply(AppJson::defined);
    }

    private static Operation deploy(Arguments given) {
        String app = given.app();
        Map<String, String> keys = AppJson.checked(given.pairs());
        Duration timeout = given.timeout(AppDefinitions.USUAL_DEPLOY_LIMIT);
        return operator -> operator.definitions().deploy(app, keys, timeout).thenApply(AppJson::defined);
    }

    private static Operation rollback(Arguments given) {
        String app = given.app();
        Duration timeout = given.timeout(AppDefinitions.USUAL_DEPLOY_LIMIT);
        Long to = given.version("to");
        return operator -> operator.definitions().rollback(app, to, timeout).thenApply(AppJson::defined);
    }

    private static Operation restart(Arguments given) {
        String app = given.app();
        Duration timeout = given.timeout(USUAL_TIMEOUT);
        return operator -> AppRestart.run(operator.context(), app, timeout)
                .thenApply(box -> AppJson.restarted(app, box.orElse(null)));
    }

    private static Operation suspend(Arguments given) {
        String app = given.app();
        return operator -> operator.definitions().suspend(app).thenApply(AppJson::defined);
    }

    private static Operation resume(Arguments given) {
        String app = given.app();
        return operator -> operator.definitions().resume(app).thenApply(AppJson::defined);
    }

    private static Operation move(Arguments given) {
        String app = given.app();
        String to = given.box("to");
        Duration timeout = given.timeout(USUAL_TIMEOUT);
        return operator -> AppMove.run(operator.context(), app, to, timeout, operator.progress())
                .thenApply(move -> AppJson.moved(app, move));
    }

    private static Operation confirmLost(Arguments given) {
        List<String> apps = List.of(given.app());
        return operator -> AppConditions.confirmLost(operator.context(), apps).thenApply(AppJson::confirmedLost);
    }
}
