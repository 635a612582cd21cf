package lamplighter.operator;

import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Order;
import org.junit.jupiter.api.Test;

/** An edge places the orders of all its callers in shared rounds. */
class SharedOrdersTest {
    private final TestCluster cluster = new TestCluster(1, 2);
    private final Orders orders = new Orders(cluster.context);

    SharedOrdersTest() {
        cluster.add(TestCluster.numbered("a", 2));
        cluster.startBoxes("a");
    }

    private CompletableFuture<?> giveBesideOthers(Supplier<CompletableFuture<Boolean>> check) {
        CompletableFuture<?> own =
                orders.give(0, new Order.Restart(AppId.random(cluster.context), ""), ofSeconds(10), check);
        List<CompletableFuture<?>> others = List.of(orders.probe(0), orders.probe(1));
        others.forEach(other -> assertThat(cluster.world.await(other)).isNotNull());
        return own;
    }

    @Test
    void aCallersRefusalIsItsOwn() {
        CompletableFuture<?> own =
                giveBesideOthers(() -> failedFuture(OperatorException.notFound("its app was deleted")));

        assertThatThrownBy(() -> cluster.world.await(own)).hasMessageContaining("its app was deleted");
    }

    @Test
    void aCheckThatNeverEndsFailsNobodyElse() {
        CompletableFuture<?> own = giveBesideOthers(CompletableFuture::new);

        assertThatThrownBy(() -> cluster.world.await(own)).hasMessageContaining("in time");
    }
}
