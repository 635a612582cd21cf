package lamplighter.apps;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lamplighter.protocol.kernel.time.Spans;
import org.junit.jupiter.api.Test;

/** The manual gives an app that has stopped listening 10 s. */
class RelistenTest implements ListenWait.Waiter {
    private final TestBox box = new TestBox();
    private final List<String> outcomes = new ArrayList<>();

    @Test
    void anAppThatListensAgainAfterNineSecondsIsKept() {
        closeItsPortFor(9);
        assertThat(outcomes).containsExactly("ready");
    }

    @Test
    void oneThatDoesNotIsGivenUpAfterTen() {
        closeItsPortFor(11);
        assertThat(outcomes).containsExactly("not ready within 10 s");
    }

    private void closeItsPortFor(int seconds) {
        TestBox.TestApp app = box.app("shop");
        var began = box.clock.now();
        app.visit();
        box.pass(1);
        app.startSleep = Spans.seconds(box.clock.now().since(began)) + seconds;
        var host = new AppHost(
                null, box.starts, null, AppTimeouts.DEFAULT.start(), Duration.ZERO, box.clock, new AppEvents() {});

        new ListenWait(host, app.run(), null, true, this).poll();
        box.pass(20);
    }

    @Override
    public boolean hasRepliesToFinish() {
        return false;
    }

    @Override
    public boolean isLapsed() {
        return false;
    }

    @Override
    public boolean isWorking() {
        return false;
    }

    @Override
    public void ready() {
        outcomes.add("ready");
    }

    @Override
    public void notReady(Duration within) {
        outcomes.add("not ready within " + within.toSeconds() + " s");
    }
}
