package lamplighter.box.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AppIdsTest {
    @Test
    void appKeepsItsIdAfterARestart() {
        var earlier = new AppIds();
        earlier.of("blog.test");

        assertThat(new AppIds().of("shop.test")).isEqualTo(earlier.of("shop.test"));
    }

    @Test
    void namesThatComeToOneIdAreStillKeptApart() {
        var names = IntStream.range(0, 50_000).mapToObj(i -> "app-" + i).toList();
        assertThat(names.stream().map(name -> new AppIds().of(name)).distinct().count())
                .isLessThan(names.size());

        var ids = new AppIds();
        var given = names.stream().map(ids::of).toList();

        assertThat(given.stream().distinct().count()).isEqualTo(names.size());
        assertThat(names.stream().map(ids::of).toList()).isEqualTo(given);
    }
}
