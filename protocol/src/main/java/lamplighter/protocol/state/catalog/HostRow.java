package lamplighter.protocol.state.catalog;

import java.util.ArrayList;
import java.util.List;
import lamplighter.protocol.kernel.Conditions;
import org.jspecify.annotations.Nullable;

/**
 * A hostname's tie to one app. Of a hostname's rows at most one is granted, and that one is live only while none is leaving.
 * So it never belongs to two apps at once (rule 10).
 *
 * @param slot the app's
 * @param grant the version that gave the hostname to the app
 */
public record HostRow(String name, String app, int slot, Status status, long grant, long version) implements Row {
    public enum Status {
        /** Granted, but edges hold its requests until no other row of the hostname is leaving. */
        ARRIVING,
        LIVE,
        /** Its requests may still be reaching the app, until the app's slot is fenced at this row's version. */
        LEAVING,
        GONE
    }

    /** Those among the rows of one name that are a hostname's, and are not gone. */
    public static List<HostRow> among(List<Row> rows) {
        var hosts = new ArrayList<HostRow>(1);
        for (Row row : rows) {
            if (row instanceof HostRow host && !host.isGone()) {
                hosts.add(host);
            }
        }
        return hosts;
    }

    /** Among the rows of one name. */
    public static @Nullable HostRow granted(List<Row> rows) {
        for (Row row : rows) {
            if (row instanceof HostRow host && host.isGranted()) {
                return host;
            }
        }
        return null;
    }

    public boolean isGranted() {
        return status == Status.LIVE || status == Status.ARRIVING;
    }

    /** For preconditions. It changes whenever the hostname is given to an app. */
    public String tag(AppRow itsApp) {
        return Conditions.tag(itsApp.id().text(), grant);
    }

    public boolean isLive() {
        return status == Status.LIVE;
    }

    public boolean isLeaving() {
        return status == Status.LEAVING;
    }

    @Override
    public boolean isGone() {
        return status == Status.GONE;
    }

    @Override
    public boolean isUnsettled() {
        return isLeaving();
    }

    public HostRow with(Status next, long newVersion) {
        return new HostRow(name, app, slot, next, grant, newVersion);
    }

    public HostRow in(int newSlot, long newVersion) {
        return new HostRow(name, app, newSlot, status, grant, newVersion);
    }
}
