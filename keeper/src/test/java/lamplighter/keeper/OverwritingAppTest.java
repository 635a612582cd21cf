package lamplighter.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an app overwrites before anybody waits for it is not uploaded, and every save still shows one moment. */
class OverwritingAppTest extends WithMachine {
    /** Stamps each 64 KiB of a file in turn with the number of the round. It takes the file's MiB and the rounds. */
    private static final String STAMP = """
            python3 -c "
            import os
            file = os.open('table', os.O_RDWR | os.O_CREAT)
            for stamp in range(1, %2$d + 1):
                for page in range(%1$d * 16):
                    os.pwrite(file, bytes([stamp]) * 65536, page * 65536)"
            """;

    /** Prints the stamp of each run of equal bytes. */
    private static final String STAMPS = "tr -s '\\000-\\377' <table | od -An -v -tu1";

    @Test
    void onlyWhatIsLeftOfItIsUploaded() throws IOException {
        TestVolume volume = machine.open("shop").mount();

        volume.run(STAMP.formatted(3, 60));
        volume.gate();

        assertThat(bucket.count(request -> request.startsWith("PUT "))).isLessThan(60);
        assertThat(newMachine(bucket).load("shop", 1).mount().run(STAMPS)).isEqualTo("60");
    }

    @Test
    void everyHeadShowsItsWritesInOrder() throws IOException {
        TestVolume volume = machine.open("shop").mount();
        volume.run(STAMP.formatted(3, 1));
        volume.gate();
        bucket.recordMoments();
        Counters counters = volume.counters();

        Sandbox.Script app = volume.start(STAMP.formatted(3, 100));
        while (app.process().isAlive()) {
            Machine.await(
                    "it has overwritten unsaved bytes",
                    () -> counters.written() > counters.saved() + 300
                            || !app.process().isAlive());
            volume.gate();
        }
        app.result();
        volume.gate();

        for (TestVolume heir : mountMoments(10)) {
            List<String> stamps = List.of(heir.run(STAMPS).split("\\s+"));
            assertThat(stamps).hasSizeBetween(1, 2);
            assertThat(Integer.parseInt(stamps.getFirst()) - Integer.parseInt(stamps.getLast()))
                    .isEqualTo(stamps.size() - 1);
        }
    }

    @Test
    void itKeepsNoMoreThanItsPartOfTheMemory() throws IOException {
        // A volume may then hold 32 MiB, of which it keeps 8.
        TestVolume volume = newMachine(bucket, 512 << 20).open("shop").mount();

        volume.run(STAMP.formatted(20, 4));

        assertThat(bucket.count(request -> request.startsWith("PUT "))).isGreaterThan(50);
    }
}
