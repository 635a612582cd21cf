package lamplighter.operator.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lamplighter.operator.Beats;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Quantities;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.ProgressMark;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.state.roster.Testimony;
import org.jspecify.annotations.Nullable;

/**
 * Finds how long a {@link Recovery} must wait for boxes that ride out an outage. An old copy of the bucket cannot show that,
 * since rides may have been lengthened after it was made. So without recent evidence ({@link Testimony#HOLDS_FOR}), it is the
 * longest that the format allows. Each step fails as soon as the wait is longer than the policy's patience.
 */
public final class RiderCheck {
    private final Session session;
    private final Optional<Replacement> replacement;
    private final RiderPolicy policy;
    private Duration longest = Duration.ZERO;
    private @Nullable StoreTime began;

    RiderCheck(Session session, Optional<Replacement> replacement, RiderPolicy policy) {
        this.session = session;
        this.replacement = replacement;
        this.policy = policy;
    }

    /** When the roster last showed that it was no old copy. Any command may amend one, but a recovery that wrote had passed this check. */
    public static Optional<StoreTime> currentAt(RosterHead head) {
        return Stream.concat(
                        Stream.ofNullable(head.progress())
                                .filter(mark -> mark.doubtedAt() == null)
                                .map(ProgressMark::at),
                        head.steps().stream()
                                .filter(step -> step.change().floor() != null || Halt.isClaim(step))
                                .map(RosterHead.Step::at))
                .max(Comparator.comparingLong(StoreTime::epochMillis));
    }

    Duration longestRide() {
        return longest;
    }

    /** A box that is cut off has not heard that rides were shortened, and its beat says so. */
    CompletableFuture<Void> readSigns() {
        return session.refreshRoster()
                .thenCompose(_ -> session.choicesCopy().read())
                .thenCompose(copy -> {
                    allowFor(session.rosters().roster().longestRide(), "ride-out is on, or has been");
                    Stream.concat(copy.stream(), replacement.map(Replacement::choices).stream())
                            .forEach(choices -> allowFor(choices.settings().ride(), "ride-out is on, or has been"));
                    return Futures.list(session.context(), Beat.PREFIX);
                })
                .thenApply(listing -> {
                    began = requireNonNullElse(began, listing.now());
                    allowFor(
                            session.rosters().mark().mark().unknownRideAt(listing.now()),
                            "a box with an empty --data has started the fleet, so the bucket may be an old copy");
                    return listing;
                })
                .thenCompose(listing -> session.each(new Beats(session).boxes(listing), this::readBeat));
    }

    /** For when the leases have run out, and so every box that reaches the bucket has said what it knows. */
    CompletableFuture<Void> weighEvidence(@Nullable RosterHead halted) {
        return Futures.object(session.context(), Testimony.KEY).thenAccept(found -> {
            var evidence = new ArrayList<StoreTime>();
            replacement.flatMap(Replacement::noRidersAt).ifPresent(evidence::add);
            // An 'init' says nothing of the fleet that a backup is from, whose bucket this may have been.
            if (halted != null && (replacement.isEmpty() || halted.progress() != null || halted.floor() > 0)) {
                currentAt(halted).ifPresent(evidence::add);
            }

            Testimony testimony = Testimony.in(found.orElse(null));
            if (isRecent(new StoreTime(testimony.knownAt()))) {
                allowFor(Duration.ofMillis(testimony.rideMillis()), "ride-out is on, or has been");
            } else if (evidence.stream().noneMatch(this::isRecent)) {
                allowFor(
                        Settings.LONGEST_RIDE,
                        (halted == null ? "the bucket has lost its settings" : "the bucket may be an old copy")
                                + ", and no running box vouches that ride-out is off");
            }
        });
    }

    private boolean isRecent(StoreTime at) {
        return requireNonNull(began).since(at).compareTo(Testimony.HOLDS_FOR) <= 0;
    }

    private CompletableFuture<Void> readBeat(String box) {
        return new Beats(session)
                .read(box)
                .thenAccept(stored -> stored.map(found -> found.beat().witnesses())
                        .ifPresent(term ->
                                allowFor(term.ride(), "the last beat of " + box + " says that it rides out outages")));
    }

    private void allowFor(Duration ride, String sign) {
        longest = Spans.max(longest, Spans.min(ride, policy.longestRide()));
        if (longest.compareTo(policy.patience()) > 0) {
            throw OperatorException.conflict(
                    sign + ". With ride-out=on, a box that is cut off with its witnesses serves on for up to "
                            + Quantities.format(longest)
                            + "; make sure that every site is off or reaches the bucket, and add --none-cut-off."
                            + " Or add --wait-for-rides, which halts the fleet for that long");
        }
    }
}
