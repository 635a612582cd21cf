package lamplighter.apps;

import static org.assertj.core.api.Assertions.assertThat;

import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.VolumeMark;
import org.junit.jupiter.api.Test;

class HeardMarksTest {
    private static final AppVolume SHOP = new AppVolume("shop-1", null, 1);

    private final HeardMarks marks = new HeardMarks();

    @Test
    void aLateMarkIsComparedWithTheFirstOpeningOfTheTenure() {
        marks.opened(SHOP, 7, 4, () -> {});
        marks.opened(SHOP, 7, 9, () -> {});

        marks.hearOfAnotherOwner(saved(4));
        assertThat(marks.lossOf(SHOP, 7)).isNull();
        marks.hearOfAnotherOwner(saved(5));
        assertThat(marks.lossOf(SHOP, 7)).contains("went back from save 5 to 4");
    }

    @Test
    void savesBetweenTwoTenuresAreNoLoss() {
        marks.opened(SHOP, 7, 4, () -> {});
        marks.hearOfAnotherOwner(saved(9));

        assertThat(marks.lossOf(SHOP, 9)).isNull();
        marks.opened(SHOP, 9, 9, () -> {});
        assertThat(marks.lossOf(SHOP, 9)).isNull();
    }

    @Test
    void aMarkThatMayBeTheBoxsOwnIsOnlyAFloor() {
        marks.opened(SHOP, 7, 4, () -> {});

        marks.hear(saved(6));

        assertThat(marks.lossOf(SHOP, 7)).isNull();
        assertThat(marks.floorOf(SHOP)).isEqualTo(6);
    }

    private static VolumeMark saved(long mark) {
        return VolumeMark.of(SHOP.savedUpTo(mark));
    }
}
