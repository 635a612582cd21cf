package lamplighter.operator.hosts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Session;
import lamplighter.operator.hosts.Reservation.Renewal;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import org.jspecify.annotations.Nullable;

/** For a writer with a stream of commits: looks for others that ask for a {@link Reservation}, and leaves them a gap to take it in. */
final class Askers {
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
    private static final Renewal NONE = new Renewal("", 1);

    private LocalTick lookedAt = LocalTick.LONG_AGO;

    /** Null until this stream's first look, whose find may be that of a writer that died long ago. */
    private @Nullable Renewal last;

    private boolean isAsked;

    /** Before each commit. */
    CompletableFuture<Void> giveWay(Session session, boolean inStream) {
        Context context = session.context();
        if (!inStream) {
            lookedAt = context.now();
            last = null;
            isAsked = false;
        } else if (isAsked) {
            isAsked = false;
            LocalTick began = context.now();
            return Futures.until(
                    context,
                    Session.POLL,
                    () -> context.elapsed(began, Reservation.SHORTEST)
                            ? completedFuture(true)
                            : session.catalogs()
                                    .head()
                                    .thenApply(now -> now.head().reservedMillis() > 0));
        } else if (context.elapsed(lookedAt, BETWEEN_LOOKS)) {
            lookedAt = context.now();
            var _ = Futures.decoded(context, Reservation.RENEWAL_KEY, Renewal.class)
                    .thenApply(found -> found.orElse(NONE))
                    .thenAccept(found -> {
                        isAsked = last != null && !found.equals(last) && found.count() == 0;
                        last = found;
                    });
        }
        return Futures.done();
    }
}
