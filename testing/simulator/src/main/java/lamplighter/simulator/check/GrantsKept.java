package lamplighter.simulator.check;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Hostname;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.HostCommand;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Uplink;
import org.jspecify.annotations.Nullable;

/**
 * A customer keeps what it was given, and is given nothing of another's (rules 16 and 21). A hostname changes hands, and an app is
 * deleted, only by a command that asks for it, and that first read the catalog after the hostname was last given out or the app
 * was made. A hostname joins an app that exists only by that app's id, or on the operator's word. A creation
 * whose image could not be looked up may take its unfinished app away again.
 */
final class GrantsKept extends Checker {
    private final Map<String, Long> grantedAt = new HashMap<>();
    private final Map<AppId, Long> madeAt = new HashMap<>();
    private final Set<String> createdWithAnImage = new HashSet<>();
    private long blindSince = Long.MAX_VALUE;

    GrantsKept(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void catalogWritten(Uplink writer, Map<String, List<Row>> before) {
        Function<String, List<Row>> earlier =
                name -> before.getOrDefault(name, history.catalog().named(name));
        before.forEach((name, rows) -> {
            checkShape(writer, name);
            checkHostname(writer, name, earlier);
            checkDeletion(writer, AppRow.among(rows));
        });
        before.keySet().stream()
                .map(history.catalog()::app)
                .filter(Objects::nonNull)
                .forEach(app -> madeAt.putIfAbsent(app.id(), now()));
    }

    @Override
    public void asked(DefinitionCommand command) {
        if (command.verb() == DefinitionCommand.Verb.CREATE && command.keys().containsKey("image")) {
            createdWithAnImage.add(command.app());
        }
    }

    @Override
    public void damaged(String key) {
        if (history.harm().toCatalog()) {
            blindSince = Math.min(blindSince, now());
        }
    }

    /** An app that came unseen is no older than the damage. */
    @Override
    public void recovered(Harm mended) {
        history.catalog().apps().forEach(app -> madeAt.putIfAbsent(app.id(), Math.min(blindSince, now())));
        blindSince = Long.MAX_VALUE;
    }

    private void checkHostname(Uplink writer, String hostname, Function<String, List<Row>> earlier) {
        HostRow was = HostRow.granted(earlier.apply(hostname));
        HostRow is = history.catalog().row(hostname);
        if (was != null && is != null && was.grant() == is.grant()) {
            return;
        }
        List<HostCommand> commands = readSince(writer, grantedAt.getOrDefault(hostname, 0L));
        if (was != null
                && !isDeleted(AppRow.among(earlier.apply(was.app())))
                && commands.stream().noneMatch(command -> command.takes(was))) {
            throw broken("%s took %s from app %s, though no command that knew of that grant asks for it"
                    .formatted(writer, hostname, was.app()));
        }
        if (is != null) {
            AppRow app = requireNonNull(history.catalog().app(is.app()));
            if (commands.stream()
                    .noneMatch(command -> command.assignmentsOf(hostname).stream()
                            .anyMatch(asked -> allows(asked, command.adopts(), app, earlier)))) {
                throw broken("%s gave %s to %s, though no command that knew of its last grant allows that"
                        .formatted(writer, hostname, app));
            }
            grantedAt.put(hostname, now());
        }
    }

    private boolean allows(Assignment asked, boolean adopts, AppRow app, Function<String, List<Row>> earlier) {
        String wildcard = Hostname.wildcardOver(asked.hostname());
        boolean hasItsRequests = wildcard != null
                && Stream.of(
                                HostRow.granted(earlier.apply(wildcard)),
                                history.catalog().row(wildcard))
                        .anyMatch(row -> row != null && row.app().equals(app.name()));
        return asked.appOrDefault().equals(app.name())
                && (app.id().equals(asked.id())
                        || !madeAt.containsKey(app.id())
                        || (asked.app() != null && (adopts || (asked.id() == null && hasItsRequests))));
    }

    private void checkDeletion(Uplink writer, @Nullable AppRow was) {
        if (was != null
                && isDeleted(was)
                && !isAbandoned(was)
                && readSince(writer, madeAt.getOrDefault(was.id(), 0L)).stream()
                        .noneMatch(command -> was.name().equals(command.deleted()))) {
            throw broken(
                    "%s deleted app %s, though no command that knew of it asks for that".formatted(writer, was.name()));
        }
    }

    /** No customer has such an app: it has no hostname, and its slot has refused its first definition. Damage may hide that refusal. */
    private boolean isAbandoned(AppRow app) {
        return app.isBeingCreated()
                && !app.isBeingRestored()
                && createdWithAnImage.contains(app.name())
                && history.catalog().grantedRows().stream()
                        .noneMatch(row -> row.app().equals(app.name()))
                && (history.soundSince() > madeAt.getOrDefault(app.id(), 0L)
                        || history.versionsOf(app).log().stream()
                                .anyMatch(outcome -> outcome.ending() != Versions.Ending.APPLIED));
    }

    /** By this write. Its hostnames go with it, whenever they came. */
    private boolean isDeleted(@Nullable AppRow was) {
        AppRow is = was == null ? null : history.catalog().app(was.id());
        return was != null && !was.isDeleting() && (is == null || is.isDeleting());
    }

    private void checkShape(Uplink writer, String name) {
        List<Row> rows = history.catalog().named(name);
        List<HostRow> hosts = HostRow.among(rows);
        boolean isSound = rows.stream()
                                .filter(row -> row instanceof AppRow && !row.isGone())
                                .count()
                        <= 1
                && hosts.stream().filter(HostRow::isGranted).count() <= 1
                && (hosts.size() == 1 || hosts.stream().noneMatch(HostRow::isLive))
                && hosts.stream().allMatch(host -> {
                    AppRow app = history.catalog().app(host.app());
                    return app != null && app.slot() == host.slot();
                });
        if (!isSound) {
            throw broken("%s left %s with two holders, or outside its app's slot: %s".formatted(writer, name, rows));
        }
    }

    private List<HostCommand> readSince(Uplink writer, long time) {
        return fleet.operator().hostCommandsOn(writer).stream()
                .filter(command -> command.firstReadAt() >= time)
                .toList();
    }
}
