package lamplighter.edge.admin;

import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;
import lamplighter.node.admin.Exchange;
import lamplighter.operator.OperatorException;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.Permits;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.catalog.AppName;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Mapping;
import org.jspecify.annotations.Nullable;

/**
 * {@code PUT} and {@code DELETE /v1/hostnames/NAME}, and {@code DELETE /v1/apps/NAME}. All are idempotent, and answer once
 * the bucket has the change. With {@code ?wait=D} they answer once this edge acts on it too, or else 202 after that long.
 */
final class Writes {

    private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

    record Body(@Nullable String app, @Nullable String appId, boolean replace, boolean createApp) {}

    private record Request(
            Assignment assignment,
            Permits permits,
            @Nullable Duration maxWait) {}

    private record Deletion(String name, @Nullable Duration maxWait) {}

    private final Fleet fleet;
    private final Changes changes;
    private final Calls calls;

    Writes(Fleet fleet, Changes changes, Calls calls) {
        this.calls = calls;
        this.fleet = fleet;
        this.changes = changes;
    }

    void put(Exchange exchange) {
        Arguments.parse(exchange, Writes::request).ifPresent(request -> {
            Assignment assignment = request.assignment();
            calls.run(exchange, () -> changes.add(assignment, request.permits(), exchange), (added, failure) -> {
                if (failure != null) {
                    Calls.report(exchange, failure);
                    return;
                }
                int status = added.added() > 0 ? 201 : 200;
                if (request.maxWait() == null) {
                    exchange.json(status, Map.of("hostname", assignment.hostname()));
                    return;
                }
                BooleanSupplier followed = changes.followed();
                Polling.until(
                        exchange, request.maxWait(), () -> followed.getAsBoolean() && isServed(assignment), served -> {
                            Map<String, Object> route =
                                    Lookup.of(fleet, assignment.hostname()).fields();
                            ConditionHeaders.withTag(exchange, route).json(served ? status : 202, route);
                        });
            });
        });
    }

    void delete(Exchange exchange) {
        Arguments.parse(exchange, given -> new Deletion(given.hostname(), maxWait(given.forChange(true))))
                .ifPresent(request -> calls.run(
                        exchange,
                        () -> changes.remove(request.name(), exchange),
                        (_, failure) -> answerOnceGone(
                                exchange,
                                failure,
                                request.maxWait(),
                                () -> ownRow(request.name()) == null,
                                Map.of("hostname", request.name()))));
    }

    void deleteApp(Exchange exchange) {
        Arguments.parse(exchange, given -> new Deletion(given.app(), maxWait(given.forChange(true))))
                .ifPresent(request -> calls.run(
                        exchange,
                        () -> changes.deleteApp(request.name(), exchange),
                        (_, failure) -> answerOnceGone(
                                exchange, failure, request.maxWait(), () -> true, Map.of("app", request.name()))));
    }

    /** @param isGone asked once this edge has followed the change */
    private void answerOnceGone(
            Exchange exchange,
            @Nullable Throwable failure,
            @Nullable Duration maxWait,
            BooleanSupplier isGone,
            Map<String, String> reply) {
        if (failure != null && !OperatorException.is(OperatorException.Kind.NOT_FOUND, failure)) {
            Calls.report(exchange, failure);
            return;
        }
        BooleanSupplier followed = changes.followed();
        Polling.until(
                exchange,
                maxWait == null ? Duration.ZERO : maxWait,
                () -> maxWait == null || (followed.getAsBoolean() && isGone.getAsBoolean()),
                gone -> exchange.json(gone ? 200 : 202, reply));
    }

    private boolean isServed(Assignment assignment) {
        HostRow row = ownRow(assignment.hostname());
        return row != null
                && (assignment.app() == null || assignment.app().equals(row.app()))
                && Lookup.of(fleet, assignment.hostname()).isServed();
    }

    /** Not a wildcard's, which may cover the name before it is added and after it is removed. */
    private @Nullable HostRow ownRow(String hostname) {
        Mapping mapping = fleet.mapping(hostname);
        return mapping != null && mapping.hostname().equals(hostname) ? mapping.host() : null;
    }

    private static Request request(Arguments given) {
        String hostname = given.hostname();
        Body body = given.body(
                Body.class, "{\"app\": NAME, \"app_id\": ID, \"replace\": BOOLEAN, \"create_app\": BOOLEAN}");
        if (body.appId() != null && body.app() == null) {
            throw new IllegalArgumentException("app_id goes only with app");
        }
        return new Request(
                new Assignment(
                        hostname,
                        body.app() == null ? null : AppName.check(body.app()),
                        body.appId() == null ? null : new AppId(body.appId())),
                Permits.forOneApp(body.replace(), body.appId() != null, body.createApp()),
                maxWait(given.forChange(true)));
    }

    private static @Nullable Duration maxWait(Arguments given) {
        return given.duration("wait", LONGEST_WAIT);
    }
}
