package lamplighter.keeper.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import lamplighter.volume.ObjectId;
import lamplighter.volume.StoredObject;
import lamplighter.volume.VolumeId;
import lamplighter.volume.tree.Piece;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskCacheTest {
    private static final int BLOCK = 4096;

    @TempDir
    Path folder;

    @Test
    void aVolumeThatReadsMuchPushesOutItsOwnOldestObjects() throws IOException {
        var cache = new DiskCache(folder, 10 * BLOCK);
        Shelf modest = fill(cache, "modest", 3);

        Shelf greedy = fill(cache, "greedy", 100);

        assertThat(modest.has(id(0))).isTrue();
        assertThat(greedy.has(id(92))).isFalse();
        assertThat(greedy.has(id(93))).isTrue();
        assertThat(files()).isEqualTo(10);
    }

    @Test
    void volumesThatAreNotInUseGiveWayUntilTheyHoldHalf() throws IOException {
        var cache = new DiskCache(folder, 10 * BLOCK);
        for (int i = 0; i < 10; i++) {
            fill(cache, "asleep-" + i, 1).close();
        }

        fill(cache, "awake", 100);

        assertThat(folder.toFile().list())
                .containsExactlyInAnyOrder("awake", "asleep-5", "asleep-6", "asleep-7", "asleep-8", "asleep-9");
    }

    @Test
    void guessesMayTakeHalfOfWhatIsFreeOrAQuarterOfAFullCache() throws IOException {
        var cache = new DiskCache(folder, 40 * BLOCK);
        assertThat(guesses(cache, "first")).isEqualTo(20);

        fill(cache, "first", 100);
        assertThat(guesses(cache, "second")).isEqualTo(10);
    }

    @Test
    void guessesDoNotPushOutTheirOwnVolumesObjects() throws IOException {
        var cache = new DiskCache(folder, 40 * BLOCK);
        for (int i = 0; i < 10; i++) {
            fill(cache, "small-" + i, 4);
        }

        assertThat(guesses(cache, "large")).isLessThanOrEqualTo(5);
    }

    @Test
    void nothingIsGuessedWhileNothingCanBeCached() throws IOException {
        var cache = new DiskCache(folder, 40 * BLOCK);
        Files.createFile(folder.resolve("file"));
        Shelf shelf = new Shelf(cache, "shop", folder.resolve("file/shop"));

        shelf.put(new StoredObject(id(0), new byte[104]));

        assertThat(shelf.hasRoom()).isFalse();
    }

    private static int guesses(DiskCache cache, String volume) {
        Shelf shelf = cache.open(new VolumeId(volume));
        int count = 0;
        while (count < 100 && shelf.hasRoom()) {
            shelf.put(new StoredObject(id(count++), new byte[104]));
        }
        return count;
    }

    @Test
    void theNextKeeperTakesItOverWithinItsOwnSize() throws IOException {
        fill(new DiskCache(folder, 10 * BLOCK), "shop", 10);

        var next = new DiskCache(folder, 4 * BLOCK);

        assertThat(files()).isEqualTo(4);
        next.eraseUnused("shop"::equals);
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void itKeepsOnlyWhatAVolumeStillNames() throws IOException {
        fill(new DiskCache(folder, 10 * BLOCK), "shop", 5).keepOnly(Set.of(id(2), id(77)));

        assertThat(folder.resolve("shop").toFile().list()).containsExactly(id(2).toString());
    }

    @Test
    void aDiskThatStallsHoldsUpNoVolumeAndDeletesFollowLater() throws IOException, InterruptedException {
        Shelf shelf = fill(new DiskCache(folder, 10 * BLOCK), "shop", 1);
        // To open a FIFO waits until it has a reader.
        Path stalls = folder.resolve("shop/" + id(1));
        assertThat(new ProcessBuilder("mkfifo", stalls.toString()).start().waitFor())
                .isZero();

        assertTimeoutPreemptively(Duration.ofMinutes(2), () -> {
            shelf.put(new StoredObject(id(1), new byte[104]));
            shelf.put(new StoredObject(id(2), new byte[104]));
            shelf.remove(id(0));
        });
        assertThat(shelf.has(id(2))).isFalse();

        try (var reader = new FileInputStream(stalls.toFile())) {
            assertThat(reader.read()).isZero();
            while (Files.exists(folder.resolve("shop/" + id(0)))) {
                Thread.sleep(10);
            }
        }
    }

    @Test
    void norDoesOneThatStallsInARead() throws IOException, InterruptedException {
        Shelf shelf = fill(new DiskCache(folder, 10 * BLOCK), "shop", 1);
        Path stalls = folder.resolve("shop/" + id(0));
        Files.delete(stalls);
        new ProcessBuilder("mkfifo", stalls.toString()).start().waitFor();

        try {
            assertTimeoutPreemptively(
                    Duration.ofMinutes(2),
                    () -> assertThat(shelf.fill(id(0), List.of(new Piece(id(0), 0, 1, 0)), ByteBuffer.allocate(1)))
                            .isFalse());
            assertThat(shelf.hasRoom()).as("the disk is known to have stalled").isFalse();
        } finally {
            new RandomAccessFile(stalls.toFile(), "rw").close();
        }
    }

    private static Shelf fill(DiskCache cache, String volume, int objects) {
        Shelf shelf = cache.open(new VolumeId(volume));
        for (int i = 0; i < objects; i++) {
            shelf.put(new StoredObject(id(i), new byte[104]));
        }
        return shelf;
    }

    private static ObjectId id(int serial) {
        return new ObjectId(1, serial, 7, 100);
    }

    private long files() throws IOException {
        try (var all = Files.walk(folder)) {
            return all.filter(Files::isRegularFile).count();
        }
    }
}
