package lamplighter.operator.volumes;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import lamplighter.operator.Session;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.VolumeEdit;
import org.junit.jupiter.api.Test;

class RepeatedEditTest extends WithVolumes {
    /** The owner may have found the volume closed for the first, and have opened it since. */
    @Test
    void itIsNotTakenForTheOrderThatStillWaits() {
        AppVolume volume = volumeOf(SHOP);
        var asked = new ArrayList<VolumeEdit>();
        cluster.volumeEditor = (edit, _) -> asked.add(edit);

        for (int i = 0; i < 2; i++) {
            var _ = Session.once(
                    cluster.context,
                    session -> new AppAtHand(session, cluster.changes, SHOP, null)
                            .edit(volume, VolumeEdit.taking("manual-1")));
            world.runFor(ofSeconds(20));
        }

        assertThat(asked).hasSize(2);
    }
}
