package lamplighter.box.guard;

import static java.util.concurrent.TimeUnit.SECONDS;
import static lamplighter.box.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import lamplighter.box.apps.TrafficThread;
import lamplighter.box.process.Ending;
import lamplighter.box.process.Run;
import lamplighter.box.process.Runner;
import lamplighter.transport.net.EventLoops;
import org.junit.jupiter.api.Test;

class GuardedAppsTest {
    @Test
    void freezeComesForwardWhenTheRunnerFindsThatItNeedsLonger() throws Exception {
        var group = EventLoops.create("guard", 1);
        var thread = new TrafficThread(group.next());
        var runner = new SlowRunner();
        var apps = new GuardedApps(thread, _ -> runner, runner);
        try {
            Runnable wake = () -> {
                apps.leaseEnds(thread.now().plus(Duration.ofHours(1)));
                apps.start(new Run(1, "shop", 1, List.of(), Map.of()));
            };
            CompletableFuture.runAsync(wake, thread).join();
            assertThat(runner.frozen).isFalse();

            runner.freezeTime = Duration.ofHours(1);

            eventually("it freezes", () -> runner.frozen);
        } finally {
            var _ = group.shutdownGracefully(0, 1, SECONDS);
        }
    }

    private static final class SlowRunner implements Runner, Runner.Listener {
        volatile Duration freezeTime = Duration.ZERO;
        volatile boolean frozen;

        @Override
        public void setFrozen(boolean frozen) {
            this.frozen = frozen;
        }

        @Override
        public Duration freezeTime() {
            return freezeTime;
        }

        @Override
        public void start(Run run) {}

        @Override
        public void adopt(Run run) {}

        @Override
        public void stop(int run) {}

        @Override
        public void kill(int run) {}

        @Override
        public void confirm(int run, Consumer<Boolean> stillRuns) {}

        @Override
        public void killLeftovers(Runnable done) {}

        @Override
        public void started(int run, String address) {}

        @Override
        public void gone(int run, Ending ending) {}
    }
}
