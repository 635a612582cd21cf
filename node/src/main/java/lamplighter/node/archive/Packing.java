package lamplighter.node.archive;

import com.google.common.math.LongMath;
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

/**
 * Writes a copied volume as an archive.
 *
 * <p>BusyBox's tar needs zeros in place of holes. It gets them if the volume would then still fit its quota, which bounds the archive.
 */
public final class Packing {
    private static final int CHUNK = 1 << 20;

    private final Tree tree;
    private final List<Named> members;
    private final long quota;
    private final TarWriter archive;
    private final Spool spool;
    private final Download.Meter meter;
    private final Map<Inode, Named> firstNames = new HashMap<>();
    private final ByteBuffer buffer = ByteBuffer.allocate(CHUNK);

    public Packing(Listing listing, Spool spool, OutputStream out, Download.Meter meter) {
        tree = listing.tree;
        members = listing.members;
        quota = listing.export.quota();
        this.spool = spool;
        archive = new TarWriter(out);
        this.meter = meter;
    }

    public void run() throws IOException {
        long holes = members.stream()
                .map(Named::inode)
                .distinct()
                .mapToLong(
                        inode -> inode instanceof RegularFile file ? file.size() - Member.lengthOf(partsOf(file)) : 0)
                .reduce(0, LongMath::saturatedAdd);
        boolean fillsHoles = holes <= quota - tree.usage().bytes();
        meter.add(0, tree.usage().bytes() + (fillsHoles ? holes : 0));
        for (Named member : members) {
            write(member, fillsHoles);
        }
        archive.finish();
    }

    private void write(Named member, boolean fillsHoles) throws IOException {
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
            writeFile(path, file, fillsHoles);
        } else {
            begin(path, Member.Kind.FIFO, "", inode);
        }
    }

    private List<Member.Part> partsOf(RegularFile file) {
        return tree.data().parts(file, Member.BLOCK).stream()
                .map(range -> new Member.Part(range.lowerEndpoint(), range.upperEndpoint() - range.lowerEndpoint()))
                .toList();
    }

    private void writeFile(String path, RegularFile file, boolean fillsHoles) throws IOException {
        List<Member.Part> written = partsOf(file);
        boolean isFilled = fillsHoles && Member.lengthOf(written) < file.size();
        List<Member.Part> parts = isFilled ? List.of(new Member.Part(0, file.size())) : written;
        archive.begin(member(path, Member.Kind.FILE, "", file, file.size(), parts, isFilled));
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
        archive.begin(member(path, kind, target, inode, 0, List.of(), false));
    }

    private static Member member(
            String path,
            Member.Kind kind,
            String target,
            Inode inode,
            long size,
            List<Member.Part> parts,
            boolean isFilled) {
        return new Member(
                path,
                kind,
                target,
                inode.mode() & ~Inode.TYPE,
                new Owner(inode.uid(), inode.gid()),
                inode.modified(),
                size,
                parts,
                isFilled);
    }
}
