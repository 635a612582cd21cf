package lamplighter.volume.tree;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** Finds the ranges of files in which rewriting the fewest bytes joins the most extents. */
final class Fragments {
    private static final int MOST_PER_RUN = 32;

    /** Each may have to be fetched. */
    private static final int MOST_PACKS = 256;

    /** A run that is dearer is left alone. */
    private static final int MOST_BYTES_PER_JOIN = 2 * Usage.BYTES_PER_EXTENT;

    /** Extents with no hole between them, of which the first and the last are in packs. */
    record Run(RegularFile file, long from, long to, int joins) {
        int bytes() {
            return (int) (to - from);
        }
    }

    private final Packs packs;
    private final List<Run> runs = new ArrayList<>();
    private long from;
    private long to;
    private int joins;

    /** With the zeros that follow the last extent in a pack. */
    private long reached;

    private int extents;

    private Fragments(Tree tree) {
        packs = tree.contents.packs;
        for (Inode inode : tree.inodes.all()) {
            if (inode instanceof RegularFile file) {
                file.extents.visit(0, Long.MAX_VALUE, (start, span) -> visit(file, start, span));
                endRun(file);
            }
        }
    }

    /** As many of the best as one pack holds, in the files' order. */
    static List<Run> best(Tree tree) {
        List<Run> runs = new Fragments(tree).runs;
        runs.sort(Comparator.comparingInt(run -> run.bytes() / run.joins()));
        var chosen = new ArrayList<Run>();
        var handles = new BitSet();
        int room = Pack.MAX_BYTES;
        for (Run run : runs) {
            if (run.bytes() > room || handles.cardinality() >= MOST_PACKS) {
                break;
            }
            room -= run.bytes();
            run.file().extents.visit(run.from(), run.to(), (_, span) -> handles.set(Span.handle(span)));
            chosen.add(run);
        }
        chosen.sort(Comparator.<Run>comparingInt(run -> run.file().number).thenComparingLong(Run::from));
        return chosen;
    }

    private void visit(RegularFile file, long start, long span) {
        long end = start + Span.length(span);
        if (start != reached || end - from > Pack.MAX_BYTES || extents == MOST_PER_RUN) {
            endRun(file);
        }
        int handle = Span.handle(span);
        if (handle >= Packs.FIRST && packs.table.get(handle).body == null) {
            from = extents == 0 ? start : from;
            to = end;
            joins = extents++;
        } else if (handle == Packs.ZEROS && extents > 0) {
            extents++;
        } else {
            endRun(file);
        }
        reached = end;
    }

    private void endRun(RegularFile file) {
        if (joins > 0 && (to - from) / joins <= MOST_BYTES_PER_JOIN) {
            runs.add(new Run(file, from, to, joins));
        }
        extents = 0;
        joins = 0;
    }
}
