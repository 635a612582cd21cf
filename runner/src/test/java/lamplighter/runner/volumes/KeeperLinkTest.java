package lamplighter.runner.volumes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import lamplighter.keeper.FromKeeper;
import lamplighter.keeper.ToKeeper;
import lamplighter.protocol.state.app.VolumeEdit;
import org.junit.jupiter.api.Test;

/** After an upgrade in place the old guard is dismissed, and its keeper dies with it. That must wait until the keeper is idle. */
class KeeperLinkTest {
    private final KeeperLink link = newLink();
    private final List<FromKeeper> heard = new ArrayList<>();
    private final int handle = link.load("shop", null, 1, heard::add);

    private static KeeperLink newLink() {
        return new KeeperLink(() -> {}, _ -> {}, _ -> {}, "data");
    }

    @Test
    void aVolumeCountsFromItsMountToItsLastSave() {
        link.received(new FromKeeper.Opened(handle, 2, null));
        link.received(new FromKeeper.Mounted(handle));
        assertThat(link.isIdle()).isFalse();

        link.received(new FromKeeper.Unmounted(handle, 7));
        link.received(new FromKeeper.Saved(handle, 6, 3));
        assertThat(link.isIdle()).isFalse();

        link.received(new FromKeeper.Saved(handle, 7, 4));
        assertThat(link.isIdle()).isTrue();
    }

    @Test
    void soDoesOneThatAnEarlierAgentHadMounted() {
        link.received(new FromKeeper.Opened(handle, 2, null));
        KeeperLink next = newLink();

        next.restore(link.save());
        next.listen(handle, true, heard::add);

        assertThat(next.isIdle()).isFalse();
    }

    @Test
    void anOpeningAndASnapshotAreAwaitedAndTheVolumeThenEndsAsClosed() {
        link.send(new ToKeeper.Open(handle, 1, 1, null));
        assertThat(link.isIdle()).isFalse();
        link.received(new FromKeeper.Opened(handle, 2, null));
        link.send(new ToKeeper.Edit(handle, VolumeEdit.taking("deploy-2")));
        assertThat(link.isIdle()).isFalse();
        link.received(new FromKeeper.Edited(handle, "deploy-2"));
        assertThat(link.isIdle()).isTrue();

        link.guardGivesWay();

        assertThat(heard.getLast())
                .isInstanceOfSatisfying(
                        FromKeeper.Ended.class, end -> assertThat(end.cause()).isEqualTo(FromKeeper.Cause.CLOSED));
    }
}
