package lamplighter.edge.admin;

import java.util.LinkedHashMap;
import java.util.Map;
import lamplighter.edge.proxy.Refusals;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Mapping;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.protocol.state.roster.Member;
import org.jspecify.annotations.Nullable;

/** Where one hostname is served, or why it is not, as the API says it. */
record Lookup(int status, Map<String, Object> fields) {
    static Lookup of(Fleet fleet, String hostname) {
        return of(fleet, hostname, fleet.peek(hostname));
    }

    static Lookup of(Fleet fleet, String hostname, Decision decision) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("hostname", hostname);
        Lookup found = switch (decision) {
            case Decision.Forward route -> {
                fields.put("app", route.app());
                fields.put("app_id", route.route().app().id().text());
                fields.put("slot", route.slot());
                putHolder(fields, route.owner(), route.generation());
                yield new Lookup(200, fields);
            }
            case Decision.Refuse(Refusal refusal) -> dark(fleet.mapping(hostname), refusal, fields);
            case Decision.Hold(Refusal refusal) -> dark(fleet.mapping(hostname), refusal, fields);
            case Decision.AwaitRead _ -> dark(fleet.mapping(hostname), Refusal.STALE_CATALOG, fields);
        };
        // The catalog may have changed since the decision, and a tag must be that of the app which is shown.
        Mapping mapping = fleet.mapping(hostname);
        if (mapping != null
                && mapping.hostname().equals(hostname)
                && mapping.app().id().text().equals(fields.get("app_id"))) {
            fields.put("etag", mapping.host().tag(mapping.app()));
        }
        return found;
    }

    /** For a row that was read from the bucket, which this edge may not have caught up with. */
    static Map<String, Object> listed(Fleet fleet, HostRow row) {
        Map<String, Object> fields = of(fleet, row.name()).fields();
        return row.app().equals(fields.get("app"))
                ? fields
                : dark(
                                null,
                                Refusal.STALE_CATALOG,
                                new LinkedHashMap<>(Map.of("hostname", row.name(), "app", row.app())))
                        .fields();
    }

    static void putHolder(Map<String, Object> fields, Member box, long generation) {
        fields.put("box", box.box());
        fields.put("incarnation", box.incarnation());
        fields.put("address", box.profile().address());
        fields.put("generation", generation);
    }

    private static Lookup dark(@Nullable Mapping mapping, Refusal refusal, Map<String, Object> fields) {
        if (mapping != null) {
            fields.put("app", mapping.app().name());
            fields.put("app_id", mapping.app().id().text());
            fields.put("slot", mapping.slot());
        }
        fields.put("refused", refusal.text());
        fields.put("error", Refusals.explain(refusal));
        return new Lookup(refusal == Refusal.UNKNOWN_HOSTNAME ? 404 : 503, fields);
    }

    boolean isServed() {
        return status == 200;
    }
}
