package lamplighter.operator.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lamplighter.operator.Progress;
import lamplighter.operator.recovery.Recovery;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.operator.status.Listing;
import lamplighter.operator.status.RowList;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogFollower;
import lamplighter.protocol.state.catalog.CatalogReader;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.PageRef;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.catalog.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With small pages, so that a few thousand names make as many as ten million would. */
class GrowingCatalogTest {
    private static final int SLOTS = 8;
    private static final int PAGE_SIZE = 64;

    private final TestCluster cluster = new TestCluster(1, SLOTS, PAGE_SIZE);
    private final TestWorld world = cluster.world;

    @ParameterizedTest
    @ValueSource(ints = {4, 16, 64})
    void anyRunOfChangesLeavesBothFamiliesTheCountsAndAFollowerRight(int pageSize) {
        var small = new TestCluster(pageSize, SLOTS, pageSize);
        var follower = new CatalogFollower(small.world.context("edge"), () -> {});
        follower.start();
        var random = new Random(pageSize);
        var apps = new TreeMap<String, String>();
        for (int step = 0; step < 150; step++) {
            String hostname = "h" + random.nextInt(600) + ".test";
            if (!apps.containsKey(hostname) || random.nextInt(3) == 0) {
                List<Assignment> some = random.ints(random.nextInt(8) == 0 ? 80 : 2, 0, 600)
                        .distinct()
                        .mapToObj(n ->
                                new Assignment("h" + n + ".test", n % 3 == 0 ? "Large" : "app" + random.nextInt(300)))
                        .toList();
                small.world.await(small.changes.add(some, true, Progress.NONE));
                some.forEach(one -> apps.put(one.hostname(), one.app()));
            } else if (random.nextBoolean()) {
                small.remove(hostname);
                apps.remove(hostname);
            } else {
                String app = apps.get(hostname);
                small.world.await(small.changes.deleteApp(app));
                apps.values().removeIf(app::equals);
            }
            small.world.runFor(Duration.ofMillis(random.nextInt(10) == 0 ? 3000 : 0));
            assertHolds(
                    small.world.await(new CatalogReader(small.context).read(List.of(Range.NAMES, Range.SLOTS))), apps);
        }
        small.world.runFor(Duration.ofSeconds(2));

        assertThat(follower.view().hosts().collect(Collectors.toMap(HostRow::name, HostRow::app)))
                .isEqualTo(apps);
        assertThat(small.head().pages()).hasSizeGreaterThan(8);
    }

    private List<String> pageCalls(Runnable work) {
        world.await(cluster.changes.tidied());
        world.takeCalls();
        work.run();
        return world.takeCalls().stream()
                .map(call -> call.key())
                .filter(key -> key.startsWith(PageRef.PREFIX))
                .toList();
    }

    private static void assertHolds(Catalog catalog, SortedMap<String, String> apps) {
        assertThat(catalog.hosts().collect(Collectors.toMap(HostRow::name, HostRow::app)))
                .isEqualTo(apps);
        apps.forEach((hostname, app) ->
                assertThat(catalog.lookup(hostname).app().name()).isEqualTo(app));
        assertThat(catalog.hostsOf("Large").stream().map(HostRow::name).toList())
                .isEqualTo(apps.keySet().stream()
                        .filter(hostname -> apps.get(hostname).equals("Large"))
                        .toList());
        assertThat(catalog.unsettled()).isEmpty();
        var bySlot = catalog.rows()
                .filter(row -> !row.isGone())
                .sorted(Row.BY_KEY)
                .collect(Collectors.groupingBy(Row::slot));
        for (int slot = 0; slot < SLOTS; slot++) {
            List<Row> rows = bySlot.getOrDefault(slot, List.of());
            assertThat(catalog.rowsOfSlots(Set.of(slot))).isEqualTo(rows);
            assertThat(catalog.head().counts().hostnamesIn(slot))
                    .isEqualTo(HostRow.among(rows).size());
            assertThat(catalog.head().counts().appsIn(slot))
                    .isEqualTo(rows.stream().filter(AppRow.class::isInstance).count());
        }
    }

    @Test
    void evenTheRowsOfOneAppInOneSlotSplit() {
        cluster.add(IntStream.range(0, 3000)
                .mapToObj(n -> new Assignment(n + ".shop.test", "shop"))
                .toList());

        assertThat(cluster.head().pages())
                .allSatisfy(page -> assertThat(world.body(page.key())).hasSizeLessThan(30 * PAGE_SIZE));
        assertThat(cluster.explain("2999.shop.test").app().name()).isEqualTo("shop");
        assertThat(world.await(cluster.changes.deleteApp("shop"))).isEqualTo(3000);
    }

