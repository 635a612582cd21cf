package lamplighter.protocol.state.binding;

import java.util.List;
import lamplighter.protocol.kernel.Format4;
import lamplighter.protocol.kernel.time.StoreTime;
import org.jspecify.annotations.Nullable;

/**
 * The boxes that have sent an app away because it did not start there, since it last started anywhere.
 *
 * @param at when the last of them did
 * @param version the one that did not start. Null where 0.6.0 has written, which then stands for any.
 * @param due the last time of its schedule that came on that box, or {@link #NO_TIME}. Null in format 3, which then stands for any.
 */
public record FailedStarts(
        String app,
        List<String> boxes,
        StoreTime at,
        @Nullable Long version,
        @Format4 @Nullable StoreTime due) {
    public static final StoreTime NO_TIME = new StoreTime(0);

    public FailedStarts {
        boxes = List.copyOf(boxes);
    }

    public boolean mayHaveMissed(StoreTime time) {
        return due == null || due.equals(time);
    }

    public boolean concerns(long run) {
        return version == null || version == run;
    }
}
