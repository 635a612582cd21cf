package lamplighter.operator.backup;

import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import lamplighter.operator.FormatCheck;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.volumes.Download;
import lamplighter.operator.volumes.VolumeCopy;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.volume.ObjectId;
import lamplighter.volume.tree.Damage;

/** Reads a backup one file at a time, and refuses any that is not as it was written. */
final class BackupReader {
    private final Archive archive;
    private final Manifest manifest;

    BackupReader(Archive archive) {
        this.archive = archive;
        byte[] content = archive.read(Manifest.FILE)
                .orElseThrow(() -> refusal(
                        "there is no " + Manifest.FILE + ", so this is no backup, or one that was interrupted"));
        if (!Arrays.equals(file(Manifest.DIGEST_FILE), Manifest.digestFileFor(content))) {
            throw damaged(Manifest.FILE + " does not match " + Manifest.DIGEST_FILE);
        }
        manifest = Json.decode(content, Manifest.class)
                .filter(read -> read.format() == Manifest.FORMAT)
                .orElseThrow(() -> refusal("the backup was made by a newer release: upgrade Lamplighter"));
    }

    Manifest.Fleet fleet() {
        return manifest.fleet();
    }

    void verify(Progress progress) {
        var digests = new TreeMap<String, String>();
        for (int index = 0; index < manifest.rows().size(); index++) {
            digests.put(Manifest.rowsFile(index), manifest.rows().get(index));
        }
        manifest.states().forEach((slot, digest) -> digests.put(Manifest.statesFile(slot), digest));
        int done = 0;
        for (Map.Entry<String, String> file : digests.entrySet()) {
            var _ = verified(file.getKey(), file.getValue());
            progress.update("Checking the backup", ++done, digests.size());
        }
    }

    Set<AppId> appsWithVolumes() {
        return manifest.volumes().keySet();
    }

    Optional<VolumeCopy> volume(AppId app) {
        return Optional.ofNullable(manifest.volumes().get(app))
                .map(digest ->
                        new VolumeCopy(verified(Manifest.rootFile(app), digest), new ArchivedObjects(archive, app)));
    }

    VolumeCopy emptyVolume(AppId app) {
        return new VolumeCopy(new byte[0], new ArchivedObjects(archive, app));
    }

    void verifyVolumes(Collection<AppId> apps, Progress progress) {
        var meter = Download.Meter.showing("Checking volumes", progress);
        for (AppId app : apps) {
            volume(app).ifPresent(copy -> {
                try {
                    Set<ObjectId> packs = copy.index().packs();
                    meter.add(0, packs.stream().mapToLong(ObjectId::length).sum());
                    packs.forEach(pack -> meter.add(copy.files().read(pack).length, 0));
                } catch (Damage damage) {
                    throw damaged(Manifest.rootFile(app) + " cannot be understood: " + damage.getMessage());
                }
            });
        }
    }

    /** For a restore of part of it into a fleet that runs on. A rehearsal's apps have the real ones' ids, and state that no customer made. */
    void checkFits(Roster roster) {
        if (fleet().choices().settings().rehearsal() && !roster.settings().rehearsal()) {
            throw OperatorException.conflict("nothing was restored: this is a backup of a rehearsal");
        } else if (fleet().format() > roster.format()) {
            FormatCheck.require(roster, fleet().format(), "this backup");
        }
    }

    void eachRow(Consumer<Row> rows) {
        for (int index = 0; index < manifest.rows().size(); index++) {
            decode(Manifest.rowsFile(index), manifest.rows().get(index), Manifest.Rows.class)
                    .rows()
                    .forEach(rows);
        }
    }

    Set<Integer> slotsWithState() {
        return manifest.states().keySet();
    }

    SortedMap<AppId, SavedState> states(int slot) {
        String digest = manifest.states().get(slot);
        return digest == null
                ? new TreeMap<>()
                : decode(Manifest.statesFile(slot), digest, Manifest.States.class)
                        .states();
    }

    private <T> T decode(String name, String digest, Class<T> type) {
        return Json.decode(verified(name, digest), type).orElseThrow(() -> damaged(name + " cannot be understood"));
    }

    private byte[] verified(String name, String digest) {
        byte[] content = file(name);
        if (!Manifest.digestOf(content).equals(digest)) {
            throw damaged(name + " does not match its checksum");
        }
        return content;
    }

    private byte[] file(String name) {
        return archive.read(name).orElseThrow(() -> damaged(name + " is missing"));
    }

    static OperatorException damaged(String how) {
        return refusal("the backup is damaged: " + how);
    }

    private static OperatorException refusal(String why) {
        return OperatorException.conflict(why);
    }
}
