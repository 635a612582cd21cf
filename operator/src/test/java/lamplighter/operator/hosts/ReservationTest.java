package lamplighter.operator.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import lamplighter.operator.Progress;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.state.catalog.PageRef;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An import whose pages take 20 s to write has lost to a quick change, and has reserved the catalog. */
class ReservationTest {
    private final TestCluster cluster = new TestCluster(1, 16);
    private final TestWorld world = cluster.world;
    private final TestWorld.Machine importer = world.machine("importer");
    private final TestWorld.Machine renewer = world.machine("renewer");
    private CompletableFuture<HostChanges.Added> imported;

    @BeforeEach
    void reserve() {
        var slow = new HeldCalls(importer.context()) {
            @Override
            public void put(Write write, Consumer<PutResult> reply) {
                importer.context()
                        .after(
                                Duration.ofSeconds(write.key().startsWith(PageRef.PREFIX) ? 20 : 0),
                                () -> super.put(write, reply));
            }
        };
        imported = new HostChanges(slow.context(), _ -> renewer.context())
                .add(TestCluster.numbered("a", 5000), false, Progress.NONE);
        world.runFor(Duration.ofSeconds(1));
        cluster.add("first.example", null);
        world.runUntil(() -> cluster.head().reservedMillis() > 0);
    }

    @Test
    void itLastsForAsLongAsTheImportDoes() {
        cluster.add("second.example", null);

        assertThat(cluster.head().hostnames()).isEqualTo(5002);
        assertThat(world.await(imported).added()).isEqualTo(5000);
    }

    @Test
    void itEndsWithinSecondsOfTheImportsDeath() {
        var added = cluster.changes.add(TestCluster.numbered("b", 1), false, Progress.NONE);
        world.runFor(Duration.ofSeconds(10));
        assertThat(added).isNotDone();

        importer.kill();
        renewer.kill();
        world.runFor(Duration.ofSeconds(5));

        assertThat(added).isCompleted();
    }

    @Test
    void howeverLargeTheImportWas() {
        assertThat(cluster.head().reservedMillis()).isEqualTo(Reservation.SHORTEST.toMillis());
    }

    @Test
    void itEndsIfTheImportsOwnThreadIsStuck() {
        world.runFor(Duration.ofSeconds(1));
        importer.kill();
        var added = cluster.changes.add(TestCluster.numbered("b", 1), false, Progress.NONE);

        world.runFor(Duration.ofSeconds(20));

        assertThat(added).isCompleted();
    }

    @Test
    void itLastsWhileTheImportsOwnThreadIsBusy() {
        world.runFor(Duration.ofSeconds(1));
        importer.kill(); // Its thread alone.
        var added = cluster.changes.add(TestCluster.numbered("b", 1), false, Progress.NONE);
        world.runFor(Duration.ofSeconds(10));

        assertThat(added).isNotDone();
    }
}
