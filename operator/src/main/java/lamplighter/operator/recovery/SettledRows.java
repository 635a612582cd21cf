package lamplighter.operator.recovery;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.catalog.AppName;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.RequestRow;
import lamplighter.protocol.state.catalog.Row;
import org.jspecify.annotations.Nullable;

/**
 * A catalog's rows with every change brought to its end. That takes no steps once nothing runs and every generation is to rise:
 * a hostname is with the app that it was granted to, a deleted app is gone, and a move ends wherever the app is put. Only a
 * create or a restore that has stored no definition stays open, for its repeat.
 */
public final class SettledRows {
    private final Map<String, AppRow> apps = new LinkedHashMap<>();
    private final Map<AppId, AppRow> byId = new HashMap<>();
    private final Map<AppId, AppRow> gone = new LinkedHashMap<>();
    private final List<HostRow> hosts = new ArrayList<>();
    private final List<RequestRow> requests = new ArrayList<>();

    /** The rows must all be of one catalog. Some may be missing. */
    public void add(Row row) {
        switch (row) {
            case AppRow app when app.isGone() || app.isDeleting() -> gone.put(app.id(), app);
            case AppRow app -> put(app);
            case HostRow host when host.isGranted() -> hosts.add(host);
            case HostRow _ -> {}
            case RequestRow made -> requests.add(made);
        }
    }

    public @Nullable AppRow app(AppId id) {
        return byId.get(id);
    }

    /**
     * Its hostnames go with it.
     *
     * @param awaitsDefinition as its state in that slot says
     */
    public void place(AppRow app, int slot, boolean defined, boolean awaitsDefinition) {
        AppRow.Status status = app.isBeingCreated() && awaitsDefinition ? app.status() : AppRow.Status.LIVE;
        put(new AppRow(app.name(), app.id(), slot, app.offset(), status, app.move(), app.version(), defined));
    }

    Collection<AppRow> apps() {
        return apps.values();
    }

    /** An app that has moved leaves such a row too, so this means a deletion only if no row is missing. */
    @Nullable
    AppRow gone(AppId id) {
        return byId.containsKey(id) ? null : gone.get(id);
    }

    /** A row for state that has none. If its name is another app's by now, it gets a name of its own (rule 16). */
    AppRow revive(AppId id, String formerName, int slot) {
        String name = AppName.isValid(formerName) && !apps.containsKey(formerName) ? formerName : "recovered-" + id;
        var app = new AppRow(name, id, slot, 0, AppRow.Status.LIVE, null, 0);
        put(app);
        return app;
    }

    /** Every row, written anew at that version. Deleted apps are still remembered, so that an old list does not bring them back. */
    List<Row> at(long version) {
        var rows = new TreeSet<Row>(Row.BY_KEY);
        for (AppRow app : apps.values()) {
            AppRow.Move move = app.move();
            rows.add(new AppRow(
                    app.name(),
                    app.id(),
                    app.slot(),
                    0,
                    app.isBeingCreated() ? app.status() : AppRow.Status.LIVE,
                    move == null ? null : new AppRow.Move(app.slot(), version, version, move.at()),
                    version,
                    app.defined()));
        }
        for (HostRow host : hosts) {
            AppRow app = apps.get(host.app());
            if (app != null) {
                rows.add(new HostRow(host.name(), app.name(), app.slot(), HostRow.Status.LIVE, version, version));
            }
        }
        gone.values().stream()
                .filter(app -> gone(app.id()) != null)
                .forEach(app ->
                        rows.add(new AppRow(app.name(), app.id(), app.slot(), 0, AppRow.Status.GONE, null, version)));
        requests.forEach(made -> rows.add(new RequestRow(made.request(), made.result(), version)));
        return List.copyOf(rows);
    }

    private void put(AppRow app) {
        apps.put(app.name(), app);
        byId.put(app.id(), app);
    }
}
