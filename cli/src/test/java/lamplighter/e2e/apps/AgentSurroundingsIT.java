package lamplighter.e2e.apps;

import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.runner.linux.Counters;
import lamplighter.runner.linux.ProcessStat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** An agent under the locales, variables and limits that init systems and containers give it. */
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
class AgentSurroundingsIT {
    @TempDir
    Path dir;

    private Cluster cluster;
    private Daemon edge;
    private Probe probe;

    @BeforeEach
    void aFleetWithNoBox() throws IOException {
        cluster = Cluster.start(dir);
        cluster.ok("hosts", "add", "shop.test", "blog.test");
        edge = cluster.edge("e");
        probe = new Probe(dir);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void withNoLocaleAnAppGetsItsVariablesUnchanged() {
        // The shell makes the bytes, since this JVM may have no locale either.
        String script = "unset LANG LC_ALL LC_CTYPE; export PASSED=$(printf 'p\\303\\244ss');"
                + " exec \"$@\" --app-env=PASSED --app-env=GIVEN=$PASSED";
        cluster.boxUnder(List.of("sh", "-c", script, "sh"), "a", probe.boxFlags());

        JsonNode environment = edge.served("shop.test").path("env");

        assertThat(List.of(
                        environment.path("PASSED").asText(),
                        environment.path("GIVEN").asText()))
                .containsOnly("päss");
        assertThat(environment.has("LC_ALL")).isFalse();
    }

    @Test
    void aCredentialHelperGetsTheProxyThatAppsCannotRead() throws IOException {
        String proxy = "http://user:word@127.0.0.1:1";
        Path seen = dir.resolve("seen");
        Path helper =
                Files.writeString(dir.resolve("helper"), "#!/bin/sh\necho \"$HTTPS_PROXY\" >>" + seen + "\nexit 1\n");
        Files.setPosixFilePermissions(helper, PosixFilePermissions.fromString("rwx------"));
        Path config = Files.writeString(dir.resolve("config"), "[default]\ncredential_process = " + helper + "\n");
        var wrapper = List.of(
                "env",
                "-u",
                "AWS_ACCESS_KEY_ID",
                "-u",
                "AWS_SECRET_ACCESS_KEY",
                "AWS_CONFIG_FILE=" + config,
                "HTTPS_PROXY=" + proxy);

        Daemon box = cluster.boxUnder(wrapper, "a", probe.boxFlags());

        Path environ = Path.of("/proc", Long.toString(box.process().pid()), "environ");
        await().atMost(PATIENCE).until(() -> Files.readString(environ).contains("HTTPS_PROXY=***"));
        // The guard may ask once before anything is hidden.
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> Files.readAllLines(seen).size() >= 3);
        assertThat(Files.readAllLines(seen)).containsOnly(proxy);
    }

    /** The JDK's helper has its parent's variables until it executes the program, and an app of the same user could read them. */
    @Test
    void noProcessThatStartsAnAppShowsTheProxy() {
        var wrapper = List.of("env", "AWS_CONFIG_FILE=/dev/null", "HTTPS_PROXY=http://user:word@127.0.0.1:1");
        Daemon box = cluster.boxUnder(wrapper, "a", probe.boxFlags());
        edge.served("shop.test");
        long guard = DriverIT.guardOf(box).pid();
        var restarts = CompletableFuture.runAsync(
                () -> {
                    for (int i = 0; i < 3; i++) {
                        cluster.ok("apps", "restart", "shop.test");
                        edge.served("shop.test");
                    }
                },
                Thread::startVirtualThread);

        while (!restarts.isDone()) {
            for (int child : ProcessStat.childrenOf(guard)) {
                assertThat(Counters.of(Path.of("/proc/" + child), "environ")
                                .text()
                                .contains("user:word"))
                        .isFalse();
            }
        }
        restarts.join();
    }

    @Test
    void leakedConnectionsToTheStateApiLeaveDescriptorsForOtherApps() throws IOException {
        cluster.boxUnder(List.of("prlimit", "--nofile=512"), "a", probe.boxFlags());
        URI api = URI.create(
                edge.served("shop.test").at("/env/LAMPLIGHTER_STATE_URL").asText());
        var leaked = new ArrayList<Socket>();
        try {
            for (int i = 0; i < 600; i++) {
                leaked.add(new Socket(api.getHost(), api.getPort()));
            }
            leaked.getFirst().setSoTimeout((int) PATIENCE.dividedBy(2).toMillis());

            assertThat(leaked.getFirst().getInputStream().read()).isEqualTo(-1);
            assertThat(edge.served("blog.test").at("/env/LAMPLIGHTER_APP").asText())
                    .isEqualTo("blog.test");
        } finally {
            for (Socket socket : leaked) {
                socket.close();
            }
        }
    }
}
