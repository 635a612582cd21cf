package lamplighter.e2e.containers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where images come from, how long they stay, and what is said when one cannot be had. */
class ContainerImagesIT {
    @TempDir
    Path dir;

    private final Path layout = TestImages.layout();

    @Test
    void aTagIsPinnedAndItsImageIsSharedAndNeedsTheRegistryOnlyOnce() throws IOException {
        try (var cluster = Cluster.start(dir)) {
            Daemon edge = cluster.edge("e");
            TestImages.addApps(cluster, dir, List.of("first", "second", "third"));
            Daemon box;
            String name;
            try (var registry = new Registry(dir)) {
                registry.push("shell", "site:live");
                name = registry.address() + "/site";
                box = cluster.box("a", "--app-runtime=runc", "--app-image=" + name + ":live");
                assertThat(page(edge, "first")).isEqualTo("A shell.");

                registry.push("static", "site:live");
                assertThat(page(edge, "second")).isEqualTo("A shell.");
            }
            assertThat(page(edge, "third")).isEqualTo("A shell.");
            String digest = TestImages.sh("ls \"$1\"", dir.resolve("a/images/sha256"));
            assertThat(digest).hasSize(64);

            assertThat(box.terminate()).isZero();
            box = cluster.box("a", "--app-runtime=runc", "--app-image=" + name + "@sha256:" + digest);
            assertThat(page(edge, "first")).isEqualTo("A shell.");
            box.awaitLog("fetching the image").containsOnlyOnce("fetching the image");
        }
    }

    @Test
    void aDeployGetsWhatTheTagNamesNowAndARollbackOrAnHeirWhatHasServed() throws IOException {
        try (var cluster = Cluster.start(dir);
                var registry = new Registry(dir)) {
            registry.push("shell", "site:live");
            String image = "image=" + registry.address() + "/site:live";
            Daemon edge = cluster.edge("e");
            Daemon first = cluster.box("a", "--app-runtime=runc");
            TestImages.addApps(cluster, dir, List.of("shop"));
            awaitFailed(edge, "shop");
            first.awaitLog("its definition names no image");
            cluster.ok("apps", "deploy", "shop", image, "memory=64MiB");
            assertThat(page(edge, "shop")).isEqualTo("A shell.");

            registry.push("static", "site:live");
            cluster.ok("apps", "deploy", "shop", image);
            assertThat(page(edge, "shop")).isNotEqualTo("A shell.");
            cluster.ok("apps", "rollback", "shop");
            assertThat(page(edge, "shop")).isEqualTo("A shell.");

            Daemon heir = cluster.box("b", "--app-runtime=runc");
            cluster.awaitSettled(2);
            assertThat(first.terminate()).isZero();
            assertThat(page(edge, "shop")).isEqualTo("A shell.");
            heir.awaitLog("fetching the image");
        }
    }

    @Test
    void aTagIsLookedUpWhenItIsNamedAndNoStartAsksAgain() throws IOException {
        try (var cluster = Cluster.start(dir);
                var registry = new Registry(dir)) {
            String image = "image=" + registry.address() + "/site:live";
            Daemon edge = cluster.edge("e");
            Daemon box = cluster.box("a", "--app-runtime=runc");
            cluster.awaitSettled(1);
            assertThat(cluster.run("apps", "create", "shop", image).err())
                    .contains("was not created", "manifest unknown");

            registry.push("shell", "site:live");
            cluster.ok("apps", "create", "shop", image);
            cluster.ok("apps", "create", "needy", image, "command=busybox false");
            cluster.ok("hosts", "add", "--app=shop", "shop.example");
            assertThat(box.log()).doesNotContain("fetching the image");
            registry.push("static", "site:live");
            assertThat(page(edge, "shop")).isEqualTo("A shell.");

            registry.signal("STOP");
            cluster.ok("apps", "set", "needy", "always-on=on");
            await().atMost(Cluster.PATIENCE).until(() -> box.log().split("app needy failed.*status 1", -1).length > 2);
        }
    }

