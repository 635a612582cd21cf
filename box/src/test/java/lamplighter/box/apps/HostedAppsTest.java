package lamplighter.box.apps;

import static java.util.concurrent.TimeUnit.SECONDS;
import static lamplighter.box.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import lamplighter.apps.AppTimeouts;
import lamplighter.apps.HostedApps;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.runner.guard.GuardLink;
import lamplighter.transport.net.EventLoops;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostedAppsTest {
    @Test
    void guardIsToldThatTheLeaseEndsWithTheIncarnation(@TempDir Path folder) throws Exception {
        var group = EventLoops.create("traffic", 1);
        var traffic = new TrafficThread(group.next());
        Path orders = Files.createFile(folder.resolve("orders"));
        var guard = new GuardLink(
                        List.of("/bin/sh", "-c", "sed -u /Dismiss/q >\"$0\"; exit", orders.toString()), null, traffic)
                .startGuard();
        var metrics = new AppMetrics(new PrometheusRegistry());
        var apps = new HostedApps(DemoApp.on("a", traffic, metrics), AppTimeouts.DEFAULT, guard);
        try {
            apps.leaseExtended("first", traffic.now().plus(Duration.ofHours(1)));

            apps.killAll(() -> apps.leaseExtended("next", traffic.now()));

            eventually("the next has begun", () -> Files.readString(orders).contains("next"));
            assertThat(Files.readAllLines(orders))
                    .filteredOn(order -> order.contains("first"))
                    .last()
                    .asString()
                    .contains(Long.toString(LocalTick.LONG_AGO.nanos()));
        } finally {
            guard.dismiss();
            var _ = group.shutdownGracefully(0, 1, SECONDS);
        }
    }
}
