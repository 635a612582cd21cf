package lamplighter.keeper;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import lamplighter.volume.Contents;
import lamplighter.volume.ObjectId;

/**
 * What the next run will probably read first, wherever it starts: what this run read first, and what was written last, such as a log to
 * replay. The kernel's cache hides repeated reads from the keeper, so how often an object is read is not known.
 */
final class HotObjects {
    private static final int MOST_WRITTEN = Contents.MOST_HOT / 4;

    private final SequencedSet<ObjectId> read = new LinkedHashSet<>();
    private final SequencedSet<ObjectId> written = new LinkedHashSet<>();

    /** The last run's fill whatever room this one leaves. */
    private SequencedSet<ObjectId> earlier;

    HotObjects(List<ObjectId> inHead) {
        earlier = new LinkedHashSet<>(inHead);
    }

    void newRun() {
        earlier = new LinkedHashSet<>(list());
        read.clear();
        written.clear();
    }

    void read(ObjectId object) {
        if (read.size() < Contents.MOST_HOT - MOST_WRITTEN) {
            read.add(object);
        }
    }

    void written(ObjectId object) {
        written.addFirst(object);
        if (written.size() > MOST_WRITTEN) {
            written.removeLast();
        }
    }

    void dropped(ObjectId object) {
        read.remove(object);
        written.remove(object);
        earlier.remove(object);
    }

    List<ObjectId> list() {
        var all = new LinkedHashSet<>(read);
        all.addAll(written);
        all.addAll(earlier);
        return all.stream().limit(Contents.MOST_HOT).toList();
    }
}
