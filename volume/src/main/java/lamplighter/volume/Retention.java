package lamplighter.volume;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.StoreTime;

/**
 * The kinds of snapshot, and how many of each a volume keeps. One more drops the oldest of its own kind, so none crowds out another's.
 * Together they fit in a head. A snapshot's id begins with its kind.
 */
public enum Retention {
    HOURLY(24),
    DAILY(7),
    DEPLOY(8),
    /** What a restore or an import replaced, or a version that failed to start had written. */
    UNDO(8),
    MANUAL(15),
    /** For a backup or an export that cannot keep up with the app. */
    COPY(2);

    /** In the id of a repeat, which takes the place of the last with the same beginning. So a crash loop crowds out no other snapshot. */
    public static final String AGAIN = "-again-";

    private final int kept;

    Retention(int kept) {
        this.kept = kept;
    }

    public int kept() {
        return kept;
    }

    public String id(String unique) {
        return name().toLowerCase(Locale.ROOT) + "-" + unique;
    }

    /** The id for what is replaced when the volume is taken back to that checkpoint. */
    static String undoing(String checkpoint) {
        return UNDO.id(checkpoint.substring(checkpoint.indexOf('-') + 1));
    }

    /** Which of these, oldest first, must go for a snapshot of that id. */
    static Optional<Snapshot> displacedBy(String id, List<Snapshot> snapshots) {
        if (id.contains(AGAIN)) {
            String beginning = id.substring(0, id.indexOf(AGAIN)) + AGAIN;
            Optional<Snapshot> last = snapshots.stream()
                    .filter(one -> one.id().startsWith(beginning))
                    .findFirst();
            if (last.isPresent()) {
                return last;
            }
        }
        return Stream.of(values()).filter(kind -> kind.has(id)).findFirst().flatMap(kind -> {
            List<Snapshot> same =
                    snapshots.stream().filter(one -> kind.has(one.id())).toList();
            return same.size() < kind.kept ? Optional.empty() : Optional.of(same.getFirst());
        });
    }

    /** The id of the hourly or daily snapshot that must precede a change made now, if one must. The mark keeps an id from being used twice. */
    static Optional<String> periodicAt(StoreTime now, Mark mark, List<Snapshot> snapshots) {
        String time = Instant.ofEpochMilli(now.epochMillis())
                        .truncatedTo(ChronoUnit.SECONDS)
                        .toString()
                        .replaceAll("[-:]", "")
                + "-" + mark.sequence();
        Duration hour = Duration.ofHours(1);
        if (!DAILY.wasTaken(Duration.ofDays(1), now, snapshots)) {
            return Optional.of(DAILY.id(time));
        }
        return DAILY.wasTaken(hour, now, snapshots) || HOURLY.wasTaken(hour, now, snapshots)
                ? Optional.empty()
                : Optional.of(HOURLY.id(time));
    }

    /** Either way, so that a clock which was once far ahead stops no snapshots. */
    private boolean wasTaken(Duration within, StoreTime now, List<Snapshot> snapshots) {
        return snapshots.stream()
                .anyMatch(one -> has(one.id()) && now.since(one.at()).abs().compareTo(within) < 0);
    }

    boolean has(String id) {
        return id.startsWith(id(""));
    }
}
