package lamplighter.protocol.state.app;

import java.util.List;
import lamplighter.protocol.kernel.Names;
import lamplighter.protocol.kernel.Quantities;

/** The keys of a {@link Definition} that describe its volume. A refusal is an {@link IllegalArgumentException}. */
public final class VolumeKeys {
    /** The one switch. While it is false no app gets a folder, from its keys or from its image. */
    public static final boolean ARE_OFFERED = true;

    public static final String FOLDERS = "volume";
    public static final String LAZY = "volume-lazy";
    public static final String SIZE = "volume-size";
    public static final String OFF = "off";

    static final long USUAL_BYTES = 1L << 30;
    private static final long LEAST_BYTES = 1L << 20;
    private static final long MOST_BYTES = 10L << 30;

    private VolumeKeys() {}

    public static boolean has(String key) {
        return List.of(FOLDERS, LAZY, SIZE).contains(key);
    }

    /** Why that box cannot run an app that has folders. */
    public static String needsContainers(String box) {
        return "a volume needs containers, and box %s runs none; set volume=off, or keep the app to other boxes"
                .formatted(box);
    }

    /** Why a deploy of an image with those folders is refused. */
    public static String needsFormat4(List<String> folders) {
        return "its image keeps data in %s, and a volume needs bucket format 4; run 'lamplighter cluster upgrade', or add volume=off to lose that data whenever the app sleeps or moves"
                .formatted(String.join(" and ", folders));
    }

    static void checkFolders(String value) {
        if (value.equals(OFF)) {
            return;
        } else if (!ARE_OFFERED) {
            throw new IllegalArgumentException("this release has no volumes");
        }
        List<String> folders = split(value);
        for (String folder : folders) {
            String clean = FolderPaths.clean(folder);
            if (!folder.equals(clean) && !folder.equals(clean + "/")) {
                throw new IllegalArgumentException(Names.quote(folder) + " is not off, or a folder such as /data");
            }
        }
        FolderPaths.objectionTo(folders.stream().map(FolderPaths::clean).toList())
                .ifPresent(why -> {
                    throw new IllegalArgumentException(why);
                });
    }

    static void checkLazy(String value) {
        if (split(value).stream().anyMatch(String::isBlank)) {
            throw new IllegalArgumentException(
                    Names.quote(value) + " is not a list of globs, such as *.log,/data/cache");
        }
    }

    static void checkSize(String value) {
        long bytes = Quantities.size(value);
        if (bytes < LEAST_BYTES || bytes > MOST_BYTES) {
            throw new IllegalArgumentException(Names.quote(value) + " is not from 1MiB to 10GiB");
        }
    }

    static List<String> split(String value) {
        return List.of(value.split(",", -1));
    }
}
