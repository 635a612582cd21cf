package lamplighter.box;

import static lamplighter.box.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.state.binding.StatePage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageFilesTest {
    private static final String FIRST = StatePage.prefix(1) + "first";
    private static final String SECOND = StatePage.prefix(1) + "second";
    private static final String OTHER_SLOTS = StatePage.prefix(12) + "first";
    private static final byte[] BODY = {1, 2, 3};

    @TempDir
    Path folder;

    @Test
    void itKeepsNoMoreThanItsShareAndDropsOneSlotsPagesAtATime() throws Exception {
        Path leftover = Files.createFile(folder.resolve("99"));
        var pages = new PageFiles(folder, 3L * BODY.length);
        pages.inherit();
        for (String key : List.of(FIRST, SECOND, OTHER_SLOTS)) {
            pages.put(key, BODY);
            eventually("it is kept", () -> Arrays.equals(read(pages, key), BODY));
        }
        pages.put(FIRST + "-too-many", BODY);
        assertThat(read(pages, FIRST + "-too-many")).isNull();

        pages.keepOnly(1, SECOND::equals);

        eventually("it has room", () -> !pages.isFull());
        assertThat(read(pages, FIRST)).isNull();
        assertThat(read(pages, SECOND)).isEqualTo(BODY);
        assertThat(read(pages, OTHER_SLOTS)).isEqualTo(BODY);
        assertThat(leftover).doesNotExist();
    }

    @Test
    void theNextAgentInheritsTheCopiesAndTheirRoom() {
        String key = StatePage.prefix(1) + "2-3-0123456789abcdef";
        var last = new PageFiles(folder, BODY.length);
        last.put(key, BODY);
        assertThat(read(last, key)).isEqualTo(BODY);

        var next = new PageFiles(folder, BODY.length);
        next.inherit();

        var keys = new CompletableFuture<List<String>>();
        next.keys(keys::complete);
        assertThat(keys.join()).containsExactly(key);
        assertThat(next.isFull()).isTrue();
        assertThat(read(next, key)).isEqualTo(BODY);
    }

    @Test
    void aDiskThatTakesNothingCountsAsFull() throws Exception {
        var pages = new PageFiles(Files.createFile(folder.resolve("no-folder")), 1000);

        pages.put(FIRST, BODY);

        assertThat(read(pages, FIRST)).isNull();
        eventually("nothing more is fetched for it", pages::isFull);
    }

    private static byte[] read(PageFiles pages, String key) {
        var body = new CompletableFuture<byte[]>();
        pages.get(key, body::complete);
        return body.join();
    }
}
