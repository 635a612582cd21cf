package lamplighter.apps;

import static org.assertj.core.api.Assertions.assertThat;

import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Lineage;
import lamplighter.protocol.state.app.VolumeMark;
import org.junit.jupiter.api.Test;

class HeardMarksTest {
    private static final AppVolume SHOP = new AppVolume("shop-1", null, 1);
    private static final Lineage A_B_C =
            Lineage.NONE.openedBy("a", 0).openedBy("b", 4).openedBy("c", 9);

    private final HeardMarks marks = new HeardMarks();

    @Test
    void aLateMarkIsComparedWithTheFirstOpeningOfTheTenure() {
        marks.opened(SHOP, 7, 4, Lineage.NONE, () -> {});
        marks.opened(SHOP, 7, 9, Lineage.NONE, () -> {});

        marks.hearOfAnotherOwner("a", saved(4));
        assertThat(marks.lossOf(SHOP, 7)).isNull();
        marks.hearOfAnotherOwner("a", saved(5));
        assertThat(marks.lossOf(SHOP, 7)).contains("went back from save 5 to 4");
    }

    @Test
    void savesBetweenTwoTenuresAreNoLoss() {
        marks.opened(SHOP, 7, 4, Lineage.NONE, () -> {});
        marks.hearOfAnotherOwner("a", saved(9));

        assertThat(marks.lossOf(SHOP, 9)).isNull();
        marks.opened(SHOP, 9, 9, Lineage.NONE, () -> {});
        assertThat(marks.lossOf(SHOP, 9)).isNull();
    }

    @Test
    void aMarkThatMayBeTheBoxsOwnIsOnlyAFloor() {
        marks.opened(SHOP, 7, 4, Lineage.NONE, () -> {});

        marks.hear(saved(6));

        assertThat(marks.lossOf(SHOP, 7)).isNull();
        assertThat(marks.floorOf(SHOP)).isEqualTo(6);
    }

    @Test
    void aLateMarkIsComparedWithWhatItsMakersHeirFound() {
        marks.opened(SHOP, 7, 9, A_B_C, () -> {});

        marks.hearOfAnotherOwner("a", saved(4));
        marks.hearOfAnotherOwner("b", saved(9));
        assertThat(marks.lossOf(SHOP, 7)).isNull();
        marks.hearOfAnotherOwner("a", saved(5));
        assertThat(marks.lossOf(SHOP, 7)).contains("went back from save 5 to 4");
    }

    @Test
    void soIsThatOfAnOwnerWhoseVeryOpeningWasForgotten() {
        marks.opened(SHOP, 7, 9, A_B_C, () -> {});

        marks.hearOfAnotherOwner("forgotten", saved(6));

        assertThat(marks.lossOf(SHOP, 7)).contains("went back from save 6 to 4");
    }

    @Test
    void aMarkThatItsTellerOnlyFoundIsNoLoss() {
        marks.opened(SHOP, 7, 9, A_B_C, () -> {});

        marks.hearOfAnotherOwner("b", saved(3));

        assertThat(marks.lossOf(SHOP, 7)).isNull();
    }

    @Test
    void norIsThatOfAnOwnerWhichTheLineageLeavesOut() {
        marks.opened(SHOP, 7, 20, A_B_C.openedBy(null, 12).openedBy("d", 15).openedBy("e", 20), () -> {});

        marks.hearOfAnotherOwner("unnamed", saved(15));

        assertThat(marks.lossOf(SHOP, 7)).isNull();
    }

    private static VolumeMark saved(long mark) {
        return VolumeMark.of(SHOP.savedUpTo(mark));
    }
}
