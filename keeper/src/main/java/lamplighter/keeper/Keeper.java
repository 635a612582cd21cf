package lamplighter.keeper;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import lamplighter.keeper.bucket.Buckets;
import lamplighter.keeper.cache.DiskCache;
import lamplighter.keeper.loop.Loop;
import lamplighter.node.BootClock;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.volume.VolumeId;
import lamplighter.volume.VolumeStore;
import org.jspecify.annotations.Nullable;

/** Hands each order to its volume's thread, so that no volume's work or trouble holds up another's orders. */
public final class Keeper {
    private static final System.Logger LOG = System.getLogger(Keeper.class.getName());

    /** Each has a thread and up to two descriptors. */
    private static final int MOST_VOLUMES = 2048;

    private final Buckets buckets;
    private final DiskCache cache;
    private final Allowance.Pools memory;
    private final Consumer<FromKeeper> out;
    private final Map<Integer, KeptVolume> volumes = new ConcurrentHashMap<>();
    private volatile @Nullable String refusal;
    private volatile LocalTick leaseEnd = LocalTick.LONG_AGO;

    /** @param out called on many threads, and must not block */
    public Keeper(Buckets buckets, DiskCache cache, long heapBytes, Consumer<FromKeeper> out) {
        memory = new Allowance.Pools(heapBytes);
        this.buckets = buckets;
        this.cache = cache;
        this.out = out;
    }

    /** Every load fails with that reason. Call it before the first order. */
    void refuseVolumes(String reason) {
        refusal = reason;
    }

    /** From one thread at a time. */
    public void obey(ToKeeper order) {
        switch (order) {
            case ToKeeper.Lease lease -> leaseEnd = new LocalTick(lease.untilNanos());
            case ToKeeper.Load load -> load(load);
            case ToKeeper.Moved moved -> buckets.moveTo(moved.bucket(), moved.endpoint());
            case ToKeeper.Erase erase ->
                Thread.ofPlatform().daemon().name("erase").start(() -> cache.eraseUnused(erase.volume()::equals));
            case ToKeeper.Ping _ -> {
                if (volumes.values().stream().noneMatch(KeptVolume::hangs)) {
                    out.accept(new FromKeeper.Alive());
                }
            }
            case ToKeeper.ForVolume forVolume -> {
                KeptVolume volume = volumes.get(forVolume.handle());
                if (volume != null) {
                    volume.submit(forVolume);
                }
            }
        }
    }

    private void load(ToKeeper.Load order) {
        if (volumes.containsKey(order.handle())) {
            LOG.log(
                    Level.ERROR,
                    "handle " + order.handle() + " is in use, so volume " + order.volume() + " is not loaded");
            return;
        }
        Loop loop = null;
        try {
            if (refusal != null) {
                throw new IOException(refusal);
            }
            if (volumes.size() >= MOST_VOLUMES) {
                throw new IOException("the keeper has " + MOST_VOLUMES + " volumes already");
            }
            var id = new VolumeId(order.volume());
            loop = new Loop("volume-" + order.handle());
            var store = new VolumeStore(
                    buckets.context(order.bucket(), loop, () -> tell(new FromKeeper.Throttled(order.handle()))), id);
            var volume = new KeptVolume(
                    order, loop, store, cache.open(id), memory.newAllowance(), this::isLeaseRunning, this::tell);
            volumes.put(order.handle(), volume);
            volume.start();
        } catch (IOException | IllegalArgumentException e) {
            Optional.ofNullable(loop).ifPresent(Loop::stop);
            out.accept(new FromKeeper.Ended(order.handle(), FromKeeper.Cause.FAILED, e.toString(), 0));
        }
    }

    private boolean isLeaseRunning() {
        return BootClock.now().isBefore(leaseEnd);
    }

    private void tell(FromKeeper news) {
        if (news instanceof FromKeeper.Ended) {
            volumes.remove(news.handle());
        }
        out.accept(news);
    }
}
