package lamplighter.protocol.state.app;

import java.util.List;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.RequestId;
import lamplighter.protocol.kernel.time.StoreTime;
import org.jspecify.annotations.Nullable;

/**
 * An operator's last word on whether an app may run. It is no part of any version, so no deploy or rollback changes it.
 *
 * @param isOn false once the app has been resumed
 * @param changes goes into the app's tag. Each write raises it, and it jumps when a backup brings back old version numbers.
 * @param requests the last few that wrote it, oldest first
 */
public record Suspension(boolean isOn, long changes, List<RequestId> requests) {
    private static final int REMEMBERED = 8;

    public Suspension {
        requests = List.copyOf(requests);
    }

    /** The same word, for versions from a backup. No tag that was read before the restore matches them, or any change of them. */
    public static Suspension restoredAt(@Nullable Suspension last, StoreTime now) {
        return last == null
                ? new Suspension(false, now.epochMillis(), List.of())
                : new Suspension(last.isOn, Math.max(last.changes + 1, now.epochMillis()), last.requests);
    }

    /** @param last null for an app that has never been suspended or resumed */
    public static Suspension after(@Nullable Suspension last, boolean isOn, RequestId request) {
        if (last == null) {
            return new Suspension(isOn, 1, List.of(request));
        }
        Stream<RequestId> kept = last.requests.stream().skip(Math.max(0, last.requests.size() + 1 - REMEMBERED));
        return new Suspension(
                isOn, last.changes + 1, Stream.concat(kept, Stream.of(request)).toList());
    }
}
