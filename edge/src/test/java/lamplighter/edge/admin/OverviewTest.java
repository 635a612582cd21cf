package lamplighter.edge.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lamplighter.protocol.routing.Router.Holder;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.link.EdgeProfile;
import org.junit.jupiter.api.Test;

class OverviewTest {
    @Test
    void aHostnameThatJoinsASlotAfterItsMoveHasNotMoved() {
        var fleet = new FakeFleet(3);
        var watch = new SlotWatch(fleet);
        fleet.add("old.example", "old", 0);
        var _ = watch.sweep(0);
        fleet.holders.put(0, new Holder(fleet.members.get(2), 2));
        fleet.holders.put(1, new Holder(fleet.members.get(2), 2));
        var _ = watch.sweep(1);

        for (int slot = 0; slot < 2; slot++) {
            String name = "new-" + slot + ".example";
            fleet.catalog.put(name, new HostRow(name, name, slot, HostRow.Status.LIVE, 2, 2));
        }

        var page =
                Overview.of(new EdgeProfile("e", "p", "k"), fleet, watch, new FailureWatch.Failures(0, List.of()), 1);
        assertThat(page.moves()).containsExactly(new Overview.Move("old.example", 0, "box-0000", "box-0002", 2, 0));
    }
}
