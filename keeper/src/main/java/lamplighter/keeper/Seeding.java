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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import lamplighter.keeper.fuse.Ids;
import lamplighter.keeper.loop.Buffer;
import lamplighter.protocol.state.app.FolderPaths;
import lamplighter.volume.tree.Attributes;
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
 * <p>A head may be cut between any two steps, and the box may then die. So a file gets its name only once it is whole, and a folder is a
 * placeholder until all of it is there. Only placeholders are filled, which finishes a copy that was cut short, and never brings back what
 * the app has deleted.
 */
final class Seeding {
    private static final Path NO_FOLDER = Path.of("/dev/null");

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

    Seeding(Tree tree, List<ToKeeper.Folder> folders, Owner user, Ids ids) {
        this.ids = ids;
        this.tree = tree;
        folders.forEach(folder -> steps.add(() -> begin(folder, user)));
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
            tree.set(folder, new Attributes(null, user.uid(), user.gid(), null, null, null));
            tree.setPlaceholder(folder, false);
        }
    }

    private Inode childOrPlaceholder(Folder folder, String name) throws Refusal {
        Inode child = folder.child(name);
        if (child == null) {
            child = tree.create(folder, name, Inode.FOLDER | 0755, Owner.ROOT);
            tree.setPlaceholder((Folder) child, true);
        }
        return child;
    }

    private void fill(Folder folder, Path source) throws IOException {
        if (!folder.isPlaceholder()) {
            return;
        }
        Stat stat = Stat.of(source, ids);
        if (stat.type() != Inode.FOLDER) {
            throw new IOException(source + " is not a folder");
        }
        steps.push(() -> {
            tree.set(folder, stat.attributes());
            tree.setPlaceholder(folder, false);
        });
        try (var children = Files.list(source)) {
            children.sorted().toList().reversed().forEach(child -> steps.push(() -> copy(child, folder)));
        }
    }

    private void copy(Path source, Folder folder) throws IOException, Refusal {
        String name = text(source.getFileName());
        Stat stat = Stat.of(source, ids);
        if (stat.type() == Inode.FOLDER) {
            if (childOrPlaceholder(folder, name) instanceof Folder child) {
                fill(child, source);
            }
        } else if (folder.child(name) != null) {
            return;
        } else if (hardLinks.containsKey(stat.key())) {
            tree.link(folder, name, hardLinks.get(stat.key()));
        } else if (stat.type() == Inode.REGULAR) {
            RegularFile file = tree.createNameless(folder, stat.mode(), stat.owner());
            steps.push(() -> {
                tree.link(folder, name, file);
                made(file, stat);
            });
            steps.push(() -> copyBytes(source, file, 0, stat.size()));
        } else if (stat.type() == Inode.SYMLINK) {
            made(tree.symlink(folder, name, text(Files.readSymbolicLink(source)), stat.owner()), stat);
        } else if (stat.type() == Inode.FIFO || stat.type() == Inode.SOCKET) {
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
