package lamplighter.edge.admin;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lamplighter.edge.proxy.Refusals;
import lamplighter.node.admin.Exchange;
import lamplighter.node.admin.Members;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Hostname;
import lamplighter.protocol.state.catalog.Mapping;
import lamplighter.protocol.state.link.Refusal;

/** The API's questions about members and hostnames, all answered from memory. */
final class Queries {
    private static final int MATCHES = 20;
    private static final Duration FOR_A_READ = Duration.ofSeconds(1);

    private record Matches(List<Map<String, Object>> hostnames, boolean more) {}

    private final Fleet fleet;

    Queries(Fleet fleet) {
        this.fleet = fleet;
    }

    void members(Exchange exchange) {
        if (!Members.refuseIfUnread(fleet.roster(), exchange)) {
            exchange.json(200, Members.of(fleet.roster()));
        }
    }

    void hostname(Exchange exchange) {
        String hostname;
        try {
            hostname = Hostname.normalise(exchange.rest());
        } catch (IllegalArgumentException e) {
            exchange.error(400, String.valueOf(e.getMessage()));
            return;
        }
        decide(exchange, hostname, decision -> {
            Lookup lookup = Lookup.of(fleet, hostname, decision);
            if (lookup.status() == 503) {
                exchange.header("retry-after", "1");
            }
            ConditionHeaders.withTag(exchange, lookup.fields());
            exchange.json(lookup.status(), lookup.fields());
        });
    }

    /** A name counts as unknown only by a read of the catalog that began after the question came. */
    private void decide(Exchange exchange, String hostname, Consumer<Decision> then) {
        Supplier<Decision> lookup = fleet.lookUp(hostname);
        Polling.until(exchange, FOR_A_READ, () -> !(lookup.get() instanceof Decision.AwaitRead), _ -> {
            Decision last = lookup.get();
            then.accept(last instanceof Decision.AwaitRead ? new Decision.Refuse(Refusal.STALE_CATALOG) : last);
        });
    }

    /**
     * Whether a TLS terminator should get a certificate for the name. Being dark does not matter. A name that only a
     * wildcard covers counts only on request, since strangers could then use up the issuer's quota.
     */
    void ask(Exchange exchange) {
        String domain = exchange.query("domain");
        String hostname = domain == null ? null : Hostname.ofRequest(domain);
        if (hostname == null) {
            exchange.error(400, "give a hostname as ?domain=NAME");
            return;
        }
        // A name that was added beneath a wildcard has a route already, so only a fresh read can say no.
        BooleanSupplier isRead = mayHaveCertificate(exchange, hostname) ? () -> true : fleet.readsCatalog();
        Polling.until(exchange, FOR_A_READ, isRead, read -> ask(exchange, hostname, read));
    }

    private boolean mayHaveCertificate(Exchange exchange, String hostname) {
        Mapping row = fleet.mapping(hostname);
        return row != null
                && ((row.hostname().equals(hostname) && row.host().isGranted())
                        || "true".equals(exchange.query("wildcards")));
    }

    private void ask(Exchange exchange, String hostname, boolean isRead) {
        Mapping row = fleet.mapping(hostname);
        String trouble = isRead ? fleet.trouble() : Refusals.explain(Refusal.STALE_CATALOG);
        if (mayHaveCertificate(exchange, hostname)) {
            exchange.json(200, Map.of("hostname", hostname));
        } else if (row != null && isRead) {
            exchange.error(404, "only " + row.hostname() + " covers this name; ask with wildcards=true to allow that");
        } else if (trouble != null) {
            exchange.error(503, trouble);
        } else {
            exchange.error(404, "no app has this hostname");
        }
    }

    /** Reads the whole catalog, so not on the admin thread. */
    void search(Exchange exchange) {
        String query = exchange.query("q");
        if (query == null || query.isBlank()) {
            exchange.error(400, "give a hostname, or part of one, as ?q=TEXT");
            return;
        }
        Set<String> found = new LinkedHashSet<>();
        String whole = Hostname.ofRequest(query.strip());
        if (whole != null && fleet.mapping(whole) != null) {
            found.add(whole);
        }
        String part = query.strip().toLowerCase(Locale.ROOT);
        for (HostRow row : fleet.rows()) {
            if (found.size() > MATCHES) {
                break;
            }
            if (row.name().contains(part)) {
                found.add(row.name());
            }
        }
        var matches = found.stream()
                .limit(MATCHES)
                .map(hostname -> Lookup.of(fleet, hostname).fields())
                .toList();
        exchange.json(200, new Matches(matches, found.size() > MATCHES));
    }
}
