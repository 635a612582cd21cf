package lamplighter.operator.migration;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.cluster.Settings;

/**
 * Waiting out the leases stops no box that rides out an outage. So ride-out is turned off first, while the old fleet still
 * serves, and each box's next beat proves that it has heard.
 */
record Rides(Session session, OldBeats beats, boolean noneCutOff) {
    /** Remembers the setting, across an interruption. */
    private static final String KEY = Cluster.CONVERTED + "ride-out";

    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final String RUNNING = "Ride-out is off, and the fleet is otherwise as it was.";
    private static final String HALTED = "The fleet stays halted until then.";

    private record Memo(boolean wasOn) {}

    /** The note is written even if ride-out is off, so that a policy which forbids the new keys stops us before any fence. */
    CompletableFuture<Void> end(OldRoster roster) {
        Context context = session.context();
        boolean isOn = roster.settings().rideOut();
        LocalTick began = context.now();
        return Futures.amend(
                        context,
                        KEY,
                        found -> found == null || (isOn && !wasOn(found))
                                ? Optional.of(Write.over(found, KEY, Json.encode(new Memo(isOn))))
                                : Optional.empty())
                .thenCompose(_ -> isOn ? OldRoster.turnRideOutOff(context) : Futures.done())
                .thenCompose(_ -> Futures.until(
                        context,
                        Duration.ofSeconds(1),
                        () -> OldRoster.read(context)
                                .thenCompose(stored -> haveEnded(
                                        stored.roster(),
                                        context.elapsed(began, PATIENCE),
                                        stored.isFenced() ? HALTED : RUNNING))));
    }

    /** For when the beats are barred, since an old command may have turned ride-out on again before that. */
    CompletableFuture<Boolean> confirmEnded(OldRoster fenced) {
        return haveEnded(fenced, true, HALTED);
    }

    /** The settings as the operator chose them. */
    CompletableFuture<Settings> restored(Settings settings) {
        return Futures.object(session.context(), KEY)
                .thenApply(found ->
                        settings.witness() && found.filter(Rides::wasOn).isPresent()
                                ? settings.withRideOut(true)
                                : settings);
    }

    private CompletableFuture<Boolean> haveEnded(OldRoster roster, boolean orFail, String meanwhile) {
        return noneCutOff
                ? completedFuture(true)
                : beats.riders(roster).thenApply(riders -> {
                    if (orFail && !riders.isEmpty()) {
                        throw OperatorException.conflict(
                                "these boxes may be riding out an outage, cut off with their witnesses: %s. Run this again once they reach the bucket, or with --none-cut-off once they are off. %s"
                                        .formatted(String.join(", ", riders), meanwhile));
                    }
                    return riders.isEmpty();
                });
    }

    private static boolean wasOn(GetResult.Found found) {
        return Json.decode(found.body(), Memo.class).filter(Memo::wasOn).isPresent();
    }
}
