package lamplighter.keeper;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import lamplighter.keeper.bucket.Buckets;
import lamplighter.keeper.cache.DiskCache;
import lamplighter.keeper.fuse.Ids;
import lamplighter.protocol.kernel.Json;
import lamplighter.volume.tree.Owner;
import lamplighter.volume.tree.Quota;
import org.jspecify.annotations.Nullable;

/**
 * Loads a volume that does not exist, and mounts it for a script in namespaces of its own. A new keeper's first volume would otherwise wait
 * 0.7 s for code to load, perhaps in a failover. The volume is never opened, so the bucket gets one read and no write.
 */
public final class Rehearsal {
    private static final int PATIENCE_SECONDS = 60;

    /** Every machine has this folder. */
    private static final String PLACE = "/dev/shm";

    private static final String SCRIPT =
            "echo && read -r _ && cd " + PLACE + "/data && echo a >a && mv a b && cat b && ls -l";

    private final BlockingQueue<FromKeeper> news = new LinkedBlockingQueue<>();
    private final Keeper keeper;

    private Rehearsal(Buckets buckets, DiskCache cache) {
        keeper = new Keeper(buckets, cache, Runtime.getRuntime().maxMemory(), news::add);
    }

    /** @throws IOException if this machine cannot mount a volume. A bucket that is away only cuts it short. */
    public static void run(Buckets buckets, DiskCache cache) throws IOException, InterruptedException {
        Path counters = cache.folder().resolve("rehearsal.counters");
        Files.deleteIfExists(counters);
        new Rehearsal(buckets, cache).perform(counters);
    }

    private void perform(Path counters) throws IOException, InterruptedException {
        order(new ToKeeper.Load(0, "rehearsal", null, 0, counters.toString(), null));
        try {
            if (hears(FromKeeper.Loaded.class)) {
                mount();
            }
        } finally {
            order(new ToKeeper.Abandon(0));
        }
    }

    private void mount() throws IOException, InterruptedException {
        Process script = new ProcessBuilder("unshare", "--mount", "--net", "sh", "-c", SCRIPT)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try (var input = script.getOutputStream()) {
            if (script.getInputStream().read() < 0) {
                throw new IOException("it cannot make namespaces");
            }
            String namespaces = "/proc/" + script.pid() + "/ns/";
            order(new ToKeeper.Mount(
                    0,
                    namespaces + "mnt",
                    namespaces + "net",
                    PLACE,
                    new Ids(0, 1),
                    List.of(new ToKeeper.Folder("/data", null)),
                    Owner.ROOT,
                    Quota.of(1 << 20),
                    List.of("*.log")));
            if (hears(FromKeeper.Mounted.class)) {
                input.write('\n');
            }
        }
        script.waitFor(PATIENCE_SECONDS, SECONDS);
        order(new ToKeeper.Unmount(0));
        hears(FromKeeper.Unmounted.class);
    }

    private void order(ToKeeper order) {
        keeper.obey(Json.decode(Json.encode(order), ToKeeper.class).orElseThrow());
    }

    private @Nullable FromKeeper next() throws InterruptedException {
        return news.poll(PATIENCE_SECONDS, SECONDS);
    }

    private boolean hears(Class<? extends FromKeeper> wanted) throws IOException, InterruptedException {
        for (FromKeeper said = next(); said != null; said = next()) {
            switch (said) {
                case FromKeeper.NotMounted refusal -> throw new IOException(refusal.reason());
                case FromKeeper.Ended end -> throw new IOException(end.reason());
                default -> {
                    if (wanted.isInstance(said)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }
}