    @Test
    void aLayoutOfZstdIsFetchedAgainAfterALossOfPowerAndIsRefusedWhileItsDigestIsGone() throws IOException {
        String pack = """
                cd "$1"
                rm -rf layout
                skopeo copy -q --dest-compress-format=zstd "oci:$2" oci:layout:live
                """;
        TestImages.sh(pack, dir, layout + ":shell");
        try (var cluster = Cluster.start(dir)) {
            Daemon edge = cluster.edge("e");
            String[] flags = {"--app-runtime=runc", "--app-image-dir=layout"};
            Daemon box = cluster.box("a", flags);
            TestImages.addApps(cluster, dir, List.of("shop"));
            String image = "image=oci:" + dir + "/layout:live";
            cluster.ok("apps", "deploy", "shop", image);
            assertThat(page(edge, "shop")).isEqualTo("A shell.");
            assertThat(box.terminate()).isZero();

            TestImages.sh("echo an-earlier-boot | tee \"$1\"/a/images/sha256/*/good-for", dir);
            TestImages.sh(pack, dir, layout + ":static");
            cluster.box("a", flags);

            var first = edge.awaitReply("shop.example", reply -> reply.statusCode() == 200 || hasFailed(reply));
            assertThat(hasFailed(first)).as(first.body()).isTrue();
            await().atMost(Cluster.PATIENCE).untilAsserted(() -> {
                awaitFailed(edge, "shop");
                assertThat(cluster.run("status").out()).containsPattern("shop.*pinned to sha256:");
            });

            cluster.ok("apps", "deploy", "shop", image);
            assertThat(page(edge, "shop")).isNotEqualTo("A shell.");
        }
    }

    @Test
    void theBoxsOwnImageKeepsItsPinThroughANewVersionAndAnEviction() throws IOException {
        try (var cluster = Cluster.start(dir);
                var registry = new Registry(dir)) {
            registry.push("shell", "shop");
            Daemon edge = cluster.edge("e");
            cluster.box("a", "--app-runtime=runc", "--app-image=" + registry.address() + "/{app}");
            TestImages.addApps(cluster, dir, List.of("shop"));
            assertThat(page(edge, "shop")).isEqualTo("A shell.");
            registry.push("static", "shop");

            cluster.ok("apps", "deploy", "shop", "env.RELEASE=2");
            assertThat(page(edge, "shop")).isEqualTo("A shell.");

            cluster.ok("apps", "restart", "shop"); // It then sleeps until it is asked for.
            TestImages.sh("rm -r \"$1\"/*", dir.resolve("a/images/sha256"));
            assertThat(page(edge, "shop")).isEqualTo("A shell.");
        }
    }

    @Test
    void aDefinitionNamesNoFolderButThoseThatTheOperatorAllows() throws IOException {
        TestImages.sh("""
                cd "$1"
                mkdir open
                umoci raw unpack --image "$2:shell" private
                cp -a private open/shop
                ln -s ../private open/link
                """, dir, layout);
        String command = "command=busybox httpd -f -p 8080 -h /app";
        try (var cluster = Cluster.start(dir)) {
            Daemon edge = cluster.edge("e");
            Daemon box = cluster.box("a", "--app-runtime=runc");
            TestImages.addApps(cluster, dir, List.of("shop"));
            String allowed = "image=rootfs:" + dir + "/open/{app}";
            assertThat(cluster.run("apps", "deploy", "shop", allowed, command).toString())
                    .contains("is not beneath an --app-image-dir");

            assertThat(box.terminate()).isZero();
            cluster.box("a", "--app-runtime=runc", "--app-image-dir=open", "--app-image-dir=a");
            cluster.ok("apps", "deploy", "shop", allowed, command);
            assertThat(page(edge, "shop")).isEqualTo("A shell.");

            Map.of(
                            "rootfs:" + dir + "/open/link", "is not beneath",
                            "oci:" + layout + ":shell", "is not beneath",
                            "rootfs:" + dir + "/a", "holds the box's own files")
                    .forEach((image, cause) -> assertThat(cluster.run("apps", "deploy", "shop", "image=" + image)
                                    .toString())
                            .contains(cause));
        }
    }

