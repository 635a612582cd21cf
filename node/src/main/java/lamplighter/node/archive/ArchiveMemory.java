package lamplighter.node.archive;

import lamplighter.operator.volumes.VolumeReport;
import lamplighter.volume.tree.Quota;

/** An export or an import holds the volume's whole index in memory. */
public final class ArchiveMemory {
    private ArchiveMemory() {}

    /** The most that it may take. A volume can be over a quota that was lowered. */
    public static long of(VolumeReport volume) {
        Quota quota = Quota.of(Math.max(volume.quotaBytes(), volume.size().bytes()));
        return new Quota(quota.bytes(), (int)
                        Math.max(quota.files(), volume.size().files()))
                .memory();
    }
}
