package lamplighter.runner.image;

import static lamplighter.protocol.agent.slots.Urgency.STANDING;
import static lamplighter.protocol.agent.slots.Urgency.WANTED;
import static lamplighter.runner.image.Workshop.ALL;
import static lamplighter.runner.image.Workshop.obtain;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import lamplighter.protocol.agent.slots.Urgency;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What stays on a disk of 100 MiB and 2,000 inodes. */
class ImageStoreTest {
    private Workshop shop;
    private Fetcher fetcher;

    @BeforeEach
    void open(@TempDir Path dir) throws IOException {
        shop = new Workshop(dir);
        shop.sh("mkdir disk; mount -t tmpfs -o size=100m,nr_inodes=2000 disk disk");
        restart();
    }

    @AfterEach
    void unmount() throws IOException {
        if (shop != null) {
            shop.sh("umount --lazy disk");
        }
    }

    private void restart() throws IOException {
        fetcher = shop.open(shop.dir.resolve("disk/images"));
    }

    @Test
    void anEvictedImageLeavesTheLayersThatAnotherUses() throws IOException {
        shop.build("base", "empty", megabytes("base", 20));
        fetchAndRelease(shop.build("idle", "base", megabytes("idle", 40)), WANTED);
        var busy = shop.build("busy", "base", megabytes("busy", 1));
        Image running = obtain(fetcher, busy, WANTED);

        obtain(fetcher, shop.build("new", "empty", megabytes("new", 35)), WANTED);

        assertThat(here("idle", "busy", "new")).containsExactly("busy", "new");
        assertThat(shop.filesOf(running)).isEqualTo(shop.filesByUmoci(busy));
        assertThatThrownBy(() -> obtain(fetcher, shop.build("more", "empty", megabytes("more", 60)), WANTED))
                .hasMessageEndingWith("is full");
        assertThat(shop.filesOf(running)).isEqualTo(shop.filesByUmoci(busy));
        assertThat(shop.sh("ls -A disk/images/partial")).isEmpty();
    }

    @Test
    void aLayerThatFillsTheDiskBetweenTwoLooksGetsRoomAndAnotherTry() throws IOException {
        fetchAndRelease(shop.build("idle", "empty", megabytes("idle", 85)), WANTED);

        obtain(fetcher, shop.build("new", "empty", megabytes("small", 1), megabytes("large", 30)), WANTED);

        assertThat(here("idle", "new")).containsExactly("new");
    }

    @Test
    void anImageThatOnlyClaimsAFullDiskEvictsNothing() throws IOException {
        fetchAndRelease(shop.build("idle", "empty", megabytes("idle", 1)), WANTED);
        var liar = shop.build("liar", "empty", """
                touch a; ln a 'no space left on device'; pack .; tar --delete -f ../layer.tar ./a""");

        assertThatThrownBy(() -> obtain(fetcher, liar, WANTED)).hasMessageContaining("no space left on device");
        assertThat(here("idle")).containsExactly("idle");
    }

    @Test
    void imagesMakeRoomForInodesToo() throws IOException {
        fetchAndRelease(shop.build("first", "empty", "seq 1 900 | xargs touch" + ALL), WANTED);

        obtain(fetcher, shop.build("second", "empty", "seq 2 950 | xargs touch" + ALL), WANTED);

        assertThat(here("first", "second")).containsExactly("second");
    }

    @Test
    void anImageOfTooManyFilesIsRefusedAndEvictsNothing() throws IOException {
        fetchAndRelease(shop.build("idle", "empty", megabytes("idle", 1)), WANTED);

        assertThatThrownBy(() -> obtain(fetcher, shop.build("many", "empty", "seq 3000 | xargs touch" + ALL), WANTED))
                .hasMessage("it has more than 1000 files");
        assertThat(here("idle")).containsExactly("idle");
    }

    @Test
    void keptImagesGoLastAndTheLeastWantedOfThemFirst() throws IOException {
        for (String tag : List.of("most", "least", "unkept")) {
            fetchAndRelease(shop.build(tag, "empty", megabytes(tag, 20)), WANTED);
        }
        fetcher.store.keep(List.of(digestOf("most"), digestOf("least")));

        shop.sh("head -c 35M /dev/zero >disk/filler");
        assertThat(fetcher.store.makeRoom(List.of())).isTrue();
        assertThat(here("most", "least", "unkept")).containsExactly("most", "least");

        shop.sh("head -c 20M /dev/zero >>disk/filler");
        assertThat(fetcher.store.makeRoom(List.of())).isTrue();
        assertThat(here("most", "least")).containsExactly("most");
    }

