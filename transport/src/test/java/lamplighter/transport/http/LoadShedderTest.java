package lamplighter.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadShedderTest {
    private final Queue<Runnable> afterPass = new ArrayDeque<>();
    private final List<String> begun = new ArrayList<>();
    private final List<String> refused = new ArrayList<>();
    private long now;
 private long waitedForCore;
    private Duration costOfBeginning = Duration.ofMillis(4);
    private boolean hasRoom = true;
    private final LoadShedder shedder = new LoadShedder(afterPass::add, () -> now, () -> now - waitedForCore);

    private class Request implements LoadShedder.Arrival {
        final String app;
        boolean open = true;

        Request(String app) {
            this.app = app;
        }

        @Override
        public String findApp() {
            return app;
        }

        @Override
        public boolean waitAs(String same) {
            return hasRoom;
        }

        @Override
        public boolean isOpen() {
            return open;
        }

        @Override
        public void begin() {
            begun.add(app);
            now += costOfBeginning.toNanos();
        }

        @Override
        public void shed() {
            refused.add(app);
        }
    }

    private List<Request> arrive(String app, int count) {
        List<Request> requests =
                IntStream.range(0, count).mapToObj(_ -> new Request(app)).toList();
        requests.forEach(shedder::arrive);
        return requests;
    }

    /** One pass, in which a bystander's request comes last, and must begin. Returns how many of the hot app's began. */
    private int pass(int requests, long millis) {
        begun.clear();
        arrive("hot", requests);
        arrive("bystander", 1);
        now += Duration.ofMillis(millis).toNanos();
        afterPass.remove().run();
        assertThat(begun).contains("bystander");
        return Collections.frequency(begun, "hot");
    }

    @Test
    void aLoopThatStaysBehindRefusesOnlyTheHotAppAndOnlyUntilItHasCaughtUp() {
        int served = pass(100, 100);
        for (int i = 0; i < 200; i++) {
            int inPass = pass(100, 100);
            assertThat(inPass).isBetween(1, 16 + 8);
            served += inPass;
            assertThat(refused.isEmpty() || now > Duration.ofSeconds(2).toNanos()).isTrue();
        }
        assertThat(refused).containsOnly("hot");
        served += IntStream.range(0, 200).map(_ -> pass(0, 1)).sum();
        assertThat(served + refused.size()).isEqualTo(201 * 100);

        refused.clear();
        pass(100, 100);
        pass(100, 100);
        assertThat(refused).isEmpty();
    }

    /** As traced on an edge whose fleet had lost a site: a hundred requests in each pass, a fifth of them one app's. */
    @Test
    void aLoopThatIsSlowForManyAppsHoldsNoneOfTheBusiestBack() {
        costOfBeginning = Duration.ofNanos(200_000);
        for (int i = 0; i < 30; i++) {
            IntStream.range(0, 80).forEach(other -> arrive("app-" + other, 1));
            assertThat(pass(20, 400)).isEqualTo(20);
        }
    }

    @Test
    void aLoopThatIsSlowWithOtherWorkHoldsNothingOfItsOnlyBusyAppBack() {
        costOfBeginning = Duration.ofNanos(200_000);
        for (int i = 0; i < 30; i++) {
            assertThat(pass(100, 400)).isEqualTo(100);
        }
    }

    @Test
    void waitingForACoreIsNoOtherWork() {
        costOfBeginning = Duration.ofNanos(200_000);
        for (int i = 0; i < 10; i++) {
            arrive("hot", 100);
            now += Duration.ofMillis(400).toNanos();
            waitedForCore += Duration.ofMillis(400).toNanos();
            pass(0, 1);
        }
        assertThat(refused).containsOnly("hot"); assertThat(shedder.isLate()).isTrue();
    }

    @Test
    void aLoneHotAppIsRefusedThoughItHasOnlyAFewTooManyInEachPass() {
        IntStream.range(0, 20).forEach(_ -> pass(25, 400));
        assertThat(refused).containsOnly("hot");
    }

    @Test
    void severalHotAppsAreRefusedThoughNoneHasMostOfTheRequests() {
        for (int i = 0; i < 10; i++) {
            List.of("a", "b", "c").forEach(app -> arrive(app, 100));
            assertThat(pass(100, 400)).isEqualTo(8);
        }
        assertThat(refused).containsOnly("a", "b", "c", "hot");
    }

    @Test
    void neitherPausesNorBurstsCostARequest() {
        costOfBeginning = Duration.ofNanos(200_000);
        for (int pause = 0; pause < 5; pause++) {
            int served = pass(1000, 40_000)
                    + IntStream.range(0, 200).map(_ -> pass(1, 2)).sum();
            assertThat(served).isEqualTo(1200);
        }
    }

    @Test
    void aRequestWhoseClientHasLeftTakesNoTurn() {
        arrive("other", 16);
        arrive("hot", 100).forEach(request -> request.open = false);
        assertThat(pass(5, 1)).isEqualTo(5);
    }

    @Test
    void aRequestWithNoRoomToWaitIsRefused() {
        hasRoom = false;
        arrive("hot", 20);
        assertThat(refused).hasSize(4);
    }

    @Test
    void aPipelinedRequestThatArrivesDuringItsAppsTurnBeginsToo() {
        arrive("other", 16);
        shedder.arrive(new Request("hot") {
            @Override
            public void begin() {
                arrive("hot", 1);
            }
        });
        assertThat(pass(0, 1) + pass(0, 1)).isEqualTo(1);
    }
}
