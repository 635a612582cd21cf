package lamplighter.protocol.state.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One fact of the catalog, about a hostname, an app or a request. A row's key includes all that decides its positions. So a row
 * never changes position: it is gone from the old key, and appears under a new one.
 *
 * <p>A row that is gone stays for a while, only so that a repeated or stalled command can tell what happened.
 */
public sealed interface Row permits HostRow, AppRow, RequestRow {
    /** Two rows compare equal when they have the same key. */
    Comparator<Row> BY_KEY =
            Comparator.comparing(Row::name).thenComparing(Row::appInKey).thenComparingInt(Row::slot);

    /** A row that is gone is kept for at least this many versions. */
    long TOMBSTONE_LIFE = 10_000;

    /** The hostname, or the app's name. */
    String name();

    int slot();

    /** The version of the catalog that wrote this row. */
    long version();

    boolean isGone();

    /** Whether a change has been decided, and some of its steps are left. Anybody may take them. */
    boolean isUnsettled();

    /** Among the rows of its name, the one that has its key. */
    default @Nullable Row sameKeyAmong(List<Row> rows) {
        for (int i = 0; i < rows.size(); i++) {
            Row other = rows.get(i);
            if (other.slot() == slot() && appInKey(other).equals(appInKey(this))) {
                return other;
            }
        }
        return null;
    }

    private static String appInKey(Row row) {
        return row instanceof HostRow host ? host.app() : "";
    }

    /** As in the head's log. */
    @JsonValue
    default String line() {
        return name() + ' ' + RowText.of(this);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Row parse(String line) {
        return RowText.parse(line);
    }
}