    @Test
    void aRegistryThatHangsDelaysNoOthersImagesAndIsNamed() throws IOException {
        List<String> stuck = IntStream.range(0, 16).mapToObj(i -> "site-" + i).toList();
        try (var cluster = Cluster.start(dir);
                var sick = new Registry(dir);
                var visitors = Executors.newVirtualThreadPerTaskExecutor()) {
            sick.signal("STOP");
            Daemon edge = cluster.edge("e");
            String image = "--app-image=" + sick.address() + "/{app}@sha256:" + "0".repeat(64);
            Daemon box =
                    cluster.box("a", "--app-runtime=runc", image, "--app-image-dir=" + layout, "--app-memory=16MiB");
            TestImages.addApps(cluster, dir, stuck);
            cluster.ok("apps", "create", "other", "image=oci:" + layout + ":shell", "memory=64MiB");
            cluster.ok("hosts", "add", "--app", "other", "other.example");
            for (String app : stuck) {
                visitors.execute(() -> awaitFailed(edge, app));
            }
            await().atMost(Cluster.PATIENCE)
                    .until(() -> box.log().split("fetching the image", -1).length > stuck.size());

            assertThat(page(edge, "other")).isEqualTo("A shell.");

            box.awaitLog("its registry has sent nothing");
        }
    }

    @Test
    void aLaterAppOfTheSameNameDoesNotInheritThePin() throws IOException {
        TestImages.sh("""
                cd "$1"
                skopeo copy -q "oci:$2:shell" oci:layout:shop
                echo The next customer. >page
                """, dir, layout);
        try (var cluster = Cluster.start(dir)) {
            Daemon edge = cluster.edge("e");
            cluster.box("a", "--app-runtime=runc", "--app-image=oci:layout:{app}");
            cluster.ok("hosts", "add", "--app", "shop", "former.example");
            assertThat(page(edge, "former")).isEqualTo("A shell.");

            cluster.ok("apps", "delete", "shop");
            TestImages.sh("cd \"$1\"; umoci insert --image layout:shop page /app/index.html", dir);
            cluster.ok("hosts", "add", "--app", "shop", "next.example");

            assertThat(page(edge, "next")).isEqualTo("The next customer.");
        }
    }

    @Test
    void aMissingImageIsNamedAndServesOnceItIsThere() throws IOException {
        try (var cluster = Cluster.start(dir);
                var registry = new Registry(dir)) {
            registry.push("shell", "present");
            Daemon edge = cluster.edge("e");
            Daemon box = cluster.box("a", "--app-runtime=runc", "--app-image=" + registry.address() + "/{app}");
            TestImages.addApps(cluster, dir, List.of("present", "absent"));

            awaitFailed(edge, "absent");
            box.awaitLogPattern("app absent .*the image \\S+/absent is unavailable: .*manifest unknown");
            assertThat(page(edge, "present")).isEqualTo("A shell.");

            registry.push("shell", "absent");
            assertThat(page(edge, "absent")).isEqualTo("A shell.");
        }
    }

    @Test
    void manyMissingImagesDoNotMakeTheBoxUnwell() throws IOException {
        var apps = List.of("one", "two", "three", "four", "five", "six");
        try (var cluster = Cluster.start(dir)) {
            Daemon edge = cluster.edge("e");
            Daemon box = cluster.box("a", "--app-runtime=runc", "--app-image=oci:" + layout + ":{app}");
            TestImages.addApps(cluster, dir, apps);

            for (String app : apps) {
                // The second failure is the one that could count against the box.
                edge.awaitReply(app + ".example", _ -> box.log().split("app " + app + " failed", -1).length > 2);
            }

            assertThat(box.log()).doesNotContain("did not start on it");
            assertThat(cluster.run("status").toString()).doesNotContain("unwell");
        }
    }

