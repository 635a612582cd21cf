package lamplighter.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import lamplighter.keeper.FromKeeper.Cause;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bad cache, a bad bucket, and neighbours in trouble. */
class FaultsTest extends WithMachine {
    /** Reads past the kernel's cache. */
    private static final String SUM = "dd if=big iflag=direct bs=64k status=none | sha1sum";

    @ParameterizedTest
    @ValueSource(strings = {"deleted", "flipped", "cut short", "swapped", "a file"})
    void aCacheThatIsDamagedWhileInUseCostsOnlyGets(String damage) throws IOException {
        String sum = fill("shop");
        TestVolume volume = machine.open("shop").mount();
        assertThat(volume.run(SUM)).isEqualTo(sum);
        assertThat(bucket.count(OBJECT_GET)).isZero();
        List<Path> files;
        try (var listed = Files.list(machine.cache.resolve("shop"))) {
            files = listed.sorted().toList();
        }

        byte[] bytes = Files.readAllBytes(files.getFirst());
        switch (damage) {
            case "deleted" -> machine.loseCache();
            case "flipped" -> {
                bytes[bytes.length / 2] ^= 1;
                Files.write(files.getFirst(), bytes);
            }
            case "cut short" -> Files.write(files.getFirst(), Arrays.copyOf(bytes, bytes.length - 1));
            case "swapped" -> Files.write(files.get(1), bytes);
            default -> {
                machine.loseCache();
                Files.createFile(machine.cache);
            }
        }

        assertThat(volume.run(SUM)).isEqualTo(sum);
        assertThat(bucket.count(OBJECT_GET)).isPositive();
        assertThat(volume.run("cp big copy; mv copy big; " + SUM)).isEqualTo(sum);
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing", "corrupt"})
    void aLostObjectEndsTheVolumeByNameAndNoReplyPasses(String how) {
        fill("shop");
        machine.loseCache();
        TestVolume volume = machine.open("shop").mount();
        volume.gate();
        Counters counters = volume.counters();
        String key = damageAnObject(how);

        var reader = volume.start("cat big >/dev/null");

        assertThat(reader.exitCode()).isNotZero();
        assertThat(counters.written()).isGreaterThan(counters.saved());
        assertThat(volume.end().cause()).isEqualTo(Cause.STATE_LOST);
        assertThat(volume.end().reason()).isEqualTo(key + " is " + how);
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing", "corrupt"})
    void aVolumeWhoseIndexIsLostIsNeverMounted(String how) throws IOException {
        TestVolume volume = machine.open("shop").mount();
        volume.run("seq 3000 | xargs touch");
        closeWithNothingCarried(volume);
        String key = damageAnObject(how);

        TestVolume heir = newMachine(bucket).load("shop", 1);
        heir.askToMount();

        assertThat(heir.next(FromKeeper.class, news -> !(news instanceof FromKeeper.MovedOn)))
                .isEqualTo(new FromKeeper.Ended(heir.handle, Cause.STATE_LOST, key + " is " + how, 0));
    }

    @Test
    void anOpeningTellsOfItsProgressWhileItsWriteIsHeld() {
        bucket.hold(HEAD_PUT);
        TestVolume volume = machine.load("shop", 0);
        volume.send(new ToKeeper.Open(volume.handle, 1, 0, null));

        volume.next(FromKeeper.MovedOn.class);

        assertThat(volume.counters().saved()).isNegative();
    }

    @Test
    void theCountOfChangesHasLazyOnesAndOutlastsTheVolume() {
        TestVolume volume = machine.open("shop");
        volume.lazy = List.of("*.log");
        volume.mount().gate();
        bucket.hold(HEAD_PUT);
        volume.run("echo x >a.log");
        Counters counters = volume.counters();
        assertThat(counters.written()).isLessThanOrEqualTo(counters.saved());

        volume.abandon();

        assertThat(counters.changed()).isGreaterThan(counters.saved()).isLessThan(Long.MAX_VALUE);
    }

    @Test
    void aVolumeWhoseHeadIsLostDoesNotStartEmpty() {
        long mark = machine.open("shop").close().mark();
        bucket.set("volumes/shop/head", null);

        TestVolume volume = machine.load("shop", mark);
        volume.askToMount();

        assertThat(volume.end().cause()).isEqualTo(Cause.STATE_LOST);
        assertThat(volume.end().reason()).contains("volumes/shop/head");
    }

    @Test
    void aColdReadHoldsUpNeitherItsOwnVolumeNorAnother() {
        String sum = fill("cold");
        String otherSum = fill("other");
        machine.loseCache();
        bucket.hold(OBJECT_GET.and(request -> request.contains("/cold/")));
        TestVolume cold = machine.open("cold").mount();
        var reader = cold.start(SUM);
        Machine.await("it waits for the bucket", () -> bucket.held() > 0);

        assertThat(machine.open("other").mount().run(SUM)).isEqualTo(otherSum);
        assertThat(cold.run("echo x >a; cat a")).isEqualTo("x");
        cold.gate();

        bucket.release();
        assertThat(reader.result()).isEqualTo(sum);
    }

    @Test
    void manyReadsThatWaitForTheBucketHoldUpNoOtherRead() {
        TestVolume owner = machine.open("shop").mount();
        String sum = owner.run("for i in $(seq 100); do head -c 20000 /dev/urandom >cold$i; done; cat cold* | sha1sum");
        owner.run("head -c 2000000 /dev/urandom >filler");
        owner.close();
        TestVolume volume = machine.open("shop").mount();
        volume.run("echo warm >warm");
        bucket.hold(OBJECT_GET);
        machine.loseCache();

        var readers = volume.start("""
                for file in cold*; do cat $file >~/$file & pids="$pids $!"; done
                for pid in $pids; do until grep -qsv '^[^)]*) [RS]' /proc/$pid/stat || [ ! -e /proc/$pid ]; do sleep 0.01; done; done
                cat warm; wait; cat ~/cold* | sha1sum
                """);

        Machine.await("it has read the other file", () -> readers.printed().contains("warm"));
        bucket.release();
        assertThat(readers.result()).endsWith(sum);
    }

    @Test
    void aWriterThatOutrunsTheBucketWaitsAloneAndLosesNothing() {
        TestVolume greedy = machine.open("greedy").mount();
        bucket.hold(request -> request.startsWith("PUT volumes/greedy/"));
        var writer = greedy.start("head -c 40000000 /dev/urandom | tee big | sha1sum");
        Machine.await("its queue is full", () -> greedy.status().bytes() >= 15 << 20);

        fill("other");

        assertThat(greedy.status().bytes()).isLessThan(18 << 20);
        bucket.release();
        String sum = writer.result();
        greedy.close();
        machine.loseCache();
        assertThat(machine.open("greedy").mount().run(SUM)).isEqualTo(sum);
    }

    /** The second mount gets the first one's descriptor, and makes the same calls, so its requests have the same numbers. */
    @Test
    void unmountingFreesAWaitingProcessAndItsReplyReachesNoLaterMount() {
        fill("first");
        String sum = fill("second");
        machine.loseCache();
        TestVolume first = machine.open("first");
        TestVolume second = machine.open("second");
        bucket.hold(OBJECT_GET);
        var stuck = first.mount().start(SUM);
        Machine.await("the first waits for the bucket", () -> bucket.held() == 1);

        first.unmount();

        assertThat(stuck.result()).contains("error reading");
        var reader = second.mount().start(SUM);
        Machine.await("the second waits for the bucket", () -> bucket.held() == 2);
        bucket.releaseFirst();
        first.status();
        bucket.release();
        assertThat(reader.result()).isEqualTo(sum);
    }

    @Test
    void aFileThatWasDeletedWhileOpenStaysReadableAndIsThenCollected() throws IOException {
        String sum = fill("shop");
        TestVolume volume = machine.open("shop").mount();
        machine.sandbox.run("mkfifo go");
        var reader = volume.start("exec 3<big; rm big; cat ~/go; sha1sum <&3");
        Machine.await("it is deleted", () -> volume.counters().written() > 0);
        volume.gate();
        machine.loseCache();
        var leftByADeadBox = new MemoryBucket(bucket.objects());

        machine.sandbox.run(": >go");

        assertThat(reader.result()).isEqualTo(sum);
        volume.unmount();
        Machine.await("its objects are deleted", () -> storedBytes(bucket) < 10_000);
        assertThat(newMachine(leftByADeadBox)
                        .open("shop")
                        .mount()
                        .unmount()
                        .status()
                        .bytes())
                .isZero();
        Machine.await("an heir has deleted them", () -> storedBytes(leftByADeadBox) < 10_000);
    }

    @Test
    void scatteredOverwritesAreCleanedToUnderTwiceTheLiveBytes() {
        TestVolume volume = machine.open("shop").mount();
        String sum = volume.run("""
                head -c 8000000 /dev/urandom >big
                python3 -c "
                import os, random
                random.seed(1)
                file = os.open('big', os.O_RDWR)
                for _ in range(12000):
                    os.pwrite(file, os.urandom(4000), random.randrange(2000) * 4000)"
                """ + SUM);

        volume.unmount();

        Machine.await("it is clean", () -> storedBytes(bucket) < 2 * 8_000_000);
        volume.close();
        machine.loseCache();
        assertThat(machine.open("shop").mount().run(SUM)).isEqualTo(sum);
    }

    @Test
    void aVolumeWhoseBoxDiedBeforeTheCleanersObjectLandedIsWhole() throws IOException {
        TestVolume volume = machine.open("shop").mount();
        for (int i = 0; i < 4; i++) {
            volume.run("head -c 200000 /dev/urandom >>big");
            volume.gate();
        }
        bucket.hold(request -> request.startsWith("PUT ") && !HEAD_PUT.test(request));
        String sum = volume.run("touch .; " + SUM);
        volume.unmount();
        Machine.await("the cleaner has sent its object", () -> bucket.held() > 0);
        volume.mount().run("touch .");
        volume.gate();

        TestVolume heir = newMachine(new MemoryBucket(bucket.objects())).open("shop");

        assertThat(heir.mount().run(SUM)).isEqualTo(sum);
        heir.close();
    }

    @Test
    void aStandbyFetchesWhatTheLastRunReadFirst() throws IOException {
        fill("shop");
        Machine heir = newMachine(bucket);
        TestVolume standby = heir.load("shop", 1);

        File cached = heir.cache.resolve("shop").toFile();
        Machine.await("it has them", () -> cached.isDirectory() && cached.list().length == 4);
        standby.status();

        standby.open();
        bucket.hold(OBJECT_GET);
        standby.mount().run(SUM);
    }

    /** Leaves that volume closed, with a file of four objects. */
    private String fill(String name) {
        TestVolume volume = machine.open(name).mount();
        String sum = volume.run("head -c 4000000 /dev/urandom >big; " + SUM);
        closeWithNothingCarried(volume);
        return sum;
    }

    /** A head carries the objects that have yet to land, and so would make up for their loss. */
    private static void closeWithNothingCarried(TestVolume volume) {
        volume.gate();
        volume.run("touch .");
        volume.close();
    }

    private String damageAnObject(String how) {
        Map.Entry<String, byte[]> object =
                bucket.objects().entrySet().iterator().next();
        byte[] damaged = object.getValue().clone();
        damaged[damaged.length / 2] ^= 1;
        bucket.set(object.getKey(), how.equals("missing") ? null : damaged);
        return object.getKey();
    }

    private static long storedBytes(MemoryBucket in) {
        return in.objects().values().stream().mapToLong(body -> body.length).sum();
    }
}
