package lamplighter.runner.image;

import static lamplighter.protocol.agent.slots.Urgency.ORPHAN;
import static lamplighter.protocol.agent.slots.Urgency.STANDING;
import static lamplighter.protocol.agent.slots.Urgency.WANTED;
import static lamplighter.runner.Eventually.eventually;
import static lamplighter.runner.image.Workshop.ALL;
import static lamplighter.runner.image.Workshop.obtain;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.runner.image.FakeRegistry.Request;
import lamplighter.runner.tools.Tool;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How often a layer crosses the link, and what its download survives. */
class DownloadsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final int PART = 300_000;

    private final CountDownLatch gate = new CountDownLatch(1);
    private Workshop shop;
    private Fetcher fetcher;
    private FakeRegistry registry;

    /** The digest of the one layer of the image {@code base}, which has a million bytes. */
    private String base;

    @BeforeEach
    void open(@TempDir Path dir) throws IOException {
        shop = new Workshop(dir);
        fetcher = shop.open();
        var ref = shop.build("base", "empty", "head -c 1000000 /dev/urandom >runtime" + ALL);
        base = Manifest.read(new LayoutSource(ref), Layouts.digestOf(ref), Tool.Watch.NONE)
                .layers()
                .getFirst()
                .digest();
        registry = new FakeRegistry(shop.layout);
    }

    @AfterEach
    void close() throws IOException {
        gate.countDown();
        if (registry != null) {
            registry.close();
        }
    }

    @Test
    void aLayerIsFetchedOnceForImagesThatComeTogetherOrLater() throws Exception {
        forBase(request -> {
            gate.await();
            request.serve();
        });
        var fetches = new ArrayList<Future<Image>>();
        for (String app : List.of("a", "b", "c")) {
            shop.build(app, "base", "touch " + app + ALL);
            fetches.add(begin(registry.ref(app, app), WANTED));
        }
        eventually("all want the base", () -> fetcher.turns.wanting(Downloads.nameOf(registry.host(), base)) == 3);
        gate.countDown();
        fetches.forEach(fetch -> assertThat(fetch).succeedsWithin(PATIENCE));

        var later = shop.build("later", "base", "touch later" + ALL);
        Image image = obtain(fetcher, registry.ref("later", "later"), WANTED);

        assertThat(registry.requestsFor(base)).hasSize(1);
        assertThat(registry.requestsFor("/later/manifests/")).hasSize(1);
        assertThat(shop.filesOf(image)).isEqualTo(shop.filesByUmoci(later));
    }

    @Test
    void aCutDownloadGoesOnWhereItEnded() throws IOException {
        forBase(request -> request.serve(request.start(), PART));

        obtain(fetcher, registry.ref("shop", "base"), WANTED);

        assertThat(startsOfBase()).containsExactly(0, PART, 2 * PART, 3 * PART);
    }

    @Test
    void alsoBehindARedirectThatHasWordsOfItsOwn() throws IOException {
        try (var storage = new FakeRegistry(shop.layout)) {
            storage.handler = request -> request.serve(request.start(), PART);
            forBase(request -> request.reply(307, "See there.", "Location: http://" + storage.host() + request.path()));

            obtain(fetcher, registry.ref("shop", "base"), WANTED);

            assertThat(storage.requests).extracting(Request::start).containsExactly(0, PART, 2 * PART, 3 * PART);
        }
    }

    @Test
    void soDoesOneWhoseConnectionFallsSilent() throws IOException {
        hangInFirstReply();

        obtain(fetcher, registry.ref("shop", "base"), WANTED);

        assertThat(startsOfBase()).containsExactly(0, PART);
    }

    @Test
    void aRegistryThatCannotResumeSendsAllAgain() throws IOException {
        var isFirst = new AtomicBoolean(true);
        forBase(request -> request.serve(0, isFirst.getAndSet(false) ? PART : Integer.MAX_VALUE));

        obtain(fetcher, registry.ref("shop", "base"), WANTED);

        assertThat(startsOfBase()).containsExactly(0, PART, 0);
    }

    @Test
    void aSpoiltDownloadIsRefusedAndNotKept() throws IOException {
        forBase(request -> request.reply(200, "a proxy's page"));
        assertThatThrownBy(() -> obtain(fetcher, registry.ref("shop", "base"), WANTED))
                .hasMessageContaining("does not match its digest");

        forBase(Request::serve);
        obtain(fetcher, registry.ref("shop", "base"), WANTED);
    }

    @Test
    void aRegistryThatAsksForTimeGetsIt() throws IOException {
        var times = new CopyOnWriteArrayList<Long>();
        forBase(request -> {
            times.add(System.nanoTime());
            if (times.size() == 1) {
                request.reply(429, "Slow down.", "Retry-After: 2");
            } else {
                request.serve();
            }
        });

        obtain(fetcher, registry.ref("shop", "base"), WANTED);

        assertThat(times).hasSize(2);
        assertThat(Duration.ofNanos(times.get(1) - times.get(0))).isGreaterThanOrEqualTo(Duration.ofSeconds(2));
    }

    @Test
    void aLongRationIsNamedAndNoAppAsksMeanwhile() {
        registry.handler = request -> request.reply(
                429, "", "Date: Mon, 01 Jan 2001 10:00:00 GMT", "Retry-After: Mon, 01 Jan 2001 11:00:00 GMT");

        for (String tag : List.of("first", "second")) {
            assertThatThrownBy(() -> fetcher.lookUp(registry.ref("shop", tag)))
                    .hasMessageContaining("too many requests");
        }

        assertThat(registry.requests).hasSize(1);
    }

    @Test
    void oneRepositorysRationHoldsNoOtherBack() throws IOException {
        registry.handler = request -> {
            if (request.path().contains("/greedy/")) {
                request.reply(429, "", "Retry-After: 3600");
            } else {
                request.serve();
            }
        };
        assertThatThrownBy(() -> fetcher.lookUp(registry.ref("greedy", "base")))
                .hasMessageContaining("too many requests");

        obtain(fetcher, registry.ref("shop", "base"), WANTED);

        assertThat(registry.requestsFor("/greedy/")).hasSize(1);
    }

    /** The orphan's fetch has its turn while the other still waits for its registry, which never answers. */
    @Test
    void anOrphanTakesALayerOverFromAStandingFetch() throws Exception {
        forBase(request -> {
            if (request.path().contains("/standing/") && !request.isHead()) {
                gate.await();
            }
            request.serve();
        });
        shop.build("app", "base", "touch app" + ALL);
        Future<Image> standing = begin(registry.ref("standing", "base"), STANDING);
        eventually("the download has begun", () -> !registry.requestsFor(base).isEmpty());

        obtain(fetcher, registry.ref("orphan", "app"), ORPHAN);

        assertThat(standing).succeedsWithin(PATIENCE);
        assertThat(registry.requestsFor(base)).hasSize(2);
    }

    @Test
    void aRepositoryThatRefusesALayerDoesNotFailAnotherThatWaitedForIt() throws Exception {
        forBase(request -> {
            if (request.path().contains("/closed/")) {
                gate.await();
                request.reply(403, "");
            } else {
                request.serve();
            }
        });
        Future<Image> closed = begin(registry.ref("closed", "base"), WANTED);
        eventually("the download has begun", () -> !registry.requestsFor(base).isEmpty());
        Future<Image> open = begin(registry.ref("open", "base"), WANTED);
        eventually("both want it", () -> fetcher.turns.wanting(Downloads.nameOf(registry.host(), base)) == 2);

        gate.countDown();

        assertThat(closed).failsWithin(PATIENCE).withThrowableThat().withMessageContaining("403");
        assertThat(open).succeedsWithin(PATIENCE);
    }

    private void hangInFirstReply() {
        forBase(request -> {
            if (request.start() == 0) {
                request.serve(0, PART);
                gate.await();
            } else {
                request.serve();
            }
        });
    }

    private void forBase(FakeRegistry.Handler handler) {
        registry.handler = request ->
                (request.path().endsWith(base) ? handler : (FakeRegistry.Handler) Request::serve).handle(request);
    }

    private List<Integer> startsOfBase() {
        return registry.requestsFor(base).stream().map(Request::start).toList();
    }

    private Future<Image> begin(ImageRef ref, Urgency urgency) {
        var fetch = new FutureTask<>(() -> obtain(fetcher, ref, urgency));
        Thread.ofPlatform().daemon().start(fetch);
        return fetch;
    }
}
