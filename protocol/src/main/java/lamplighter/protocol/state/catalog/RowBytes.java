package lamplighter.protocol.state.catalog;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import lamplighter.protocol.kernel.packed.Packer;
import lamplighter.protocol.kernel.packed.Unpacker;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;

/**
 * The rows of one name, as pages hold them. Each begins with its status and with flags that say which of its fields follow. An app
 * with one hostname of the same name takes about 22 bytes, 16 of them for its id.
 */
final class RowBytes {
    private static final List<Enum<?>> STATUSES = List.of(
            AppRow.Status.LIVE,
            HostRow.Status.LIVE,
            AppRow.Status.NEW,
            AppRow.Status.MOVING,
            AppRow.Status.MOVED,
            AppRow.Status.DELETING,
            AppRow.Status.GONE,
            HostRow.Status.ARRIVING,
            HostRow.Status.LEAVING,
            HostRow.Status.GONE,
            AppRow.Status.RESTORING);
    private static final int STATUS = 0xf;

    /** In place of a status. */
    private static final int REQUEST = 0xf;

    private static final int APP_IS_DEFINED = 0x10;
    private static final int APP_HAS_OFFSET = 0x20;
    private static final int APP_HAS_MOVED = 0x40;

    /** Its slot and version are those of the row before it. */
    private static final int HOST_IS_ALIKE = 0x10;

    private static final int HOST_NAMES_APP = 0x20;
    private static final int HOST_HAS_GRANT = 0x40;

    private static final int ID_BYTES = 16;

    private RowBytes() {}

    static byte[] of(List<Row> rows) {
        var out = new Packer();
        for (int i = 0; i < rows.size(); i++) {
            switch (rows.get(i)) {
                case AppRow app -> pack(app, out);
                case RequestRow made -> pack(made, out);
                case HostRow host ->
                    pack(
                            host,
                            i > 0
                                    && rows.get(i - 1).slot() == host.slot()
                                    && rows.get(i - 1).version() == host.version(),
                            out);
            }
        }
        return out.toBytes();
    }

    static List<Row> parse(String name, byte[] bytes) {
        var rows = new ArrayList<Row>(2);
        var in = new Unpacker(bytes);
        while (in.hasMore()) {
            int flags = in.smallNumber();
            if (flags == REQUEST) {
                rows.add(RequestRow.of(name, in.name(), in.name(), in.number()));
                continue;
            }
            Enum<?> status = STATUSES.get(flags & STATUS);
            rows.add(
                    status instanceof AppRow.Status ofApp
                            ? app(name, ofApp, flags, in)
                            : host(name, (HostRow.Status) status, flags, in, rows));
        }
        return rows;
    }

    private static void pack(RequestRow made, Packer out) {
        out.number(REQUEST);
        out.name(made.request().command());
        out.name(made.result());
        out.number(made.version());
    }

    private static void pack(AppRow app, Packer out) {
        AppRow.Move move = app.move();
        out.number(STATUSES.indexOf(app.status())
                | (app.defined() ? APP_IS_DEFINED : 0)
                | (app.offset() != 0 ? APP_HAS_OFFSET : 0)
                | (move != null ? APP_HAS_MOVED : 0));
        out.bytes(HexFormat.of().parseHex(app.id().text()));
        out.number(app.slot());
        if (app.offset() != 0) {
            out.number(app.offset());
        }
        if (move != null) {
            out.number(move.other());
            out.number(move.began());
            out.number(move.version());
            out.number(move.at().epochMillis());
        }
        out.number(app.version());
    }

    private static AppRow app(String name, AppRow.Status status, int flags, Unpacker in) {
        return new AppRow(
                name,
                new AppId(HexFormat.of().formatHex(in.bytes(ID_BYTES))),
                in.smallNumber(),
                (flags & APP_HAS_OFFSET) != 0 ? in.number() : 0,
                status,
                (flags & APP_HAS_MOVED) != 0
                        ? new AppRow.Move(in.smallNumber(), in.number(), in.number(), new StoreTime(in.number()))
                        : null,
                in.number(),
                (flags & APP_IS_DEFINED) != 0);
    }

    private static void pack(HostRow host, boolean alike, Packer out) {
        boolean namesApp = !host.app().equals(host.name());
        out.number(STATUSES.indexOf(host.status())
                | (alike ? HOST_IS_ALIKE : 0)
                | (namesApp ? HOST_NAMES_APP : 0)
                | (host.grant() != host.version() ? HOST_HAS_GRANT : 0));
        if (!alike) {
            out.number(host.slot());
            out.number(host.version());
        }
        if (namesApp) {
            out.name(host.app());
        }
        if (host.grant() != host.version()) {
            out.number(host.grant());
        }
    }

    private static HostRow host(String name, HostRow.Status status, int flags, Unpacker in, List<Row> before) {
        boolean alike = (flags & HOST_IS_ALIKE) != 0;
        int slot = alike ? before.getLast().slot() : in.smallNumber();
        long version = alike ? before.getLast().version() : in.number();
        String app = (flags & HOST_NAMES_APP) != 0 ? in.name() : name;
        return new HostRow(name, app, slot, status, (flags & HOST_HAS_GRANT) != 0 ? in.number() : version, version);
    }
}
