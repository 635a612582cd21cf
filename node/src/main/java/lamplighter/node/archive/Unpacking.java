package lamplighter.node.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.node.Amounts;
import lamplighter.operator.volumes.Upload;
import lamplighter.volume.tree.Attributes;
import lamplighter.volume.tree.Errno;
import lamplighter.volume.tree.Folder;
import lamplighter.volume.tree.Index;
import lamplighter.volume.tree.Inode;
import lamplighter.volume.tree.ObjectSink;
import lamplighter.volume.tree.Owner;
import lamplighter.volume.tree.Quota;
import lamplighter.volume.tree.Refusal;
import lamplighter.volume.tree.RegularFile;
import lamplighter.volume.tree.Tree;

/**
 * Builds a new tree from an archive. Every member must lie in one of the volume's folders, or be a folder that leads to one. No link is ever
 * followed. A folder that the archive lacks stays out, and so is filled from the image at the app's next run.
 */
final class Unpacking {
    private static final int LONGEST_PATH = 4095;

    private final TarReader archive;
    private final List<String> folders;
    private final List<List<String>> folderPaths;
    private final Quota quota;
    private final ObjectSink sink;
    private final Index index;
    private final Tree tree;
    private final byte[] buffer = new byte[1 << 20];

    /** Set last, since each new entry moves a folder's time. */
    private final Map<Folder, Attributes> folderAttributes = new HashMap<>();

    private boolean hasPlacedAny;

    Unpacking(TarReader archive, List<String> folders, Quota quota, ObjectSink sink) {
        this.archive = archive;
        this.folders = folders;
        this.quota = quota;
        this.sink = sink;
        folderPaths =
                folders.stream().map(folder -> namesIn(Member.asBytes(folder))).toList();
        long now = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
        index = Index.empty(() -> now);
        tree = index.tree();
        tree.setQuota(quota);
    }

    /** @param mayBeEmpty whether to take an archive that places nothing, as tar writes when it cannot find its files, or is given an empty folder */
    Upload.Result run(boolean mayBeEmpty) throws IOException, BadArchive {
        try {
            for (Member member = archive.next(); member != null; member = archive.next()) {
                add(member);
            }
            for (var folder : folderAttributes.entrySet()) {
                tree.set(folder.getKey(), folder.getValue());
            }
        } catch (Refusal refusal) {
            throw new IllegalStateException(refusal);
        }
        BadArchive.when(
                !hasPlacedAny && !mayBeEmpty,
                "it has no members in the volume. Add --allow-empty if the app is to start afresh");
        byte[] root = index.cut(sink);
        return new Upload.Result(root, index.objects());
    }

    private void add(Member member) throws IOException, BadArchive {
        List<String> path = pathOf(member.name());
        boolean isFolder = member.kind() == Member.Kind.FOLDER;
        if (isFolder && !isInside(path) && folderPaths.stream().anyMatch(folder -> startsWith(folder, path))) {
            return;
        } else if (!isInside(path)) {
            throw outside(member.name());
        } else if (!isFolder && folderPaths.contains(path)) {
            throw new BadArchive(Member.quoted(member.name()) + " must be a folder");
        }
        hasPlacedAny = true;
        try {
            place(member, parentOf(path, member), path.getLast());
        } catch (Refusal refusal) {
            throw new BadArchive(
                    switch (refusal.errno()) {
                        case ENOSPC ->
                            "it does not fit the volume, which holds %s and %s. Raise volume-size"
                                    .formatted(Amounts.size(quota.bytes()), Amounts.count(quota.files(), "file"));
                        case ENAMETOOLONG -> Member.quoted(member.name()) + " has too long a name";
                        case EISDIR -> Member.quoted(member.name()) + " is both a folder and a file";
                        default -> Member.quoted(member.name()) + " cannot be made: " + refusal.errno();
                    });
        }
    }

