package lamplighter.node.upgrade;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.SortedMap;
import lamplighter.protocol.state.move.BucketAddress;
import org.jspecify.annotations.Nullable;

/**
 * What the processes of one node tell each other. They are of different releases, so this is a stored format, and so is every
 * body: only add to it. Descriptors go by the sender's numbers, and follow on a socket of their own.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
sealed interface Message {
    /** Raise it for a change that an older process cannot bear, here or between agent and guard. A newer one reads both. */
    int FORMAT = 1;

    /** What the new process needs in order to start. The ports are by flag. */
    record Offer(
            int version,
            long pid,
            SortedMap<String, Integer> ports,
            @Nullable BucketAddress movedTo,
            byte[] body) implements Message {}

    record Ready(String release) implements Message {}

    /** The old process stands still. */
    record State(List<Retired> retired, List<Integer> descriptors, byte[] body) implements Message {}

    /** An earlier process of the node. They are listed oldest first. */
    record Retired(long pid, int socket, boolean finished) {}

    /** The new process has taken up the state, and has not acted on it. */
    record Accepted() implements Message {}

    /** The old process will never act again. */
    record Commit() implements Message {}

    /** Between the acting process and a retired one, about the requests that this still carries. */
    record Note(byte[] body) implements Message {}

    /** The retired process has no connection left. */
    record Finished() implements Message {}

    /** SIGTERM, passed on. */
    record Stop() implements Message {}

    /** SIGUSR2, passed on. */
    record Upgrade() implements Message {}

    /** The node is stopping, so the retired process is to close its connections. */
    record Drain() implements Message {}

    /** With this status the node ends, once the sender has. */
    record Exit(int code) implements Message {}
}
