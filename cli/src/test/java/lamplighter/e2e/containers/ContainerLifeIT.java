package lamplighter.e2e.containers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.Installed;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server in a container, at work and at its end. The first word of an app's name says how its script starts it.
 *
 * <p>The image names SIGQUIT as its stop signal, which only the quitting apps handle. The others must still get SIGTERM.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ContainerLifeIT {
    private static final String START = """
            case $LAMPLIGHTER_APP in
              direct*) exec node /life/server.cjs ;;
              script*) node /life/server.cjs; sleep 0.2; exit 1 ;;
              session*) setsid node /life/server.cjs & wait ;;
              piped*) node /life/server.cjs | cat ;;
              quitting*) exec node /life/server.cjs SIGQUIT ;;
              wrapped-quitting*) node /life/server.cjs SIGQUIT; exit 1 ;;
              sidecar*)
                (trap 'kill -9 $(cat /tmp/pid); exit' TERM; sleep 1000 & wait) &
                node /life/server.cjs & echo $! >/tmp/pid
                wait ;;
              signalled*)
                (node /life/server.cjs & echo $! >/tmp/pid)
                trap 'sleep 0.2; kill $(cat /tmp/pid); exit' TERM
                sleep 1000 & wait ;;
              daemon*)
                (node /life/server.cjs & echo $! >/tmp/pid)
                trap 'while kill -0 $(cat /tmp/pid); do sleep 0.1; done; echo its daemon is gone; exit' TERM
                sleep 1000 & wait ;;
            esac
            """;

    private static final String SERVER = """
            const { LAMPLIGHTER_STATE_URL: url, LAMPLIGHTER_STATE_TOKEN: token, PORT: port } = process.env;
            const headers = { Authorization: `Bearer ${token}` };
            const save = () => fetch(url, { method: "PUT", headers, body: "saved" }).then(() => process.exit());
            const log = () => require("fs").writeSync(1, "saving\\n");
            process.once(process.argv[2] ?? "SIGTERM", () => setTimeout(() => log() && save(), 500));
            /** @type {(then: () => unknown) => (reply: import("http").ServerResponse) => void} */
            const unframed = (then) => ({ socket }) => {
              socket.write("HTTP/1.1 200 OK\\r\\nConnection: close\\r\\n\\r\\nhalf");
              setTimeout(() => socket.end(String(then())), 500);
            };
            /** @type {(from: number, to: number, address: string, event: string) => Promise<unknown>} */
            const exchange = (from, to, address, event) => new Promise((done) => {
              const socket = require("dgram").createSocket("udp4").bind(from);
              const timer = setTimeout(() => done(false), 20000);
              socket.on(event, () => socket.close(() => done(clearTimeout(timer) ?? true)));
              socket.send("a question..", to, address, () => socket.emit("sent"));
            });
            /** @type {(to: number, address: string, event: string) => (reply: import("http").ServerResponse) => unknown} */
            const chatter = (to, address, event) => async (reply) => {
              let count = 0;
              while (count < 6000 && (await exchange(10000 + count, to, address, event))) count++;
              reply.end(`${count} ` + (await fetch("http://%1$s/").then((page) => page.text(), String)));
            };
            const hog = ["if=/dev/zero", "of=/dev/null", "bs=400M", "count=1"];
            /** @type {Record<string, (reply: import("http").ServerResponse) => unknown>} */
            const pages = {
              "/": (reply) => reply.end("awake"),
              "/whole": unframed(() => " and half"),
              "/killed": unframed(() => process.kill(process.pid, "SIGKILL")),
              "/hog": unframed(() => require("child_process").spawnSync("dd", hog).stdout),
              "/lookups": chatter(53, require("dns").getServers()[0], "message"),
              "/datagrams": chatter(9, "%1$s", "sent"),
              "/state": async (reply) => reply.end(await (await fetch(url, { headers })).text()),
            };
            require("http").createServer((request, reply) => pages[request.url](reply)).listen(port);
            """.formatted(Machine.OUTSIDE);

    private static final String RESET = "half, error 56";

    private Machine machine;
    private Cluster cluster;
    private Daemon edge;
    private Daemon box;

    @BeforeAll
    void startFleet(@TempDir Path dir) throws IOException {
        Path files = Files.createDirectory(dir.resolve("life"));
        Files.writeString(files.resolve("start"), START);
        Files.writeString(files.resolve("server.cjs"), SERVER);
        TestImages.sh("""
                cd "$1"
                chmod -R a+rX life
                skopeo copy -q "oci:$2:express" oci:layout:life
                umoci insert --image layout:life life /life
                umoci config --image layout:life --config.stopsignal SIGQUIT
                """, dir, TestImages.layout());
        machine = new Machine(dir);
        cluster = Cluster.startUnder(machine.wrapper(), dir);
        edge = cluster.edge("e");
        box = cluster.box(
                "a",
                "--app-runtime=runc",
                "--app-image=oci:" + dir + "/layout:life",
                "--image-command=sh /life/start",
                "--app-memory=256MiB",
                "--stop-timeout=20s");
    }

    @AfterAll
    void stopFleet() {
        Optional.ofNullable(cluster).ifPresent(Cluster::close);
        Optional.ofNullable(machine).ifPresent(Machine::close);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"direct", "script", "session", "piped", "sidecar", "signalled", "quitting", "wrapped-quitting"})
    void itHasTimeForALastCommitAndEndsWhenThatIsDone(String app) {
        wake(app);

        cluster.ok("apps", "restart", app);

        assertThat(get(app, "/state")).isEqualTo("saved");
        assertThat(box.log()).doesNotContainPattern("app " + app + " .*did not exit when asked");
    }

    @Test
    void itOutlastsAnUpgradeOfItsBoxAndStillReachesItsState() {
        wake("direct-upgraded");
        Installed.upgrade(box);
        assertThat(get("direct-upgraded", "/whole")).isEqualTo("half and half");
        box.awaitLog("app direct-upgraded ").containsOnlyOnce("app direct-upgraded ");

        cluster.ok("apps", "restart", "direct-upgraded");
        assertThat(get("direct-upgraded", "/state")).isEqualTo("saved");
    }

    @Test
    void aScriptThatWaitsForItsDaemonSeesItGo() {
        wake("daemon");

        cluster.ok("apps", "restart", "daemon");

        box.awaitLog("its daemon is gone");
    }

    @ParameterizedTest
    @ValueSource(strings = {"direct-killed", "script-killed"})
    void aReplyThatItsDeathCutsEndsInAReset(String app) {
        wake(app + "-at-once");
        assertThat(get(app + "-at-once", "/killed")).isEqualTo(RESET);

        wake(app);
        assertThat(get(app, "/whole")).isEqualTo("half and half");
        assertThat(get(app, "/killed")).isEqualTo(RESET);
    }

    @Test
    void aReplyWhoseWorkerIsKilledForMemoryEndsInAReset() {
        wake("direct-hog");

        assertThat(get("direct-hog", "/hog")).isEqualTo(RESET);
    }

    @ParameterizedTest
    @ValueSource(strings = {"lookups", "datagrams"})
    void thousandsOfFinishedExchangesLeaveItRoomToConnect(String kind) {
        wake("direct-" + kind);

        assertThat(get("direct-" + kind, "/" + kind)).isEqualTo("6000 reached");
    }

    private void wake(String app) {
        cluster.ok("hosts", "add", "--app", app, app + ".example");
        await().atMost(Cluster.PATIENCE).until(() -> get(app, "/"), "awake"::equals);
    }

    /** The body, and then curl's status if the reply did not end cleanly. */
    private String get(String app, String path) {
        return machine.sh(
                "curl -s -m 60 --noproxy '*' -H \"Host: $1.example\" \"http://$2\" || echo \", error $?\"",
                app,
                edge.listen() + path);
    }
}
