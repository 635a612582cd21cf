package lamplighter.protocol.state.beat;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LoadNewsTest {
    private static final Cost LIMITS = new Cost(4000, 1000, 100, 500);

    private final LoadNews news = new LoadNews();

    @Test
    void aSteadyLoadIsNoNewsButADriftIs() {
        int first = tell(2000, 0);

        assertThat(first).isNotEqualTo(LoadNews.IDLE);
        assertThat(List.of(tell(2060, 0), tell(1940, 0), tell(2090, 0))).containsOnly(first);
        assertThat(tell(2120, 0)).isNotIn(first, LoadNews.IDLE);
    }

    @Test
    void onlyABoxThatTurnsWorkAwayIsUrgent() {
        assertThat(LoadNews.isUrgent(tell(3900, 0))).isFalse();
        assertThat(LoadNews.isUrgent(tell(3900, 7))).isTrue();
        assertThat(news.number(Beat.Load.NONE).news()).isEqualTo(LoadNews.IDLE);
    }

    @Test
    void theEndOfARecoveryIsNewsThoughTheLoadIsTheSame() {
        int first = tell(2000, 0);
        var usage = new Usage(LIMITS, List.of(new SlotLoad(3, new Cost(2000, 10, 0, 1), 60, 0)), 0);
        var recovering = new Beat.Load(
                1,
                0,
                usage,
                List.of(),
                Starts.NONE,
                List.of(),
                List.of(),
                null,
                null,
                false,
                0,
                null,
                true,
                null,
                new TreeMap<>(),
                List.of());

        assertThat(news.number(recovering).news()).isEqualTo(first);
        int recovered = tell(2000, 0);

        assertThat(recovered).isNotIn(first, LoadNews.IDLE);
        assertThat(tell(2000, 0)).isEqualTo(recovered);
    }

    private int tell(long mebibytes, int refused) {
        var usage = new Usage(LIMITS, List.of(new SlotLoad(3, new Cost(mebibytes, 10, 0, 1), 60, 0)), refused);
        return news.number(new Beat.Load(1, 0, usage, List.of())).news();
    }
}
