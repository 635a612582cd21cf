package lamplighter.operator.migration;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A row of an old catalog: this hostname belongs, or once belonged, to the app of this name.
 *
 * @param floor the hostname was served only at generations above this
 * @param status {@code L}ive, {@code R}emoved from the app, or {@code D}eleted with it
 * @param movingTo the app that was to get the hostname, unless it has a live row
 * @param version that of the catalog which last wrote it
 */
record OldRow(
        String hostname,
        String app,
        int slot,
        long floor,
        char status,
        @Nullable String movingTo,
        long version) {
    /** {@code hostname app slot floor status[>app] [+]version}. The plus marks a move that is only a removal. */
    private static final Pattern LINE =
            Pattern.compile("(\\S+) (\\S+) (\\d{1,7}) (-?\\d{1,18}) ([LRD])(?:>(\\S+))? (\\+?)(\\d{1,18})");

    static OldRow parse(String line) {
        Matcher fields = LINE.matcher(line);
        if (!fields.matches()) {
            throw OldObjects.damage("the catalog has a corrupt row, " + line);
        }
        String hostname = fields.group(1);
        return new OldRow(
                hostname,
                fields.group(2).equals("=") ? hostname : fields.group(2),
                Integer.parseInt(fields.group(3)),
                Long.parseLong(fields.group(4)),
                fields.group(5).charAt(0),
                fields.group(7).isEmpty() ? fields.group(6) : null,
                Long.parseLong(fields.group(8)));
    }

    boolean isLive() {
        return status == 'L';
    }

    /** False for a deleted app's, and for those that only store a fact about the catalog. */
    boolean showsAnApp() {
        return status != 'D' && !app.startsWith("-");
    }
}
