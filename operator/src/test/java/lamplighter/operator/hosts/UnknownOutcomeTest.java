package lamplighter.operator.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Consumer;
import lamplighter.operator.Progress;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.HostRow;
import org.junit.jupiter.api.Test;

/** The head remembers 32 writes. A writer that is further behind cannot tell whether its own was one of them. */
class UnknownOutcomeTest {
    private final TestCluster cluster = new TestCluster(1, 64);
    private final TestWorld world = cluster.world;

    @Test
    void aRefusalOfAWriteThatABalancerSentTwiceIsNotTakenForALoss() {
        var balancer = new HeldCalls(world.context("slow")) {
            @Override
            public void put(Write write, Consumer<PutResult> reply) {
                if (write.key().equals(CatalogHead.KEY)) {
                    hold("get " + CatalogHead.KEY);
                    super.put(write, _ -> super.put(write, reply));
                } else {
                    super.put(write, reply);
                }
            }
        };
        var added = new HostChanges(balancer.context()).add(TestCluster.numbered("shop", 1), false, Progress.NONE);
        world.runUntil(balancer::holdsAny);
        cluster.remove("shop0.example");
        commitMany();
        balancer.release();

        assertThatThrownBy(() -> world.await(added)).hasMessageContaining("too much has changed since");
    }

    @Test
    void aWriterThatWasOnlySlowToPrepareTriesAgain() {
        var path = new HeldCalls(world.context("slow"));
        path.hold("put " + Binding.key(0));
        var added = new HostChanges(path.context())
                .add(List.of(new Assignment("shop.example", null)), false, Progress.NONE);
        world.runUntil(path::holdsAny);
        commitMany();
        path.release();

        assertThat(world.await(added).added()).isOne();
        assertThat(cluster.rows()).extracting(HostRow::name).contains("shop.example");
    }

    private void commitMany() {
        TestCluster.numbered("other", 40).forEach(assignment -> cluster.add(List.of(assignment)));
    }
}
