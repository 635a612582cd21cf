package lamplighter.protocol.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import lamplighter.protocol.Json;
import org.junit.jupiter.api.Test;

class AppLoadTest {
    @Test
    void itIsStoredAsAnArrayThatALaterReleaseMayLengthen() {
        var load = new AppLoad("shop", 7, 60, 2, 1, null);

        assertThat(new String(Json.encode(load), UTF_8)).isEqualTo("[\"shop\",7,60,2,1,null]");
        assertThat(Json.decode("[\"shop\",7,60,2,1,null,{\"new\":1}]".getBytes(UTF_8), AppLoad.class))
                .contains(load);
    }

    @Test
    void aBeatNamesTheFailingThenTheBusiestAndThoseWithStreams() {
        List<AppLoad> listed = AppLoad.worthListing(apps(8), false);

        assertThat(listed).hasSize(21);
        assertThat(listed.subList(0, 3)).map(AppLoad::slot).containsExactly(0, 499, 498);
        assertThat(listed.getLast().slot()).isEqualTo(1);
    }

    @Test
    void theListIsBoundedInBytesHoweverLongTheNames() {
        for (int length : List.of(8, 253)) {
            assertThat(Json.encode(AppLoad.worthListing(apps(length), true)).length)
                    .isBetween(3800, 4096);
        }
    }

    private static List<AppLoad> apps(int nameLength) {
        return IntStream.range(0, 500)
                .mapToObj(i -> new AppLoad("a".repeat(nameLength), i, i, 0, i == 1 ? 1 : 0, i == 0 ? "hung" : null))
                .toList();
    }
}
