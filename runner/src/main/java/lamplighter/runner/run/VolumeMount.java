package lamplighter.runner.run;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The volume that a run gets.
 *
 * @param handle under which the keeper was told to load it
 * @param folders full paths, as the container sees them
 * @param lazy globs for the files that hold no output
 * @param toCheck the folders that its keys name, and those that the app had before. The run is refused if a link of its image would lose or
 *     hide one. Null for a version that has served, which no check may stop.
 * @param checkpoint the snapshot to which its writes are taken back unless something leaves it, if they are provisional
 */
public record VolumeMount(
        int handle,
        List<String> folders,
        long quotaBytes,
        List<String> lazy,
        @Nullable List<String> toCheck,
        @Nullable String checkpoint) {
    public VolumeMount(int handle, List<String> folders, long quotaBytes, List<String> lazy) {
        this(handle, folders, quotaBytes, lazy, null, null);
    }
}
