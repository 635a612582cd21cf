package lamplighter.protocol.agent;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterChoices;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.state.roster.RosterHistory;
import lamplighter.protocol.state.roster.SpareCopy;
import lamplighter.protocol.state.roster.Testimony;
import org.jspecify.annotations.Nullable;

/**
 * Puts what a box knows of the roster into a bucket that may have forgotten it, for as long as the damage lasts, since a restore may yet
 * replace it. From that {@code recover} learns the settings, whether boxes may be riding out an outage, and a number to start above.
 * {@code init} learns that the bucket has been in use.
 */
final class ChoicesKeeper {
    private static final long RENEW_AFTER_MILLIS = 10_000;

    private final Context context;
    private final RosterFollower follower;
    private final SpareCopy<RosterChoices> copy;
    private CompletableFuture<Void> saving = Futures.done();
    /** Until when this box has followed a fleet that it once trusted, with no gap in which ride-out could have been turned on. */
    private @Nullable StoreTime inTouchAt;

    ChoicesKeeper(Context context, RosterFollower follower) {
        this.context = context;
        this.follower = follower;
        copy = RosterChoices.spareCopy(context);
    }

    void rosterRead() {
        StoreTime now = follower.storeNow();
        boolean isSound = follower.damage() == null;
        inTouchAt =
                isSound || (inTouchAt != null && now.since(inTouchAt).compareTo(Testimony.HOLDS_FOR) <= 0) ? now : null;
        RosterHead head = follower.head();
        if (!isSound && saving.isDone() && head != null) {
            Roster roster = follower.roster();
            // Halts raise a restored roster's own epoch, and a box that started on that one would replace the newer
            // choices.
            var choices = RosterChoices.of(roster).at(RosterHistory.lastChoice(head));
            var own = new Testimony(
                    roster.generations(),
                    Spans.max(roster.longestRide(), follower.mark().mark().unknownRideAt(now))
                            .toMillis(),
                    inTouchAt == null ? 0 : now.epochMillis());
            saving = copy.read()
                    .thenCompose(_ -> copy.save(choices))
                    .thenCompose(_ -> Futures.amend(context, Testimony.KEY, found -> testify(own, found)));
        }
    }

    private static Optional<Write> testify(Testimony own, GetResult.@Nullable Found found) {
        Testimony stored = Testimony.in(found);
        Testimony both = stored.and(own);
        if (both.generations() == stored.generations()
                && both.rideMillis() == stored.rideMillis()
                && both.knownAt() <= stored.knownAt() + RENEW_AFTER_MILLIS) {
            return Optional.empty();
        }
        return Optional.of(Write.over(found, Testimony.KEY, Json.encode(both)));
    }
}
