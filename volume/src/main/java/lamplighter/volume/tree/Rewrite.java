package lamplighter.volume.tree;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import lamplighter.volume.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * One step of cleaning: bytes move into one new pack. They are the live ones of packs that are small or under half live, which are then
 * dropped, or ranges that updates in place have cut into many extents. Its caller reads the pieces and stores them while the app goes on. Files are pointed at the new pack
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

    /** @param piece null for zeros that {@code fallocate} set aside */
    private record Move(
            RegularFile file,
            long start,
            long span,
            int position,
            @Nullable Piece piece) {}

    private final Contents contents;
    private final List<Move> moves = new ArrayList<>();
    private int size;

    private Rewrite(Tree tree) {
        contents = tree.contents;
    }

    /** The most useful step, or null if the tree is tidy enough. */
    public static @Nullable Rewrite plan(Tree tree, Effort effort, ObjectSink sink) {
        boolean isCrowded = tree.isCrowded();
        Rewrite rewrite = isCrowded ? ofFragments(tree) : null;
        if (isCrowded && rewrite == null && tree.contents.freshLive() > 0) {
            tree.contents.seal();
            tree.flush(sink);
            rewrite = ofFragments(tree);
        }
        if (rewrite == null) {
            rewrite = ofPacks(tree, effort);
        }
        return rewrite == null && !isCrowded && tree.usage.isFragmented() ? ofFragments(tree) : rewrite;
    }

    static @Nullable Rewrite ofFragments(Tree tree) {
        var rewrite = new Rewrite(tree);
        for (Fragments.Run run : Fragments.best(tree)) {
            run.file().extents.visit(run.from(), run.to(), (start, span) -> rewrite.add(run.file(), start, span));
        }
        return rewrite.moves.isEmpty() ? null : rewrite;
    }

    private static @Nullable Rewrite ofPacks(Tree tree, Effort effort) {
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
        var rewrite = new Rewrite(tree);
        for (Inode inode : tree.inodes.all()) {
            if (inode instanceof RegularFile file) {
                file.extents.visit(0, Long.MAX_VALUE, (start, span) -> {
                    if (handles.get(Span.handle(span))) {
                        rewrite.add(file, start, span);
                    }
                });
            }
        }
        return rewrite;
    }

    private void add(RegularFile file, long start, long span) {
        moves.add(
                new Move(file, start, span, size, Span.handle(span) == Packs.ZEROS ? null : contents.pin(span, size)));
        size += Span.length(span);
    }

    /** What the new pack is made of. What lies between them is zeros. */
    public List<Piece> pieces() {
        return moves.stream().map(Move::piece).filter(Objects::nonNull).toList();
    }

    /** The new pack has landed as that object. */
    public void apply(ObjectId object) {
        Pack made = contents.packs.add(size);
        contents.packs.stored(made, object);
        made.pins++;
        for (Move move : moves) {
            var unchanged = new ExtentList();
            // No write ever points at an old pack, and the pin has kept its handle from being given to another.
            // Zeros may have been set aside anew, after a truncation. Past the file's end they must stay out of packs.
            long end = Math.min(move.start() + Span.length(move.span()), move.file().size);
            move.file().extents.visit(move.start(), end, (start, span) -> {
                if (Span.handle(span) == Span.handle(move.span())) {
                    int offset = move.position() + (int) (start - move.start());
                    unchanged.add(start, Span.of(made.handle, offset, Span.length(span)));
                }
            });
            unchanged.forEach((start, span) ->
                    contents.replace(move.file(), start, start + Span.length(span), ExtentList.of(start, span)));
        }
        contents.packs.unpin(made);
        pieces().forEach(piece -> contents.packs.unpin(contents.packs.of(piece.object())));
    }
}