    @Test
    void imagesThatAreDeletedUnderTheBoxAreFetchedAgain() throws IOException {
        try (var cluster = Cluster.start(dir)) {
            Daemon edge = cluster.edge("e");
            cluster.box("a", "--app-runtime=runc", "--app-image=oci:" + layout + ":shell");
            TestImages.addApps(cluster, dir, List.of("first", "second"));
            page(edge, "first");

            TestImages.sh("rm -r \"$1\"", dir.resolve("a/images"));

            assertThat(page(edge, "second")).isEqualTo("A shell.");
            assertThat(TestImages.sh("stat -c %a \"$1\"", dir.resolve("a/images")))
                    .isEqualTo("700");
        }
    }

    @Test
    void aSlowFetchIsNotHeldAgainstTheApp() throws IOException {
        try (var cluster = Cluster.start(dir);
                var registry = new Registry(dir)) {
            registry.push("shell", "shop");
            registry.signal("STOP");
            Daemon edge = cluster.edge("e");
            Daemon box = cluster.box(
                    "a", "--app-runtime=runc", "--app-image=" + registry.address() + "/shop", "--start-timeout=5s");
            TestImages.addApps(cluster, dir, List.of("shop"));

            var visit = CompletableFuture.supplyAsync(
                    () -> edge.awaitReply("shop.example", reply -> reply.statusCode() == 200),
                    Thread.ofPlatform().daemon()::start);
            // No command runs from here on: the registry has only 20 s to answer.
            await().atMost(Cluster.PATIENCE).until(() -> isFetching(box));
            await().during(Duration.ofSeconds(7)).atMost(Cluster.PATIENCE).until(() -> !visit.isDone());
            registry.signal("CONT");

            assertThat(visit.join().body()).contains("A shell.");
            assertThat(box.log()).doesNotContain("app shop failed");
        }
    }

    @Test
    void aHungRegistryHoldsUpOnlyTheImagesThatItOwes() throws IOException {
        try (var cluster = Cluster.start(dir);
                var registry = new Registry(dir)) {
            registry.signal("STOP");
            Daemon edge = cluster.edge("e");
            Daemon box =
                    cluster.box("a", "--app-runtime=runc", "--app-image=oci:" + layout + ":shell", "--max-awake=1");
            TestImages.addApps(cluster, dir, List.of("shop", "stuck"));
            cluster.ok(
                    "apps",
                    "set",
                    "stuck",
                    "image=" + registry.address() + "/stuck@sha256:" + "0".repeat(64),
                    "always-on=on");
            await().atMost(Cluster.PATIENCE).until(() -> isFetching(box));

            assertThat(page(edge, "shop")).isEqualTo("A shell.");
            assertThat(box.log()).doesNotContain("the box is full");
        }
    }

    private static boolean isFetching(Daemon box) {
        return box.process()
                .descendants()
                .anyMatch(child -> child.info().command().orElse("").endsWith("/curl"));
    }

    @Test
    void anHeirHasTheImageBeforeItHasTheApp() throws IOException {
        try (var cluster = Cluster.start(dir)) {
            String[] flags = {"--app-runtime=runc", "--app-image=oci:" + layout + ":shell"};
            cluster.ok("cluster", "set", "rebalance=off");
            Daemon edge = cluster.edge("e");
            Daemon owner = cluster.box("a", flags);
            TestImages.addApps(cluster, dir, List.of("shop"));
            page(edge, "shop");
            Daemon heir = cluster.box("b", flags);
            cluster.awaitSettled(2);
            await().atMost(Cluster.PATIENCE)
                    .until(() -> cluster.ok("apps", "top").contains("shop"));

            owner.powerOff();

            // No request is sent, so nothing else would fetch it.
            heir.awaitLog("app shop was prepared");
            assertThat(dir.resolve("b/images/sha256")).isNotEmptyDirectory();
        }
    }

