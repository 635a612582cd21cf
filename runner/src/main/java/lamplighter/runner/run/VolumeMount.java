package lamplighter.runner.run;

import java.util.List;

/**
 * The volume that a run gets.
 *
 * @param handle under which the keeper was told to load it
 * @param folders full paths, as the container sees them
 * @param lazy globs for the files that hold no output
 */
public record VolumeMount(int handle, List<String> folders, long quotaBytes, List<String> lazy) {}
