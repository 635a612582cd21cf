package lamplighter.keeper;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.volume.ObjectId;
import org.junit.jupiter.api.Test;

/** One reader of a cold volume, in simulated time. A get takes 30 ms, and its turn on the link. */
class PrefetchesTest {
    private final TestWorld world = new TestWorld(1);
    private final Context context = world.context("keeper");
    private final Random random = new Random(1);
    private final Set<ObjectId> asked = new HashSet<>();
    private final Set<ObjectId> cached = new HashSet<>();
    private final AtomicReference<LocalTick> lightMissAt = new AtomicReference<>();
    private int share = Integer.MAX_VALUE;
    private final Prefetches prefetches =
            new Prefetches(context, id -> !asked.contains(id), () -> cached.size() < share, lightMissAt);
    private List<ObjectId> volume = objects(10_000);
    private Duration latency = ofMillis(30);
    private Duration onTheLink = ofMillis(1);
    private LocalTick linkFreeAt = context.now();

    @Test
    void aReaderThatKeepsWaitingSoonHasTheWholeVolume() {
        volume = objects(1000);

        Duration waited = read(20_000, Duration.ZERO);

        assertThat(cached).hasSize(1000);
        assertThat(waited).as("one at a time takes 31 s").isLessThan(ofSeconds(4));
    }

    @Test
    void aDistantStoreIsNoReasonToFetchFewer() {
        volume = objects(1000);
        latency = ofMillis(160);

        assertThat(read(20_000, Duration.ZERO)).as("one at a time takes 161 s").isLessThan(ofSeconds(30));
    }

    @Test
    void anOrdinaryStartAndLightTrafficFetchOnlyWhatTheyRead() {
        read(15, Duration.ZERO);
        read(200, ofMillis(500));

        assertThat(asked).hasSizeLessThanOrEqualTo(215);
    }

    @Test
    void theFillEndsSoonAfterTheLastMiss() {
        read(100, Duration.ZERO);
        int before = asked.size();

        world.runFor(ofSeconds(60));

        assertThat(asked.size() - before).isBetween(1, 256);
    }

    @Test
    void theFillEndsAtTheVolumesShareOfTheCache() {
        share = 500;

        read(300, Duration.ZERO);

        assertThat(asked).hasSizeBetween(500, 500 + 16 + 300);
    }

    @Test
    void onAFullLinkOthersWaitBehindOnlyAFewObjects() {
        onTheLink = ofMillis(40);
        read(100, Duration.ZERO);

        for (int i = 0; i < 100; i++) {
            read(1, Duration.ZERO);
            assertThat(linkFreeAt.since(context.now()))
                    .as("16 would take 640 ms")
                    .isLessThan(ofMillis(350));
        }
        assertThat(asked).hasSizeGreaterThan(300);
    }

    @Test
    void aStoreThatThrottlesIsAskedOnlyForWhatIsRead() {
        read(100, Duration.ZERO);
        int before = asked.size();

        for (int i = 0; i < 100; i++) {
            var throttle = new Failure(Failure.Kind.THROTTLED, "SlowDown");
            context.bucketHealth().failed(BucketHealth.Access.READ, throttle, context.now(), context.now());
            read(1, Duration.ZERO);
        }

        assertThat(asked.size() - before).isLessThanOrEqualTo(100);
    }

    @Test
    void aFillMakesWayForANeighboursStartAndThenGoesOn() {
        read(100, Duration.ZERO);

        var neighbour = new Prefetches(context, _ -> true, () -> true, lightMissAt);
        world.runFor(ofMillis(100));
        for (int i = 0; i < 10; i++) {
            neighbour.missed(List.<ObjectId>of().iterator());
            assertThat(asked.size() - cached.size()).isBetween(1, 2);
            world.runFor(ofMillis(50));
        }

        read(20, Duration.ZERO);
        assertThat(asked.size() - cached.size()).isGreaterThan(10);
    }

    @Test
    void hotObjectsAreFetchedWithNoRead() {
        prefetches.addHot(volume.subList(0, 128));
        prefetch();

        world.runFor(ofSeconds(1));

        assertThat(cached).hasSize(128);
    }

    /** Returns how long the reader waited in all. */
    private Duration read(int count, Duration gap) {
        Duration waited = Duration.ZERO;
        for (int i = 0; i < count; i++) {
            ObjectId wanted = volume.get(random.nextInt(volume.size()));
            LocalTick began = context.now();
            if (!cached.contains(wanted)) {
                if (!asked.contains(wanted)) {
                    get(wanted, prefetches.demanded(wanted));
                }
                prefetches.missed(volume.iterator());
                prefetch();
                world.runUntil(() -> cached.contains(wanted));
            }
            waited = waited.plus(context.now().since(began));
            world.runFor(gap);
        }
        return waited;
    }

    private void prefetch() {
        LocalTick began = context.now();
        for (ObjectId next = prefetches.next(); next != null; next = prefetches.next()) {
            ObjectId object = next;
            get(object, () -> prefetches.fetched(object, context.now().since(began)));
        }
    }

    private void get(ObjectId object, Runnable done) {
        assertThat(asked.add(object)).isTrue();
        linkFreeAt = context.now().plus(latency).orLater(linkFreeAt).plus(onTheLink);
        context.at(linkFreeAt, () -> {
            cached.add(object);
            done.run();
            prefetch();
        });
    }

    private static List<ObjectId> objects(int count) {
        return IntStream.range(0, count)
                .mapToObj(serial -> new ObjectId(1, serial, 7, 1 << 20))
                .toList();
    }
}
