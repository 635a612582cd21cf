package lamplighter.volume.tree;

import java.util.List;
import lamplighter.volume.ObjectId;

/** Part of a read that is not in memory: bytes of an object, and where they belong among those that were asked for. */
public record Piece(ObjectId object, int offset, int length, int position) {
    /** How long a buffer must be for them all. */
    public static int extentOf(List<Piece> pieces) {
        return pieces.stream()
                .mapToInt(piece -> piece.position + piece.length)
                .max()
                .orElse(0);
    }
}
