package lamplighter.operator.fleet;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import lamplighter.operator.Meanwhile;
import lamplighter.operator.OperatorException;
import lamplighter.operator.RosterConditions;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Roster;

/** Shows and changes what holds for the whole cluster. Settings travel in the roster, so a running fleet follows. */
public final class ClusterSettings {
    public record View(String id, Roster roster, CatalogHead catalog) {}

    private ClusterSettings() {}

    public static CompletableFuture<View> show(Context context) {
        return Session.once(
                context,
                session -> session.catalog(List.of())
                        .thenApply(catalog -> new View(
                                requireNonNull(session.rosters().head()).cluster(),
                                session.rosters().roster(),
                                catalog.head())));
    }

    public static CompletableFuture<Settings> set(Context context, UnaryOperator<Settings> change) {
        return set(context, new RosterConditions(context), change);
    }

    /** The change is applied to the newest settings, so two operators who set different keys both get their way. */
    public static CompletableFuture<Settings> set(
            Context context, RosterConditions conditions, UnaryOperator<Settings> change) {
        return Session.once(
                context,
                session -> session.roster()
                        .thenCompose(_ -> Meanwhile.of(session))
                        .thenCompose(meanwhile -> session.amendChoices(conditions, roster -> {
                            Settings wanted = consistent(change.apply(roster.settings()));
                            if (wanted.equals(roster.settings())) {
                                return Optional.empty();
                            }
                            meanwhile.checkNeverLeft(
                                    settings -> change.apply(settings).equals(settings));
                            return Optional.of(Change.setting(wanted));
                        }))
                        .thenApply(_ -> session.rosters().roster().settings()));
    }

    private static Settings consistent(Settings settings) {
        if (settings.rideOut() && !settings.witness()) {
            throw OperatorException.conflict("ride-out=on needs witness=on");
        }
        return settings;
    }
}
