package lamplighter.e2e.containers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import lamplighter.e2e.Cluster;

/** Finds every container that this test's boxes start. */
final class Copies implements AutoCloseable {
    private final Map<ProcessHandle, Copy> found = new HashMap<>();
    private final Map<ProcessHandle, WayOut> waysOut = new HashMap<>();
    private final ScheduledExecutorService searcher = Executors.newSingleThreadScheduledExecutor();

    Copies() {
        var _ = searcher.scheduleWithFixedDelay(this::search, 0, 200, TimeUnit.MILLISECONDS);
    }

    /** Those that can act, or could. Oldest first. */
    synchronized List<Copy> of(String app) {
        search();
        return found.values().stream()
                .filter(copy -> copy.app.equals(app) && copy.couldAct())
                .sorted(Comparator.comparingLong(Copy::actsFrom))
                .toList();
    }

    void assertNoneOverlapped(String app) throws IOException {
        List<Copy> all = of(app);
        for (int i = 1; i < all.size(); i++) {
            Copy earlier = all.get(i - 1);
            await(earlier + " ending").atMost(Cluster.PATIENCE).until(() -> !earlier.isAlive());
            assertThat(earlier.lastRanAt())
                    .as("%s, before %s", earlier, all.get(i))
                    .isLessThan(all.get(i).actsFrom());
        }
    }

    private synchronized void search() {
        for (ProcessHandle process : ProcessHandle.current().descendants().toList()) {
            if (!found.containsKey(process)
                    && process.info().command().orElse("").equals("/dev/init")) {
                try {
                    if (isFirstOfItsContainer(process)) {
                        if (!waysOut.containsKey(process)) { // At once, since its record may be slow to come.
                            waysOut.put(process, new WayOut(process));
                        }
                        found.put(process, new Copy(process, waysOut.get(process)));
                    }
                } catch (IOException _) {
                    // The next search tries again.
                }
            }
        }
    }

    private static boolean isFirstOfItsContainer(ProcessHandle init) throws IOException {
        return Files.readAllLines(Path.of("/proc/" + init.pid(), "status")).stream()
                .anyMatch(line -> line.startsWith("NSpid:") && line.endsWith("\t1"));
    }

    @Override
    public void close() throws IOException {
        searcher.close();
        for (Copy copy : found.values()) {
            copy.close();
        }
    }
}