    /** The disk holds two of the images, and not three. */
    @Test
    void aFullDiskIsNamedAndOnlyAnUnusedImageMakesRoom() throws IOException {
        TestImages.sh("""
                cd "$1"
                mkdir a
                for app in one two three; do
                  skopeo copy -q "oci:$2:shell" oci:layout:$app
                  head -c 20M /dev/zero >ballast
                  umoci insert --image layout:$app ballast /$app
                done
                """, dir, layout);
        var smallDisk =
                List.of("unshare", "--mount", "sh", "-c", "mount -t tmpfs -o size=64m disk a && exec \"$@\"", "sh");
        try (var cluster = Cluster.start(dir)) {
            Daemon edge = cluster.edge("e");
            Daemon box = cluster.boxUnder(smallDisk, "a", "--app-runtime=runc", "--app-image=oci:layout:{app}");
            TestImages.addApps(cluster, dir, List.of("one", "two", "three"));
            page(edge, "one");
            page(edge, "two");

            awaitFailed(edge, "three");
            box.awaitLogPattern("app three .*the disk of \\S+ is full").doesNotContain("is removed");

            cluster.ok("apps", "restart", "two"); // It then sleeps until it is asked for.
            assertThat(page(edge, "three")).isEqualTo("A shell.");
            assertThat(edge.request("GET", "one.example", "/").body()).contains("A shell.");
            box.awaitLog("is removed", "layout:one is pinned")
                    .containsOnlyOnce("is removed")
                    .containsOnlyOnce("layout:one is pinned");
        }
    }

    @Test
    void anImageKeepsItsLinkedAccountsItsHomeItsVolumesAndItsFilesOfHighIds() throws IOException {
        String report = """
                exec >/tmp/index.html 2>&1
                echo "$(id -u) $(id -G) $HOME"
                echo >>/data/old; echo >/data/new; echo >/cache/deep/new; echo >/elsewhere/new
                exec httpd -f -p 3000 -h /tmp
                """;
        TestImages.sh("""
                cd "$1"
                umask 022
                mkdir -p files/etc files/store files/data
                echo shop:x:1001:1002::/tmp:/bin/sh >files/store/passwd
                printf '%s\\n' web:x:33:shop staff:x:300513:shop >files/store/group
                ln -s /store/passwd files/etc/passwd
                ln -s ../../../store/group files/etc/group
                ln -s "$1/outside" files/elsewhere
                touch files/data/old
                chown -R 1001:300513 files/data
                tar -C files -cf files.tar .
                skopeo copy -q "oci:$2:shell" oci:layout:shop
                umoci raw add-layer --image layout:shop files.tar
                umoci config --image layout:shop --config.user shop --config.env HOME=/srv/shop \\
                  --config.volume /cache/deep --config.volume /elsewhere --config.volume /data \\
                  --config.volume /etc/hosts --config.volume /etc/resolv.conf \\
                  --config.exposedports 3000 --config.exposedports 3000/tcp \\
                  --config.entrypoint '' --config.cmd sh --config.cmd -c --config.cmd "$3"
                """, dir, layout, report);
        try (var cluster = Cluster.start(dir)) {
            Daemon edge = cluster.edge("e");
            cluster.box("a", "--app-runtime=runc", "--app-image=oci:layout:{app}");
            TestImages.addApps(cluster, dir, List.of("shop"));

            assertThat(page(edge, "shop")).isEqualTo("1001 1002 33 65534 /srv/shop");
            assertThat(dir.resolve("outside")).doesNotExist();
        }
    }

