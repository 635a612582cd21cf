package lamplighter.apps;

import static org.assertj.core.api.Assertions.assertThat;

import lamplighter.protocol.state.app.AppVolume;
import org.junit.jupiter.api.Test;

class ReplysMarkTest {
    @Test
    void itCoversASaveThatOnlyTheKeepersCountersShow() {
        var box = new TestBox();
        TestKeeper keeper = box.keepVolumes();
        LoadedVolume volume = LoadedVolume.load(keeper, new AppVolume("shop-1", null, 0), box.clock);
        volume.open(1, 0, null);
        box.pass(1);
        keeper.loaded.getLast().write();

        keeper.loaded.getLast().landsSaveAtLook(1);

        assertThat(volume.isSaved(volume.written())).isTrue();
        assertThat(volume.volume().mark()).isEqualTo(1);
        assertThat(volume.mark().mark()).isEqualTo(2);
    }
}
