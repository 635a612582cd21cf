package lamplighter.cli.common;

import java.time.Duration;
import java.util.List;
import lamplighter.node.Amounts;
import lamplighter.operator.volumes.VolumeReport;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;

/** Numbers and times as a person reads them. */
public final class Words {
    private static final int MOST_NAMED = 20;

    private Words() {}

    public static String number(long value) {
        return Amounts.number(value);
    }

    public static String count(long value, String noun) {
        return Amounts.count(value, noun);
    }

    public static String size(long bytes) {
        return Amounts.size(bytes);
    }

    public static String folders(VolumeReport volume) {
        return volume.folders().isEmpty() ? "off, but its data is kept" : String.join(", ", volume.folders());
    }

    public static String volume(VolumeReport volume) {
        if (volume.damage() != null) {
            return "LOST: " + volume.damage();
        }
        return "%s of %s in %s; %s"
                .formatted(
                        size(volume.size().bytes()),
                        size(volume.quotaBytes()),
                        count(volume.size().files(), "file"),
                        volume.savedAt() == null
                                ? "never saved"
                                : count(volume.saves(), "save") + ", the last at " + volume.savedAt());
    }

    /** {@code a, b and 12 more}. */
    public static String some(List<String> names) {
        return some(names, MOST_NAMED);
    }

    public static String some(List<String> names, int most) {
        return String.join(", ", names.stream().limit(most).toList())
                + (names.size() > most ? " and " + number((long) names.size() - most) + " more" : "");
    }

    /** In its two largest units: {@code 42s}, {@code 3m05s}, {@code 2d04h}. */
    public static String span(Duration span) {
        if (span.toMinutes() == 0) {
            return span.toSeconds() + "s";
        }
        if (span.toHours() == 0) {
            return "%dm%02ds".formatted(span.toMinutes(), span.toSecondsPart());
        }
        return span.toDays() == 0
                ? "%dh%02dm".formatted(span.toHours(), span.toMinutesPart())
                : "%dd%02dh".formatted(span.toDays(), span.toHoursPart());
    }

    /** Both moments are the store's, so this machine's clock plays no part. */
    public static String moment(StoreTime moment, StoreTime now) {
        return moment + " (" + span(Spans.max(Duration.ZERO, now.since(moment))) + " ago)";
    }
}