    @Test
    void anImageStartsInARelativeFolderThatItsLayerLeavesOutWhateverTheBoxsUmask() throws IOException {
        TestImages.sh("""
                cd "$1"
                umask 022
                mkdir -p files/implied/shop
                echo Open. >files/implied/shop/index.html
                tar -C files -cf files.tar implied/shop/index.html
                skopeo copy -q "oci:$2:shell" oci:layout:shop
                umoci raw add-layer --image layout:shop files.tar
                umoci config --image layout:shop --config.user 1001:1001 --config.workingdir implied/shop --config.exposedports 3000/tcp \\
                  --config.entrypoint '' --config.cmd sh --config.cmd -c --config.cmd "$3"
                """, dir, layout, "exec httpd -f -p 3000");
        var strict = List.of("sh", "-c", "umask 027 && exec \"$@\"", "sh");
        try (var cluster = Cluster.start(dir)) {
            Daemon edge = cluster.edge("e");
            cluster.boxUnder(strict, "a", "--app-runtime=runc", "--app-image=oci:layout:{app}");
            TestImages.addApps(cluster, dir, List.of("shop"));

            assertThat(page(edge, "shop")).isEqualTo("Open.");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"diff", "foreign.diff"})
    void anImageMayMixDockersLabelsWithOcis(String kind) throws IOException {
        TestImages.sh("""
                cd "$1"
                skopeo copy -q "oci:$2:shell" oci:layout:shop
                cd layout
                old=$(grep -oE '[0-9a-f]{64}' index.json)
                sed s/oci.image.layer.v1.tar+gzip/docker.image.rootfs.$3.tar.gzip/ blobs/sha256/$old >mixed
                new=$(sha256sum mixed | cut -c-64)
                sed -i -E "s/$old/$new/; s/(size.:)[0-9]+/\\1$(wc -c <mixed)/" index.json
                mv mixed blobs/sha256/$new
                """, dir, layout, kind);
        try (var cluster = Cluster.start(dir)) {
            Daemon edge = cluster.edge("e");
            cluster.box("a", "--app-runtime=runc", "--app-image=oci:layout:{app}");
            TestImages.addApps(cluster, dir, List.of("shop"));

            assertThat(page(edge, "shop")).isEqualTo("A shell.");
        }
    }

    @Test
    void aRegistrysDockerManifestMayHaveAnOciLayer() throws Exception {
        assertThat(replyWithLayersOf("application/vnd.oci.image.layer.v1.tar+gzip")
                        .body())
                .contains("A shell.");
    }

    private HttpResponse<String> replyWithLayersOf(String label) throws Exception {
        try (var cluster = Cluster.start(dir);
                var registry = new Registry(dir)) {
            registry.pushLabelled("shell", "shop", label);
            Daemon edge = cluster.edge("e");
            cluster.box("a", "--app-runtime=runc", "--app-image=" + registry.address() + "/{app}");
            TestImages.addApps(cluster, dir, List.of("shop"));
            return edge.awaitReply("shop.example", reply -> reply.statusCode() == 200 || hasFailed(reply));
        }
    }

    @Test
    void anImageThatCannotRunSaysWhy() throws IOException {
        TestImages.sh("""
                cd "$1"
                skopeo copy -q "oci:$2:shell" oci:layout:piped
                umoci config --image layout:piped --tag misspelt --config.cmd htppd
                umoci config --image layout:piped --tag stranger --config.user stranger
                mkfifo passwd
                umoci insert --image layout:piped passwd /etc/passwd
                """, dir, layout);
        var causes = Map.of(
                "piped",
                "/etc/passwd is not a plain file",
                "misspelt",
                "No such file",
                "stranger",
                "unable to find user stranger");
        try (var cluster = Cluster.start(dir)) {
            Daemon edge = cluster.edge("e");
            Daemon box = cluster.box("a", "--app-runtime=runc", "--app-image=oci:layout:{app}");
            TestImages.addApps(cluster, dir, List.copyOf(causes.keySet()));

            causes.forEach((app, cause) -> {
                awaitFailed(edge, app);
                box.awaitLogPattern("app " + app + ".*" + cause);
            });
        }
    }

    private static void awaitFailed(Daemon edge, String app) {
        edge.awaitReply(app + ".example", ContainerImagesIT::hasFailed);
    }

    private static boolean hasFailed(HttpResponse<?> reply) {
        return reply.headers().allValues("Lamplighter-Refused").contains("app-failed");
    }

    private static String page(Daemon edge, String app) {
        return edge.awaitReply(app + ".example", reply -> reply.statusCode() == 200)
                .body()
                .strip();
    }
}
