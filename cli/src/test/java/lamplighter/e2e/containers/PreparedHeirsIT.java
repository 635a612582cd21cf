package lamplighter.e2e.containers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The shop's image comes from a registry, and its page names its box. Box a serves it, and box b joins with no image. */
@Execution(ExecutionMode.CONCURRENT)
class PreparedHeirsIT {
    private static final String SHOP = "shop.example";

    private Registry registry;
    private Cluster cluster;
    private Daemon edge;
    private Daemon owner;

    @BeforeEach
    void serveOnOneBox(@TempDir Path dir) throws IOException {
        registry = new Registry(dir);
        registry.push("shell", "shop");
        cluster = Cluster.start(dir);
        cluster.ok("cluster", "set", "rebalance=off");
        edge = cluster.edge("e");
        owner = cluster.box("a", "--app-runtime=runc", "--pool=east");
        cluster.ok(
                "apps",
                "create",
                "shop",
                "image=" + registry.address() + "/shop",
                "always-on=on",
                "command=sh -c 'echo $LAMPLIGHTER_BOX >/tmp/index.html; exec httpd -f -p $PORT -h /tmp'");
        cluster.ok("hosts", "add", SHOP, "--app=shop");
        awaitShopOn("a");
    }

    @AfterEach
    void stop() {
        Optional.ofNullable(cluster).ifPresent(Cluster::close);
        Optional.ofNullable(registry).ifPresent(Registry::close);
    }

    @Test
    void aFailoverNeedsNoRegistry() {
        join().awaitLog("keeping the image of app shop");

        registry.close();
        owner.powerOff();

        awaitShopOn("b");
    }

    @Test
    void aBoxThatIsAskedToStopServesUntilItsHeirHasTheImage() {
        registry.signal("STOP");
        join();

        owner.signal("TERM");
        owner.awaitLog("while waiting for box b to prepare app shop");
        awaitShopOn("a");
        registry.signal("CONT");

        assertThat(owner.awaitExit()).isZero();
        awaitShopOn("b");
    }

    private Daemon join() {
        Daemon box = cluster.box("b", "--app-runtime=runc", "--pool=west");
        await("b serving")
                .atMost(Cluster.PATIENCE)
                .until(() -> cluster.ok("boxes").matches("(?s).*\\bb +west +serving.*"));
        return box;
    }

    private void awaitShopOn(String box) {
        edge.awaitReply(
                SHOP, reply -> reply.statusCode() == 200 && reply.body().strip().equals(box));
    }
}
