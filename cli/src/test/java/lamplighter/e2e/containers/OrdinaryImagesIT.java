package lamplighter.e2e.containers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What public images do as they start under Docker works here too, on a box that is set up as deploy/systemd has it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OrdinaryImagesIT {
    private Cluster cluster;
    private Daemon edge;

    @BeforeAll
    void startFleet(@TempDir Path dir) throws IOException {
        Path layout = TestImages.layout();
        cluster = Cluster.start(dir);
        edge = cluster.edge("e");
        cluster.boxUnder(
                asItsUnitWould(),
                "a",
                shippedKindOfApps(),
                "--app-image=oci:" + layout + ":root",
                "--start-timeout=15s");
        cluster.ok("apps", "create", "shell", "command=sh -c 'httpd -f -h /app -p $PORT'", "port=3000");
        cluster.ok("hosts", "add", "shell.example", "--app=shell");
        cluster.ok("hosts", "add", "nginx.example");
        cluster.awaitSettled(1);
        await().atMost(Cluster.PATIENCE).until(() -> in("echo ready"), "ready"::equals);
    }

    /** Of the unit's restrictions, this is the one that a container inherits. deploy/vm-check runs the unit itself. */
    private static List<String> asItsUnitWould() throws IOException {
        return shipped("lamplighter-box.service").contains("NoNewPrivileges=yes")
                ? List.of("setpriv", "--no-new-privs", "--")
                : List.of();
    }

    private static String shippedKindOfApps() throws IOException {
        List<String> lines = shipped("box.env").stream()
                .filter(line -> line.startsWith("LAMPLIGHTER_APP_"))
                .toList();
        assertThat(lines).singleElement().asString().startsWith("LAMPLIGHTER_APP_RUNTIME=");
        return lines.getFirst().replace("LAMPLIGHTER_APP_RUNTIME", "--app-runtime");
    }

    private static List<String> shipped(String file) throws IOException {
        return Files.readAllLines(
                Path.of(System.getProperty("lamplighter.launcher")).resolveSibling("../deploy/systemd/" + file));
    }

    @AfterAll
    void stopFleet() {
        Optional.ofNullable(cluster).ifPresent(Cluster::close);
    }

    @Test
    void nginxStartsAsRootThoughItsImageExposesTwoPorts() {
        await().atMost(Cluster.PATIENCE).until(() -> ask("nginx.example", "/"), "Dropped its privileges."::equals);
    }

    @Test
    void theDefinitionsPortIsItsVariable() {
        assertThat(in("echo $PORT")).isEqualTo("3000");
    }

    @Test
    void oneThatListensElsewhereIsToldWhere() {
        cluster.ok("apps", "create", "astray", "command=httpd -f -p 5000");
        cluster.ok("hosts", "add", "astray.example", "--app=astray");

        await().atMost(Cluster.PATIENCE)
                .untilAsserted(
                        () -> assertThat(cluster.run("apps", "deploy", "astray").err())
                                .contains("on port 80; it listens on 5000, so set 'port'"));
        cluster.ok("apps", "deploy", "astray", "port=5000");
    }

    @Test
    void rootChangesOwnersAndItsUser() {
        assertThat(
                        in(
                                "mkdir -m 700 /owned; chown app /owned; /sbin/runuser -u app touch /owned/x; stat -c %U /owned/x"))
                .isEqualTo("app");
        assertThat(in("chroot / echo inside")).isEqualTo("inside");
    }

    @Test
    void anotherUserHasNoCapabilitiesUntilItUsesSudo() {
        assertThat(in("/sbin/runuser -u app grep CapEff /proc/self/status")).isEqualTo("CapEff:\t0000000000000000");
        assertThat(in("/sbin/runuser -u app -- sudo id -u")).isEqualTo("0");
    }

    @Test
    void a32BitProgramRunsAndGetsNoOtherKindOfSocket() {
        assumeTrue(System.getProperty("os.arch").equals("amd64"), "the program is for x86");

        assertThat(in("/app/i386").lines()).startsWith("tcp passed", "other filtered", "socketcall other filtered");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/socketcall-is-refused.md", withExceptions = AssertionError.class)
    void a32BitProgramGetsATcpSocketThroughSocketcall() {
        assumeTrue(System.getProperty("os.arch").equals("amd64"), "the program is for x86");

        assertThat(in("/app/i386")).contains("socketcall tcp passed");
    }

    private String in(String script) {
        return ask("shell.example", "/cgi-bin/sh", "--data-raw", script);
    }

    private String ask(String host, String path, String... flags) {
        var words = new ArrayList<Object>(List.of("-H", "Host: " + host, "http://" + edge.listen() + path));
        words.addAll(List.of(flags));
        return TestImages.sh("curl -sS -m 60 --noproxy '*' \"$@\" || true", words.toArray());
    }
}
