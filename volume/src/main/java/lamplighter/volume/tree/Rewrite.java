package lamplighter.volume.tree;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import lamplighter.volume.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * One step of cleaning: the live bytes of some packs move into one new pack, and the old ones are dropped. It takes packs that are
 * under half live, and small ones. Its caller reads the pieces and stores them while the app goes on. Files are pointed at the new pack
 * only once that has landed, so no save ever waits for cleaning, and whatever the app has overwritten meanwhile stays overwritten.
 */
public final class Rewrite {
    private static final int SMALL_BYTES = Pack.MAX_BYTES / 2;
    private static final int MOST_PACKS = 64;

    /** How much untidiness is left alone. */
    public enum Effort {
        /** While the app runs. Much of what is half dead will soon be wholly dead, and then costs no put. */
        PATIENT(4 << 20, 64),
        /** While it sleeps. */
        THOROUGH(0, 4);

        private final int deadBytes;
        private final int smallPacks;

        Effort(int deadBytes, int smallPacks) {
            this.deadBytes = deadBytes;
            this.smallPacks = smallPacks;
        }
    }

    private record Move(RegularFile file, long start, Piece piece) {}

    private final Contents contents;
    private final List<Move> moves = new ArrayList<>();
    private int size;

    private Rewrite(Tree tree, BitSet handles) {
        contents = tree.contents;
        for (Inode inode : tree.inodes.all()) {
            if (inode instanceof RegularFile file) {
                file.extents.visit(0, Long.MAX_VALUE, (start, span) -> {
                    if (handles.get(Span.handle(span))) {
                        moves.add(new Move(file, start, contents.pin(span, size)));
                        size += Span.length(span);
                    }
                });
            }
        }
    }

    /** The most useful step, or null if the tree is tidy enough. */
    public static @Nullable Rewrite plan(Tree tree, Effort effort) {
        Packs packs = tree.contents.packs;
        boolean isWasteful = packs.storedBytes - packs.liveBytes > Math.max(effort.deadBytes, packs.liveBytes * 3 / 4);
        var chosen = new ArrayList<Pack>();
        int sparse = 0;
        for (Pack pack : packs.table.all()) {
            boolean isSparse = isWasteful && 2 * pack.live < pack.size;
            if (pack.body == null && pack.live > 0 && (isSparse || pack.size < SMALL_BYTES)) {
                chosen.add(pack);
                sparse += isSparse ? 1 : 0;
            }
        }
        if (sparse == 0 && chosen.size() < effort.smallPacks) {
            return null;
        }
        chosen.sort(Comparator.comparingDouble(pack -> (double) pack.live / pack.size));
        var handles = new BitSet();
        int room = Pack.MAX_BYTES;
        for (Pack pack : chosen) {
            if (pack.live <= room && handles.cardinality() < MOST_PACKS) {
                handles.set(pack.handle);
                room -= pack.live;
            }
        }
        return new Rewrite(tree, handles);
    }

    /** What the new pack is made of. */
    public List<Piece> pieces() {
        return moves.stream().map(Move::piece).toList();
    }

    /** The new pack has landed as that object. */
    public void apply(ObjectId object) {
        Pack made = contents.packs.add(size);
        contents.packs.stored(made, object);
        made.pins++;
        for (Move move : moves) {
            Piece piece = move.piece();
            Pack old = contents.packs.of(piece.object());
            var unchanged = new ExtentList();
            // No write ever points at an old pack, and the pin has kept its handle from being given to another.
            move.file().extents.visit(move.start(), move.start() + piece.length(), (start, span) -> {
                if (Span.handle(span) == old.handle) {
                    int offset = piece.position() + (int) (start - move.start());
                    unchanged.add(start, Span.of(made.handle, offset, Span.length(span)));
                }
            });
            unchanged.forEach((start, span) ->
                    contents.replace(move.file(), start, start + Span.length(span), ExtentList.of(start, span)));
        }
        contents.packs.unpin(made);
        moves.forEach(
                move -> contents.packs.unpin(contents.packs.of(move.piece().object())));
    }
}
