package lamplighter.volume.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import lamplighter.volume.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tree and its index, with no kernel. {@code FUZZ_SCALE=100} runs a hundred times the seeds. */
class IndexTest {
    private final Stored stored = new Stored();

    /** What each file should hold, by its number. */
    private final Map<Integer, byte[]> expected = new HashMap<>();

    private final List<Inode> open = new ArrayList<>();
    private final List<Runnable> underWay = new ArrayList<>();
    private Random random;
    private boolean isCleaning;

    IndexTest() throws Damage {}

    static IntStream seeds() {
        return IntStream.range(0, 4 * Integer.parseInt(System.getenv().getOrDefault("FUZZ_SCALE", "1")));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyRootGivesBackTheTreeWhileReadsAndCleaningAreUnderWay(int seed) throws Damage {
        random = new Random(seed);
        stored.tree.storeBirths();
        int mostLayers = 0;
        for (int round = 0; round < 120; round++) {
            for (int calls = random.nextInt(random.nextBoolean() ? 10 : 1500); calls > 0; calls--) {
                try {
                    call(seed % 2 == 0 ? 6 : 60);
                } catch (Refusal _) {
                    // The comparison below shows that it changed nothing.
                }
                stored.tree.flush(stored);
            }
            byte[] root = stored.index.cut(stored);
            mostLayers = Math.max(mostLayers, Index.layersOf(root).size());
            assertThat(describe(stored.read(root).tree())).isEqualTo(describe(stored.tree));
            if (random.nextInt(10) == 0) {
                stored.load(root);
                stored.tree.storeBirths();
                open.clear();
                underWay.clear();
                isCleaning = false;
            }
        }
        underWay.forEach(Runnable::run);
        stored.tree.forgetAll();
        Tree again = stored.read(stored.index.cut(stored)).tree();
        assertThat(stored.objects.keySet()).isEqualTo(stored.index.objects());
        assertThat(stored.tree.usage())
                .usingRecursiveComparison()
                .ignoringFields("extents")
                .isEqualTo(again.usage());
        assertThat(stored.tree.storedBytes()).isEqualTo(again.storedBytes());
        assertThat(mostLayers).isBetween(seed % 2, 16);
    }

    private void call(int names) throws Refusal {
        Tree tree = stored.tree;
        Folder folder = folder(names);
        String name = "name " + random.nextInt(names);
        Inode inode =
                open.isEmpty() || random.nextInt(4) > 0 ? folder.child(name) : open.get(random.nextInt(open.size()));
        int offset = random.nextInt(names < 10 ? 200_000 : 3000);
        int length = 1 + random.nextInt(random.nextInt(8) == 0 && names < 10 ? 100_000 : 300);
        switch (random.nextInt(24)) {
            case 0, 1, 2 ->
                expected.put(
                        tree.create(folder, name, Inode.REGULAR, Owner.ROOT).number(), new byte[0]);
            case 3 ->
                tree.create(folder, name, random.nextInt(3) == 0 ? Inode.FOLDER : Inode.FIFO, new Owner(offset, 1));
            case 4 -> {
                if (random.nextBoolean() || open.size() >= 5) {
                    tree.symlink(folder, name, "to " + offset, Owner.ROOT);
                } else {
                    RegularFile nameless = tree.createNameless(folder, 0600, Owner.ROOT);
                    expected.put(nameless.number(), new byte[0]);
                    tree.remember(nameless);
                    open.add(nameless);
                }
            }
            case 5, 6, 7 -> tree.unlink(folder, name, inode instanceof Folder);
            case 8, 9 ->
                tree.rename(
                        folder,
                        name,
                        folder(names),
                        "name " + random.nextInt(names),
                        List.of(Tree.Renaming.values()).get(offset % 3));
            case 10 -> {
                if (inode != null) {
                    tree.link(folder(names), "name " + random.nextInt(names), inode);
                }
            }
            case 11 -> {
                if (inode != null && open.size() < 5) {
                    tree.remember(inode);
                    open.add(inode);
                } else if (!open.isEmpty()) {
                    tree.forget(open.removeFirst().number(), 1);
                }
            }
            case 12 -> {
                if (!underWay.isEmpty() && random.nextInt(4) == 0) {
                    underWay.remove(random.nextInt(underWay.size())).run();
                } else if (!isCleaning) {
                    beginCleaning();
                }
            }
            default -> {
                if (inode instanceof RegularFile file) {
                    callOn(file, offset, length);
                }
            }
        }
    }

    private void callOn(RegularFile file, int offset, int length) throws Refusal {
        Tree tree = stored.tree;
        byte[] old = expected.get(file.number());
        byte[] now = Arrays.copyOf(old, Math.max(old.length, offset + length));
        switch (random.nextInt(16)) {
            case 0 -> {
                tree.set(file, new Attributes(offset, length, null, (long) offset, null, -1L * offset));
                now = Arrays.copyOf(old, offset);
            }
            case 1 -> {
                tree.data().punch(file, offset, length);
                Arrays.fill(now, offset, offset + length, (byte) 0);
                now = Arrays.copyOf(now, old.length);
            }
            case 2 -> {
                boolean zeroes = random.nextBoolean();
                boolean keepsSize = random.nextBoolean();
                tree.data().allocate(file, offset, length, zeroes, keepsSize);
                if (zeroes) {
                    Arrays.fill(now, offset, offset + length, (byte) 0);
                }
                now = keepsSize ? Arrays.copyOf(now, old.length) : now;
            }
            case 4 -> { // As a log does that is emptied and set aside again.
                tree.set(file, new Attributes(null, null, null, (long) length, null, null));
                tree.data().allocate(file, 0, old.length + 1L, false, true);
                now = Arrays.copyOf(old, length);
            }
            case 5 -> {
                tree.data().allocate(file, 0, old.length + 1L, false, true);
                now = old;
            }
            case 3 -> {
                now = old;
                beginRead(file, old);
            }
            default -> {
                byte[] bytes = new byte[length];
                random.nextBytes(bytes);
                tree.data().write(file, offset, ByteBuffer.wrap(bytes), false);
                System.arraycopy(bytes, 0, now, offset, length);
            }
        }
        expected.put(file.number(), now);
    }

    private void beginRead(RegularFile file, byte[] content) {
        if (underWay.size() < 4) {
            var out = ByteBuffer.allocate(content.length);
            List<Piece> pieces = stored.tree.data().read(file, 0, out);
            underWay.add(() -> {
                stored.fill(pieces, out);
                assertThat(Arrays.equals(out.array(), content)).isTrue();
                pieces.forEach(stored.tree.data()::release);
            });
        }
    }

    private void beginCleaning() {
        Rewrite rewrite = random.nextBoolean()
                ? Rewrite.plan(stored.tree, Rewrite.Effort.THOROUGH, stored)
                : Rewrite.ofFragments(stored.tree);
        if (rewrite != null) {
            isCleaning = true;
            underWay.add(() -> {
                rewrite.apply(stored.add(stored.bytes(rewrite.pieces())));
                isCleaning = false;
            });
        }
    }

    private Folder folder(int names) {
        Folder folder = stored.tree.root();
        for (int tries = 0; tries < names / 3; tries++) {
            folder = folder.child("name " + random.nextInt(names)) instanceof Folder child ? child : folder;
        }
        return folder;
    }

    /** Also checks each file's bytes. */
    private Map<String, String> describe(Tree tree) {
        var all = new TreeMap<String, String>();
        describe(tree, tree.root(), "", all);
        return all;
    }

    private void describe(Tree tree, Inode inode, String path, Map<String, String> all) {
        long[] facts = {
            inode.number(),
            inode.mode(),
            inode.uid(),
            inode.gid(),
            inode.links(),
            inode.size(),
            inode.allocated(),
            inode.accessed(),
            inode.modified(),
            inode.changed(),
            inode.born()
        };
        all.put(path, Arrays.toString(facts) + (inode instanceof Symlink link ? link.target() : ""));
        if (inode instanceof Folder folder) {
            folder.entries().forEach(entry -> describe(tree, entry.inode(), path + "/" + entry.name(), all));
        } else if (inode instanceof RegularFile file) {
            assertThat(Arrays.equals(stored.content(tree, file), expected.get(file.number())))
                    .as(path)
                    .isTrue();
        }
    }

    @Test
    void aSmallWriteNeedsNoObjectAndTemporaryFilesLeaveNoTrace() throws Refusal {
        RegularFile file = stored.create("db");
        int empty = stored.index.cut(stored).length;
        for (int i = 0; i < 1000; i++) {
            stored.write(stored.create("journal " + i), 0, new byte[9000]);
            stored.write(file, 0, new byte[4096]);
            stored.tree.unlink(stored.tree.root(), "journal " + i, false);
        }

        assertThat(stored.index.cut(stored).length).isLessThan(empty + 4096 + 30);
        assertThat(stored.objects).isEmpty();
    }

    @Test
    void beforeFormat5AFileCountsAsBornAtItsLastChange() throws Refusal, Damage {
        RegularFile file = stored.create("a");
        stored.write(file, 0, new byte[1]);

        Inode read = stored.read(stored.index.cut(stored)).tree().root().child("a");

        assertThat(read.born()).isEqualTo(file.changed()).isGreaterThan(file.born());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20, 200})
    void aTreeIsNotExpectedToTakeMoreMemoryThanItDidAsItGrew(int nameLength) throws Refusal, Damage {
        for (int i = 0; i < 5000; i++) {
            stored.create("x".repeat(nameLength) + i);
        }

        long memory = stored.tree.usage().memory();
        assertThat(Index.memoryOf(stored.index.cut(stored))).isBetween(memory * 3 / 4, memory);
    }

