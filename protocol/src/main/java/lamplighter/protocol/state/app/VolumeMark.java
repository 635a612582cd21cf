package lamplighter.protocol.state.app;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;

/**
 * Says that the bucket has acknowledged so many heads of a volume. That stays true whoever repeats it, and however late, until a recovery.
 * Beats and replies carry it, since the app's record is written seldom (journal/forgotten-saves.md).
 *
 * @param volume the end of the volume's id, which is random
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"volume", "mark"})
public record VolumeMark(String volume, long mark) {
    private static final int DIGITS = 12;

    public static VolumeMark of(AppVolume volume) {
        return new VolumeMark(volume.id().substring(Math.max(0, volume.id().length() - DIGITS)), volume.mark());
    }
}
