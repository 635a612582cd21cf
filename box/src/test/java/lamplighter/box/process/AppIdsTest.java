package lamplighter.box.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AppIdsTest {
    @TempDir
    Path records;

    @Test
    void namesThatComeToOneIdKeepTheirOwnInWhateverOrderTheyWake() throws IOException {
        var names = List.of("a.test", "b.test", "c.test", "d.test", "e.test", "f.test", "g.test", "h.test");
        var given = new HashMap<String, Integer>();
        for (String name : names) {
            given.put(name, new AppIds(records, 100, names.size()).of(name).value());
        }

        assertThat(given.values()).containsExactlyInAnyOrder(100, 101, 102, 103, 104, 105, 106, 107);
        for (String name : names.reversed()) {
            assertThat(new AppIds(records, 100, names.size()).of(name).value()).isEqualTo(given.get(name));
        }
    }

    @Test
    void aNewRecordIsSyncedByTheAppsOwnProcess() throws IOException {
        AppUser user = AppUser.parse("200000+", records);

        assertThat(String.join(" ", user.commandLine("shop.test"))).matches(".* sync .*" + records + " setpriv .*");
        assertThat(user.commandLine("shop.test")).startsWith("setpriv");
    }

    @Test
    void noIdIsGivenTwiceWhenTheyRunOut() throws IOException {
        var ids = new AppIds(records, 100, 1);
        ids.of("shop.test");

        assertThatIOException().isThrownBy(() -> ids.of("blog.test")).withMessageContaining("are recorded");
    }
}
