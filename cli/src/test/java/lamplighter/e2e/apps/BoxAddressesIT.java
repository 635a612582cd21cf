package lamplighter.e2e.apps;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.node.HostPort;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BoxAddressesIT {
    @Test
    void anEdgeReachesABoxWhoseNamesFirstAddressRefusesAndWhoseSecondIsSilent(@TempDir Path dir) throws IOException {
        Path hosts =
                Files.writeString(dir.resolve("hosts"), "127.0.0.3 box.test\n127.0.0.2 box.test\n127.0.0.1 box.test\n");
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("hosts", "add", "shop.test");
            String advertise =
                    "for next; do [ \"$last\" = --listen ] && port=${next##*:}; last=$next; done; exec \"$@\" --advertise=box.test:$port";
            Daemon box = cluster.boxUnder(List.of("sh", "-c", advertise, "sh"), "a");
            try (var _ =
                    new ServerSocket(HostPort.parse(box.listen()).port(), 50, InetAddress.getByName("127.0.0.2"))) {
                Daemon edge =
                        cluster.edgeUnder(List.of("env", "LAMPLIGHTER_JAVA_OPTS=-Djdk.net.hosts.file=" + hosts), "e");

                assertThat(edge.served("shop.test").path("box").asText()).isEqualTo("a");
            }
        }
    }
}
