package lamplighter.protocol.agent.slots;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.budget.Budget;
import lamplighter.protocol.state.catalog.PageRef;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.cluster.Timings;
import org.junit.jupiter.api.Test;

class SlotCatalogTest {
    private static final int SLOTS = 256;

    @Test
    void slotsThatAskTogetherReadEachPageOnce() {
        var cluster = new TestCluster(1, SLOTS);
        cluster.add(TestCluster.numbered("a", 2000));
        Context heir = cluster.world.context("heir");
        var catalog = new SlotCatalog(heir, new Budget(heir, () -> new Timings(Settings.DEFAULT, 1), () -> true));
        cluster.world.takeCalls();

        var answers = IntStream.range(0, SLOTS).mapToObj(catalog::read).toList();

        for (int slot = 0; slot < SLOTS; slot++) {
            assertThat(cluster.world.await(answers.get(slot)).orElseThrow().has(Range.ofSlot(slot)))
                    .isTrue();
        }
        assertThat(cluster.world.takeCalls())
                .filteredOn(call -> call.machine().equals("heir") && call.key().startsWith(PageRef.PREFIX))
                .map(call -> call.key())
                .isNotEmpty()
                .doesNotHaveDuplicates();
    }
}