    @Test
    void anAppOfOverAMillionHostnamesIsRefusedWhole() {
        List<Assignment> file = Lists.transform(
                IntStream.rangeClosed(0, 1_000_000).boxed().toList(), n -> new Assignment(n + ".test", "shop"));
        long version = cluster.head().version();

        assertThatThrownBy(() -> cluster.add(file)).hasMessageContaining("no room");
        assertThatThrownBy(() -> world.await(cluster.changes.preview(file, Permits.naming(false))))
                .hasMessageContaining("no room");

        assertThat(cluster.head().version()).isEqualTo(version);
    }

    @Test
    void oneChangeAndTheStatusReadAFewPagesOfHundreds() {
        cluster.add(TestCluster.numbered("a", 10_000));
        cluster.startBoxes("box");
        assertThat(cluster.head().pages()).hasSizeGreaterThan(400);

        assertThat(pageCalls(() -> cluster.add("one.test", null))).hasSizeLessThanOrEqualTo(8);
        List<String> byStatus =
                pageCalls(() -> assertThat(cluster.status().hostnames()).isEqualTo(10_001));
        List<String> ofSlots =
                cluster.head().pagesOf(Range.SLOTS).stream().map(PageRef::key).toList();
        assertThat(byStatus).filteredOn(key -> !ofSlots.contains(key)).hasSizeLessThanOrEqualTo(10);
        assertThat(byStatus)
                .filteredOn(ofSlots::contains)
                .as("the buffer and eight leaves")
                .hasSize(9);
    }

    @Test
    void theStatusCountsDarkHostnamesThatItDoesNotRead() {
        cluster.add(TestCluster.numbered("a", 50_000));

        long calls = pageCalls(
                        () -> assertThat(cluster.status().darkHostnames()).isEqualTo(50_000))
                .size();

        assertThat(calls).isLessThan(cluster.head().pages().size() / 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theStatusFindsAnyLeafThatIsGoneOrOverwritten(boolean gone) {
        cluster.add(TestCluster.numbered("a", 10_000));
        String key = cluster.head().leavesOf(Range.NAMES).get(100).key();
        byte[] other = new byte[world.body(key).length];
        world.erase(key);
        if (!gone) {
            world.store(key, other);
        }

        assertThatThrownBy(cluster::status).hasMessageContaining(key);
    }

    @Test
    void aListHasEachNameOnceThoughPagesSplitBetweenItsParts() {
        cluster.add(TestCluster.numbered("a", 1000));
        var names = new ArrayList<String>();
        String from = null;
        do {
            RowList<HostRow> part = world.await(RowList.hostnames(cluster.context, from, 300));
            part.rows().forEach(row -> names.add(row.name()));
            from = part.next();
            cluster.add(TestCluster.numbered("b" + names.size() + "-", 100));
        } while (from != null);

        assertThat(names)
                .doesNotHaveDuplicates()
                .filteredOn(name -> name.startsWith("a"))
                .hasSize(1000);
    }

    @Test
    void rivalStreamsOfChangesLoseNone() {
        var changes = List.of(
                cluster.changes, new HostChanges(world.context("rival")), new HostChanges(world.context("third")));
        var made = new ArrayList<CompletableFuture<?>>();
        for (Assignment one : TestCluster.numbered("a", 900)) {
            made.add(changes.get(made.size() % 3).add(List.of(one), false, Progress.NONE));
            world.runFor(Duration.ofMillis(40));
        }
        world.await(CompletableFuture.allOf(made.toArray(CompletableFuture[]::new)));

        assertThat(world.await(Listing.apps(cluster.context))).hasSize(900);
    }

    /** The leaves still have the deleted apps, and only a buffer says that they are gone. */
    @ParameterizedTest
    @CsvSource({"0, 460", "2, 460", "[02], 0"})
    void aLostBufferBringsBackNoDeletedApp(String kinds, int left) {
        List<Assignment> all = TestCluster.numbered("a", 500);
        cluster.add(all);
        all.subList(0, 40).forEach(one -> world.await(cluster.changes.deleteApp(one.hostname())));
        world.runFor(Duration.ofSeconds(2));
        world.keys(PageRef.PREFIX).stream()
                .filter(key -> key.matches(PageRef.PREFIX + kinds + "-.*"))
                .forEach(world::erase);

        world.await(Recovery.run(cluster.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE));

        assertThat(cluster.rows()).hasSize(left);
    }
}
