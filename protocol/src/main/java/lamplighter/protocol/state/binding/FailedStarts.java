package lamplighter.protocol.state.binding;

import java.util.List;
import lamplighter.protocol.kernel.Format4;
import lamplighter.protocol.kernel.time.StoreTime;
import org.jspecify.annotations.Nullable;

/**
 * The boxes that have sent an app away because it did not start there, since it last started anywhere.
 *
 * @param boxes empty if it was failing as it left for another reason
 * @param at when the last of them did
 * @param version the one that did not start. Null where 0.6.0 has written, which then stands for any.
 * @param due the last time of its schedule that came on that box, or {@link #NO_TIME}. Null in format 3, which then stands for any.
 * @param why how it failed. Null in format 3.
 */
public record FailedStarts(
        String app,
        List<String> boxes,
        StoreTime at,
        @Nullable Long version,
        @Format4 @Nullable StoreTime due,
        @Format4 @Nullable String why) {
    public static final StoreTime NO_TIME = new StoreTime(0);

    public FailedStarts {
        boxes = List.copyOf(boxes);
    }

    public FailedStarts because(String cause) {
        return new FailedStarts(app, boxes, at, version, due, cause);
    }

    /** For reports. */
    public String text() {
        if (why != null && boxes.isEmpty()) {
            return beforeItMoved(why);
        }
        return "it did not start on %s, and has not answered since%s"
                .formatted(String.join(" and ", boxes), why == null ? "" : " (" + why + ")");
    }

    public static String beforeItMoved(String why) {
        String note = "; that was on an earlier box, and it has not answered since";
        return why.endsWith(note) ? why : why + note;
    }

    public boolean mayHaveMissed(StoreTime time) {
        return due == null || due.equals(time);
    }

    public boolean concerns(long run) {
        return version == null || version == run;
    }
}
