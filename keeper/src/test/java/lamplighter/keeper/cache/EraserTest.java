package lamplighter.keeper.cache;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.volume.ObjectId;
import lamplighter.volume.StoredObject;
import lamplighter.volume.VolumeId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EraserTest {
    private static final String SHOP = "a".repeat(32) + "-1";
    private static final String BLOG = "b".repeat(32) + "-1";

    @TempDir
    Path folder;

    private final TestWorld world = new TestWorld(1);
    private TestWorld.Machine keeper;
    private DiskCache cache;

    @BeforeEach
    void cacheTwoVolumes() throws IOException {
        startKeeper();
        fill(SHOP).close();
        fill(BLOG).close();
    }

    @Test
    void aDeletedAppsVolumeGoesOnceItIsClosedAndItsNeighboursStays() {
        Shelf open = fill(SHOP);
        world.store(AppVolume.DELETIONS + SHOP, new byte[1]);
        world.runFor(Eraser.BETWEEN_LOOKS);
        assertThat(folder.resolve(SHOP)).isNotEmptyDirectory();

        open.close();
        world.runFor(Eraser.BETWEEN_LOOKS);
        assertThat(folder.resolve(SHOP)).doesNotExist();

        looks(12);
        assertThat(folder.resolve(BLOG)).isNotEmptyDirectory();
    }

    @Test
    void aRestartKeepsTheCacheUnlessANoteMayHaveComeAndGone() throws IOException {
        keeper.kill();
        world.runFor(Eraser.BETWEEN_LOOKS);
        startKeeper();
        assertThat(folder.resolve(SHOP)).isNotEmptyDirectory();

        keeper.kill();
        looks(6);
        startKeeper();
        assertThat(folder.resolve(SHOP)).doesNotExist();
    }

    private void looks(int count) {
        for (int i = 0; i < count; i++) {
            world.runFor(Eraser.BETWEEN_LOOKS);
        }
    }

    private void startKeeper() throws IOException {
        keeper = world.machine("keeper");
        cache = new DiskCache(folder, 1 << 20);
        new Eraser(cache, keeper::context).keepLooking();
        world.runFor(ofSeconds(5));
    }

    private Shelf fill(String volume) {
        Shelf shelf = cache.open(new VolumeId(volume));
        shelf.put(new StoredObject(new ObjectId(1, 0, 7, 100), new byte[104]));
        return shelf;
    }
}
