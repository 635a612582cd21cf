package lamplighter.simulator.volume;

import static java.time.Duration.ofMillis;

import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Events;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.simulator.kernel.MachineClock;
import lamplighter.simulator.kernel.SeededRandom;
import lamplighter.simulator.kernel.VirtualProcess;
import lamplighter.simulator.kernel.World;
import lamplighter.simulator.store.Uplink;
import lamplighter.simulator.store.VirtualStore;
import lamplighter.volume.Ending;
import lamplighter.volume.FetchResult;
import lamplighter.volume.ObjectId;
import lamplighter.volume.SaveResult;
import lamplighter.volume.Version;
import lamplighter.volume.VolumeStore;

/** A process that works on the volume, on a machine of its own. */
class Actor {
    final Site site;
    final VirtualProcess process;
    final Uplink uplink;
    final SeededRandom random;
    final AllAnswered calls = new AllAnswered();

    Actor(Site site, String kind) {
        this.site = site;
        World world = site.world;
        String name = site.newName(kind);
        process = new VirtualProcess(world, name, new MachineClock(world.timeline(), world.forkRandom()));
        uplink = new Uplink(world, name, ofMillis(1));
        random = world.forkRandom();
        site.actors.add(this);
    }

    final Bucket connect() {
        return site.store.connect(process, uplink, VirtualStore.FIRST_BUCKET);
    }

    final VolumeStore volumeStore() {
        return volumeStore(connect());
    }

    final VolumeStore volumeStore(Bucket bucket) {
        Events events = (event, message) -> site.world.trace(process.name(), () -> event + " " + message);
        return new VolumeStore(new Context(process, bucket, site.world.forkRandom(), events), Site.VOLUME);
    }

    /** Has the answer to a call traced and judged. What a process hears after it was killed in mid-task does not count. */
    final <T> Consumer<T> hearing(String call, Consumer<T> reply) {
        return calls.expect(call, result -> {
            if (process.isAlive()) {
                site.world.trace(process.name(), () -> call + ": " + describe(result));
                LossIsTold.heard(site, process.name(), result);
                reply.accept(result);
            }
        });
    }

    final void fetch(Version version, ObjectId id, Consumer<FetchResult> reply) {
        version.fetch(id, hearing("a fetch of " + id, result -> {
            site.rightBytes.fetched(id, result);
            if (!(result instanceof Ending)) {
                site.count(result instanceof FetchResult.Fetched ? Outcome.OBJECT_READ : Outcome.READ_OUTDATED);
            }
            reply.accept(result);
        }));
    }

    @Override
    public String toString() {
        return process.name();
    }

    private static String describe(Object result) {
        return result instanceof Ending || result instanceof SaveResult || result instanceof Boolean
                ? result.toString()
                : result.getClass().getSimpleName();
    }
}
