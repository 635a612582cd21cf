package lamplighter.e2e.containers;

import java.io.IOException;
import java.nio.file.Path;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DefaultImageHeirIT {
    private static final String SHOP = "shop.example";

    @Test
    void anAppThatNamesNoImageFailsOverWithNoRegistry(@TempDir Path dir) throws IOException {
        TestImages.assumeContainersCanRun();
        try (var cluster = Cluster.start(dir)) {
            Daemon edge = cluster.edge("e");
            Daemon owner;
            try (var registry = new Registry(dir)) {
                registry.push("shell", "shop");
                String image = "--app-image=" + registry.address() + "/shop";
                cluster.ok("cluster", "set", "rebalance=off");
                owner = cluster.box("a", "--app-runtime=runc", "--pool=east", image);
                cluster.ok(
                        "apps",
                        "create",
                        "shop",
                        "always-on=on",
                        "command=sh -c 'echo $LAMPLIGHTER_BOX >/tmp/index.html; exec httpd -f -p $PORT -h /tmp'");
                cluster.ok("hosts", "add", SHOP, "--app=shop");
                edge.awaitReply(SHOP, reply -> reply.body().strip().equals("a"));

                cluster.box("b", "--app-runtime=runc", "--pool=west", image).awaitLog("keeping the image of app shop");
            }

            owner.powerOff();

            edge.awaitReply(SHOP, reply -> reply.body().strip().equals("b"));
        }
    }
}
