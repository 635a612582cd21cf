package lamplighter.operator.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Meanwhile;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Testimony;

/**
 * Comes before ride-out is turned on or lengthened in a running fleet. It leaves a sign in the roster, and waits. So by the time that a box can ride that long, every
 * copy of the bucket either has the sign or is too old to count as evidence in a {@link RiderCheck}.
 */
public final class RideNotice {
    private static final Duration WAIT = Testimony.HOLDS_FOR.plus(StoreTime.WOBBLE);

    private RideNotice() {}

    /** Completes with the context in which to set the ride. */
    public static CompletableFuture<Context> give(Context context, Duration ride, Progress progress) {
        return Session.once(
                        context,
                        session -> session.roster()
                                .thenRun(() -> Meanwhile.checkAwaited(context.sender()))
                                .thenCompose(_ ->
                                        session.amendRoster(_ -> Optional.of(Change.announcingRide(ride.toMillis()))))
                                .thenCompose(_ -> {
                                    LocalTick began = context.now();
                                    return Futures.until(session.context(), Duration.ofSeconds(1), () -> {
                                        progress.update(
                                                "Announcing ride-out",
                                                context.now().since(began).toSeconds(),
                                                WAIT.toSeconds());
                                        return completedFuture(context.elapsed(began, WAIT));
                                    });
                                }))
                .thenApply(_ -> context.sentBy(context.sender().after(WAIT)));
    }
}
