package lamplighter.runner.image;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.List;
import lamplighter.protocol.state.app.FolderPaths;

/** An image's files, while nothing else changes them. Its links are followed as its container will, and so never lead out. */
record ImageRoot(Path root) {
    /** As in Linux. */
    private static final int MOST_LINKS = 40;

    private static final int MOST_ACCOUNTS_BYTES = 16 << 20;

    /** The runtime mounts a file on each, which it cannot do on a folder. */
    private static final List<String> MOUNTED_FILES = List.of("etc/hosts", "etc/resolv.conf");

    /** False for a {@code VOLUME} that names a file which the runtime supplies, so that there is nothing to keep. */
    static boolean canBeKept(String volume) {
        return !MOUNTED_FILES.contains(FolderPaths.clean(volume).substring(1));
    }

    /** Makes a root that has only its accounts, as plain files. umoci opens those as root, be they devices or links to the machine's files. */
    void copyAccountsInto(Path folder) throws IOException {
        Files.createDirectories(folder.resolve("etc"));
        for (String name : List.of("etc/passwd", "etc/group")) {
            Path file = resolve(name);
            if (Files.isRegularFile(file, NOFOLLOW_LINKS)) {
                if (Files.size(file) > MOST_ACCOUNTS_BYTES) {
                    throw new IOException("its /" + name + " is larger than " + (MOST_ACCOUNTS_BYTES >> 20) + " MiB");
                }
                Files.copy(file, folder.resolve(name));
            } else if (Files.exists(file, NOFOLLOW_LINKS)) {
                throw new IOException("its /" + name + " is not a plain file");
            }
        }
    }

    /** Makes whatever is missing of that folder. */
    void makeFolder(String name, Image.User owner) throws IOException {
        Path wanted = resolve(name);
        for (String file : MOUNTED_FILES) {
            if (wanted.startsWith(resolve(file))) {
                return;
            }
        }
        Path folder = root;
        for (Path part : root.relativize(wanted)) {
            folder = folder.resolve(part);
            if (Files.notExists(folder, NOFOLLOW_LINKS)) {
                Files.setPosixFilePermissions(
                        Files.createDirectory(folder), PosixFilePermissions.fromString("rwxr-xr-x"));
                Files.setAttribute(folder, "unix:uid", (int) owner.uid());
                Files.setAttribute(folder, "unix:gid", (int) owner.gid());
            }
        }
    }

    /** A path beneath the root with no link in it. It need not exist. */
    Path resolve(String name) throws IOException {
        var parts = new ArrayDeque<Path>();
        try {
            Path.of(name).forEach(parts::add);
        } catch (InvalidPathException e) {
            throw new IOException("it names a path that cannot be used: " + e.getReason(), e);
        }
        Path reached = root;
        int links = 0;
        while (!parts.isEmpty()) {
            Path next = reached.resolve(parts.remove()).normalize();
            if (!next.startsWith(root)) {
                continue;
            }
            if (!Files.isSymbolicLink(next)) {
                reached = next;
            } else if (++links > MOST_LINKS) {
                throw new IOException("its links form a loop");
            } else {
                Path target = Files.readSymbolicLink(next);
                Lists.newArrayList(target.iterator()).reversed().forEach(parts::addFirst);
                reached = target.isAbsolute() ? root : reached;
            }
        }
        return reached;
    }
}
