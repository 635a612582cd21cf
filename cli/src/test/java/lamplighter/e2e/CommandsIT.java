package lamplighter.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operators' commands as a user runs them, against a store with no boxes. */
class CommandsIT {
    @TempDir
    Path dir;

    @Test
    void hostnamesAreImportedExportedAndRemoved() throws IOException {
        try (var cluster = Cluster.start(dir)) {
            assertThat(cluster.ok("init")).contains("already holds cluster");
            Path file = Files.writeString(
                    dir.resolve("hosts.csv"),
                    "\uFEFFCustomers\r\nHostname;App\r\nBücher.example.;books\r\n*.Shop.example;\r\n");

            assertThat(cluster.json("hosts", "import", file.toString())
                            .path("added")
                            .asInt())
                    .isEqualTo(2);

            String export = cluster.ok("hosts", "export");
            assertThat(export.replaceAll("[0-9a-f]{32}", "ID"))
                    .isEqualTo(
                            "hostname,app,app_id\n*.shop.example,_.shop.example,ID\nxn--bcher-kva.example,books,ID\n");
            Files.writeString(file, export);
            assertThat(cluster.ok("hosts", "import", file.toString())).contains("Added 0 hostnames; 2 already there");

            JsonNode shown = cluster.json("hosts", "show", "WWW.shop.example");
            assertThat(shown.path("wildcard").asText()).isEqualTo("*.shop.example");
            assertThat(shown.path("why_dark").asText()).contains("no box is running");
            Result status = cluster.run("status");
            assertThat(status.exit()).isEqualTo(1);
            assertThat(status.out()).contains("2 dark");

            cluster.ok("hosts", "remove", "*.shop.example", "xn--bcher-kva.example");
            assertThat(cluster.ok("status")).contains("0, none dark");
        }
    }

    @Test
    void anExportToAFullDiskFails() throws Exception {
        try (var cluster = Cluster.start(dir)) {
            Path log = dir.resolve("export.log");
            var launcher = new Launcher(
                    dir, Map.of("LAMPLIGHTER_BUCKET", Cluster.BUCKET, "LAMPLIGHTER_ENDPOINT", cluster.endpoint()));

            Process export =
                    launcher.start(List.of("sh", "-c", "exec \"$@\" >/dev/full", "sh"), log, "hosts", "export");

            assertThat(export.waitFor()).isOne();
            assertThat(log).content().contains("the output is incomplete");
        }
    }

    @Test
    void badInputChangesNothing() throws IOException {
        try (var cluster = Cluster.start(dir);
                var storedObjects = cluster.storedObjects()) {
            cluster.ok("hosts", "add", "shop.example", "--app", "shop");
            var before = storedObjects.tags("");
            Path malformed = Files.writeString(dir.resolve("malformed.txt"), "good.example\n\nhttp://bad.example\n");
            Path taken =
                    Files.writeString(dir.resolve("taken.csv"), "hostname,app\nnew.example,new\nshop.example,other\n");
            Path good = Files.writeString(dir.resolve("good.txt"), "good.example\n");

            assertRefused(cluster.run("hosts", "import", malformed.toString()), 1, "line 3: 'http://bad.example'");
            assertRefused(
                    cluster.run("hosts", "import", taken.toString()), 1, "line 3: shop.example belongs to app shop");
            assertRefused(cluster.run("hosts", "add", "good.example", "bad..example"), 2, "empty label");
            assertRefused(
                    cluster.run("hosts", "remove", "shop.example", "shpo.example"), 1, "no hostname shpo.example");
            assertRefused(cluster.run("cluster", "set", "lease=10s", "budgte=5"), 2, "no setting 'budgte'");
            assertRefused(cluster.run("cluster", "set", "lease=10s", "slots=1"), 1, "can only be raised");
            assertRefused(cluster.run("drain", "nobody"), 1, "no box nobody");
            assertThat(cluster.ok("hosts", "import", "--dry-run", good.toString()))
                    .contains("Would add 1 hostname.");

            assertThat(storedObjects.tags("")).isEqualTo(before);
        }
    }

