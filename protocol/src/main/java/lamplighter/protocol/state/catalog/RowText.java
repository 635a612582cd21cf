package lamplighter.protocol.state.catalog;

import java.util.Objects;
import lamplighter.protocol.kernel.Names;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;

/**
 * A row as the head's log holds it: its name, and then its fields.
 *
 * <pre>
 * a hostname's:  STATUS app slot version [grant]
 * an app's:      status id slot offset version [other-slot began version time] [+]
 * a request's:   !r command version result
 * </pre>
 *
 * An app of {@code =} has the hostname's name, and a grant is left out if it is the version. A plus
 * marks an app that is defined.
 */
final class RowText {
    private static final String UNSETTLED = ">";
    private static final String GONE = "!";

    private static final String SAME_NAME = "=";
    private static final String DEFINED = "+";
    private static final String REQUEST = GONE + "r";

    private RowText() {}

    static String of(Row row) {
        return switch (row) {
            case HostRow host ->
                codeOf(host.status())
                        + ' '
                        + (host.app().equals(host.name()) ? SAME_NAME : host.app())
                        + (" " + host.slot() + " " + host.version())
                        + (host.grant() == host.version() ? "" : " " + host.grant());
            case RequestRow made ->
                REQUEST + " " + made.request().command() + " " + made.version() + " " + made.result();
            case AppRow app -> {
                AppRow.Move move = app.move();
                yield codeOf(app.status())
                        + (" " + app.id() + " " + app.slot() + " " + app.offset() + " " + app.version())
                        + (move == null
                                ? ""
                                : " " + move.other() + " " + move.began() + " " + move.version() + " "
                                        + move.at().epochMillis())
                        + (app.defined() ? " " + DEFINED : "");
            }
        };
    }

    static Row parse(String line) {
        try {
            int space = line.indexOf(' ');
            return parse(line.substring(0, space), line.substring(space + 1).split(" ", -1));
        } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
            throw new IllegalArgumentException(Names.quote(line) + " is not a row", e);
        }
    }

    private static Row parse(String name, String[] fields) {
        if (fields[0].equals(REQUEST)) {
            return RequestRow.of(name, fields[1], fields[3], Long.parseLong(fields[2]));
        }
        for (HostRow.Status status : HostRow.Status.values()) {
            if (codeOf(status).equals(fields[0])) {
                return new HostRow(
                        name,
                        fields[1].equals(SAME_NAME) ? name : fields[1],
                        slot(fields[2]),
                        status,
                        Long.parseLong(fields[fields.length - 1]),
                        Long.parseLong(fields[3]));
            }
        }
        boolean defined = fields[fields.length - 1].equals(DEFINED);
        for (AppRow.Status status : AppRow.Status.values()) {
            if (codeOf(status).equals(fields[0])) {
                return new AppRow(
                        name,
                        new AppId(fields[1]),
                        slot(fields[2]),
                        Long.parseLong(fields[3]),
                        status,
                        fields.length == (defined ? 6 : 5)
                                ? null
                                : new AppRow.Move(
                                        slot(fields[5]),
                                        Long.parseLong(fields[6]),
                                        Long.parseLong(fields[7]),
                                        new StoreTime(Long.parseLong(fields[8]))),
                        Long.parseLong(fields[4]),
                        defined);
            }
        }
        throw new IllegalArgumentException("unknown status");
    }

    private static int slot(String field) {
        return Objects.checkIndex(Integer.parseInt(field), CatalogHead.MAX_SLOTS);
    }

    private static String codeOf(HostRow.Status status) {
        return switch (status) {
            case ARRIVING -> "A";
            case LIVE -> "L";
            case LEAVING -> UNSETTLED + "L";
            case GONE -> GONE + "L";
        };
    }

    private static String codeOf(AppRow.Status status) {
        return switch (status) {
            case NEW -> "n";
            case RESTORING -> "restoring";
            case LIVE -> "a";
            case MOVING -> UNSETTLED + "moving";
            case MOVED -> UNSETTLED + "moved";
            case DELETING -> UNSETTLED + "deleting";
            case GONE -> GONE + "a";
        };
    }
}
