package lamplighter.operator.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import lamplighter.operator.volumes.Download;
import lamplighter.operator.volumes.ObjectFiles;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Row;

/** Writes the files of a backup as their contents arrive, and keeps only their digests. */
public final class BackupWriter {
    private final Archive archive;
    private final List<String> rowDigests = new ArrayList<>();
    private final SortedMap<Integer, String> stateDigests = new TreeMap<>();
    private final SortedSet<String> lostApps = new TreeSet<>();
    private final SortedMap<AppId, String> rootDigests = new TreeMap<>();
    private long apps;
    private long hostnames;
    private long bytes;

    public BackupWriter(Archive archive) {
        this.archive = archive;
    }

    /** Once for each slot at most, and for each app in one slot at most. A restore puts the app there. */
    public void slot(int slot, Map<AppId, SavedState> states) {
        var saved = new TreeMap<>(states);
        saved.values().removeIf(SavedState::isNone);
        saved.values().stream()
                .filter(state -> state.hasLoss() || state.versions().isBeingRestored())
                .forEach(state -> lostApps.add(state.app()));
        if (!saved.isEmpty()) {
            stateDigests.put(slot, write(Manifest.statesFile(slot), new Manifest.States(saved)));
        }
    }

    ObjectFiles objectsOf(AppId app) {
        return new ArchivedObjects(archive, app);
    }

    /** Its objects are in {@link #objectsOf}. */
    void volume(AppId app, Download.Copied copied) {
        archive.write(Manifest.rootFile(app), copied.copy().root());
        rootDigests.put(app, Manifest.digestOf(copied.copy().root()));
        bytes += copied.bytes();
    }

    void noteLost(String app) {
        lostApps.add(app);
    }

    /** Some more rows of one version of the catalog. */
    public void rows(List<Row> rows) {
        apps += rows.stream()
                .filter(row -> row instanceof AppRow app && !app.isGone() && !app.isDeleting())
                .count();
        hostnames += rows.stream()
                .filter(row -> row instanceof HostRow host && host.isGranted())
                .count();
        if (!rows.isEmpty()) {
            rowDigests.add(write(Manifest.rowsFile(rowDigests.size()), new Manifest.Rows(rows)));
        }
    }

    public Backup.Result finish(Manifest.Fleet fleet) {
        byte[] manifest = Json.encode(new Manifest(Manifest.FORMAT, fleet, rowDigests, stateDigests, rootDigests));
        archive.write(Manifest.DIGEST_FILE, Manifest.digestFileFor(manifest));
        archive.write(Manifest.FILE, manifest);
        return new Backup.Result(fleet.at(), apps, hostnames, bytes + manifest.length, List.copyOf(lostApps));
    }

    private String write(String name, Object value) {
        byte[] content = Json.encode(value);
        archive.write(name, content);
        bytes += content.length;
        return Manifest.digestOf(content);
    }
}
