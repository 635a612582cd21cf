package lamplighter.keeper;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import lamplighter.keeper.fuse.Ids;
import lamplighter.keeper.loop.Buffer;
import lamplighter.protocol.state.app.FolderPaths;
import lamplighter.volume.tree.Attributes;
import lamplighter.volume.tree.Errno;
import lamplighter.volume.tree.Folder;
import lamplighter.volume.tree.Inode;
import lamplighter.volume.tree.Owner;
import lamplighter.volume.tree.Refusal;
import lamplighter.volume.tree.RegularFile;
import lamplighter.volume.tree.Tree;

/**
 * Gives a volume the folders that it lacks, each with what the image has there. A folder lies at its path in the container, so one may be
 * inside another.
 *
 * <p>It may be refused, or its box may die, between any two steps, and the next image may be another. So the folders get all of the copy
 * in the last step, or nothing. A folder is a placeholder until then, as is one that only leads to another. Only placeholders are filled,
 * which never brings back what the app has deleted.
 */
final class Seeding {
    private static final Path NO_FOLDER = Path.of("/dev/null");
    private static final Set<Integer> COPIED = Set.of(Inode.REGULAR, Inode.SYMLINK, Inode.FIFO, Inode.SOCKET);

    private interface Step {
        void run() throws IOException, Refusal;
    }

    private record Stat(int mode, Owner owner, long modified, long size, int links, Object key) {
        static Stat of(Path path, Ids ids) throws IOException {
            Map<String, Object> all =
                    Files.readAttributes(path, "unix:mode,uid,gid,lastModifiedTime,size,nlink,fileKey", NOFOLLOW_LINKS);
            return new Stat(
                    (int) field(all, "mode"),
                    ids.owner((int) field(all, "uid"), (int) field(all, "gid")),
                    ((FileTime) field(all, "lastModifiedTime")).to(NANOSECONDS),
                    (long) field(all, "size"),
                    (int) field(all, "nlink"),
                    field(all, "fileKey"));
        }

        private static Object field(Map<String, Object> all, String name) {
            return Objects.requireNonNull(all.get(name));
        }

        int type() {
            return mode & Inode.TYPE;
        }

        Attributes attributes() {
            return new Attributes(mode, owner.uid(), owner.gid(), null, modified, modified);
        }
    }

    private final Tree tree;
    private final Ids ids;
    private final Deque<Step> steps = new ArrayDeque<>();
    private final Map<Object, Inode> hardLinks = new HashMap<>();
    private final Staging staging;

    /** The placeholders that are being filled, and the attributes that each gets at the end. */
    private final Map<Folder, Attributes> filled = new LinkedHashMap<>();

    Seeding(Tree tree, List<ToKeeper.Folder> folders, Owner user, Ids ids) {
        this.ids = ids;
        this.tree = tree;
        staging = new Staging(tree);
        steps.add(() -> Staging.discard(tree));
        folders.forEach(folder -> steps.add(() -> begin(folder, user)));
        steps.add(this::finish);
    }

    /**
     * Copies one name, or part of one file.
     *
     * @return false once all is done
     */
    boolean step() throws IOException, Refusal {
        Step next = steps.poll();
        if (next != null) {
            next.run();
        }
        return !steps.isEmpty();
    }

    /** Text as a tree holds it. */
    static String asBytes(String text) {
        return new String(text.getBytes(UTF_8), ISO_8859_1);
    }

    private void begin(ToKeeper.Folder wanted, Owner user) throws IOException, Refusal {
        if (wanted.path().equals("/") || !wanted.path().equals(FolderPaths.clean(wanted.path()))) {
            throw new IOException("'" + wanted.path() + "' is not the full path of a folder below the root");
        }
        Folder folder = tree.root();
        for (String name : asBytes(wanted.path().substring(1)).split("/", -1)) {
            // The runtime would follow a link that the app has put here, and mount a folder of the box.
            if (!(childOrPlaceholder(folder, name) instanceof Folder next)) {
                throw new IOException("the volume has a file or a link where " + wanted.path() + " should be");
            }
            folder = next;
        }
        if (wanted.source() != null) {
            fill(folder, Path.of(wanted.source()));
        } else if (folder.isPlaceholder()) {
            filled.putIfAbsent(folder, new Attributes(null, user.uid(), user.gid(), null, null, null));
        }
    }

