package lamplighter.transport.http;

import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Follows one {@link Exchange}, on its event loop. */
public interface Observer {
    Observer NONE = new Observer() {};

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
    default void replied() {}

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

    /** Before {@link #ended}: an upload that the upstream has acknowledged goes on, whatever becomes of its exchange. */
    default void deliveryBegan(Predicate<Duration> movedWithin) {}

    /** Whether an app that has all of that upload may still be reading it. Its connection stays open meanwhile, unless it writes. */
    default boolean awaitsDelivery() {
        return false;
    }

    /** That upload's connection has closed, before or after {@link #ended}. */
    default void deliveryEnded() {}

    /** Called once: the reply was handed to the socket, or the client or the upstream went away. */
    default void ended() {}
}