    @Test
    void anIndexShrinksWithItsTree() throws Refusal {
        for (int i = 0; i < 40_000; i++) {
            stored.write(stored.create("a rather long name of file " + i), 0, new byte[10]);
        }
        assertThat(stored.index.cut(stored).length).isLessThan(100);
        assertThat(stored.index.storedBytes()).isGreaterThan(Pack.MAX_BYTES);

        for (int i = 0; i < 40_000; i++) {
            stored.tree.unlink(stored.tree.root(), "a rather long name of file " + i, false);
        }
        stored.index.cut(stored);

        assertThat(stored.objects.keySet().stream().mapToInt(ObjectId::length).sum())
                .isLessThan(100);
    }

    @Test
    void moreScatteredWritesThanAreTrackedOneByOneAreAllSaved() throws Refusal, Damage {
        RegularFile file = stored.create("a");
        for (int round = 1; round <= 2; round++) {
            for (int i = 0; i < 50_000; i++) {
                stored.write(file, 4L * i + 2L * round, new byte[] {(byte) round});
            }
            assertThat(stored.tree.changes.ranges.of(file)).hasSizeLessThan(33_000);
            Tree again = stored.read(stored.index.cut(stored)).tree();
            assertThat(stored.content(again, (RegularFile) again.root().child("a")))
                    .isEqualTo(stored.content(stored.tree, file));
        }
    }

