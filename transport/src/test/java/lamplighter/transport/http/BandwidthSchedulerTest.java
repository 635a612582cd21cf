package lamplighter.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BandwidthSchedulerTest {
    private final Queue<Runnable> afterPass = new ArrayDeque<>();
    private final BandwidthScheduler bandwidth = new BandwidthScheduler(afterPass::add);

    /** A download that always has more to read, and is read up to 16 times in a pass, as Netty does. */
    private final class Download {
        final String app;
        boolean paused;
        int reads;

        Download(String app) {
            this.app = app;
        }

        void pass() {
            for (int i = 0; i < 16 && !paused; i++) {
                reads++;
                paused = bandwidth.mustPause(app, 64 * 1024, () -> paused = false);
            }
        }
    }

    @Test
    void anAppWithOneDownloadGetsAboutAsMuchAsAnAppWithTwoHundred() {
        List<Download> greedy =
                IntStream.range(0, 200).mapToObj(_ -> new Download("greedy")).toList();
        var modest = new Download("modest");
        List<Download> all = new ArrayList<>(greedy);
        all.add(modest);
        for (int pass = 0; pass < 1000; pass++) {
            all.forEach(Download::pass);
            assertThat(afterPass).hasSize(1);
            afterPass.remove().run();
        }
        assertThat(greedy.stream().mapToInt(download -> download.reads).sum()).isLessThan(modest.reads * 3 / 2);
        assertThat(greedy).allMatch(download -> download.reads >= 10);
    }
}
