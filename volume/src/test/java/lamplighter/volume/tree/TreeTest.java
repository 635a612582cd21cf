package lamplighter.volume.tree;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TreeTest {
    private static final byte[] HEADER = "SQLite format 3\0".getBytes(US_ASCII);

    private final Stored stored = new Stored();

    private interface Change {
        void make() throws Refusal;
    }

    TreeTest() throws Damage {}

    @Test
    void onlySqlitesOwnScratchFilesHoldNoReply() throws Refusal, Damage {
        stored.write(stored.create("db"), 0, HEADER);
        stored.write(stored.create("text"), 0, new byte[16]);
        stored.load(stored.index.cut(stored));
        Tree tree = stored.tree;
        Folder root = tree.root();

        assertThat(holds(() -> stored.write(stored.create("db-shm"), 0, new byte[9])))
                .isFalse();
        assertThat(holds(() -> stored.create("db-wal"))).isFalse();
        assertThat(holds(() -> tree.unlink(root, "db-wal", false))).isFalse();
        assertThat(holds(() -> stored.create("text-shm"))).isTrue();
        assertThat(holds(() -> tree.rename(root, "text", root, "db-shm", Tree.Renaming.REPLACE)))
                .isTrue();
        assertThat(holds(() -> tree.rename(root, "db-shm", root, "text", Tree.Renaming.REPLACE)))
                .isTrue();
        RegularFile log = stored.create("db-wal");
        assertThat(holds(() -> stored.write(log, 0, new byte[1]))).isTrue();
        assertThat(holds(() -> tree.set(log, new Attributes(null, null, null, 0L, null, null))))
                .isTrue();
        stored.write(log, 0, new byte[1]);
        assertThat(holds(() -> tree.unlink(root, "db-wal", false))).isTrue();
        stored.write((RegularFile) root.child("db"), 3, new byte[1]);
        assertThat(holds(() -> stored.create("db-shm"))).isTrue();
    }

    @Test
    void aLazyFileWithAnotherNameHoldsReplies() throws Refusal {
        stored.tree.progress().setLazy(List.of("*.log"));
        RegularFile file = stored.create("a.log");
        assertThat(holds(() -> stored.write(file, 0, new byte[1]))).isFalse();

        assertThat(holds(() -> stored.tree.link(stored.tree.root(), "kept", file)))
                .isTrue();

        assertThat(holds(() -> stored.write(file, 0, new byte[1]))).isTrue();
    }

    @Test
    void aPathThatNoProgramCouldNameIsMatchedAgainstNoPattern() throws Refusal {
        stored.tree.progress().setLazy(List.of("*.log"));
        Folder folder = stored.tree.root();
        for (int depth = 1; depth <= 17; depth++) {
            folder = (Folder) stored.tree.create(folder, "a".repeat(250), Inode.FOLDER | 0755, Owner.ROOT);
            var file = (RegularFile) stored.tree.create(folder, "a.log", Inode.REGULAR | 0644, Owner.ROOT);

            assertThat(holds(() -> stored.write(file, 0, new byte[1]))).isEqualTo(depth == 17);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "*.log, data/a.log, true",
        "*.log, data/a.log.db, false",
        "*log, data/blog/index.html, false",
        "/data/cache/*, data/cache/a/b, false",
        "*log/, data/blog/index.html, true",
        "/data/*log/**, data/blog/a/b, true",
        "**, data/a/b, true",
        "logs, data/logs/a/b, true",
        "/logs, data/logs/a, false",
        "/data/*/x, data/a/x, true",
        "/data/*/x, data/a/b/x, false",
        "/data/**/x, data/x, true",
        "/data/**/x?, data/a/b/x1, true",
        "/data/cache/, data/cache/a, true",
        "/data/cache, data/cached, false",
        "'', data/a, false",
        "*a*a*a*a*a*a*a*a*a*a*a*a*b, aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa, false"
    })
    void globs(String glob, String path, boolean matches) {
        assertThat(new Glob(glob).matches(List.of(path.split("/", -1)), false)).isEqualTo(matches);
    }

    @Test
    void aListingThatIsResumedShowsEachLastingNameOnce() throws Refusal {
        Folder root = stored.tree.root();
        for (int i = 0; i < 100; i++) {
            stored.create("" + i);
        }
        var seen = new ArrayList<Entry>();
        root.list(0, entry -> seen.add(entry) && seen.size() < 10);

        for (int i = 3; i < 100; i++) {
            stored.tree.unlink(root, "" + i, false);
        }
        stored.tree.rename(root, "2", root, "1", Tree.Renaming.REPLACE);
        root.list(seen.getLast().position(), seen::add);

        assertThat(seen.subList(10, seen.size())).extracting(Entry::name).containsExactly("1", "0");
    }

    @Test
    void aListingEndsThoughEachEntryIsRenamedAsItIsMet() throws Refusal {
        Folder root = stored.tree.root();
        for (String name : List.of("a", "b", "c")) {
            stored.create(name);
        }
        var met = new ArrayList<Entry>();
        for (int calls = 0; calls == met.size() && calls < 10; calls++) {
            root.list(met.isEmpty() ? 0 : met.getLast().position(), entry -> !met.add(entry));
            if (met.size() > calls) {
                String name = met.getLast().name();
                stored.tree.rename(root, name, root, "old " + name, Tree.Renaming.REPLACE);
            }
        }

        assertThat(met).extracting(Entry::name).containsExactlyInAnyOrder("a", "b", "c");
    }

    @Test
    void scatteredBytesCannotFillTheKeepersMemory() throws Refusal {
        var quota = new Quota(1 << 20, 10);
        stored.tree.setQuota(quota);
        RegularFile file = stored.create("a");

        assertThatThrownBy(() -> {
                    for (int i = 0; i < 100_000; i++) {
                        stored.write(file, 2L * i, new byte[1]);
                    }
                })
                .hasMessage("ENOSPC");

        assertThat(stored.tree.usage().memory()).isLessThanOrEqualTo(quota.memory() + 2 * Extents.BYTES_EACH);
    }

    private boolean holds(Change change) throws Refusal {
        long before = stored.tree.progress().written();
        change.make();
        return stored.tree.progress().written() > before;
    }
}
