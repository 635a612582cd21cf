package lamplighter.keeper.fuse;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import lamplighter.volume.ObjectId;
import lamplighter.volume.tree.Damage;
import lamplighter.volume.tree.Index;
import lamplighter.volume.tree.Inode;
import lamplighter.volume.tree.ObjectSink;
import lamplighter.volume.tree.Owner;
import lamplighter.volume.tree.Piece;
import lamplighter.volume.tree.Quota;
import lamplighter.volume.tree.Refusal;
import lamplighter.volume.tree.RegularFile;
import lamplighter.volume.tree.Tree;
import org.junit.jupiter.api.Test;

/** Whatever is prefetched comes at once. */
class ReadAheadTest implements ObjectSink {
    private static final int PAGE = 8 << 10;
    private static final int MIB = 1 << 20;

    private final Index index = Index.read(new byte[0], new byte[0], () -> 0);
    private final Tree tree = index.tree();
    private final Set<ObjectId> cached = new HashSet<>();
    private final List<Iterator<ObjectId>> misses = new ArrayList<>();
    private final ReadAhead readAhead = new ReadAhead(tree.data(), backing());
    private int serial;

    ReadAheadTest() throws Damage {
        tree.setQuota(new Quota(1 << 30, 1000));
    }

    @Test
    void readsOfAnotherFileDoNotEndARun() throws Refusal {
        RegularFile log = file("log", 0, 16 * MIB);
        RegularFile table = file("table", 0, MIB);
        read(table, PAGE);
        misses.clear();

        for (long at = 0; at < log.size(); at += PAGE) {
            read(log, at);
            read(table, PAGE);
        }

        assertThat(misses).hasSize(1);
    }

    @Test
    void aLogsNextSegmentIsFetchedWholeAtItsFirstRead() throws Refusal {
        RegularFile first = file("1", 0, 16 * MIB);
        RegularFile second = file("2", 0, 16 * MIB);
        for (long at = 0; at < first.size(); at += PAGE) {
            read(first, at);
        }

        read(second, 0);

        assertThat(cached).containsAll(objectsOf(second));
    }

    @Test
    void scatteredReadsFetchNothingAhead() throws Refusal {
        RegularFile table = file("table", 0, 16 * MIB);

        for (int i = 0; i < 1000; i++) {
            read(table, i * 37L % 128 * PAGE);
        }

        assertThat(cached).hasSize(1);
    }

    @Test
    void aMissOffersItsOwnFileFromThereOnAndPassesOverHoles() throws Refusal {
        file("before", 0, 2 * MIB);
        RegularFile table = file("table", 1L << 60, 8 * MIB);
        file("after", 0, 2 * MIB);

        List<Piece> missed = read(table, (1L << 60) + 5 * MIB);

        assertThat(ImmutableList.copyOf(misses.getFirst()))
                .startsWith(missed.getFirst().object())
                .hasSameElementsAs(objectsOf(table));
    }

    @Test
    void aMissInASmallFileOffersWhatWasWrittenNext() throws Refusal {
        RegularFile before = file("before", 0, 200_000);
        RegularFile small = file("small", 0, 200_000);
        RegularFile after = file("after", 0, 200_000);

        read(small, 0);

        assertThat(ImmutableList.copyOf(misses.getFirst()))
                .containsExactlyElementsOf(List.of(small, after, before).stream()
                        .flatMap(file -> objectsOf(file).stream())
                        .toList());
    }

    /** It has objects of its own. */
    private RegularFile file(String name, long offset, int bytes) throws Refusal {
        var file = (RegularFile) tree.create(tree.root(), name, Inode.REGULAR | 0644, Owner.ROOT);
        for (int at = 0; at < bytes; at += PAGE) {
            tree.data().write(file, offset + at, ByteBuffer.allocate(PAGE), false);
        }
        index.cut(this);
        return file;
    }

    private Set<ObjectId> objectsOf(RegularFile file) {
        return tree.data().objectsOf(file, 0, file.size());
    }

    private List<Piece> read(RegularFile file, long offset) {
        List<Piece> missing = tree.data().read(file, offset, ByteBuffer.allocate(PAGE)).stream()
                .filter(piece -> cached.add(piece.object()))
                .toList();
        readAhead.read(file, offset, PAGE, missing);
        return missing;
    }

    @SuppressWarnings("unchecked")
    private Backing backing() {
        return (Backing) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Backing.class}, (_, method, arguments) -> {
                    switch (method.getName()) {
                        case "prefetch" -> cached.addAll((Collection<ObjectId>) arguments[0]);
                        case "missed" -> misses.add((Iterator<ObjectId>) arguments[0]);
                        default -> throw new UnsupportedOperationException(method.getName());
                    }
                    return null;
                });
    }

    @Override
    public ObjectId add(byte[] body) {
        return new ObjectId(1, serial++, 7, body.length);
    }

    @Override
    public void drop(ObjectId object) {}
}
