package lamplighter.simulator.fleet;

import java.time.Duration;
import lamplighter.apps.AppHost;
import lamplighter.apps.AppRequest;
import lamplighter.protocol.agent.Gate;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.link.BindingVersion;
import lamplighter.protocol.state.link.Refusal;
import org.jspecify.annotations.Nullable;

/** The shipped {@link AppRequest}, with no bytes to move. */
final class BoxRequest extends AppRequest {
    enum Kind {
        READ,
        WRITE,
        LONG_POLL,
        /** Its client hangs up before the app has finished. */
        ABANDONED
    }

    /** Hears what becomes of the request on the box. */
    interface Sender {
        default void reachedApp(AppTenure app) {}

        default boolean isPatient() {
            return true;
        }

        default @Nullable Integer newlyWaiting() {
            return null;
        }

        default void served(BindingVersion version) {}

        default void refused(Refusal why) {}

        default void answered(Answer answer) {}

        default void cutOff() {}
    }

    private final Agent agent;
    private final AppTenure app;
    private final Route routed;
    private final Kind kind;
    private final Sender sender;
    private Runnable leaves = () -> {};
    private long reachedAppAt;
    private boolean hasPlace;
    private boolean wasLetIn;
    private boolean ended;

    BoxRequest(Agent agent, AppTenure tenure, Route route, Kind kind, Sender sender) {
        super(agent.box().gate(), tenure, route);
        this.agent = agent;
        this.app = tenure;
        this.routed = route;
        this.kind = kind;
        this.sender = sender;
    }

    boolean is(Kind one) {
        return kind == one;
    }

    long reachedAppAt() {
        return reachedAppAt;
    }

    void reachApp() {
        reachedAppAt = agent.machine().world.now();
        sender.reachedApp(app);
    }

    /** Its client sends another by the same route. Null if the gate refuses that. */
    @Nullable
    BoxRequest followWith(Kind another) {
        if (agent.box().gate().admit(routed) instanceof Gate.Admitted(var admitted)) {
            var next = new BoxRequest(agent, admitted, routed, another, new Sender() {});
            agent.apps().hosted.serve(next);
            return next;
        }
        return null;
    }

    /** Its edge has closed the connection. An app that has it works on. */
    void hangUp() {
        end(() -> {});
    }

    /** Its app is at work on it at this instant. */
    void workOn() {
        agent.machine().fleet.observer().workedOn(agent, routed, app);
    }

    void endAsFailed(String why) {
        end(() -> sender.answered(new Answer.Failed(why)));
    }

    /** From its app. */
    void reply(boolean success, Runnable ifItLeaves) {
        agent.machine().relay().passOn(agent.apps().traffic, () -> takeReply(success, ifItLeaves));
    }

    private void takeReply(boolean success, Runnable ifItLeaves) {
        leaves = ifItLeaves;
        replyCame();
        noteFinished();
        if (ended) {
            return;
        }
        noteReply(ReplyKind.PLAIN);
        if (success) {
            resumeReply();
        } else {
            endAsFailed("the app could not commit");
        }
    }

    /** The app has done its work, so this cuts nothing. */
    @Override
    protected void failUnsaved(String why) {
        endAsFailed(why);
    }

    @Override
    protected boolean isRead() {
        return kind != Kind.WRITE;
    }

    @Override
    protected boolean isPatient() {
        return sender.isPatient();
    }

    @Override
    protected @Nullable Integer newlyWaiting() {
        return sender.newlyWaiting();
    }

    @Override
    protected void resumeReply() {
        if (!ended && replyMayLeave()) {
            leaves.run();
            end(() -> sender.served(bindingVersion()));
        }
    }

    @Override
    protected String kind() {
        return kind.name();
    }

    @Override
    protected boolean takePlace(boolean toWait) {
        releasePlace();
        wasLetIn |= !toWait;
        hasPlace = !toWait && agent.machine().relay().takePlace(routed.app().id());
        return toWait || hasPlace;
    }

    private void releasePlace() {
        if (hasPlace) {
            hasPlace = false;
            agent.machine().relay().releasePlace(routed.app().id());
        }
    }

    @Override
    protected Duration edgesReplyTimeout() {
        return AppHost.DEFAULT_HANG_TIMEOUT;
    }

    @Override
    protected boolean hasEnded() {
        return ended;
    }

    @Override
    protected void refuse(Refusal why, String detail) {
        if (!ended && !wasLetIn && (why == Refusal.MOVING || why == Refusal.BUCKET_AWAY)) {
            agent.machine().fleet.observer().heldInVain(agent, app);
        }
        end(() -> sender.refused(why));
    }

    @Override
    protected void refuseForApp(String reason, String detail) {
        end(() -> sender.answered(new Answer.AppFailed(reason)));
    }

    @Override
    protected void fail(String why) {
        if (!ended && isAllowed()) {
            agent.machine().fleet.observer().cut(agent, app.tenure(), routed);
        }
        endAsFailed(why);
    }

    @Override
    protected void cutOff() {
        end(sender::cutOff);
    }

    @Override
    protected void goAway() {
        throw new IllegalStateException("no simulated request is a WebSocket");
    }

    private void end(Runnable tell) {
        if (!ended) {
            ended = true;
            releasePlace();
            tell.run();
            noteEnded();
        }
    }
}
