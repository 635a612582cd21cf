package lamplighter.runner.guard;

import static lamplighter.runner.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import lamplighter.node.ProtocolThread;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.move.BucketMove;
import lamplighter.runner.run.Run;
import lamplighter.runner.run.RunSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The guard is a script that records its orders. */
class GuardLinkTest {
    private static final Run RUN = new Run(1, "0".repeat(32), "app", 1, Map.of(), RunSpec.NONE);

    /** A guard whose timer is long overdue, and which says no more. It notes each of its starts. */
    private static final String OVERDUE = """
            echo >>"$0/starts"
            echo '{"@c":".ToAgent$Alive"}'
            [ "$(wc -l <"$0/starts")" = 1 ] && echo '{"@c":".ToAgent$Thawed","killAtNanos":1}'
            exec sleep 60
            """;

    /** Its timers are quicker by that factor. */
    private record Hasty(Scheduler real, int factor) implements Scheduler {
        @Override
        public LocalTick now() {
            return real.now();
        }

        @Override
        public Timer after(Duration delay, Runnable task) {
            return real.after(delay.dividedBy(factor), task);
        }

        @Override
        public void execute(Runnable task) {
            real.execute(task);
        }
    }

    private static GuardLink start(String script, Path dir, Scheduler thread) throws Exception {
        GuardLink link = new GuardLink(List.of("/bin/sh", "-c", script, dir.toString()), null, thread).startGuard();
        eventually("the guard is up", link.ready()::isDone);
        return link;
    }

    @Test
    void aSilentGuardWhoseTimerIsDueIsLostIfTheLeaseStillRuns(@TempDir Path dir) throws Exception {
        try (var thread = new ProtocolThread("traffic")) {
            GuardLink link = start(OVERDUE, dir, thread);
            link.leaseExtended("first", thread.now().plus(Duration.ofHours(1)));
            thread.execute(() -> link.prepare(RUN, false, _ -> {}, _ -> {}));

            eventually("the guard is given up", link.cleanedUp()::isDone);
            assertThat(link.lost()).isCompletedWithValue("its guard stopped answering");
            assertThat(Files.readAllLines(dir.resolve("starts"))).hasSize(1);
        }
    }

    @Test
    void andIsReplacedIfTheLeaseHasEndedToo(@TempDir Path dir) throws Exception {
        try (var thread = new ProtocolThread("traffic")) {
            GuardLink link = start(OVERDUE, dir, thread);
            link.leaseExtended("first", thread.now());
            var ended = new CompletableFuture<Optional<String>>();
            thread.execute(() -> link.prepare(RUN, false, _ -> {}, ended::complete));

            eventually("its run has ended", ended::isDone);
            eventually(
                    "a second guard",
                    () -> Files.readAllLines(dir.resolve("starts")).size() == 2);
            assertThat(link.lost()).isNotDone();
            ProcessHandle.of(link.save(_ -> {}).process().pid()).ifPresent(ProcessHandle::destroyForcibly);
        }
    }

    @Test
    void aGuardWhoseRunsThreadIsStuckIsReportedAndNotLost(@TempDir Path dir) throws Exception {
        String script = """
                echo '{"@c":".ToAgent$Alive"}'
                until [ -e "$0/freed" ]; do read -r _; echo '{"@c":".ToAgent$Alive","isStuck":true}'; done
                echo '{"@c":".ToAgent$Gone","run":1,"ending":{"kind":"OTHER","why":"killed","leftProcesses":false}}'
                exec sleep 60
                """;
        var news = new CopyOnWriteArrayList<Boolean>();
        try (var thread = new ProtocolThread("traffic")) {
            GuardLink link = start(script, dir, thread);
            link.whenStuckChanges(news::add);
            thread.execute(() -> link.prepare(RUN, false, _ -> {}, _ -> {}));
            eventually("it is stuck", () -> news.equals(List.of(true)));

            Files.createFile(dir.resolve("freed"));

            eventually("it is well again", () -> news.equals(List.of(true, false)));
            assertThat(link.lost()).isNotDone();
            ProcessHandle.of(link.save(_ -> {}).process().pid()).ifPresent(ProcessHandle::destroyForcibly);
        }
    }

