package lamplighter.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import lamplighter.volume.tree.Quota;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The keeper's memory is bounded for each volume and for all together, and an app meets only its own bound. */
class LimitsTest extends WithMachine {
    @ParameterizedTest
    @ValueSource(strings = {"head -c 4194304 /dev/urandom >file", "fallocate -l 4194304 file"})
    void smallUpdatesInPlaceNeverUseUpTheIndex(String making) {
        TestVolume volume = machine.open("shop");
        volume.quota = new Quota(5 << 20, 10);

        // Each makes two extents, and the quota allows 9,500.
        volume.mount().run(making + """
                ; python3 -c "
                import os, random
                file, copy = os.open('file', os.O_WRONLY), bytearray(open('file', 'rb').read())
                for _ in range(30000):
                    at, data = random.randrange(len(copy) - 8), random.randbytes(8)
                    assert os.pwrite(file, data, at) == 8
                    copy[at:at + 8] = data
                open(os.path.expanduser('~/copy'), 'wb').write(copy)"
                cmp file ~/copy
                """);
        volume.close();

        machine.open("shop").mount().run("cmp file ~/copy");
    }

    @Test
    void volumesThatMakeFilesWithoutEndLeaveMemoryForTheirNeighbours() throws IOException {
        Machine small = newMachine(bucket, 24 << 20);
        TestVolume neighbour = small.open("neighbour").mount();
        long taken = 0;
        for (String name : new String[] {"first", "second"}) {
            TestVolume greedy = small.open(name).mount();
            greedy.run("echo old >kept");

            assertThat(greedy.run("! seq -f %0200g 90000 | xargs touch 2>~/errors; head -1 ~/errors"))
                    .contains("No space left");

            greedy.run("echo new >>kept; rm 0*1 && ls >/dev/null");
            taken += greedy.status().memoryBytes();
        }
        assertThat(taken).isBetween(2L << 20, 8L << 20);
        neighbour.run("seq 500 | xargs touch");
    }

    @Test
    void aVolumeThatGrewUntilItWasRefusedCanBeOpenedAgainAndLeavesRoomForSmallOnes() throws IOException {
        for (String name : new String[] {"first", "second"}) {
            TestVolume large = newMachine(bucket, 24 << 20).open(name).mount();
            large.run("! seq -f %0200g 10000 | xargs touch 2>/dev/null");
            large.close();
        }
        Machine heir = newMachine(bucket, 24 << 20);
        TestVolume small = heir.open("small").mount();

        for (String name : new String[] {"first", "second"}) {
            assertThat(Integer.parseInt(heir.open(name).mount().run("ls | wc -l")))
                    .isGreaterThan(5000);
        }

        small.run("echo x >file && seq 100 | xargs touch");
    }

    @Test
    void sleepingVolumesTakeNothingFromThoseThatAreAwake() throws IOException {
        Machine small = newMachine(bucket, 24 << 20);
        String fill = "! seq -f %0200g 10000 | xargs touch 2>/dev/null; ls | wc -l";
        TestVolume alone = small.open("alone").mount();
        String most = alone.run(fill);
        alone.close();
        for (int i = 0; i < 3; i++) {
            small.open("asleep-" + i).mount().unmount();
        }

        assertThat(small.open("awake").mount().run(fill)).isEqualTo(most);
    }

    @Test
    void anIndexForWhichThereIsNoMemoryIsRefusedAndUnharmed() throws IOException {
        TestVolume volume = machine.open("shop").mount();
        volume.run("seq -f %0200g 3000 | xargs touch");
        volume.close();

        assertThat(newMachine(bucket, 4 << 20).load("shop", 1).end().reason()).contains("no memory for its index");

        assertThat(machine.open("shop").mount().run("ls | wc -l")).isEqualTo("3000");
    }

    @Test
    void writersThatOutrunTheBucketHoldNoMoreThanTheKeeperHasForAll() throws IOException {
        Machine small = newMachine(bucket, 128 << 20);
        var writers = new ArrayList<TestVolume>();
        for (int i = 0; i < 4; i++) {
            writers.add(small.open("writer-" + i).mount());
        }
        TestVolume neighbour = small.open("neighbour").mount();
        bucket.hold(request -> request.startsWith("PUT volumes/writer-"));
        List<Sandbox.Script> scripts = writers.stream()
                .map(writer -> writer.start("head -c 20000000 /dev/urandom >big"))
                .toList();
        LongSupplier held = () ->
                writers.stream().mapToLong(writer -> writer.status().bytes()).sum();
        Machine.await("they have taken most of it", () -> held.getAsLong() >= 12 << 20);

        neighbour.run("head -c 20000000 /dev/urandom >big");
        neighbour.gate();

        // The pool has 16 MiB, and each has a buffer of 1 MiB beside it. Alone, each would hold 17 MiB.
        assertThat(held.getAsLong()).isLessThan(26 << 20);
        bucket.release();
        scripts.forEach(Sandbox.Script::result);
    }
}
