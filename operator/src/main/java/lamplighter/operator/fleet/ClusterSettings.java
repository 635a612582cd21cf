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
import lamplighter.protocol.state.move.MoveInSight;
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
                        .thenCompose(first -> refuseVolumeBucketInAMove(session, first, change))
                        .thenCompose(proposal -> Meanwhile.of(session)
                                .thenCompose(meanwhile -> session.amendChoices(conditions, roster -> {
                                    Settings wanted = consistent(change.apply(roster.settings()));
                                    if (wanted.equals(roster.settings())) {
                                        return Optional.empty();
                                    }
                                    if (addsVolumeBucket(roster, wanted)
                                            && !proposal.equals(Optional.ofNullable(roster.proposedMove()))) {
                                        throw moveInSight();
                                    }
                                    meanwhile.checkNeverLeft(
                                            settings -> change.apply(settings).equals(settings));
                                    return Optional.of(Change.setting(wanted));
                                })))
                        .thenApply(_ -> session.rosters().roster().settings()));
    }

    /**
     * A mover stores its proposal, names it in the roster, and then judges that roster's volume buckets. So a new one is written only over a
     * roster whose last proposal is void. Completes with that proposal.
     */
    private static CompletableFuture<Optional<String>> refuseVolumeBucketInAMove(
            Session session, Roster roster, UnaryOperator<Settings> change) {
        var isInSight = new CompletableFuture<Boolean>();
        if (addsVolumeBucket(roster, change.apply(roster.settings()))) {
            MoveInSight.since(session.context(), session.startedAt(), isInSight::complete);
        } else {
            isInSight.complete(false);
        }
        return isInSight.thenApply(yes -> {
            if (yes) {
                throw moveInSight();
            }
            return Optional.ofNullable(roster.proposedMove());
        });
    }

    private static boolean addsVolumeBucket(Roster roster, Settings wanted) {
        return !roster.settings().volumeBuckets().containsAll(wanted.volumeBuckets());
    }

    private static OperatorException moveInSight() {
        return OperatorException.conflict(
                "nothing was changed: volume-bucket cannot be set during 'lamplighter cluster move'; finish that first");
    }

    private static Settings consistent(Settings settings) {
        if (settings.rideOut() && !settings.witness()) {
            throw OperatorException.conflict("ride-out=on needs witness=on");
        }
        return settings;
    }
}
