package lamplighter.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SharesTest {
    private static List<Shares.Place> takeAll(Supplier<Shares.@Nullable Place> take) {
        List<Shares.Place> taken = new ArrayList<>();
        for (Shares.Place place = take.get(); place != null; place = take.get()) {
            taken.add(place);
        }
        return taken;
    }

    @Test
    void eachGreedyAppLeavesHalfOfWhatItFound() {
        var shares = new Shares(1, () -> 1024);
        assertThat(List.of("a", "b", "c", "d", "e").stream()
                        .map(app -> takeAll(() -> shares.take(app)).size()))
                .containsExactly(512, 256, 128, 64, 32);
        assertThat(shares.take("neighbour")).isNotNull();
    }

    @Test
    void greedyAppsLeaveRoomOnTheirBoxAndTheirBoxOnTheEdge() {
        var shares = new Shares(2, () -> 7000);
        List<Shares.Place> first = takeAll(() -> shares.take("box", "first"));
        assertThat(first).hasSize(4000);
        List.of("second", "third").forEach(app -> takeAll(() -> shares.take("box", app)));
        assertThat(shares.take("box", "neighbour")).isNotNull();
        assertThat(shares.free()).isGreaterThan(7000 / 3);

        first.forEach(Shares.Place::release);
        assertThat(takeAll(() -> shares.take("box", "first"))).hasSizeGreaterThan(3000);
    }
}
