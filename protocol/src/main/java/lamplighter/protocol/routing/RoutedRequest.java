package lamplighter.protocol.routing;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.link.BindingVersion;
import lamplighter.protocol.state.link.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * One request's way through an edge: routed, perhaps held, and routed again for as long as no app can have seen it
 * (rule 12). The one exception is a read under {@code retry-reads}, which goes to another owner and is never refused
 * afterwards, since a refusal says that no app saw it.
 *
 * <p>A request that was here before its owner was known to be gone waits for the next. One that arrives for a known
 * orphan waits for {@code orphan-wait} only. The time runs from its arrival, and stands still while an app has it or starts for it,
 * but for no more than one reply timeout in all, however often it is given back.
 * It begins anew whenever its box says that a move is yet to come, since only the box knows how long open requests may take.
 *
 * <p>A subclass does the I/O, and calls everything here on the one thread that the request belongs to.
 */
public abstract class RoutedRequest {
    /** A box keeps a request this long for a handover, the bucket or a start, and then gives it back: only its edge knows its age. */
    public static final Duration HELD_AT_A_BOX = Duration.ofMillis(500);

    /** The pause before a route that just failed is tried again. It doubles each time. */
    private static final Duration FIRST_PAUSE = Duration.ofMillis(10);

    private static final Duration LONGEST_PAUSE = Duration.ofMillis(250);
    /** By then a box that takes no connection has handed its slots over, unless there is no better box. */
    private static final Duration UNDELIVERED_TIMEOUT = Duration.ofSeconds(10);
    /** A box that dropped a read, and is still not suspected after this long, is alive. The read is not sent again. */
    private static final Duration SUSPECTED_WITHIN = Duration.ofSeconds(1);
    /** How often a request with no seat at the box asks whether its app has started. */
    private static final Duration WAKE_POLL = Duration.ofSeconds(1);

    /** In case it is the read that kills boxes. */
    private static final int MOST_RESENDS = 2;

    private final String hostname;
    private final Routing routing;
    private final HeldRequests held;

    /** A read of the catalog that has every hostname whose addition was confirmed before this request came. */
    private final long read;

    private Decision.@Nullable Forward tried;
    private LocalTick sentAt = LocalTick.LONG_AGO;
    private boolean knewOwner;
    private boolean awaitedAMove;
    private Duration pause = FIRST_PAUSE;
    private @Nullable LocalTick waitingSince;
    /** Since when the route that was last tried has taken no connection, with no other reason to wait in between. */
    private @Nullable LocalTick undeliveredSince;

    /** For how long its time has stood still at the boxes that gave it back. */
    private Duration leftOut = Duration.ZERO;

    private Duration beforeTheMove = Duration.ZERO;
    private @Nullable Duration waited;
    private HeldRequests.@Nullable Account place;
    private HeldRequests.@Nullable Account seat;
    private boolean awaiting;
    private Scheduler.Timer timer = Scheduler.Timer.NONE;

    /** The incarnations that may have given the request to an app. None gets it again. */
    private List<String> droppedBy = List.of();

    private LocalTick droppedAt = LocalTick.LONG_AGO;

    protected RoutedRequest(String hostname, Routing routing, HeldRequests held) {
        this.hostname = hostname;
        this.routing = routing;
        this.held = held;
        read = routing.nextRead();
    }

    /** The request's own thread, and its clock. */
    protected abstract Scheduler scheduler();

    /** How long the edge waits for a reply to begin, each time that it sends the request. */
    protected abstract Duration replyTimeout();

    /** Sends the request. What comes of it is told to one of the methods below, or ends it. */
    protected abstract void forward(Decision.Forward route);

    /** Counts the client's connection against the share of a box and an app. False if either has no more. */
    protected abstract boolean chargeConnection(String box, String app);

    /** Ends the request, and says that no app saw it. */
    protected abstract void refuse(Refusal refusal);

    /** Ends a request that an app may have seen. */
    protected abstract void fail();

    /** Starts the request, or starts it again if it was taken back before any of it was sent. */
    public final void route() {
        if (waitingSince == null) {
            waitingSince = scheduler().now();
        }
        act(routing.route(hostname, read));
    }

