package lamplighter.protocol.state.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import lamplighter.protocol.kernel.Names;

/**
 * The paths of a volume's folders. One check holds for those that a definition names and those that an image declares (rule 30). A customer
 * writes them, so nothing here recurses or uses a pattern: either could overflow the stack.
 */
public final class FolderPaths {
    public static final int MOST = 16;

    /** No more than a definition's key can hold. */
    private static final int LONGEST_PATH = 512;

    private static final int LONGEST_NAME_BYTES = 255;

    /** The runtime mounts these itself. */
    private static final List<String> OF_THE_KERNEL = List.of("/proc", "/sys", "/dev");

    private FolderPaths() {}

    /** As Docker reads it: from the root, and with no empty name, {@code .} or {@code ..}. */
    public static String clean(String path) {
        var names = new ArrayDeque<String>();
        for (String name : Splitter.on('/').omitEmptyStrings().split(path)) {
            if (name.equals("..")) {
                names.pollLast();
            } else if (!name.equals(".")) {
                names.add(name);
            }
        }
        return "/" + String.join("/", names);
    }

    /** Cleaned, in order, and without those that lie within another. */
    public static List<String> outermost(Collection<String> folders) {
        // With a slash at its end, each sorts just before those that lie within it.
        var sorted = new TreeSet<String>();
        folders.forEach(folder -> sorted.add(clean(folder) + "/"));
        var outer = new ArrayDeque<String>();
        for (String folder : sorted) {
            if (outer.isEmpty() || !folder.startsWith(outer.getLast())) {
                outer.add(folder);
            }
        }
        return outer.stream().map(FolderPaths::clean).sorted().toList();
    }

    /** Whether that clean path is one of the folders, or lies within one. */
    public static boolean isWithin(String path, Collection<String> folders) {
        return folders.stream().anyMatch(outer -> path.equals(outer) || path.startsWith(outer + "/"));
    }

    /** Whether those folders keep all that these do. */
    public static boolean areWithin(Collection<String> paths, Collection<String> folders) {
        return paths.stream().allMatch(path -> isWithin(path, folders));
    }

    /** Why a volume cannot have those folders, which are clean. */
    public static Optional<String> objectionTo(List<String> folders) {
        return folders.size() > MOST
                ? Optional.of("a volume has at most %d folders, not %d".formatted(MOST, folders.size()))
                : folders.stream()
                        .flatMap(folder -> flawOf(folder).map(flaw -> Names.quote(folder) + " " + flaw).stream())
                        .findFirst();
    }

    /** What keeps that clean path from being a folder of a volume. */
    public static Optional<String> flawOf(String folder) {
        if (folder.equals("/")) {
            return Optional.of("is the root");
        } else if (isWithin(folder, OF_THE_KERNEL)) {
            return Optional.of("is in /proc, /sys or /dev");
        } else if (folder.chars().anyMatch(letter -> letter == ',' || Character.isISOControl(letter))) {
            return Optional.of("has a comma or a control character");
        } else if (folder.length() > LONGEST_PATH
                || Splitter.on('/')
                        .splitToStream(folder)
                        .anyMatch(name -> name.getBytes(UTF_8).length > LONGEST_NAME_BYTES)) {
            return Optional.of("is too long");
        }
        return Optional.empty();
    }
}