    /** A later member replaces an earlier one of its name, as after {@code tar -r}. */
    private void place(Member member, Folder parent, String name) throws IOException, BadArchive, Refusal {
        var attributes = new Attributes(
                member.kind() == Member.Kind.SYMLINK ? null : member.permissions(),
                member.owner().uid(),
                member.owner().gid(),
                null,
                member.modified(),
                member.modified());
        Inode earlier = parent.child(name);
        Inode linked = member.kind() == Member.Kind.HARD_LINK ? linkedBy(member) : null;
        if (earlier instanceof Folder folder && member.kind() == Member.Kind.FOLDER) {
            folderAttributes.put(folder, attributes);
            return;
        } else if (earlier != null && earlier.equals(linked)) {
            return;
        } else if (earlier != null) {
            tree.unlink(parent, name, false);
        }
        switch (member.kind()) {
            case FOLDER ->
                folderAttributes.put((Folder) tree.create(parent, name, Inode.FOLDER, member.owner()), attributes);
            case HARD_LINK -> tree.link(parent, name, requireNonNull(linked));
            case FIFO -> tree.set(tree.create(parent, name, Inode.FIFO, member.owner()), attributes);
            case SYMLINK -> {
                String target = member.target();
                Refusal.when(
                        target.isEmpty() || target.length() > LONGEST_PATH || target.indexOf(0) >= 0, Errno.EINVAL);
                tree.set(tree.symlink(parent, name, target, member.owner()), attributes);
            }
            case FILE -> {
                var file = (RegularFile) tree.create(parent, name, Inode.REGULAR, member.owner());
                fill(file, member);
                tree.set(file, attributes);
            }
        }
    }

    private void fill(RegularFile file, Member member) throws IOException, BadArchive, Refusal {
        Refusal.when(member.storedBytes() > quota.bytes() - tree.usage().bytes(), Errno.ENOSPC);
        for (Member.Part part : member.parts()) {
            for (long done = 0; done < part.length(); done += buffer.length) {
                int length = (int) Math.min(buffer.length, part.length() - done);
                archive.read(buffer, length);
                tree.data().write(file, part.offset() + done, ByteBuffer.wrap(buffer, 0, length), false);
                tree.flush(sink);
            }
        }
        tree.set(file, new Attributes(null, null, null, member.size(), null, null));
    }

    /** A folder that has no member of its own belongs to the owner of the first one in it. */
    private Folder parentOf(List<String> path, Member member) throws BadArchive, Refusal {
        Folder folder = tree.root();
        for (int depth = 1; depth < path.size(); depth++) {
            Inode child = folder.child(path.get(depth - 1));
            if (child == null) {
                boolean isInside = isInside(path.subList(0, depth));
                child = tree.create(
                        folder, path.get(depth - 1), Inode.FOLDER | 0755, isInside ? member.owner() : Owner.ROOT);
                tree.setPlaceholder((Folder) child, !isInside);
            }
            if (!(child instanceof Folder next)) {
                throw new BadArchive(Member.quoted(member.name()) + " lies beneath a link or a file");
            }
            folder = next;
        }
        return folder;
    }

    private Inode linkedBy(Member member) throws BadArchive {
        Inode found = tree.root();
        for (String name : pathOf(member.target())) {
            found = found instanceof Folder folder ? folder.child(name) : null;
        }
        if (found == null || found instanceof Folder) {
            throw new BadArchive("%s is a hard link to %s, which is no earlier file of the archive"
                    .formatted(Member.quoted(member.name()), Member.quoted(member.target())));
        }
        return found;
    }

    private List<String> pathOf(String name) throws BadArchive {
        List<String> path = namesIn(name);
        if (path.contains("..")) {
            throw outside(name);
        }
        return path;
    }

    private BadArchive outside(String name) {
        return new BadArchive("%s is outside the volume, which has %s. Name members as in the container, such as %s"
                .formatted(
                        Member.quoted(name),
                        String.join(", ", folders),
                        folders.getFirst().substring(1) + "/FILE"));
    }

    private boolean isInside(List<String> path) {
        return folderPaths.stream().anyMatch(folder -> startsWith(path, folder));
    }

    private static boolean startsWith(List<String> path, List<String> start) {
        return path.size() >= start.size() && path.subList(0, start.size()).equals(start);
    }

    static List<String> namesIn(String path) {
        return Splitter.on('/')
                .omitEmptyStrings()
                .splitToStream(path)
                .filter(name -> !name.equals("."))
                .toList();
    }
}
