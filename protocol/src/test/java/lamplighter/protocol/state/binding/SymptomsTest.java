package lamplighter.protocol.state.binding;

import static org.assertj.core.api.Assertions.assertThat;

import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Symptoms;
import lamplighter.protocol.state.app.Versions;
import org.junit.jupiter.api.Test;

class SymptomsTest {
    private static final AppRef SHOP = new AppRef(new AppId("0".repeat(32)), "shop");

    @Test
    void aRepeatedWriteCountsNoKillTwiceAndTheCountStopsBeingNews() {
        Versions twice = killed(killed(Versions.NONE, 1), 2);
        assertThat(killed(killed(twice, 1), 2).symptoms().killedStops()).isEqualTo(2);

        Versions often = twice;
        for (int at = 3; at <= Symptoms.MOST_COUNTED; at++) {
            often = killed(often, at);
        }
        assertThat(killed(often, 1000)).isEqualTo(often);
    }

    /** A recovery would otherwise take the record for the definition that the bucket has lost, and run the box's defaults. */
    @Test
    void theyAreKeptButDefineNoApp() {
        SavedState state = SavedState.NONE.with(killed(Versions.NONE, 1));

        assertThat(state.isNone()).isFalse();
        assertThat(state.isDefined()).isFalse();
        assertThat(killed(Versions.LOST, 1)).isEqualTo(Versions.LOST);
    }

    private static Versions killed(Versions before, long at) {
        return new DefinitionEdit.Showed(SHOP, 0, Symptoms.Kind.KILLED_STOP, new StoreTime(at)).applyTo(before);
    }
}
