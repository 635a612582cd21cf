package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.simulator.fleet.Command;
import org.junit.jupiter.api.Test;

/** Commands that keep losing reserve the catalog, and the others then hold back. */
class RivalCommandsTest extends Incident {
    @Test
    void oneThatThenHasNothingToWriteHoldsUpNobody() {
        open(1, 0);
        List<Assignment> wanted = List.of(new Assignment("new.example", SHOP));
        Command slow = fleet.operator().add(wanted, false);
        loseTo(slow, 6, wanted);
        runUntil(() -> Json.decode(fleet.store().table().peek(CatalogHead.KEY).body(), CatalogHead.class)
                        .orElseThrow()
                        .reservedMillis()
                > 0);
        complete(slow);

        Command next = fleet.operator().add(List.of(new Assignment("next.example", SHOP)), false);

        assertThat(runUntil(next::succeeded)).isLessThan(2);
    }

    /** So many other changes get in ahead of its writes, and then a rival makes its own. */
    private void loseTo(Command slow, int others, List<Assignment> own) {
        slow.process().trap("put catalog/head"::equals, () -> {
            slow.suspend(seconds(3));
            fleet.operator()
                    .add(others > 0 ? List.of(new Assignment("other-" + others + ".example", SHOP)) : own, false);
            if (others > 0) {
                loseTo(slow, others - 1, own);
            }
        });
    }
}