    @Test
    void oneRefusalNamesEveryBadLineAndTheyCanBeSkipped() throws IOException {
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("hosts", "add", "taken.example", "--app", "shop");
            String file = Files.writeString(
                            dir.resolve("list.csv"),
                            "Domain,app\ngood.example\ntaken.example,other\n*.com\n" + "bad:80\n".repeat(30))
                    .toString();

            Result refused = cluster.run("hosts", "import", file, "--json");
            assertThat(refused.exit()).isEqualTo(1);
            assertThat(Launcher.parse(refused.out()).findValuesAsText("line"))
                    .hasSize(32)
                    .startsWith("3", "4", "5");
            assertThat(cluster.ok("hosts", "export")).doesNotContain("good.example");

            assertThat(cluster.ok("hosts", "import", file, "--skip-bad"))
                    .contains("Added 1 hostname. Skipped 32 bad lines.");
            assertThat(cluster.ok("hosts", "export")).contains("good.example", "taken.example,shop");
            assertThat(cluster.run(
                                    "hosts",
                                    "import",
                                    Files.writeString(Path.of(file), "bad:80").toString(),
                                    "--skip-bad")
                            .exit())
                    .isEqualTo(1);
        }
    }

    @Test
    void moreSlotsThanTheBudgetCanRebindAreRefused() {
        try (var cluster = Cluster.start(dir)) {
            assertThat(cluster.run("cluster", "set", "slots=12000").err()).doesNotContain("Warning");

            assertRefused(cluster.run("cluster", "set", "slots=16384"), 1, "needs budget=");

            assertThat(cluster.run("cluster", "show").out()).contains("12000");
            assertThat(cluster.run("cluster", "set", "slots=16384", "budget=6000")
                            .exit())
                    .isZero();
        }
    }

    @Test
    void noClusterIsMadeAmongAnothersBeats() {
        try (var cluster = Cluster.start(dir)) {
            assertRefused(cluster.run("init", "--bucket", Cluster.BUCKET + "/beats"), 2, "may not end in 'beats'");
            cluster.ok("init", "--bucket", Cluster.BUCKET + "/heartbeats");
        }
    }

    @Test
    void aRefusedSettingLeavesTheSlotsAlone() {
        try (var cluster = Cluster.start(dir)) {
            String before = cluster.ok("cluster", "show");

            assertRefused(
                    cluster.run("cluster", "set", "slots=16384", "budget=6000", "ride-out=on", "witness=off"),
                    1,
                    "ride-out=on needs witness=on");

            assertThat(cluster.ok("cluster", "show")).isEqualTo(before);
        }
    }

    @Test
    void aLowBudgetKeepsLaterAppsWithinTheSlotsThatItCanRebind() {
        try (var cluster = Cluster.start(dir)) {
            assertThat(cluster.ok("cluster", "set", "budget=100")).contains("Lowered slots from 8192");
            int limit = cluster.json("cluster", "show").findValue("slots").asInt();
            assertThat(limit).isBetween(1, 8191);

            assertThat(cluster.run("cluster", "set", "slots=" + limit).exit()).isZero();
            assertRefused(cluster.run("cluster", "set", "slots=" + (limit + 1)), 1, "needs budget=");
        }
    }

    @Test
    void aNewerFormatIsRefused() {
        try (var cluster = Cluster.start(dir);
                var storedObjects = cluster.storedObjects()) {
            storedObjects.overwrite("cluster", "{\"format\":6,\"id\":\"future\"}");
            var before = storedObjects.tags("");

            for (String command : List.of("init", "hosts add a.example", "cluster set lease=9s", "status", "recover")) {
                assertRefused(cluster.run(command.split(" ", -1)), 1, "has format 6");
            }

            assertThat(storedObjects.tags("")).isEqualTo(before);
        }
    }

    @Test
    void aBucketThatCannotBeUsedIsExplained() {
        try (var cluster = Cluster.storeOnly(dir)) {
            assertRefused(cluster.run("hosts", "add", "a.example"), 1, "run 'lamplighter init'");

            var wrongKey = new Launcher(dir, Map.of("AWS_SECRET_ACCESS_KEY", "mistyped"));
            assertRefused(
                    wrongKey.run("status", "--bucket", Cluster.BUCKET, "--endpoint", cluster.endpoint()),
                    1,
                    "SignatureDoesNotMatch");
        }
    }

    private static void assertRefused(Result result, int exit, String reason) {
        assertThat(result.exit()).as("%s", result).isEqualTo(exit);
        assertThat(result.err()).contains(reason).doesNotContain("\tat ", "Exception");
        assertThat(result.out()).isEmpty();
    }

    @Test
    void aScriptsLateAndRepeatedChangesDoWhatItMeant() throws IOException {
        try (var cluster = Cluster.start(dir)) {
            String list = Files.writeString(
                            dir.resolve("list.csv"), "hostname,app\nshop.test,alice\ntaken.test,alice\n")
                    .toString();
            cluster.ok("hosts", "add", "taken.test", "--app", "bob");
            String[] signUp = {"hosts", "import", list, "--skip-bad", "--request-id", "sign-up 1"};
            cluster.ok(signUp);
            String tag = cluster.json("hosts", "show", "shop.test").path("etag").asText();
            cluster.ok("hosts", "remove", "shop.test", "taken.test");

            cluster.ok(signUp);
            assertThat(cluster.json("hosts", "list").path("hostnames")).isEmpty();

            cluster.ok("hosts", "add", "shop.test", "--app", "bob");
            assertThat(cluster.run("hosts", "remove", "shop.test", "--if-match", tag)
                            .err())
                    .contains("the precondition failed");
            assertThat(cluster.run("apps", "delete", "bob", "--if-match", "").exit())
                    .isEqualTo(2);
            assertThat(cluster.run("hosts", "add", "shop.test", "--app", "bbo", "--replace")
                            .err())
                    .contains("there is no app bbo");
            assertThat(cluster.run("confirm-down", "box-1").exit()).isEqualTo(2);
            assertThat(cluster.json("hosts", "show", "shop.test").path("app").asText())
                    .isEqualTo("bob");
        }
    }
}
