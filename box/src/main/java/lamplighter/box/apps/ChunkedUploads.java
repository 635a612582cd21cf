package lamplighter.box.apps;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import lamplighter.transport.http.Upstream;
import org.jspecify.annotations.Nullable;

/**
 * One run gets a body in chunks only if it is known to read them, since many servers and frameworks take such a body for an empty
 * one. Any other gets it whole, with its length. Only Node's server can show what it is: it turns an unknown expectation down by
 * itself, unseen by the app. A run is asked at its first such upload.
 */
final class ChunkedUploads {
    private static final Pattern HEAD = Pattern.compile("(?s)^(.*?\n)\r?\n");
    private static final int ANSWER_SECONDS = 10;

    private final @Nullable Path folder;
    private boolean known;
    private boolean streams;

    /** @param folder where bodies wait; null if the run is known to read chunks */
    ChunkedUploads(@Nullable Path folder) {
        this.folder = folder;
        known = folder == null;
        streams = known;
    }

    boolean mayStream() {
        return streams;
    }

    /** Calls back once the body may stream, or has a length. */
    void prepare(AdmittedRequest request, Upstream app, Runnable then) {
        if (known) {
            streamOrGather(request, then);
            return;
        }
        EventLoop loop = request.exchange().eventLoop();
        var probe = new HttpProbe(loop, app, "OPTIONS *", "Expect: nothing\r\n", request, HEAD, head -> {
            known |= head.isPresent();
            streams |= head.filter(ChunkedUploads::isNodes).isPresent();
            streamOrGather(request, then);
        });
        var _ = loop.schedule(probe::giveUp, ANSWER_SECONDS, TimeUnit.SECONDS);
    }

    private void streamOrGather(AdmittedRequest request, Runnable then) {
        if (streams) {
            then.run();
        } else {
            request.exchange().gatherBody(requireNonNull(folder), then);
        }
    }

    static boolean isNodes(String head) {
        String lower = head.toLowerCase(Locale.ROOT);
        return lower.startsWith("http/1.1 417") && lower.contains("\nkeep-alive:") && !lower.contains("\nserver:");
    }
}
