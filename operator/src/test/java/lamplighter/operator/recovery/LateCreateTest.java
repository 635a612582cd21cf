package lamplighter.operator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import lamplighter.operator.fleet.Init;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.state.binding.Binding;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whoever created a binding, a late copy of that put must not hide its loss. */
class LateCreateTest {
    private static final String APP = "app.example";
    private static final String KEY = Binding.key(0);

    private final TestWorld world = new TestWorld(1);
    private final List<Write> creates = new ArrayList<>();
    private final TestCluster cluster = new TestCluster(world, this::recording);

    @BeforeEach
    void serve() {
        world.await(Init.run(cluster.context, 1));
        cluster.add(APP, null);
        cluster.startBoxes("a");
        cluster.commit(cluster.serving(APP), "first");
    }

    @Test
    void theOperatorsThatOpenedTheSlot() {
        assertLossShows();
    }

    @Test
    void theOwnersThatWroteItBack() {
        creates.clear();
        world.erase(KEY);
        world.runFor(Duration.ofSeconds(20));

        assertLossShows();
    }

    @Test
    void aRecoverys() {
        cluster.powerOff("a");
        creates.clear();
        world.erase(KEY);
        cluster.recover();
        world.erase(KEY);

        replayCreates();

        assertThat(Binding.decode(0, world.body(KEY))).isEmpty();
    }

    private void assertLossShows() {
        cluster.commit(cluster.serving(APP), "latest");
        cluster.powerOff("a");
        world.erase(KEY);

        replayCreates();

        assertThat(cluster.recover().lostApps()).containsExactly(APP);
    }

    private void replayCreates() {
        assertThat(creates).isNotEmpty();
        creates.forEach(write -> world.context("late").bucket().put(write, _ -> {}));
        world.runFor(Duration.ofSeconds(1));
    }

    private Context recording(Context outer) {
        return new HeldCalls(outer) {
            @Override
            public void put(Write write, Consumer<PutResult> reply) {
                if (write.key().equals(KEY) && write.replaces() == null) {
                    creates.add(write);
                }
                super.put(write, reply);
            }
        }.context();
    }
}
