package lamplighter.transport.http;

import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.function.Consumer;

/** Follows one {@link Exchange}, on its event loop. */
public interface Observer {
    Observer NONE = new Observer() {};

    /** A piece of an app's reply is in hand. It is not called again when a held piece is offered anew. */
    default void replyCame() {}

    /**
     * Asked before each piece of an app's reply leaves, so it must be cheap. False holds the reply, and stops reading
     * more of it, until {@link Exchange#resumeReply} or {@link Exchange#fail}.
     */
    default boolean replyMayLeave() {
        return true;
    }

    /** The head of an app's reply is leaving. It is not called for our own refusals and errors. */
    default void replying(HttpResponse head) {}

    /** The upstream has sent the head of a reply, or of an interim one. */
    default void replied(HttpResponse head) {}

    /** The upstream has sent all of its reply. On a box this may come after {@link #ended}, for a reply that was no longer wanted. */
    default void upstreamFinished() {}

    /** The upstream has begun a reply with neither a length nor chunks. */
    default void replyEndsByClosing() {}

    /**
     * The upstream has closed a connection whose reply has no other end. The reply is whole only if the verdict, on the event
     * loop, is that the app meant it.
     */
    default void confirmClose(Consumer<Boolean> byTheApp) {
        byTheApp.accept(true);
    }

    /** A box refused the request, so no app saw it. The exchange is waiting again. */
    default void refused(Exchange exchange, String reason) {
        exchange.refuse(HttpResponseStatus.SERVICE_UNAVAILABLE, reason, "The box refused the request.");
    }

    /** No connection was made, so no app saw the request. The exchange is waiting again. */
    default void unreachable(Exchange exchange, String why) {
        exchange.refuse(HttpResponseStatus.SERVICE_UNAVAILABLE, Answers.UNREACHABLE, "The app cannot be reached.");
    }

    /** {@link Relay#recall} took the request back before any of it was sent. The exchange is waiting again. */
    default void recalled(Exchange exchange) {
        unreachable(exchange, "it was recalled");
    }

    /**
     * The upstream was lost before it answered, and an app may have seen the request. The exchange is waiting again, but
     * may be forwarded only if it {@linkplain Exchange#isRepeatable is repeatable}, and any refusal becomes a 502.
     */
    default void lost(Exchange exchange, String why) {
        exchange.broken(why);
    }

    /**
     * Before {@link #ended}: a {@link Delivery} goes on, whatever becomes of its exchange.
     *
     * @param hangUp tells the app that its client has gone, behind all that the client sent
     */
    default void deliveryBegan(Runnable hangUp) {}

    /** How much of the upload, or of a WebSocket's messages, the kernel holds for an app that has yet to read it. */
    default long unreadBytes() {
        return 0;
    }

    /** Whether a WebSocket's messages are still delivered once its client has left. If not, the upstream is hung up on at once. */
    default boolean keepsUnreadMessages() {
        return true;
    }

    /** Whether a WebSocket's client can open it again elsewhere. If not, a drain waits for it as for any reply. */
    default boolean isReopened() {
        return true;
    }

    /** Whether the app may be unable to read. */
    default boolean isFrozen() {
        return false;
    }

    /** Whether the app has owed other visitors an answer for a while, and has given none. */
    default boolean keepsVisitorsWaiting() {
        return false;
    }

    /** How long an app may take over what it has read from its socket, while it writes on. */
    default Duration grace() {
        return Duration.ofSeconds(10);
    }

    /** The relay hangs up on an app that may not have finished with the delivery. */
    default void deliveryCut() {}

    /** The delivery is over, or is no longer worth waiting for. It may be called more than once, before or after {@link #ended}. */
    default void deliveryEnded() {}

    /** The exchange's {@link Tally} has a new status, or more bytes. */
    default void tallied() {}

    /** Called once: the reply was handed to the socket, or the client or the upstream went away. */
    default void ended() {}
}
