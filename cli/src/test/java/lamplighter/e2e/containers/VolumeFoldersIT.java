package lamplighter.e2e.containers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Which folders real containers get, and what a deploy that fails leaves in them. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class VolumeFoldersIT {
    private static final String BUILD = """
            cd "$1"; mkdir -p base/bin one/app/data two/app two/data
            cp "$(command -v busybox)" base/bin; for name in sh cat httpd; do ln -s busybox base/bin/$name; done
            for library in $(ldd base/bin/busybox | grep -o '/[^ ]*'); do cp --parents -L "$library" base; done
            echo here >base/index.html; ln -s /data two/app/data
            umoci init --layout oci; umoci new --image oci:base; umoci insert --image oci:base base /
            umoci config --image oci:base --config.cmd httpd --config.cmd -fp8080
            for tag in one two; do umoci insert --image oci:base --tag $tag $tag /; done
            umoci config --image oci:one --config.volume /app/data
            umoci config --image oci:two --tag nested --config.volume /app --config.volume /app/data
            umoci config --image oci:two --config.volume /data
            """;

    private Cluster cluster;
    private Daemon edge;
    private String layout;

    @BeforeAll
    void startFleet(@TempDir Path dir) throws IOException {
        TestImages.assumeContainersCanRun();
        TestImages.sh(BUILD, dir);
        layout = "oci:" + dir.resolve("oci");
        cluster = Cluster.start(dir);
        Path tokens = Files.writeString(dir.resolve("tokens"), "runner exec\n");
        edge = cluster.edge("e", "--admin-token-file=" + tokens);
        edge.awaitAdminPort();
        cluster.box(
                "a", "--app-runtime=runc", "--app-image-dir=" + dir.resolve("oci"), "--app-image=" + layout + ":one");
        cluster.awaitSettled(1);
    }

    @AfterAll
    void stopFleet() throws IOException {
        cluster.close();
    }

    @Test
    void anAppWithNoDefinitionKeepsTheFoldersOfItsBoxsImage() {
        cluster.ok("hosts", "add", "bare.example");
        exec("bare.example", "echo kept >/app/data/note");
        cluster.ok("apps", "restart", "bare.example");

        assertThat(exec("bare.example", "cat /app/data/note")).isEqualTo("kept");
    }

    @Test
    void aFolderThatALinkLeadsOutOfAnotherIsKept() {
        cluster.ok("apps", "create", "nested", "image=" + layout + ":nested");
        cluster.ok("hosts", "add", "nested.example", "--app", "nested");
        exec("nested", "echo kept >/app/data/note");
        cluster.ok("apps", "restart", "nested");

        assertThat(exec("nested", "cat /data/note")).isEqualTo("kept");
    }

    @Test
    void aDeployThatWouldHideAFolderIsRefusedAndOneThatCrashesIsTakenBack() {
        cluster.ok("apps", "create", "shop", "image=" + layout + ":one");
        cluster.ok("hosts", "add", "shop.example", "--app", "shop");
        exec("shop", "echo kept >/app/data/note");

        assertThat(cluster.run("apps", "deploy", "shop", "image=" + layout + ":two")
                        .err())
                .contains("'/app/data'", "'/data'", "one would hide the other");
        assertThat(cluster.run("apps", "deploy", "shop", "command=sh -c 'echo spoilt >/app/data/note; exit 3'")
                        .err())
                .contains("exited with status 3")
                .doesNotContain("its writes");

        assertThat(cluster.ok("volumes", "show", "shop")).contains("undo-3-");
        assertThat(exec("shop", "cat /app/data/note")).isEqualTo("kept");
    }

    @Test
    void theWritesOfADeployThatHasSentAPacketStay() {
        cluster.ok("apps", "create", "caller", "image=" + layout + ":one");
        cluster.ok("hosts", "add", "caller.example", "--app", "caller");
        exec("caller", "echo old >/app/data/note");
        String script = "echo new >/app/data/note; read _ router </etc/resolv.conf;"
                + " until busybox nc -w 1 $router 53 </dev/null; do :; done; exit 3";

        assertThat(cluster.run("apps", "deploy", "caller", "command=sh -c '" + script + "'")
                        .err())
                .contains("exited with status 3", "its writes to the volume stay", "snapshot deploy-2-");
        assertThat(exec("caller", "cat /app/data/note")).isEqualTo("new");
    }

    private String exec(String app, String script) {
        String hostname = app.endsWith(".example") ? app : app + ".example";
        await().atMost(Cluster.PATIENCE)
                .ignoreExceptions()
                .until(() -> edge.request("GET", hostname, "/").statusCode() == 200);
        return cluster.ok(
                        "apps",
                        "exec",
                        app,
                        "--edge",
                        "http://" + edge.admin(),
                        "--admin-token",
                        "runner",
                        "--",
                        "sh",
                        "-c",
                        script)
                .strip();
    }
}
