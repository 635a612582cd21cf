package lamplighter.operator.apps;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import lamplighter.operator.fleet.FormatRaise;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.state.app.Definition;
import org.junit.jupiter.api.Test;

/** Until the format is raised, a box of 0.6.1 may take the app over at any moment. */
class DeploysBeforeFormat4Test extends DefinedFleet {
    DeploysBeforeFormat4Test() {
        super(TestCluster.ofFormat3(1, 2));
    }

    @Test
    void deploysRollbacksAndFailuresStoreNothingThatItCannotRead() {
        deploy("image=shop");
        deploy("command=v2");
        world.await(definitions.rollback(SHOP, LIMIT));
        set("command=broken");
        assertThatThrownBy(this::deploy).hasMessageContaining("it exited");
        assertThat(stored().fallback()).isNotNull();
        Definition created = world.await(definitions.create("new", keys("image=shop")))
                .versions()
                .current();
        cluster.add("new.example", "new");
        var started = new ArrayList<Definition>();
        cluster.serving("new.example").pin(created.pinnedTo("first"), started::add);
        world.runUntil(() -> !started.isEmpty());

        assertReadableByFormat3();
    }

    @Test
    void whatNeedsFormat4IsRefusedUntilItIsRaised() {
        assertThatThrownBy(() -> set("image=shop")).hasMessageContainingAll("by its tag", "cluster upgrade");
        assertThatThrownBy(() -> world.await(given(null, "once").set(SHOP, keys("env.A=1"))))
                .hasMessageContainingAll("a request id", "cluster upgrade");

        world.await(FormatRaise.run(cluster.context));

        assertThat(set("image=shop").digest()).isEqualTo("first");
    }

    private void assertReadableByFormat3() {
        for (String prefix : new String[] {"apps/", "state/"}) {
            assertThat(world.keys(prefix))
                    .isNotEmpty()
                    .allSatisfy(key -> assertThat(new String(world.body(key), UTF_8))
                            .doesNotContain("\"format\"", "Pinned", "Failed"));
        }
    }
}
