package lamplighter.keeper;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import lamplighter.keeper.bucket.BucketClient;
import lamplighter.keeper.cache.DiskCache;
import lamplighter.keeper.cache.Eraser;
import lamplighter.keeper.fuse.StalePages;
import lamplighter.keeper.loop.Loop;
import lamplighter.node.BucketOptions;
import lamplighter.node.HeapKeeper;
import lamplighter.node.LogOptions;
import lamplighter.node.MessagePipe;
import lamplighter.node.Signals;
import lamplighter.node.SizeConverter;
import lamplighter.node.upgrade.Installation;
import lamplighter.protocol.kernel.Events;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The keeper's process. It ends with its parent, and no signal short of SIGKILL ends it sooner: apps that are stopping still write. */
@Command(name = "keeper", hidden = true, description = "Serves a box's volumes to its containers.")
public final class KeeperCommand implements Callable<Integer> {
    private static final System.Logger LOG = System.getLogger(KeeperCommand.class.getName());

    @Option(names = "--cache", required = true, paramLabel = "DIR", description = "A folder for the cache alone.")
    private Path cache;

    @Option(
            names = "--cache-size",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = "The most that the cache holds (default: a quarter of its file system).")
    private @Nullable Long cacheBytes;

    @Mixin
    private BucketOptions bucket;

    @Mixin
    private LogOptions log;

    @Override
    public Integer call() throws IOException, InterruptedException {
        for (String signal : List.of("TERM", "INT", "HUP", "USR2")) {
            Signals.handle(signal, () -> {});
        }
        log.install(Clock.systemUTC());
        Installation.keepOwnCode();
        // Every object that passes through is garbage soon after it has been promoted.
        HeapKeeper.start(Duration.ofSeconds(1), 32 << 20);
        Events events = (_, message) -> LOG.log(Level.INFO, message);
        var pipe = new MessagePipe<FromKeeper>(0, 1);
        try (var client = new BucketClient(bucket.config(), events)) {
            DiskCache objects = openCache();
            var keeper = new Keeper(client, objects, Runtime.getRuntime().maxMemory(), pipe::send);
            // If the probe fails, this keeper ends, and the next one tries again.
            if (StalePages.areShown()) {
                LOG.log(Level.WARNING, "this box takes no volumes: " + StalePages.COMPLAINT);
                keeper.refuseVolumes(StalePages.COMPLAINT);
            }
            pipe.open(ToKeeper.class, keeper::obey);
            Thread.ofPlatform().daemon().name("rehearsal").start(() -> rehearse(client, objects));
            var erasing = new Loop("eraser");
            erasing.execute(new Eraser(objects, () -> client.context(null, erasing, () -> {}))::keepLooking);
            erasing.start(bug -> LOG.log(Level.ERROR, "deleted apps' files are no longer erased from the cache", bug));
            pipe.broken().join();
        }
        return 0;
    }

    private static void rehearse(BucketClient client, DiskCache objects) {
        try {
            Rehearsal.run(client, objects);
        } catch (IOException | InterruptedException e) {
            LOG.log(Level.WARNING, "this box cannot mount volumes: " + e.getMessage());
        }
    }

    private DiskCache openCache() throws IOException {
        DiskCache.makeFolder(cache);
        return new DiskCache(
                cache, cacheBytes != null ? cacheBytes : cache.toFile().getTotalSpace() / 4);
    }
}