    @Test
    void standingFetchesTakeAQuarterOfTheDiskBesideWhatRuns() throws IOException {
        obtain(fetcher, shop.build("base", "empty", megabytes("base", 30)), WANTED);
        var refs = new ArrayList<ImageRef>();
        for (String tag : List.of("a", "b", "c")) {
            refs.add(shop.build(tag, "base", "head -c 10M /dev/urandom >" + tag + ALL));
        }
        fetcher.store.keep(List.of(digestOf("a"), digestOf("b"), digestOf("c")));

        fetchAndRelease(refs.get(0), STANDING);
        fetchAndRelease(refs.get(1), STANDING);

        assertThatThrownBy(() -> obtain(fetcher, refs.get(2), STANDING)).hasMessageContaining("their share");
        obtain(fetcher, refs.get(2), WANTED);
    }

    @Test
    void aLossOfPowerTakesOnlyWhatWasNotSynced() throws IOException {
        fetchAndRelease(shop.build("base", "empty", megabytes("base", 1)), WANTED);
        fetcher.store.sync();
        fetchAndRelease(shop.build("app", "base", megabytes("app", 1)), WANTED);
        restart();
        assertThat(here("base", "app")).containsExactly("base", "app");

        shop.sh("sed -i \"s/$(cat /proc/sys/kernel/random/boot_id)/earlier/\" disk/images/layers/*/good-for");
        restart();

        assertThat(here("base", "app")).containsExactly("base");
        assertThat(shop.sh("ls disk/images/layers | wc -l")).isEqualTo("1");
    }

    @Test
    void anImageThatAnEarlierReleaseUnpackedNeedsNoRegistry() throws IOException {
        var ref = shop.build("old", "empty", "mkdir data; echo old >data/file" + ALL);
        String digest = "1".repeat(64);
        shop.sh("""
                umoci config --image layout:old --config.cmd serve --config.volume /data
                old=disk/images/sha256/$1; mkdir $old
                umoci --log=error raw unpack --image layout:old $old/rootfs
                umoci --log=error raw runtime-config --image layout:old --rootfs $old/rootfs $old/config.json
                printf ever >$old/good-for
                """, digest);
        restart();
        ImageRef away = ImageRef.parse("127.0.0.1:1/old@sha256:" + digest);

        Image image = obtain(fetcher, away, WANTED);

        assertThat(image.<List<String>>withProcess(ImageProcess::command)).containsExactly("serve");
        assertThat(shop.filesOf(image)).isEqualTo(shop.filesByUmoci(ref));
        assertThat(fetcher.lookUp(away).volumes()).containsExactly("/data");
        assertThatThrownBy(() -> obtain(fetcher, ImageRef.parse("127.0.0.1:1/other@sha256:" + digest), WANTED))
                .hasMessageContaining("cannot be reached");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/first-to-ask-gets-an-old-image.md", withExceptions = Gap.class)
    void andIsNotGivenToAStrangerWhoAsksFirst() throws IOException {
        fetchAndRelease(shop.build("old", "empty", megabytes("old", 1)), WANTED);
        shop.sh("rm disk/images/*/*/shown-by-*");
        restart();

        Origin stranger = Origin.of(ImageRef.parse("stranger.example/site"));
        if (fetcher.store.holdOrAdopt(digestOf("old"), stranger).isPresent()) {
            throw new Gap();
        }
    }

    @Test
    void andKeepsANestedFolderThatALinkLeadsOut() throws IOException {
        var ref = shop.build("old", "empty", "mkdir app data; ln -s /data app/data" + ALL);
        shop.sh("umoci config --image layout:old --config.volume /app --config.volume /app/data");
        fetchAndRelease(ref, WANTED);
        shop.sh("rm disk/images/*/*/shown-by-* disk/images/sha256/*/linked");
        restart();

        assertThat(obtain(fetcher, ref, WANTED).volumes()).containsExactly("/app", "/app/data", "/data");
    }

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    private static String megabytes(String file, int count) {
        return "head -c " + count + "M /dev/zero >" + file + ALL;
    }

    private void fetchAndRelease(ImageRef ref, Urgency urgency) throws IOException {
        obtain(fetcher, ref, urgency);
        fetcher.store.release(fetcher.digestOf(ref, urgency));
    }

    private String digestOf(String tag) throws IOException {
        return Layouts.digestOf(new ImageRef.Layout(shop.layout, tag));
    }

    private List<String> here(String... tags) throws IOException {
        var here = new ArrayList<String>();
        for (String tag : tags) {
            Optional<Image> image = fetcher.store.hold(digestOf(tag), Origin.of(new ImageRef.Layout(shop.layout, tag)));
            if (image.isPresent()) {
                here.add(tag);
                fetcher.store.release(digestOf(tag));
            }
        }
        return here;
    }
}
