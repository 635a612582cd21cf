package lamplighter.edge.logs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lamplighter.edge.logs.FakeBoxes.APP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.io.BaseEncoding;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import lamplighter.protocol.state.link.OutputLine.Kind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class LogFollowerTest {
    private final FakeBoxes boxes = new FakeBoxes();
    private final LogFollower follower = new LogFollower(boxes, boxes.former);
    private LogCursor cursor = LogCursor.start(APP.id());

    @BeforeEach
    void place() {
        boxes.claim("a");
    }

    /** The app's lines and the gaps since the last call. */
    private String read() throws Exception {
        var entries = new ArrayList<LogEntry>();
        LogFollower.Page page;
        do {
            page = follower.read(boxes.row, cursor, Duration.ZERO);
            entries.addAll(page.entries());
            cursor = LogCursor.parse(page.cursor().text());
        } while (page.more());
        return textOf(entries);
    }

    private static String textOf(List<LogEntry> entries) {
        return entries.stream()
                .filter(entry -> entry.kind().matches("stdout|gap"))
                .map(entry -> entry.kind().equals("gap") ? "GAP" : entry.text())
                .collect(Collectors.joining(" "));
    }

    @Test
    void aNewReaderGetsTheLinesOfEveryBoxInTurn() throws Exception {
        boxes.run("1", "2", "3", "crash");
        boxes.handTo("b");
        boxes.run("4");
        boxes.handTo("c");
        assertThat(read()).isEqualTo("1 2 3 crash 4");
        assertThat(read()).isEmpty();
        boxes.run("5");
        assertThat(read()).isEqualTo("5");
    }

    @Test
    void anAppThatLeavesAndReturnsBetweenTwoReadsLosesNoLine() throws Exception {
        boxes.run("1");
        assertThat(read()).isEqualTo("1");
        boxes.run("2");
        boxes.handTo("b");
        boxes.run("3");
        boxes.handTo("a");
        boxes.run("4");
        assertThat(read()).isEqualTo("2 3 4");
    }

    @Test
    void eachGapStandsBetweenTheStaysThatItParts() throws Exception {
        boxes.run("1");
        assertThat(read()).isEqualTo("1");
        boxes.run("2");
        boxes.handTo("b");
        boxes.run("3");
        boxes.handTo("a");
        boxes.run("4");
        boxes.dead.add("b");
        assertThat(read()).isEqualTo("2 GAP 4");
    }

    @Test
    void aStayOnABoxThatDiedUnseenIsAGap() throws Exception {
        boxes.run("1");
        assertThat(read()).isEqualTo("1");
        boxes.run("2");
        boxes.handTo("b");
        boxes.run("3");
        boxes.loseOwner();
        boxes.claim("a");
        assertThat(read()).isEqualTo("2");
        boxes.run("4");
        assertThat(read()).isEqualTo("GAP 4");
        boxes.handTo("c");
        boxes.run("5");
        assertThat(read()).isEqualTo("5");
    }

    /** In slot 7 the app is back where the reader last saw it. */
    @ParameterizedTest
    @ValueSource(ints = {7, 8})
    void soIsOneAfterAChangeOfSlot(int lastSlot) throws Exception {
        boxes.run("1");
        assertThat(read()).isEqualTo("1");
        boxes.handTo("b");
        boxes.changeSlot(8, 1);
        boxes.run("2");
        boxes.loseOwner();
        boxes.claim("a");
        boxes.changeSlot(lastSlot, 1);
        assertThat(read()).isEmpty();
        boxes.run("3");
        assertThat(read()).isEqualTo("GAP 3");
        boxes.handTo("c");
        boxes.run("4");
        assertThat(read()).isEqualTo("4");
    }

    @Test
    void aChangeOfSlotThatSkipsNoGenerationIsNoGap() throws Exception {
        boxes.run("1");
        assertThat(read()).isEqualTo("1");
        boxes.handTo("b");
        boxes.changeSlot(8, 30);
        boxes.run("2");
        assertThat(read()).isEqualTo("2");
    }

    @Test
    void aCursorOfRelease070IsTaken() throws Exception {
        boxes.run("1", "2");
        String old = "[\"%s\",\"a\",1,2,\"STDOUT\",7,1]".formatted(APP.id().text());
        cursor = LogCursor.parse(BaseEncoding.base64Url().encode(old.getBytes(UTF_8)));
        assertThat(read()).isEqualTo("2");
    }

    @Test
    void aDeathIsOneGap() throws Exception {
        boxes.write(Kind.START, "start");
        boxes.write(Kind.STDOUT, "1");
        assertThat(read()).isEqualTo("1");
        boxes.write(Kind.STDOUT, "lost");
        boxes.loseOwner();
        assertThatIOException().isThrownBy(this::read).withMessageContaining("has no box");
        boxes.claim("b");
        boxes.run("2");
        assertThat(read()).isEqualTo("GAP 2");
    }

    @Test
    void aBoxThatWasReadToItsEndMayGoWithoutAGap() throws Exception {
        boxes.run("1");
        boxes.handTo("b");
        assertThat(read()).isEqualTo("1");
        boxes.dead.add("a");
        boxes.run("2");
        assertThat(read()).isEqualTo("2");
    }

    @Test
    void aRunWhoseEndWasLostWithItsGuardIsAGap() throws Exception {
        boxes.write(Kind.START, "start");
        boxes.write(Kind.STDOUT, "1");
        assertThat(read()).isEqualTo("1");
        boxes.forgetLines();
        boxes.run("2");
        assertThat(read()).isEqualTo("GAP 2");
    }

    @Test
    void aWholeRunThatItsBoxHasForgottenIsAGap() throws Exception {
        boxes.run("1");
        assertThat(read()).isEqualTo("1");
        boxes.run("crash");
        boxes.forgetLines();
        boxes.run("2", "3", "4");
        assertThat(read()).isEqualTo("GAP 2 3 4");
    }

    @Test
    void aSilentBoxIsNotWaitedForOnceItHasAnHeir() throws Exception {
        boxes.silent.add("a");
        assertThat(follower.read(APP, cursor, Duration.ofSeconds(1)).more()).isTrue();
    }

    @Test
    void aFormerBoxIsReadWhileTheAppHasNone() throws Exception {
        boxes.run("crash");
        boxes.handTo("b");
        boxes.loseOwner();
        assertThat(textOf(LastLines.read(follower, APP, 10, null).entries())).isEqualTo("crash");
    }

    @Test
    void theLastLinesOfAVersionAreThoseOfItsLatestRun() throws Exception {
        boxes.run("old");
        boxes.version = 2;
        boxes.run("first try");
        boxes.handTo("b");
        boxes.run("1", "2", "3");
        boxes.version = 1;
        boxes.run("old again");
        assertThat(textOf(LastLines.read(follower, APP, 30, 2L).entries())).isEqualTo("1 2 3");
        assertThat(textOf(LastLines.read(follower, APP, 2, null).entries())).isEqualTo("old again");
        assertThat(LastLines.read(follower, APP, 30, 3L).entries()).isEmpty();
    }
}
