package lamplighter.node.archive;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.node.archive.Listing.Named;
import lamplighter.operator.volumes.Download;
import lamplighter.volume.tree.Folder;
import lamplighter.volume.tree.Inode;
import lamplighter.volume.tree.Owner;
import lamplighter.volume.tree.Piece;
import lamplighter.volume.tree.RegularFile;
import lamplighter.volume.tree.Symlink;
import lamplighter.volume.tree.Tree;

/** Writes a copied volume as an archive. */
public final class Packing {
    private static final int CHUNK = 1 << 20;

    private final Tree tree;
    private final List<Named> members;
    private final TarWriter archive;
    private final Spool spool;
    private final Download.Meter meter;
    private final Map<Inode, Named> firstNames = new HashMap<>();
    private final ByteBuffer buffer = ByteBuffer.allocate(CHUNK);

    public Packing(Listing listing, Spool spool, OutputStream out, Download.Meter meter) {
        tree = listing.tree;
        members = listing.members;
        this.spool = spool;
        archive = new TarWriter(out);
        this.meter = meter;
    }

    public void run() throws IOException {
        meter.add(0, tree.usage().bytes());
        for (Named member : members) {
            write(member);
        }
        archive.finish();
    }

    private void write(Named member) throws IOException {
        String path = member.path();
        Inode inode = member.inode();
        Named first = inode.links() > 1 ? firstNames.putIfAbsent(inode, member) : null;
        if (inode instanceof Folder) {
            begin(path, Member.Kind.FOLDER, "", inode);
        } else if (first != null) {
            begin(path, Member.Kind.HARD_LINK, first.path(), inode);
        } else if (inode instanceof Symlink link) {
            begin(path, Member.Kind.SYMLINK, link.target(), inode);
        } else if (inode instanceof RegularFile file) {
            writeFile(path, file);
        } else {
            begin(path, Member.Kind.FIFO, "", inode);
        }
    }

    private void writeFile(String path, RegularFile file) throws IOException {
        List<Member.Part> parts = tree.data().parts(file, Member.BLOCK).stream()
                .map(range -> new Member.Part(range.lowerEndpoint(), range.upperEndpoint() - range.lowerEndpoint()))
                .toList();
        archive.begin(member(path, Member.Kind.FILE, "", file, file.size(), parts));
        for (Member.Part part : parts) {
            for (long done = 0; done < part.length(); done += CHUNK) {
                int length = (int) Math.min(CHUNK, part.length() - done);
                for (Piece piece : tree.data()
                        .read(file, part.offset() + done, buffer.clear().limit(length))) {
                    spool.fill(piece, buffer);
                }
                archive.write(buffer.array(), length);
                meter.add(length, 0);
            }
        }
    }

    private void begin(String path, Member.Kind kind, String target, Inode inode) throws IOException {
        archive.begin(member(path, kind, target, inode, 0, List.of()));
    }

    private static Member member(
            String path, Member.Kind kind, String target, Inode inode, long size, List<Member.Part> parts) {
        return new Member(
                path,
                kind,
                target,
                inode.mode() & ~Inode.TYPE,
                new Owner(inode.uid(), inode.gid()),
                inode.modified(),
                size,
                parts);
    }
}
