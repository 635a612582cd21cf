package lamplighter.node.archive;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import lamplighter.operator.volumes.ObjectFiles;
import lamplighter.volume.ObjectId;
import lamplighter.volume.StoredObject;
import lamplighter.volume.tree.Piece;

/**
 * The objects of an export, in a temporary file that has no name, so that a killed command leaves nothing. A file's bytes may lie all over
 * the volume, so to write the archive straight from the bucket would fetch each object many times.
 */
public final class Spool implements ObjectFiles, Closeable {
    private final FileChannel file;
    private final Map<ObjectId, Long> offsets = new HashMap<>();
    private final String setting;
    private long end;

    /** @param setting by which the user names the folder */
    public Spool(Path folder, String setting) throws IOException {
        this.setting = setting;
        file = FileChannel.open(
                Files.createTempFile(folder, "lamplighter-", ""),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    @Override
    public void write(StoredObject object) {
        offsets.put(object.id(), end);
        try {
            for (var content = ByteBuffer.wrap(object.content()); content.hasRemaining(); ) {
                end += file.write(content, end);
            }
        } catch (IOException e) {
            throw new IllegalStateException(
                    "cannot keep the volume in a temporary file; name another folder with " + setting + ": "
                            + e.getMessage(),
                    e);
        }
    }

    @Override
    public byte[] read(ObjectId id) {
        var content = ByteBuffer.allocate(id.length());
        fill(new Piece(id, 0, id.length(), 0), content);
        return content.array();
    }

    @Override
    public void delete(ObjectId id) {
        offsets.remove(id);
    }

    void fill(Piece piece, ByteBuffer out) {
        long from = requireNonNull(offsets.get(piece.object())) + piece.offset();
        try {
            for (ByteBuffer part = out.slice(piece.position(), piece.length()); part.hasRemaining(); ) {
                if (file.read(part, from + part.position()) < 0) {
                    throw new EOFException();
                }
            }
        } catch (IOException e) {
            throw new IllegalStateException("cannot read the temporary file: " + e, e);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
