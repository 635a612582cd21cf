package lamplighter.box.guard;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static lamplighter.box.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import lamplighter.box.process.RunnerSettings.Kind;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GuardedDriverTest {
    /** An app is a file under running/. A verb fails, lies or hangs while a file such as fail-VERB exists. */
    private static final String DRIVER = """
            [ "$1" = list ] || echo "$1 $LAMPLIGHTER_APP" >>calls
            [ -e "fail-$1" ] && exit 1
            [ -e "lie-$1" ] && exit 0
            [ -e "hang-$1" ] && exec sleep 600
            case $1 in
              start) touch "running/$LAMPLIGHTER_APP"; echo 10.1.2.3:80 ;;
              stop | kill) rm -f "running/$LAMPLIGHTER_APP" ;;
              list) ls running ;;
            esac
            """;

    @TempDir
    Path folder;

    private GuardFixture fixture;

    @BeforeEach
    void setUp() throws IOException {
        Files.createDirectory(folder.resolve("running"));
        Files.createFile(folder.resolve("calls"));
        fixture = new GuardFixture(folder, "a", Kind.DRIVER, DRIVER);
        fixture.lease(ofHours(1));
    }

    @AfterEach
    void tearDown() {
        fixture.close();
    }

    @Test
    void lapseFreezesResumeThawsAndStopStops() throws Exception {
        wakeShop();
        assertThat(fixture.started).containsEntry(1, "10.1.2.3:80");

        fixture.lease(ofMillis(900));
        eventually("it is frozen", () -> calls().contains("freeze shop"));
        fixture.lease(ofHours(1));
        fixture.tell(guard -> guard.stop(1));
        eventually("it is gone", () -> fixture.gone.containsKey(1));

        assertThat(calls()).containsExactly("start shop", "freeze shop", "thaw shop", "stop shop");
    }

    @Test
    void appThatIsStillListedIsNeverReportedGone() throws Exception {
        wakeShop();
        Files.createFile(folder.resolve("lie-stop"));
        Path lie = Files.createFile(folder.resolve("lie-kill"));

        fixture.tell(guard -> guard.stop(1));
        eventually("the kill is repeated", () -> Collections.frequency(calls(), "kill shop") >= 2);
        assertThat(fixture.gone).isEmpty();

        Files.delete(lie);
        eventually("it is gone", () -> fixture.gone.containsKey(1));
    }

    @Test
    void appThatCannotBeFrozenIsKilled() throws Exception {
        wakeShop();
        Files.createFile(folder.resolve("fail-freeze"));

        fixture.tell(guard -> guard.setLapsed(true));
        eventually("it is gone", () -> fixture.gone.containsKey(1));

        assertThat(calls()).containsExactly("start shop", "freeze shop", "kill shop");
    }

    @Test
    void lapseDoesNotWaitForAStartThatHangs() throws Exception {
        Files.createFile(folder.resolve("hang-start"));
        fixture.start(1, "shop");
        eventually("the start has begun", () -> calls().contains("start shop"));

        fixture.tell(guard -> guard.setLapsed(true));
        eventually("it is gone", () -> fixture.gone.containsKey(1));

        assertThat(fixture.gone.get(1)).contains("lease lapsed");
        assertThat(calls()).containsExactly("start shop", "kill shop");
    }

    @Test
    void leftoversAreKilledBeforeTheFirstStart() throws Exception {
        Files.createFile(folder.resolve("running/shop"));

        fixture.tell(GuardedApps::killLeftovers);
        wakeShop();

        assertThat(calls()).containsExactly("kill shop", "start shop");
    }

    private void wakeShop() throws Exception {
        fixture.start(1, "shop");
        eventually("it has started", () -> fixture.started.containsKey(1));
    }

    private List<String> calls() throws IOException {
        return Files.readAllLines(folder.resolve("calls"));
    }
}