    @Test
    void layersOfFewAndOfManyChangesToAFileOfManyExtentsAreReadBack() throws Refusal, Damage {
        random = new Random(1);
        RegularFile file = stored.create("database");
        byte[] content = new byte[1 << 20];
        stored.write(file, 0, content);
        for (int writes : new int[] {20_000, 3000, 30, 3000, 300, 3}) {
            for (int i = 0; i < writes; i++) {
                byte[] bytes = new byte[1 + random.nextInt(20)];
                int offset = random.nextInt(content.length - bytes.length);
                if (random.nextInt(10) == 0) {
                    stored.tree.data().punch(file, offset, bytes.length);
                } else {
                    random.nextBytes(bytes);
                    stored.write(file, offset, bytes);
                }
                System.arraycopy(bytes, 0, content, offset, bytes.length);
            }

            Tree read = stored.read(stored.index.cut(stored)).tree();

            assertThat(stored.content(read, (RegularFile) read.root().child("database")))
                    .isEqualTo(content);
        }
    }

    @Test
    void cleaningMergesSmallPacks() throws Refusal {
        RegularFile log = stored.create("log");
        for (int i = 0; i < 40; i++) {
            stored.write(log, log.size(), new byte[200_000]);
            stored.index.cut(stored);
        }
        assertThat(stored.objects).hasSize(40);

        while (stored.clean()) {
            assertThat(stored.tree.storedBytes()).isEqualTo(log.size());
        }

        assertThat(stored.objects).hasSize(8);
    }

    @Test
    void aRootThatIsDamagedAnywhereIsRefusedOrIsSomeSoundTree() throws Refusal {
        Folder folder = (Folder) stored.tree.create(stored.tree.root(), "d", Inode.FOLDER, Owner.ROOT);
        RegularFile file = stored.create("f");
        stored.write(file, 5, new byte[300_000]);
        stored.index.cut(stored);
        stored.write(file, 9, new byte[3]);
        stored.tree.link(folder, "g", file);
        stored.tree.symlink(folder, "l", "f", Owner.ROOT);
        byte[] root = stored.index.cut(stored);

        for (int length = 1; length < root.length; length++) {
            byte[] cut = Arrays.copyOf(root, length);
            assertThatThrownBy(() -> stored.read(cut)).isInstanceOf(Damage.class);
        }
        int refused = 0;
        for (int bit = 0; bit < 8 * root.length; bit++) {
            byte[] flipped = root.clone();
            flipped[bit / 8] ^= (byte) (1 << bit % 8);
            try {
                Index.layersOf(flipped);
                Tree tree = Index.read(flipped, new byte[0], () -> 0).tree();
                assertThat(tree.usage().files()).isEqualTo(4);
            } catch (Damage _) {
                refused++;
            }
        }
        assertThat(refused).isPositive();
    }
}
