package lamplighter.protocol.state.roster;

import java.util.List;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.RequestId;
import org.jspecify.annotations.Nullable;

/**
 * What callers' conditions on drains and settings are checked against.
 *
 * @param epoch the last one that drained or undrained, changed the settings, or stored a request id
 * @param requests the last few, oldest first
 */
public record ChoiceLog(long epoch, List<Entry> requests) {
    public static final ChoiceLog NONE = new ChoiceLog(0, List.of());

    private static final int REQUESTS_KEPT = 256;

    /** @param epoch the one that made it */
    public record Entry(RequestId request, long epoch) {}

    ChoiceLog with(long next, @Nullable RequestId request) {
        if (request == null) {
            return new ChoiceLog(next, requests);
        }
        Stream<Entry> kept = requests.stream().skip(requests.size() < REQUESTS_KEPT ? 0 : 1);
        return new ChoiceLog(
                next, Stream.concat(kept, Stream.of(new Entry(request, next))).toList());
    }
}
