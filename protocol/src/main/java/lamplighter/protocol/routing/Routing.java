package lamplighter.protocol.routing;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.link.BindingVersion;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.protocol.state.roster.Member;
import org.jspecify.annotations.Nullable;

/** What a {@link RoutedRequest} needs from the {@link Router}. Any thread may call. */
public interface Routing {
    /** No hostname begins so. */
    String APP_MARK = "@";

    /** Stands for a hostname in a request that is for the app of that name. Its route has no hostname, and so obeys the app's whole fence. */
    static String keyOfApp(String name) {
        return APP_MARK + name;
    }

    /** The number of the first read of the catalog to begin after this call, which has every change confirmed so far. */
    long nextRead();

    /**
     * @param hostname is normalised
     * @param read the name counts as unknown only once this read of the catalog lacks it
     */
    Decision route(String hostname, long read);

    /** A box has refused a request for the age of this edge's catalog. */
    void catalogIsStale();

    /** Runs the task once, on any thread, when the hostname's decision is no longer this one, or after about a second. */
    void await(String hostname, Decision decision, Runnable retry);

    Settings settings();

    /** Whose share a request takes that waits for this reason. */
    HeldRequests.Account account(String hostname, Refusal reason);

    /** The box has answered a request, if only to refuse it. */
    void replied(Member box);

    /** The route's app has begun its reply. */
    void answered(Decision.Forward route, @Nullable BindingVersion version, LocalTick sent, LocalTick now);

    /** For how long the box has been suspected, or was until a moment ago. */
    Duration silenceOf(Member box);

    /** A connection for requests could not be made. */
    void dialFailed(String incarnation);
}
