package lamplighter.apps;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import lamplighter.protocol.agent.Gate;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.link.BindingVersion;
import lamplighter.protocol.state.link.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * One request that the gate has admitted, until it ends. No part of its reply leaves unless the lease is running at that
 * moment (rule 7), and all that its app wrote to its volume before that part is in the bucket (rule 25). A subclass moves the bytes, and calls {@link #noteEnded} from within whatever ends the request.
 *
 * <p>It ends for its client. Its app is done with it only at {@link #noteFinished}, which may come later, or never.
 */
public abstract class AppRequest {
    /** A WebSocket's close frame waits this long for the frame before it. */
    private static final Duration CLOSE_TIMEOUT = Duration.ofMillis(300);

    private static final int MOST_DIALS = 3;
    private static final Duration LONG_WAIT = Duration.ofSeconds(2);

    /** Requests to one endpoint are taken to last about as long as each other. */
    record Endpoint(AppTenure app, String kind) {}

    /** What the app has begun to answer with. */
    public enum ReplyKind {
        NONE,
        PLAIN,
        /** An event stream that a browser opens again by itself. */
        EVENTS,
        WEBSOCKET
    }

    private final Gate gate;
    private final AppTenure tenure;
    private final Route route;
    private final List<Runnable> endings = new ArrayList<>(2);
    private @Nullable HeldReplies held;
    private @Nullable Endpoint endpoint;
    private @Nullable App recipient;
    private @Nullable ReplyGate volumeGate;
    private boolean withApp;
    private boolean comesAgain;
    private boolean outlastsItsRun;
    private boolean finished;
    private Runnable finishing = () -> {};

    /** Even with an interim reply, or one that is held. */
    private boolean appReplies;

    private LocalTick since = LocalTick.LONG_AGO;
    private @Nullable LocalTick closeBy;
    private int dialsRefused;
    private ReplyKind reply = ReplyKind.NONE;
    private Consumer<ReplyKind> replying = _ -> {};

    protected AppRequest(Gate gate, AppTenure tenure, Route route) {
        this.gate = gate;
        this.tenure = tenure;
        this.route = route;
    }

    /** Its method and path, without what differs between requests of one kind. */
    protected abstract String kind();

    /** Takes a place among the box's requests, in exchange for the one that it has. False if its app has its share. */
    protected abstract boolean takePlace(boolean toWait);

    protected abstract Duration edgesReplyTimeout();

    /** Whether its edge has room for it to wait here through a long start. */
    protected abstract boolean isPatient();

    /** How many visitors have begun to wait behind it at its edge, since that last told. Null if the edge keeps no line behind it. */
    protected @Nullable Integer newlyWaiting() {
        return null;
    }

    protected abstract boolean hasEnded();

    /** Says that no app saw it. Its edge routes it again, unless the box is {@link Refusal#OVERLOADED}. */
    protected abstract void refuse(Refusal why, String detail);

    /** Says that no app saw it, and that no other box would do better. */
    protected abstract void refuseForApp(String reason, String detail);

    /** Ends it so that no reply looks whole. */
    protected abstract void fail(String why);

    /** Ends it as the box's death would, so that an edge may give a read to the next owner. */
    protected abstract void cutOff();

    /** Tells both ends of a WebSocket that it is going away. */
    protected abstract void goAway();

    /** The reply that {@link #replyMayLeave} held may go on. */
    protected abstract void resumeReply();

    /** As {@link #fail}, because its app's writes are not known to be saved. */
    protected void failUnsaved(String why) {
        fail(why);
    }

    /** Whether its method says that it changes nothing. */
    protected boolean isRead() {
        return false;
    }

    /** Whether it runs a command beside its app. Its answer then says nothing of the app's health, nor of what the app has read. */
    protected boolean isExec() {
        return false;
    }

    /** Whether it was answered with 502, as by a web server whose worker has died. That is no sign of life. */
    protected boolean isBadGateway() {
        return false;
    }

    /** False while its run is still on the way to delivering it. */
    protected boolean hasReachedApp() {
        return withApp;
    }

    /** Whether more of it may reach the app, though it has ended here. */
    boolean mayStillBeRelayed() {
        return false;
    }

    /** Whether no app has seen it, and its edge can send it again. */
    protected boolean mayGoBack() {
        return !hasReachedApp();
    }

    public final Route route() {
        return route;
    }

    /** Whether the app may see it, or its reply may leave, at this instant. */
    public final boolean isAllowed() {
        return gate.mayReply(tenure.tenure());
    }

    /** Whether its app has had a visitor, and has since answered nobody for a while. */
    public boolean keepsVisitorsWaiting() {
        Duration unanswered = recipient == null ? null : recipient.visitors.unansweredFor();
        return unanswered != null && unanswered.compareTo(LONG_WAIT) >= 0;
    }

    /** To be called once each piece of the reply is in hand. */
    public void replyCame() {
        if (volumeGate != null) {
            volumeGate.pieceCame();
        }
    }

    /** To be asked before each piece of the reply leaves. After false, it is resumed or failed. */
    public boolean replyMayLeave() {
        appReplies = true;
        if (reply == ReplyKind.PLAIN) {
            noteLife();
        }
        // Before the lease, which may end during the wait.
        if (volumeGate != null && volumeGate.holds()) {
            noteLife();
            return false;
        }
        boolean allowed = isAllowed();
        if (!allowed) {
            requireNonNull(held).add(this);
        }
        return allowed;
    }

    protected final void noteReply(ReplyKind kind) {
        reply = kind;
        replying.accept(kind);
        noteLife();
    }

    private void noteLife() {
        if (appReplies && recipient != null && !isBadGateway() && !isExec()) {
            recipient.answering();
        }
    }

    /** Its run has spent time on it that the app knows nothing of, so every check is made again. */
    protected final void serveAgain() {
        withApp = false;
        requireNonNull(recipient).takeBack(this, false);
    }

    /** Its run refused the connection. */
    protected final void noteUnreachable() {
        withApp = false;
        if (++dialsRefused < MOST_DIALS) {
            requireNonNull(recipient).takeBack(this, true);
        } else {
            refuseForApp(App.APP_FAILED, "The app does not accept connections.");
        }
    }

    /** Its app has written all of a reply, whether or not anybody will get that. */
    protected final void noteFinished() {
        if (!finished) {
            finished = true;
            finishing.run();
        }
    }

    protected final void noteEnded() {
        if (held != null) {
            held.remove(this);
        }
        if (volumeGate != null) {
            volumeGate.cancel();
        }
        if (recipient != null) {
            recipient.ended(this);
        }
        endings.forEach(Runnable::run);
    }

    /** For a reply that is leaving. It covers every commit that the app has been told is saved, and the save that it waited for. */
    protected final BindingVersion bindingVersion() {
        BindingVersion version = tenure.tenure().version();
        return volumeGate == null ? version : version.with(volumeGate.mark());
    }

    final AppTenure tenure() {
        return tenure;
    }

    final Endpoint endpoint() {
        if (endpoint == null) {
            endpoint = new Endpoint(tenure, kind());
        }
        return endpoint;
    }

    final void enter(App itsApp, HeldReplies replies) {
        recipient = itsApp;
        held = replies;
    }

    final void whenEnded(Runnable action) {
        endings.add(action);
    }

    final void whenFinished(Runnable action) {
        finishing = action;
    }

    final boolean isFinished() {
        return finished;
    }

    /** Whether its app has begun a reply, even one that is held. */
    final boolean isAnswered() {
        return appReplies || finished;
    }

    final void noteRunIsGone() {
        outlastsItsRun = true;
    }

    /** A slow client may still be taking its reply. */
    final boolean outlastsItsRun() {
        return outlastsItsRun && hasReachedApp();
    }

    final void whenReplying(Consumer<ReplyKind> action) {
        replying = action;
    }

    final SavedApp.Request save(long carrier, int number) {
        return new SavedApp.Request(carrier, number, route, kind(), since, reply);
    }

    /** @param volume of the run that is about to get it */
    final void gateBy(@Nullable LoadedVolume volume) {
        volumeGate = volume == null ? null : new ReplyGate(this, volume);
    }

    final void handToApp(LocalTick now) {
        since = now;
        withApp = true;
        outlastsItsRun = false;
    }

    /** Whether a move must wait for it: an app has it, or it could go nowhere else. */
    final boolean isInFlight() {
        return withApp || !mayGoBack();
    }

    /** False while it is held, or waits for its app to start. */
    final boolean isWithApp() {
        return withApp;
    }

    /** When it was handed to its app. */
    final LocalTick since() {
        return since;
    }

    final boolean hasReply() {
        return reply != ReplyKind.NONE;
    }

    final boolean isReopenedByClient() {
        return reply == ReplyKind.WEBSOCKET || reply == ReplyKind.EVENTS;
    }

    /** Whether there is no use in waiting for its end. */
    final boolean isLasting(LocalTick now, Duration drain) {
        return reply == ReplyKind.WEBSOCKET || (withApp && since.plus(drain).isBefore(now));
    }

    /** Its app is about to stop. Repeated until it has ended. */
    final void cut(LocalTick now) {
        if (!hasReachedApp()) {
            turnAway(Refusal.MOVING);
        } else if (reply == ReplyKind.WEBSOCKET && closeBy == null) {
            closeBy = now.plus(CLOSE_TIMEOUT);
            goAway();
        } else if (closeBy == null || closeBy.isBefore(now)) {
            fail("it did not finish before the app had to stop");
        }
    }

    /** Whether it was given back, for its edge to send once more. */
    final boolean comesAgain() {
        return comesAgain;
    }

    /** One that its edge cannot send again waits here instead, if the reason may pass. */
    final void turnAway(Refusal why) {
        boolean passes = why == Refusal.WAKING || why == Refusal.BUCKET_AWAY || why == Refusal.LEASE_LAPSED;
        if (passes && recipient != null && !mayGoBack() && !hasEnded()) {
            recipient.visitors.keep(this);
            return;
        }
        comesAgain = why != Refusal.OVERLOADED && mayGoBack();
        refuse(why, "The box refused the request: " + why.text() + ".");
    }

    /** It may be repeated for as long as the lapse lasts. */
    protected void failForLapse() {
        fail("the box's lease lapsed");
    }
}
