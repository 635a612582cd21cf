package lamplighter.edge.admin;

import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;
import lamplighter.node.admin.Exchange;
import lamplighter.operator.OperatorException;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.calls.Futures;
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

    record Body(@Nullable String app, boolean replace) {}

    private record Request(
            String hostname, Body body, @Nullable Duration maxWait) {}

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
        Arguments.parse(exchange, given -> new Request(given.hostname(), body(given), maxWait(given)))
                .ifPresent(request -> {
                    var assignment =
                            new Assignment(request.hostname(), request.body().app());
                    calls.run(
                            exchange,
                            () -> changes.add(assignment, request.body().replace(), exchange),
                            (added, failure) -> {
                                if (failure != null) {
                                    Calls.report(exchange, failure);
                                    return;
                                }
                                int status = added.added() > 0 ? 201 : 200;
                                if (request.maxWait() == null) {
                                    exchange.json(status, Map.of("hostname", request.hostname()));
                                    return;
                                }
                                BooleanSupplier followed = changes.followed();
                                Polling.until(
                                        exchange,
                                        request.maxWait(),
                                        () -> followed.getAsBoolean() && isServed(assignment),
                                        served -> exchange.json(
                                                served ? status : 202,
                                                Lookup.of(fleet, request.hostname())
                                                        .fields()));
                            });
                });
    }

    void delete(Exchange exchange) {
        Arguments.parse(exchange, given -> new Deletion(given.hostname(), maxWait(given)))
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
        Arguments.parse(exchange, given -> new Deletion(given.app(), maxWait(given)))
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
        if (failure != null && !isNotFound(failure)) {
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

    private static Body body(Arguments given) {
        Body body = given.body(Body.class, "{\"app\": NAME, \"replace\": BOOLEAN}");
        return body.app() == null ? body : new Body(AppName.check(body.app()), body.replace());
    }

    private static @Nullable Duration maxWait(Arguments given) {
        return given.duration("wait", LONGEST_WAIT);
    }

    private static boolean isNotFound(Throwable failure) {
        return Futures.cause(failure) instanceof OperatorException refusal
                && refusal.kind() == OperatorException.Kind.NOT_FOUND;
    }
}