    @Test
    void aNewGuardThatHangsIsLostInTheEnd(@TempDir Path dir) throws Exception {
        try (var thread = new ProtocolThread("traffic")) {
            GuardLink link = start("echo '{\"@c\":\".ToAgent$Alive\"}'; exec sleep 60", dir, new Hasty(thread, 50));
            thread.execute(() -> link.prepare(RUN, false, _ -> {}, _ -> {}));

            eventually("the guard is given up", link.lost()::isDone);
            assertThat(link.lost()).isCompletedWithValue("its guard stopped answering");
        }
    }

    /** The run is a process group that nothing kills, as if it were stuck in the kernel. */
    @Test
    void theWaitForARunThatNeverGoesHasAnEnd(@TempDir Path dir) throws Exception {
        Process stuck = new ProcessBuilder("setsid", "sh", "-c", "echo; exec sleep 60").start();
        String script = """
                echo '{"@c":".ToAgent$Alive"}'
                grep -q Prepare
                echo '{"@c":".ToAgent$Started","run":1,"address":"","members":{"@c":".Members$OfProcessGroups","ids":[%d]}}'
                """.formatted(stuck.pid());
        try (var thread = new ProtocolThread("traffic")) {
            assertThat(stuck.getInputStream().read()).isEqualTo('\n');
            GuardLink link = start(script, dir, new Hasty(thread, 5));
            thread.execute(() -> link.prepare(RUN, false, _ -> {}, _ -> {}));

            eventually("the wait is over", link.cleanedUp()::isDone);
            assertThat(link.cleanedUp()).isCompletedWithValue(false);
        } finally {
            stuck.destroyForcibly();
        }
    }

    @Test
    void silenceCountsOnlyOnceTheGuardHasLetRunsExecute(@TempDir Path dir) throws Exception {
        String script = """
                echo '{"@c":".ToAgent$Alive"}'
                until [ -e "$0/warm" ]; do sleep 0.1; done
                echo '{"@c":".ToAgent$Thawed","killAtNanos":4000000000000000000}'
                exec sleep 60
                """;
        try (var thread = new ProtocolThread("traffic")) {
            GuardLink link = start(script, dir, thread);
            thread.execute(() -> link.prepare(RUN, false, _ -> {}, _ -> {}));

            Thread.sleep(5000);
            assertThat(link.lost()).isNotDone();

            Files.createFile(dir.resolve("warm"));
            eventually("the guard is given up", link.cleanedUp()::isDone);
            assertThat(link.lost()).isCompletedWithValue("its guard stopped answering");
        }
    }

    @Test
    void norWhileItWantsACore(@TempDir Path dir) throws Exception {
        String script = """
                echo '{"@c":".ToAgent$Alive"}'
                echo '{"@c":".ToAgent$Thawed","killAtNanos":4000000000000000000}'
                until [ -e "$0/through" ]; do :; done
                exec sleep 60
                """;
        try (var thread = new ProtocolThread("traffic")) {
            GuardLink link = start(script, dir, thread);
            thread.execute(() -> link.prepare(RUN, false, _ -> {}, _ -> {}));

            Thread.sleep(5000);
            boolean wasLost = link.lost().isDone();
            Files.createFile(dir.resolve("through"));

            assertThat(wasLost).isFalse();
            eventually("the guard is given up", link.cleanedUp()::isDone);
        }
    }

    @Test
    void inheritedGuardHearsOfAMoveThatOnlyTheNewAgentHasSeenEnd(@TempDir Path dir) throws Exception {
        Path orders = Files.createFile(dir.resolve("orders"));
        List<String> command = List.of("/bin/sh", "-c", "exec cat 3>&1 >>\"$0\"", orders.toString());
        var move = new BucketMove(
                "0123456789abcdef",
                new BucketAddress("s3://new", null),
                BucketMove.Stage.BEGUN,
                new StoreTime(0),
                0,
                0,
                List.of());
        try (var thread = new ProtocolThread("traffic")) {
            GuardLink.Saved saved =
                    new GuardLink(command, null, thread).startGuard().save(_ -> {});
            try {
                var next = new GuardLink(command, null, thread);
                next.follow(move);
                next.restore(saved, descriptor -> descriptor);

                eventually(
                        "the guard hears of the move",
                        () -> Files.readString(orders).contains("s3://new"));
            } finally {
                ProcessHandle.of(saved.process().pid()).ifPresent(ProcessHandle::destroyForcibly);
            }
        }
    }
}