    /** The reply has begun. Its box says from which version of the binding, unless the reply is an interim one or an error of its own. */
    protected final void noteReply(@Nullable BindingVersion version) {
        leaveSeat();
        if (tried != null) {
            routing.answered(tried, version, sentAt, scheduler().now());
        }
    }

    /** The box has answered, though no app has. */
    protected final void noteRefusal() {
        routing.replied(requireNonNull(tried).owner());
    }

    /** Whether the box may keep it for as long as its app takes to start. */
    protected final boolean isPatient() {
        return seat != null;
    }

    /** The box's gate turned the request away. */
    protected final void refusedByBox(Refusal refusal) {
        noteRefusal();
        undeliveredSince = null;
        if (refusal == Refusal.MOVING) {
            beforeTheMove = beforeTheMove.plus(scheduler().now().since(requireNonNull(waitingSince)));
            waitingSince = scheduler().now();
        } else if (refusal != Refusal.BUCKET_AWAY) { // Otherwise it has waited for the bucket, and for no app.
            leaveOutItsAppsStart();
        }
        awaitedAMove |= refusal == Refusal.MOVING;
        if (refusal == Refusal.STALE_CATALOG) {
            routing.catalogIsStale();
        }
        if (refusal == Refusal.WAKING) {
            awaitStart(requireNonNull(tried));
        } else {
            routeAgain(refusal, held.timeout());
        }
    }

    /** Starts can take minutes after a site is lost, and those who wait for them must leave connections to the others. */
    private void awaitStart(Decision.Forward route) {
        boolean boxIsFull = isPatient();
        Decision decision = routing.route(hostname, read);
        var account = new HeldRequests.Account(route.app(), route.owner().incarnation(), takesTurns());
        if (!decision.equals(route)) {
            act(decision);
        } else if (!boxIsFull && held.takeSeat(account)) {
            seat = account;
            send(route);
        } else {
            hold(route, account.moving() ? Refusal.MOVING : Refusal.OVERLOADED, held.timeout(), WAKE_POLL);
        }
    }

    private void leaveSeat() {
        if (seat != null) {
            held.releaseSeat(seat);
            seat = null;
        }
    }

    /** The box had no room for it. The requests that a planned move has held come together, so they go in turn. */
    protected final void shedByBox() {
        noteRefusal();
        undeliveredSince = null;
        routeAgain(Refusal.OVERLOADED, held.timeout());
    }

    /** Whether it has waited for a planned move, or has met the requests that did. */
    protected final boolean takesTurns() {
        return awaitedAMove
                || held.releasedLately(requireNonNull(tried).app(), scheduler().now());
    }

    /** The box took no connection, or closed one before it read the request. */
    protected final void undelivered() {
        if (undeliveredSince == null) {
            undeliveredSince = scheduler().now();
        }
        Duration heldBefore = undeliveredSince.since(requireNonNull(waitingSince));
        routeAgain(Refusal.UNREACHABLE, Spans.min(heldBefore.plus(UNDELIVERED_TIMEOUT), held.timeout()));
    }

    /**
     * The connection ended with no reply, so an app may have seen the request.
     *
     * @param isRead whether it is a GET or HEAD with no body
     * @return whether it is kept for another owner; if not, the caller fails it
     */
    protected final boolean dropped(boolean isRead) {
        if (!isRead || !routing.settings().retryReads() || droppedBy.size() == MOST_RESENDS) {
            return false;
        }
        droppedBy = Stream.concat(
                        droppedBy.stream(),
                        Stream.of(requireNonNull(tried).owner().incarnation()))
                .toList();
        droppedAt = scheduler().now();
        waitingSince =
                requireNonNull(waitingSince).plus(droppedAt.since(sentAt)); // An app had it, as it has a long poll.
        route();
        return true;
    }

    /** Ends it with that refusal, the edge's or a box's, unless an earlier box may have given it to an app. */
    protected final void refuseIfUnseen(Runnable refusal) {
        if (droppedBy.isEmpty()) {
            refusal.run();
        } else {
            fail();
        }
    }

    /** Call it once the request is over, however it ended. Returns how long it was held, or null if it never was. */
    protected final @Nullable Duration finish() {
        leaveSeat();
        stopWaiting();
        return waited;
    }

