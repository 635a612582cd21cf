package lamplighter.edge.admin;

import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import lamplighter.edge.admin.Calls.Operation;
import lamplighter.node.admin.AdminServer;
import lamplighter.node.admin.Exchange;
import lamplighter.node.admin.Scope;
import lamplighter.node.operations.AppJson;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.Permits;
import lamplighter.operator.status.AppReport;
import lamplighter.operator.status.RowList;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.catalog.AppName;
import lamplighter.protocol.state.catalog.Hostname;
import org.jspecify.annotations.Nullable;

/** {@code hosts list}, {@code show} and {@code import}, as HTTP calls. {@link Writes} has those for one hostname. */
final class HostnameCalls {
    private static final String IMPORT =
            "{\"hostnames\": [{\"hostname\", \"app\", \"app_id\"}], \"replace\", \"adopt\", \"start_empty\", \"create_app\", \"dry_run\"}";

    record Import(
            @Nullable List<@Nullable Entry> hostnames,
            boolean replace,
            boolean adopt,
            boolean startEmpty,
            boolean createApp,
            boolean dryRun) {}

    record Entry(
            @Nullable String hostname,
            @Nullable String app,
            @Nullable String appId) {}

    private HostnameCalls() {}

    /** @param search answers {@code ?q=TEXT} */
    static void addTo(AdminServer server, Calls calls, Fleet fleet, Consumer<Exchange> search) {
        Consumer<Exchange> list = calls.read(given -> list(given, fleet));
        server.get("/v1/hostnames", exchange -> (exchange.query("q") == null ? list : search).accept(exchange))
                .get("/v1/hostnames/*/report", calls.read(HostnameCalls::show))
                .route("POST", "/v1/hostnames", Scope.APPS, calls.conditionalChange(HostnameCalls::add));
    }

    /** The names are the bucket's, so none that was confirmed is missed. Where each is served is this edge's view. */
    private static Operation list(Arguments given, Fleet fleet) {
        var paging = new Paging(given);
        return operator -> RowList.hostnames(operator.context(), paging.from(), paging.limit())
                .thenApply(page -> Paging.json(
                        "hostnames", page.rows().stream().map(row -> Lookup.listed(fleet, row)), page.next()));
    }

    private static Operation show(Arguments given) {
        String hostname = given.hostname();
        return operator -> AppReport.ofHostname(operator.context(), hostname)
                .thenApply(report -> AppJson.hostname(hostname, report));
    }

    private static Operation add(Arguments given) {
        Import body = given.body(Import.class, IMPORT);
        if (body.hostnames() == null) {
            throw new IllegalArgumentException("the body needs its hostnames, as in " + IMPORT);
        }
        List<Assignment> assignments = body.hostnames().stream()
                .map(HostnameCalls::assignment)
                .distinct()
                .toList();
        var names = new HashSet<String>();
        for (Assignment assignment : assignments) {
            if (!names.add(assignment.hostname())) {
                throw new IllegalArgumentException(assignment.hostname() + " is given twice, with different apps");
            }
        }
        var permits = Permits.forImport(body.replace(), body.adopt(), body.startEmpty(), body.createApp());
        return operator -> (body.dryRun()
                        ? operator.changes().preview(assignments, permits)
                        : operator.changes().add(assignments, permits, operator.progress()))
                .thenApply(result -> AppJson.added(result, body.dryRun()));
    }

    private static Assignment assignment(@Nullable Entry entry) {
        if (entry == null || entry.hostname() == null) {
            throw new IllegalArgumentException("each of the hostnames needs the field \"hostname\"");
        }
        return new Assignment(
                Hostname.normalise(entry.hostname()),
                entry.app() == null ? null : AppName.check(entry.app()),
                entry.appId() == null ? null : new AppId(entry.appId()));
    }
}