    private void finish() throws Refusal {
        staging.publish();
        for (var folder : filled.entrySet()) {
            tree.set(folder.getKey(), folder.getValue());
            tree.setPlaceholder(folder.getKey(), false);
        }
    }

    private Inode childOrPlaceholder(Folder folder, String name) throws Refusal {
        Inode child = staging.child(folder, name);
        if (child == null) {
            child = staging.makeFolder(folder, name);
            tree.setPlaceholder((Folder) child, true);
        }
        return child;
    }

    private void fill(Folder folder, Path source) throws IOException, Refusal {
        if (!folder.isPlaceholder() || filled.containsKey(folder)) {
            return;
        }
        Stat stat = Stat.of(source, ids);
        if (stat.type() != Inode.FOLDER) {
            throw new IOException(source + " is not a folder");
        }
        filled.put(folder, stat.attributes());
        try (var children = Files.list(source)) {
            // An image chooses how many there are, and how deep they lie. So only their names wait, and no more than
            // could fit.
            int most = tree.quota().files() + FolderPaths.MOST + 1 - steps.size();
            List<Path> names = children.map(Path::getFileName)
                    .limit(Math.max(0, most) + 1)
                    .sorted()
                    .toList();
            Refusal.when(names.size() > most, Errno.ENOSPC);
            names.reversed().forEach(name -> steps.push(() -> copy(source.resolve(name), folder)));
        }
    }

    private void copy(Path source, Folder folder) throws IOException, Refusal {
        String name = text(source.getFileName());
        Stat stat = Stat.of(source, ids);
        if (stat.type() == Inode.FOLDER) {
            if (childOrPlaceholder(folder, name) instanceof Folder child) {
                fill(child, source);
            }
        } else if (staging.child(folder, name) == null && COPIED.contains(stat.type())) {
            Staging.Place place = staging.placeFor(folder, name);
            copyFile(source, stat, place.folder(), place.name());
        }
    }

    private void copyFile(Path source, Stat stat, Folder folder, String name) throws IOException, Refusal {
        if (hardLinks.containsKey(stat.key())) {
            tree.link(folder, name, hardLinks.get(stat.key()));
        } else if (stat.type() == Inode.REGULAR) {
            var file = (RegularFile) tree.create(folder, name, stat.mode(), stat.owner());
            steps.push(() -> made(file, stat));
            steps.push(() -> copyBytes(source, file, 0, stat.size()));
        } else if (stat.type() == Inode.SYMLINK) {
            made(tree.symlink(folder, name, text(Files.readSymbolicLink(source)), stat.owner()), stat);
        } else {
            made(tree.create(folder, name, stat.mode(), stat.owner()), stat);
        }
    }

    private void made(Inode inode, Stat stat) throws Refusal {
        tree.set(inode, stat.attributes());
        if (stat.links() > 1) {
            hardLinks.put(stat.key(), inode);
        }
    }

    private void copyBytes(Path source, RegularFile file, long offset, long size) throws IOException, Refusal {
        if (offset < size) {
            try (var channel = FileChannel.open(source, NOFOLLOW_LINKS);
                    var buffer = Buffer.borrow()) {
                ByteBuffer bytes = buffer.bytes();
                int length = channel.read(bytes, offset);
                if (length <= 0) {
                    throw new IOException(source + " has shrunk");
                }
                tree.data().write(file, offset, bytes.flip(), false);
                steps.push(() -> copyBytes(source, file, offset + length, size));
            }
        }
    }

    /** A name or a link as a tree holds it. If its bytes are not UTF-8, the JDK tells them only in a URI. */
    private static String text(Path path) {
        String text = path.toString();
        if (!text.contains("\uFFFD")) {
            return asBytes(text);
        }
        // Beneath a device, so that the JDK's look at the path finds nothing.
        URI uri = NO_FOLDER.resolve(path.subpath(0, path.getNameCount())).toUri();
        String bytes = URLDecoder.decode(uri.getRawPath().replace("+", "%2B"), ISO_8859_1);
        return bytes.substring(NO_FOLDER.toString().length() + (path.isAbsolute() ? 0 : 1));
    }
}
