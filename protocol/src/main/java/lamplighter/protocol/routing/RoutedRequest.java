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
 * <p>It goes to its box by way of its app's {@link Line}, where it may wait for a start or for room, or be refused in the box's stead.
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

    /** One that takes the box's word to others for its own still asks for itself after this long, and then ever more rarely. */
    private static final Duration ASKS_ITSELF_AFTER = Duration.ofSeconds(2);

    /** A request that waited for a start until its last moment still has this long for its reply. */
    private static final Duration LEAST_FOR_A_REPLY = Duration.ofSeconds(2);

    /** In case it is the read that kills boxes. */
    private static final int MOST_RESENDS = 2;

    private final String hostname;
    private final Routing routing;
    private final HeldRequests held;

    /** A read of the catalog that has every hostname whose addition was confirmed before this request came. */
    private final long read;

    private LocalTick arrived = LocalTick.LONG_AGO;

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

    /** The part of that which went to the start that it now waits for. */
    private Duration forThisStart = Duration.ZERO;

    private Duration beforeTheMove = Duration.ZERO;
    private @Nullable Duration waited;
    private HeldRequests.@Nullable Account place;
    private HeldRequests.@Nullable Account seat;
    private Line.@Nullable Ticket ticket;
    private @Nullable Integer newlyWaiting;

    /** What the box said when it last gave the request back, unless that was to wait in line. */
    private @Nullable Refusal turnedAwayFor;

    /** Since when it has been in line for a start, and until when it may be. */
    private @Nullable LocalTick inLineSince;

    private @Nullable LocalTick inLineUntil;
    private boolean cameToARunningApp;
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
            arrived = scheduler().now();
            waitingSince = arrived;
        } else if (place == null) {
            leaveLine();
        }
        act(routing.route(hostname, read));
    }

    /** The reply has begun. Its box says from which version of the binding, unless the reply is an interim one or an error of its own. */
    protected final void noteReply(@Nullable BindingVersion version) {
        leaveSeat();
        noteAnswer();
        if (tried != null) {
            routing.answered(tried, version, sentAt, scheduler().now());
        }
    }

    /** The box has refused the request for good. */
    protected final void noteRefusal() {
        routing.replied(requireNonNull(tried).owner());
        noteAnswer();
    }

    private void noteAnswer() {
        if (ticket != null) {
            ticket.answered(scheduler().now());
        }
    }

    /** Whether the box may keep it for as long as its app takes to start. */
    protected final boolean isPatient() {
        return seat != null;
    }

    /**
     * While its app is starting: how many visitors have begun to wait at this edge since the box was last told. The box is then to
     * say when the app gets this request. Otherwise null.
     */
    protected final @Nullable Integer newlyWaiting() {
        return newlyWaiting;
    }

    /** How much of the reply timeout, which includes its app's start, is gone when it is sent. */
    protected final Duration spentOnTheStart() {
        return Spans.max(Duration.ZERO, Spans.min(forThisStart, replyTimeout().minus(LEAST_FOR_A_REPLY)));
    }

    /**
     * A box of 0.7.0 says {@code overloaded} when it has no room to start an app. It says the same when the start's turn is late,
     * which concerns only the one request, and takes most of a reply timeout.
     */
    protected final Refusal meaningAtAnOldBox(Refusal refusal) {
        boolean isForAll = refusal == Refusal.OVERLOADED
                && newlyWaiting != null
                && requireNonNull(ticket).isStarting()
                && scheduler().now().isBefore(sentAt.plus(replyTimeout().dividedBy(2)));
        return isForAll ? Refusal.NO_ROOM : refusal;
    }

    /** The box gave the request back. */
    protected final void refusedByBox(Refusal refusal) {
        routing.replied(requireNonNull(tried).owner());
        undeliveredSince = null;
        if (refusal == Refusal.MOVING) {
            beginHoldAnew();
        } else if (refusal != Refusal.BUCKET_AWAY) { // Otherwise it has waited for the bucket, and for no app.
            leaveOutItsAppsStart();
        }
        awaitedAMove |= refusal == Refusal.MOVING;
        if (refusal == Refusal.STALE_CATALOG) {
            routing.catalogIsStale();
        }
        switch (refusal) {
            case WAKING -> requireNonNull(ticket).waking(scheduler().now());
            case OVERLOADED -> requireNonNull(ticket).shed(scheduler().now());
            case NO_ROOM -> requireNonNull(ticket).dismissAll(scheduler().now());
            default -> {
                turnedAwayFor = refusal;
                routeAgain(refusal, held.timeout());
                return;
            }
        }
        act(routing.route(hostname, read));
    }

    private void beginHoldAnew() {
        beforeTheMove = beforeTheMove.plus(scheduler().now().since(requireNonNull(waitingSince)));
        waitingSince = scheduler().now();
    }

    private void leaveSeat() {
        if (seat != null) {
            held.releaseSeat(seat);
            seat = null;
        }
    }

    private void leaveLine() {
        leaveOutItsTimeInLine();
        if (ticket != null) {
            ticket.leave(scheduler().now());
            ticket = null;
            cameToARunningApp = false;
            turnedAwayFor = null;
            inLineUntil = null;
            forThisStart = Duration.ZERO;
        }
    }

    /** Whether it has waited for a planned move, or has met the requests that did. Those come together, so they go in turn. */
    private boolean takesTurns(Decision.Forward route) {
        return awaitedAMove || held.releasedLately(route.app(), scheduler().now());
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
        leaveLine();
        return waited;
    }

    /** A box that ran kept the request only briefly for the fleet's sake. The rest of its time there went to its app's start. */
    private void leaveOutItsAppsStart() {
        Duration forTheFleet =
                Spans.max(HELD_AT_A_BOX, routing.silenceOf(requireNonNull(tried).owner()));
        leaveOut(scheduler().now().leftAt(sentAt.plus(forTheFleet)));
    }

    private void leaveOutItsTimeInLine() {
        if (inLineSince != null) {
            leaveOut(scheduler().now().since(inLineSince));
            inLineSince = null;
        }
    }

    private void leaveOut(Duration forAStart) {
        Duration start = Spans.min(forAStart, replyTimeout().minus(leftOut));
        leftOut = leftOut.plus(start);
        forThisStart = forThisStart.plus(start);
        waitingSince = requireNonNull(waitingSince).plus(start);
    }

    private void act(Decision decision) {
        leaveSeat();
        if (!decision.equals(tried)) {
            undeliveredSince = null;
        }
        if (ticket != null && !(decision instanceof Decision.Forward route && ticket.isFor(keyOf(route)))) {
            leaveLine();
        }
        switch (decision) {
            case Decision.Forward route -> {
                if (droppedBy.contains(route.owner().incarnation())) {
                    awaitSuspicion(route);
                } else if (place != null && !chargeConnection(route.owner().incarnation(), route.app())) {
                    // After an outage an app may have more requests held than its share. They go in turn.
                    hold(route, Refusal.OVERLOADED, held.timeout(), nextPause());
                } else {
                    approach(route);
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

    private static Lines.Key keyOf(Decision.Forward route) {
        return new Lines.Key(route.owner().incarnation(), route.app());
    }

    private void approach(Decision.Forward route) {
        knewOwner = true;
        LocalTick now = scheduler().now();
        if (ticket == null) {
            ticket = held.ticket(keyOf(route), arrived, scheduler(), this::called);
            String awaited = place == null ? null : place.box();
            if (awaited != null && !awaited.equals(route.owner().incarnation())) {
                ticket.expectStart(now);
            }
        }
        if (turnedAwayFor != null && route.equals(tried) && !mayAskAgain(turnedAwayFor, now)) {
            if (turnedAwayFor == Refusal.MOVING) {
                beginHoldAnew();
            }
            hold(route, turnedAwayFor, held.timeout(), nextPause());
            return;
        }
        turnedAwayFor = null;
        boolean takesTurns = takesTurns(route);
        switch (ticket.ask(now, takesTurns, place != null, () -> takeSeat(route, takesTurns))) {
            case GO -> send(route);
            case WAIT -> waitInLine(route, takesTurns, now);
            case REFUSE -> giveUp(Refusal.OVERLOADED);
        }
    }

    private boolean mayAskAgain(Refusal reason, LocalTick now) {
        Duration atLeastEvery =
                Spans.max(ASKS_ITSELF_AFTER, sentAt.since(arrived).multipliedBy(2));
        return sentAt.plus(atLeastEvery).isBefore(now) || requireNonNull(ticket).mayAskAgain(reason, now);
    }

    /** Starts can take minutes after a site is lost, and those who wait for them must leave connections to the others. */
    private boolean takeSeat(Decision.Forward route, boolean takesTurns) {
        var account = new HeldRequests.Account(route.app(), route.owner().incarnation(), takesTurns);
        seat = held.takeSeat(account) ? account : null;
        return seat != null;
    }

    private void waitInLine(Decision.Forward route, boolean takesTurns, LocalTick now) {
        boolean isStarting = requireNonNull(ticket).isStarting();
        cameToARunningApp = !isStarting && !awaitedAMove && (cameToARunningApp || (place == null && waited == null));
        Duration timeout = held.timeout();
        if (cameToARunningApp) {
            // Or an overload would leave a line that outlasts it.
            timeout = Spans.min(timeout, Line.CATCHES_UP_WITHIN);
        } else if (inLineUntil != null || ticket.awaitsStart()) {
            inLineUntil = inLineUntil == null ? now.plus(replyTimeout().minus(leftOut)) : inLineUntil;
            inLineSince = inLineSince == null ? now : inLineSince;
            timeout = inLineUntil.since(requireNonNull(waitingSince));
        }
        hold(route, takesTurns && isStarting ? Refusal.MOVING : Refusal.OVERLOADED, timeout, timeout);
    }

    private void called() {
        if (place != null) {
            route();
        }
    }

    private void send(Decision.Forward route) {
        stopWaiting();
        leaveOutItsTimeInLine();
        newlyWaiting = requireNonNull(ticket).takeNews();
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
        requireNonNull(ticket).turnedAway(reason, scheduler().now());
        inLineUntil = null;
        forThisStart = Duration.ZERO;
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
        called();
    }

    private void giveUp(Refusal reason) {
        stopWaiting();
        leaveLine();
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
