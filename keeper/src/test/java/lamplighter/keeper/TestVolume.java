package lamplighter.keeper;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import lamplighter.protocol.kernel.Json;
import lamplighter.volume.tree.Owner;
import lamplighter.volume.tree.Quota;

/** One loaded volume, as the keeper's parent sees it. Orders and answers go through their encoding. */
final class TestVolume {
    final int handle;
    final Path countersFile;
    Quota quota = new Quota(1 << 30, 100_000);
    List<ToKeeper.Folder> folders = List.of(new ToKeeper.Folder("/data", null));
    List<String> lazy = List.of();
    Owner user = Owner.ROOT;
    Sandbox sandbox;
    String cgroup;

    /** Where it was last mounted. */
    Path root;

    private final Machine machine;
    private final BlockingQueue<FromKeeper> news = new LinkedBlockingQueue<>();
    private volatile FromKeeper.Ended ended;
    private final CompletableFuture<Void> paused = new CompletableFuture<>();
    private volatile CompletableFuture<Void> pause;
    private Counters counters;

    TestVolume(Machine machine, int handle) {
        this.machine = machine;
        this.handle = handle;
        sandbox = machine.sandbox;
        countersFile = machine.folder.resolve("counters" + handle);
    }

    void hear(FromKeeper said) {
        if (said instanceof FromKeeper.Status && pause != null) {
            paused.complete(null);
            pause.join();
        }
        news.add(Json.decode(Json.encode(said), FromKeeper.class).orElseThrow());
        if (said instanceof FromKeeper.Ended end) {
            ended = end;
        }
    }

    void send(ToKeeper order) {
        machine.keeper.obey(Json.decode(Json.encode(order), ToKeeper.class).orElseThrow());
    }

    <T extends FromKeeper> T next(Class<T> type) {
        return next(type, _ -> true);
    }

    /** Passes over other news, but not over a refusal or the end. */
    <T extends FromKeeper> T next(Class<T> type, Predicate<T> wanted) {
        while (true) {
            FromKeeper said;
            try {
                said = news.poll(Machine.PATIENCE.toSeconds(), SECONDS);
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
            if (type.isInstance(said) && wanted.test(type.cast(said))) {
                return type.cast(said);
            }
            assertThat(said)
                    .as("while waiting for " + type.getSimpleName())
                    .isNotNull()
                    .isNotInstanceOfAny(FromKeeper.Ended.class, FromKeeper.NotMounted.class);
        }
    }

    TestVolume open() {
        send(new ToKeeper.Open(handle, 1, 0, null));
        next(FromKeeper.Opened.class);
        return this;
    }

    TestVolume mount() {
        askToMount();
        next(FromKeeper.Mounted.class);
        return this;
    }

    void askToMount() {
        try {
            root = Files.createTempDirectory(machine.folder, "mount");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        send(new ToKeeper.Mount(
                handle,
                sandbox.namespace(),
                null,
                root.toString(),
                sandbox.ids,
                folders,
                user,
                quota,
                lazy,
                null,
                cgroup));
    }

    Path data() {
        return root.resolve("data");
    }

    Sandbox.Script start(String script) {
        return sandbox.start(data(), script);
    }

    String run(String script) {
        return start(script).result();
    }

    Counters counters() {
        try {
            counters = counters == null ? Counters.map(countersFile) : counters;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return counters;
    }

    /** Waits as a reply would. */
    void gate() {
        long writeBack = counters().nextWriteBack();
        if (writeBack > 0) {
            send(new ToKeeper.Save(handle, 0));
            next(FromKeeper.Saved.class, _ -> counters().writtenBack() >= writeBack);
        }
        awaitSaved(counters().written());
    }

    void awaitSaved(long changes) {
        if (counters().saved() < changes) {
            send(new ToKeeper.Save(handle, changes));
            next(FromKeeper.Saved.class, saved -> saved.changes() >= changes);
        }
    }

    FromKeeper.Status status() {
        send(new ToKeeper.Ask(handle));
        return next(FromKeeper.Status.class);
    }

    /** Once, and only with a keeper in this JVM: holds up the volume's thread. */
    void pauseUntil(CompletableFuture<Void> resume) {
        pause = resume;
        send(new ToKeeper.Ask(handle));
        Machine.await("it is paused", paused::isDone);
    }

    /** Also waits for the last save. */
    TestVolume unmount() {
        send(new ToKeeper.Unmount(handle));
        long changes = next(FromKeeper.Unmounted.class).changes();
        next(FromKeeper.Saved.class, saved -> saved.changes() >= changes);
        return this;
    }

    FromKeeper.Ended close() {
        send(new ToKeeper.Close(handle));
        assertThat(end().cause()).as(ended::reason).isEqualTo(FromKeeper.Cause.CLOSED);
        return ended;
    }

    /** As if its box had died. */
    void abandon() {
        send(new ToKeeper.Abandon(handle));
        end();
    }

    FromKeeper.Ended end() {
        Machine.await("the volume has ended", () -> ended != null);
        return ended;
    }
}
