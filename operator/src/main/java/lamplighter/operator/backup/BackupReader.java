package lamplighter.operator.backup;

import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.Row;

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

    private static OperatorException damaged(String how) {
        return refusal("the backup is damaged: " + how);
    }

    private static OperatorException refusal(String why) {
        return OperatorException.conflict(why);
    }
}
