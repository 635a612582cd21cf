package lamplighter.protocol.state.app;

import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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

    public static final int MOST_FOLDERS = 16;
    static final long USUAL_BYTES = 1L << 30;
    private static final long LEAST_BYTES = 1L << 20;
    private static final long MOST_BYTES = 10L << 30;

    private static final Pattern FOLDER = Pattern.compile("(/(?!\\.\\.?(/|$))[^/\\p{Cntrl}]{1,255})+");

    /** The runtime mounts these itself. */
    private static final List<String> OF_THE_KERNEL = List.of("/proc", "/sys", "/dev");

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
        if (folders.size() > MOST_FOLDERS) {
            throw new IllegalArgumentException("a volume has at most " + MOST_FOLDERS + " folders");
        }
        for (String folder : folders) {
            if (!mayBeKept(withoutLastSlash(folder))) {
                throw new IllegalArgumentException(Names.quote(folder)
                        + " is not off, or a folder such as /data that is outside /proc, /sys and /dev");
            }
        }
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

    /** In order, and without those that lie within another or cannot be kept. An image may spell a folder loosely. */
    static List<String> outermost(Stream<String> folders) {
        List<String> all = folders.map(folder -> withoutLastSlash(("/" + folder).replaceAll("(/\\.?(?=/))+/", "/")))
                .filter(VolumeKeys::mayBeKept)
                .distinct()
                .sorted()
                .toList();
        return all.stream().filter(folder -> !liesWithin(folder, all)).toList();
    }

    private static boolean mayBeKept(String folder) {
        return FOLDER.matcher(folder).matches() && !liesWithin(folder + "/", OF_THE_KERNEL);
    }

    private static boolean liesWithin(String path, Collection<String> folders) {
        return folders.stream().anyMatch(outer -> path.startsWith(outer + "/"));
    }

    private static String withoutLastSlash(String folder) {
        return folder.endsWith("/") ? folder.substring(0, folder.length() - 1) : folder;
    }
}
