package lamplighter.volume.tree;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Ranges of files that cover all that was added, and perhaps more: at a bound, each file's ranges become one. */
final class FileRanges {
    /** Each takes about 130 bytes, and an app can make one with every byte that it writes. */
    private static final int MOST_GAPS = 1 << 15;

    private final Map<RegularFile, RangeSet<Long>> ranges = new LinkedHashMap<>();
    private int gaps;

    /** The latest run of adjoining ranges, which is not among the others yet. Most writes only make it longer. */
    private @Nullable RegularFile runFile;

    private long runFrom;
    private long runTo;

    void add(RegularFile file, long from, long to) {
        if (file != runFile || from != runTo) {
            endRun();
            runFile = file;
            runFrom = from;
        }
        runTo = to;
    }

    private void endRun() {
        if (runFile != null) {
            insert(runFile, runFrom, runTo);
            runFile = null;
        }
    }

    private void insert(RegularFile file, long from, long to) {
        RangeSet<Long> its = ranges.computeIfAbsent(file, _ -> TreeRangeSet.create());
        gaps -= gapsIn(its);
        its.add(Range.closedOpen(from, to));
        gaps += gapsIn(its);
        if (gaps > MOST_GAPS) {
            ranges.values().forEach(each -> each.add(each.span()));
            gaps = 0;
        }
    }

    void remove(RegularFile file) {
        endRun();
        RangeSet<Long> its = ranges.remove(file);
        gaps -= its == null ? 0 : gapsIn(its);
    }

    Set<RegularFile> files() {
        endRun();
        return ranges.keySet();
    }

    /** In order. */
    Set<Range<Long>> of(RegularFile file) {
        endRun();
        RangeSet<Long> its = ranges.get(file);
        return its == null ? Set.of() : its.asRanges();
    }

    private static int gapsIn(RangeSet<Long> set) {
        return Math.max(0, set.asRanges().size() - 1);
    }
}
