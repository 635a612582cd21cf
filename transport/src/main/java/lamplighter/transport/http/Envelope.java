package lamplighter.transport.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.time.Duration;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Route;
import org.jspecify.annotations.Nullable;

/**
 * A request's {@link Route}, as it travels from edge to box:
 * {@code Lamplighter-Route: SLOT SLOT_GENERATION GENERATION CATALOG_VERSION APP_ID APP HOSTNAME}; clients cannot send it and apps never see it.
 * Its proof is in {@code Lamplighter-Proof}. A request of {@code apps exec} has no hostname, and the rest in {@code Lamplighter-Exec-Route}.
 * A box of 0.6.1 finds no route in that, and so gives it to no app.
 *
 * @param patient whether it may wait at the box for as long as its app takes to start
 * @param newlyWaiting null, unless the edge holds its app's other requests until the app gets this one, which the box then says
 *     with a 102. It is how many have begun to wait there since the edge last told.
 */
public record Envelope(
        Route route, boolean patient, @Nullable Integer newlyWaiting) {
    private static final AsciiString WAITING = AsciiString.cached("lamplighter-waiting");
    private static final AsciiString PATIENT = AsciiString.cached("lamplighter-patient");
    private static final AsciiString ROUTE = AsciiString.cached("lamplighter-route");
    private static final AsciiString EXEC_ROUTE = AsciiString.cached("lamplighter-exec-route");
    private static final AsciiString PROOF = AsciiString.cached("lamplighter-proof");
    private static final AsciiString REPLY_TIMEOUT = AsciiString.cached("lamplighter-reply-timeout");
    private static final Duration USUAL_REPLY_TIMEOUT = Duration.ofMinutes(1);

    public Envelope(Route route, boolean patient) {
        this(route, patient, null);
    }

    /** Tells the box if the edge awaits a reply for less than the usual time. */
    static void writeReplyTimeout(Duration timeout, HttpHeaders headers) {
        if (timeout.compareTo(USUAL_REPLY_TIMEOUT) < 0) {
            headers.setInt(REPLY_TIMEOUT, (int) timeout.toMillis());
        }
    }

    static Duration replyTimeoutIn(HttpHeaders headers) {
        Integer millis = headers.getInt(REPLY_TIMEOUT);
        return millis == null ? USUAL_REPLY_TIMEOUT : Duration.ofMillis(millis);
    }

    /** The app's name. */
    public String app() {
        return route.app().name();
    }

    public boolean isExec() {
        return route.hostname().isEmpty();
    }

    public void writeTo(HttpHeaders headers) {
        if (patient) {
            headers.set(PATIENT, "1");
        } else {
            headers.remove(PATIENT);
        }
        if (newlyWaiting != null) {
            headers.setInt(WAITING, newlyWaiting);
        } else {
            headers.remove(WAITING);
        }
        if (route.proof() == Route.NO_PROOF) {
            headers.remove(PROOF);
        } else {
            headers.setInt(PROOF, route.proof());
        }
        headers.set(
                isExec() ? EXEC_ROUTE : ROUTE,
                route.slot() + " " + route.slotGeneration() + " " + route.generation() + " " + route.catalog() + " "
                        + route.app().id().text() + " " + app() + (isExec() ? "" : " " + route.hostname()));
    }

    static @Nullable Envelope of(HttpHeaders headers) {
        String visit = headers.get(ROUTE);
        String[] fields = (visit != null ? visit : headers.get(EXEC_ROUTE, "") + " ").split(" ", -1);
        if (fields.length != 7 || fields[6].isEmpty() == (visit != null)) {
            return null;
        }
        try {
            return new Envelope(
                    new Route(
                            fields[6],
                            new AppRef(new AppId(fields[4]), fields[5]),
                            Integer.parseInt(fields[0]),
                            Long.parseLong(fields[1]),
                            Long.parseLong(fields[2]),
                            Long.parseLong(fields[3]),
                            headers.getInt(PROOF, Route.NO_PROOF)),
                    headers.contains(PATIENT),
                    headers.getInt(WAITING));
        } catch (IllegalArgumentException _) {
            return null;
        }
    }
}
