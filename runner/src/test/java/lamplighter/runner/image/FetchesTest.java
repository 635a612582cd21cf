package lamplighter.runner.image;

import static lamplighter.protocol.agent.slots.Urgency.ORPHAN;
import static lamplighter.protocol.agent.slots.Urgency.STANDING;
import static lamplighter.protocol.agent.slots.Urgency.WANTED;
import static lamplighter.runner.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import lamplighter.runner.tools.Tool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FetchesTest {
    @Test
    void theUsersOfTheDefaultRegistryHaveOneShareAmongThem() {
        var threads = new ArrayDeque<Runnable>();
        var queue = new FetchQueue(Runnable::run, threads::add);
        for (int i = 0; i < 20; i++) {
            for (String name : List.of("user" + i + "/site", "site" + i, "Docker.io/user/site" + i)) {
                queue.add(ImageRef.parse(name), WANTED, () -> {});
            }
        }
        queue.add(ImageRef.parse("localhost/site"), WANTED, () -> {});
        queue.add(ImageRef.parse("mirror:5000/site"), WANTED, () -> {});

        assertThat(threads).hasSize(FetchQueue.MOST_FOR_ONE_SOURCE + 2);
    }

    @Test
    void aFetchAnswersWhateverItThrowsAndSoDoesTheNext(@TempDir Path dir) throws IOException {
        var broken = new Tool(Lists.transform(List.of("nice"), _ -> {
            throw new OutOfMemoryError("no thread");
        }));
        try (var thread = Executors.newSingleThreadExecutor()) {
            var images = new Images(dir.resolve("images"), List.of(), _ -> broken, thread, thread);
            var name = new Images.Name("localhost/shop", true, "shop", null);
            for (int i = 0; i < 2; i++) {
                var outcome = new CompletableFuture<Images.Outcome>();
                thread.execute(() -> images.hold(name, WANTED, true, () -> true, () -> {}, outcome::complete));

                assertThat(outcome)
                        .succeedsWithin(Duration.ofMinutes(1))
                        .asString()
                        .contains("no thread");
            }
        }
    }

    @Test
    void appsThatNeedOneImageShareItsDownload(@TempDir Path dir) throws Exception {
        Path calls = Files.createFile(dir.resolve("calls"));
        Path hangs = Files.createFile(dir.resolve("hangs"));
        var tool = new Tool(List.of("sh", "-c", """
                case "$*" in *curl*) ;; *) exec "$@" ;; esac
                echo >>"$0/calls"
                while [ -e "$0/hangs" ]; do sleep 0.1; done
                echo refused >&2; exit 1
                """, dir.toString()));
        var fetchers = new CopyOnWriteArrayList<Thread>();
        var outcomes = new CopyOnWriteArrayList<Images.Outcome>();
        try (var thread = Executors.newSingleThreadExecutor()) {
            var images = new Images(
                    dir.resolve("images"),
                    List.of(),
                    _ -> tool,
                    thread,
                    fetch -> fetchers.add(Thread.ofPlatform().start(fetch)));
            for (String app : List.of("a", "b", "c")) {
                var name = new Images.Name("localhost/shop", true, app, "0".repeat(64));
                thread.execute(() -> images.hold(name, WANTED, true, () -> true, () -> {}, outcomes::add));
            }
            eventually(
                    "each downloads or waits",
                    () -> calls.toFile().length() == 1
                            && fetchers.stream()
                                            .flatMap(fetcher -> Stream.of(fetcher.getStackTrace()))
                                            .filter(frame ->
                                                    frame.getMethodName().equals("awaitTurn"))
                                            .count()
                                    == 2);
            Files.delete(hangs);
            eventually(
                    "each is answered",
                    () -> outcomes.size() == 3 && fetchers.stream().noneMatch(Thread::isAlive));

            assertThat(calls).hasSize(1);
            assertThat(outcomes).allMatch(outcome -> outcome.toString().contains("refused"));
        }
    }

    @Test
    void aFetchThatNobodyAwaitsEnds(@TempDir Path dir) throws IOException {
        var hung = new Tool(List.of("sh", "-c", "case \"$*\" in *curl*) exec sleep 600 ;; esac; exec \"$@\"", "sh"));
        try (var thread = Executors.newSingleThreadExecutor()) {
            var images = new Images(
                    dir.resolve("images"),
                    List.of(),
                    _ -> hung,
                    thread,
                    Thread.ofPlatform().daemon()::start);
            var name = new Images.Name("localhost/shop", true, "shop", "0".repeat(64));
            var outcome = new CompletableFuture<Images.Outcome>();

            thread.execute(() -> images.hold(name, WANTED, true, () -> false, () -> {}, outcome::complete));

            assertThat(outcome).succeedsWithin(Duration.ofMinutes(3)).asString().contains("nothing waits for it");
        }
    }

    @Test
    void onlyTheEndOfWhatAToolSaysIsKept() throws IOException {
        var tool = new Tool(List.of());
        String flood = "{ head -c 5M /dev/zero; echo last words; }";
        Duration limit = Duration.ofMinutes(2);

        assertThat(tool.run(List.of("sh", "-c", flood), "", limit, Tool.Watch.NONE).length)
                .isLessThan(64 << 10);
        assertThatThrownBy(() -> tool.run(List.of("sh", "-c", flood + " >&2; exit 1"), "", limit, Tool.Watch.NONE))
                .hasMessage("last words");
    }

    @Test
    void aRegistryHasOnlyItsShareOfTheThreadsAndItsOtherFetchesFollow() {
        var threads = new ArrayDeque<Runnable>();
        var done = new ArrayList<String>();
        var queue = new FetchQueue(Runnable::run, threads::add);
        for (int i = 0; i < 100; i++) {
            queue.add(ImageRef.parse("sick.example/site-" + i), WANTED, () -> done.add("sick"));
        }
        queue.add(ImageRef.parse("well.example/shop"), WANTED, () -> done.add("well"));
        assertThat(threads).hasSize(FetchQueue.MOST_FOR_ONE_SOURCE + 1);

        threads.removeLast().run();
        assertThat(done).containsExactly("well");

        while (!threads.isEmpty()) {
            threads.remove().run();
        }
        assertThat(done).hasSize(101);
    }

    @Test
    void manyHungRegistriesLeaveAThreadForAnother() {
        var threads = new ArrayList<Runnable>();
        var done = new ArrayList<String>();
        var queue = new FetchQueue(Runnable::run, threads::add);
        for (int i = 0; i < 5000; i++) {
            queue.add(ImageRef.parse("sick-" + i / 100 + ".example/site-" + i), WANTED, () -> {});
        }
        queue.add(ImageRef.parse("well.example/shop"), WANTED, () -> done.add("well"));

        assertThat(threads.size()).isLessThan(FetchQueue.THREADS);
        threads.getLast().run();
        assertThat(done).containsExactly("well");
    }

    @Test
    void anImageIsPinnedOnAFullDisk(@TempDir Path dir) throws Exception {
        assumeTrue(System.getProperty("user.name").equals("root"), "only root can mount");
        var name = new Images.Name("shop", false, "", null);
        sh("mount -t tmpfs -o size=64k full \"$0\" && ! head -c 1M /dev/zero >\"$0/filler\"", dir);
        try {
            new Pins(dir.resolve("images")).put(name, "0f".repeat(32));

            assertThat(new Pins(dir.resolve("images")).of(name)).isEqualTo("0f".repeat(32));
        } finally {
            sh("umount --lazy \"$0\"", dir);
        }
    }

    private static void sh(String script, Path dir) throws IOException {
        new Tool(List.of())
                .run(List.of("sh", "-c", script, dir.toString()), "", Duration.ofMinutes(2), Tool.Watch.NONE);
    }

    @Test
    void standingFetchesGoOneAtATimeAndKeepNoOrphanWaiting() {
        var threads = new ArrayDeque<Runnable>();
        var done = new ArrayList<String>();
        var queue = new FetchQueue(Runnable::run, threads::add);
        for (int i = 0; i < 100; i++) {
            queue.add(ImageRef.parse("one.example/site-" + i), STANDING, () -> {});
        }
        queue.add(ImageRef.parse("one.example/shop"), ORPHAN, () -> done.add("orphan"));

        assertThat(threads).hasSize(2);
        threads.getLast().run();
        assertThat(done).containsExactly("orphan");
    }
}