    /** A box that ran kept the request only briefly for the fleet's sake. The rest of its time there went to its app's start. */
    private void leaveOutItsAppsStart() {
        Duration forTheFleet =
                Spans.max(HELD_AT_A_BOX, routing.silenceOf(requireNonNull(tried).owner()));
        Duration start = Spans.min(
                scheduler().now().leftAt(sentAt.plus(forTheFleet)),
                replyTimeout().minus(leftOut));
        leftOut = leftOut.plus(start);
        waitingSince = requireNonNull(waitingSince).plus(start);
    }

    private void act(Decision decision) {
        leaveSeat();
        if (!decision.equals(tried)) {
            undeliveredSince = null;
        }
        switch (decision) {
            case Decision.Forward route -> {
                if (droppedBy.contains(route.owner().incarnation())) {
                    awaitSuspicion(route);
                } else if (place != null && !chargeConnection(route.owner().incarnation(), route.app())) {
                    // After an outage an app may have more requests held than its share. They go in turn.
                    hold(route, Refusal.OVERLOADED, held.timeout(), nextPause());
                } else {
                    stopWaiting();
                    send(route);
                }
            }
            case Decision.Hold(Refusal reason) -> {
                knewOwner |= reason != Refusal.STARTING;
                hold(decision, reason, held.timeout(), held.timeout());
            }
            case Decision.AwaitRead _ -> hold(decision, Refusal.STALE_CATALOG, held.timeout(), held.timeout());
            case Decision.Refuse(Refusal reason) -> {
                if (reason == Refusal.NO_OWNER || reason == Refusal.BOX_SILENT) {
                    Duration orphanWait = Duration.ofMillis(routing.settings().orphanWaitMillis());
                    Duration timeout = knewOwner ? Spans.max(orphanWait, held.timeout()) : orphanWait;
                    hold(decision, reason, timeout, timeout);
                } else {
                    giveUp(reason);
                }
            }
        }
    }

    private void send(Decision.Forward route) {
        knewOwner = true;
        tried = route;
        sentAt = scheduler().now();
        if (awaitedAMove) {
            held.releasedFromAMove(route.app(), sentAt);
        }
        forward(route);
    }

    private void awaitSuspicion(Decision.Forward route) {
        Duration left = droppedAt.plus(SUSPECTED_WITHIN).leftAt(scheduler().now());
        if (left.isZero()) {
            giveUp(Refusal.BOX_SILENT);
        } else {
            hold(route, Refusal.BOX_SILENT, held.timeout(), left);
        }
    }

    private void routeAgain(Refusal reason, Duration timeout) {
        Decision decision = routing.route(hostname, read);
        if (decision.equals(tried)) {
            hold(decision, reason, timeout, nextPause());
        } else {
            act(decision);
        }
    }

    private Duration nextPause() {
        Duration next = pause;
        pause = Spans.min(pause.multipliedBy(2), LONGEST_PAUSE);
        return next;
    }

    /**
     * Routes again when the decision changes, or after the pause.
     *
     * @param timeout counted from the request's arrival, less the time that is left out
     */
    private void hold(Decision decision, Refusal reason, Duration timeout, Duration thisPause) {
        leaveSeat();
        Duration left =
                requireNonNull(waitingSince).plus(timeout).leftAt(scheduler().now());
        if (left.isZero()) {
            giveUp(reason);
            return;
        }
        awaitedAMove |= reason == Refusal.MOVING;
        if (place == null) {
            HeldRequests.Account account = routing.account(hostname, reason);
            boolean charged =
                    account.box() == null || account.app() == null || chargeConnection(account.box(), account.app());
            if (!charged || !held.take(account)) {
                giveUp(Refusal.OVERLOADED);
                return;
            }
            place = account;
        }
        timer.cancel();
        timer = scheduler().after(Spans.min(thisPause, left), this::route);
        if (!awaiting) {
            awaiting = true;
            routing.await(hostname, decision, () -> scheduler().execute(this::woken));
        }
    }

    private void woken() {
        awaiting = false;
        if (place != null) {
            route();
        }
    }

    private void giveUp(Refusal reason) {
        stopWaiting();
        refuseIfUnseen(() -> refuse(reason));
    }

    private void stopWaiting() {
        if (place != null) {
            timer.cancel();
            held.release(place);
            place = null;
            waited = beforeTheMove.plus(scheduler().now().since(requireNonNull(waitingSince)));
        }
    }
}
