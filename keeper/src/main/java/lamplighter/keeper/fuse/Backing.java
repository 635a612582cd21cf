package lamplighter.keeper.fuse;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import lamplighter.volume.ObjectId;
import lamplighter.volume.tree.Piece;

/** What a {@link Session} needs beside the tree. */
public interface Backing {
    /** Fills the pieces that need no waiting, and returns the others. */
    List<Piece> fillFromCache(List<Piece> pieces, ByteBuffer out);

    /** Fills them all, however long that takes. If one is lost, the session is closed instead. */
    void fetch(List<Piece> pieces, ByteBuffer out, Runnable filled);

    /** These will probably be read soon. */
    void prefetch(Collection<ObjectId> objects);

    /** A read has to wait for the bucket. If many do, they will probably miss these next. */
    void missed(Iterator<ObjectId> neighbours);

    /** The tree may have changed. It is called before the app hears that it has. */
    void changed();

    /** While this is false, the app's calls wait in the kernel, where they take none of the keeper's memory. */
    boolean hasRoom();

    /** Stores into a mapping are lost, and no call can tell the app so. It must be stopped, and nothing more confirmed. */
    void failed(String reason);

    /** The kernel has ended the mount. */
    void unmounted();
}
