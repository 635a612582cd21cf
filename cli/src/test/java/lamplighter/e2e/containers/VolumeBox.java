package lamplighter.e2e.containers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.StoredObjects;
import lamplighter.keeper.Counters;
import lamplighter.keeper.FromKeeper;
import lamplighter.keeper.ToKeeper;
import lamplighter.node.NetworkNamespace;
import lamplighter.node.ProtocolThread;
import lamplighter.runner.cgroups.OwnCgroup;
import lamplighter.runner.container.ContainerSettings;
import lamplighter.runner.container.ContainerSpec;
import lamplighter.runner.guard.GuardLink;
import lamplighter.runner.guard.RunnerSettings;
import lamplighter.runner.network.Destination;
import lamplighter.runner.network.Firewall;
import lamplighter.runner.process.Program;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.Limits;
import lamplighter.runner.run.Run;
import lamplighter.runner.run.RunListener;
import lamplighter.runner.run.RunSpec;
import lamplighter.runner.run.VolumeMount;

/** A real guard, keeper and store, with the test in the agent's place. Each container is busybox, and runs the scripts that it is sent. */
final class VolumeBox implements AutoCloseable {
    /** The guard's, in the test's own network namespace. */
    static final String NAME_SERVER = "127.0.0.53";

    /** The folder that is every container's image. */
    final Path image;

    final BucketPath bucket;
    private final Path log;
    private final Path data;
    private final Cluster cluster;
    private final ProtocolThread thread = new ProtocolThread("agent");
    private final GuardLink guard;

    VolumeBox(Path dir, Destination... allowed) throws IOException {
        TestImages.assumeContainersCanRun();
        image = dir.resolve("image");
        data = Files.createDirectory(dir.resolve("box"));
        log = dir.resolve("guard.log");
        TestImages.sh(
                "umask 22; mkdir -p $1/bin; cp $(command -v busybox) $1/bin; chroot $1 /bin/busybox --install /bin",
                image);
        cluster = Cluster.start(dir);
        bucket = new BucketPath(cluster);
        String keys =
                StoredObjects.KEYS.entrySet().stream().map(Object::toString).collect(joining(" "));
        Path launcher = Files.writeString(dir.resolve("launcher"), """
                #!/bin/sh
                [ "$1" != guard ] || exec unshare --mount sh -c 'mount --bind %s /etc/resolv.conf && exec "$@"' sh "$0" - "$@"
                [ "$1" != - ] || shift
                exec env -i PATH="$PATH" LAMPLIGHTER_BUILD="$LAMPLIGHTER_BUILD" LAMPLIGHTER_AOT="$LAMPLIGHTER_AOT" %s %s "$@" 2>>%s
                """.formatted(
                        Files.writeString(dir.resolve("resolv.conf"), "nameserver " + NAME_SERVER),
                        keys,
                        System.getProperty("lamplighter.launcher"),
                        log));
        assertThat(launcher.toFile().setExecutable(true)).isTrue();
        var containers = new ContainerSettings(
                Program.find("runc").orElseThrow(),
                Program.find("catatonit").orElseThrow(),
                data.resolve("images").toString(),
                List.of(),
                new ContainerSpec(
                        "rootfs:" + image,
                        List.of("nc", "-ll", "-p", "8080", "-e", "sh"),
                        new Limits(256 << 20, 2, 512)),
                new Firewall(List.of(allowed), List.of()));
        var settings = new RunnerSettings(
                "volumes", containers, null, OwnCgroup.prepare(true), 0, Map.of(), 60_000, 1000, data.toString());
        var command = List.of(
                launcher.toString(), "guard", "--name=a", "--bucket=s3://fleet", "--endpoint=" + bucket.endpoint());
        guard = new GuardLink(command, settings, thread).startGuard();
        within(guard.ready());
        lease(Duration.ofHours(1));
    }

    void lease(Duration length) {
        guard.leaseExtended("first", thread.now().plus(length));
    }

    boolean isFrozen() {
        return guard.isFrozen();
    }

    boolean hasLostGuard() {
        return guard.lost().isDone();
    }

    String log() throws IOException {
        return Files.readString(log);
    }

    Optional<ProcessHandle> keeper() {
        return ProcessHandle.current()
                .descendants()
                .filter(process ->
                        process.info().commandLine().orElse("").matches(".*/java .* keeper .*" + data + ".*"))
                .findFirst();
    }

    void loseCache() {
        TestImages.sh("rm -rf $1/volume-cache", data);
    }

    Volume open(String name) {
        var volume = new Volume(name);
        volume.send(new ToKeeper.Open(volume.handle, 1, 0, null));
        volume.await(FromKeeper.Opened.class, _ -> true);
        return volume;
    }

    private <T> T ask(Supplier<T> question) {
        return within(CompletableFuture.supplyAsync(question, thread));
    }

    private static <T> T within(CompletableFuture<T> future) {
        return future.copy().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
    }

    final class Volume {
        final int handle;
        long quotaBytes = 1 << 30;
        List<String> lazy = List.of();
        private final List<FromKeeper> news = new CopyOnWriteArrayList<>();

        private Volume(String name) {
            handle = ask(() -> guard.volumes().load(name, null, 0, this::hear));
        }

        private void hear(FromKeeper said) {
            news.add(said);
            if (said instanceof FromKeeper.Wanted wanted) {
                send(new ToKeeper.Save(wanted.handle(), wanted.changes()));
            }
        }

        void send(ToKeeper order) {
            thread.execute(() -> guard.volumes().send(order));
        }

        <T extends FromKeeper> T await(Class<T> type, Predicate<T> wanted) {
            return org.awaitility.Awaitility.await(type.getSimpleName())
                    .atMost(PATIENCE)
                    .pollInterval(Duration.ofMillis(5))
                    .until(
                            () -> news.stream()
                                    .filter(type::isInstance)
                                    .map(type::cast)
                                    .filter(wanted)
                                    .findFirst(),
                            Optional::isPresent)
                    .orElseThrow();
        }

        Counters counters() {
            return guard.volumes().counters(handle);
        }

        /** Waits as a reply would. */
        void gate() {
            long written = counters().written();
            send(new ToKeeper.Save(handle, written));
            await(FromKeeper.Saved.class, saved -> saved.changes() >= written);
        }

        void close() {
            send(new ToKeeper.Close(handle));
            assertThat(end().cause()).isEqualTo(FromKeeper.Cause.CLOSED);
        }

        FromKeeper.Ended end() {
            return await(FromKeeper.Ended.class, _ -> true);
        }

        Container start(String... folders) {
            var container = new Container(ask(guard::nextRun));
            var run = new Run(container.id, "%032x".formatted(handle), "app", 1, Map.of(), RunSpec.NONE);
            var mount = new VolumeMount(handle, List.of(folders), quotaBytes, lazy);
            thread.execute(() -> guard.start(run, mount, container));
            return container;
        }
    }

    final class Container implements RunListener {
        private final int id;
        private final CompletableFuture<NetworkNamespace> network = new CompletableFuture<>();
        private final CompletableFuture<Ending> ending = new CompletableFuture<>();

        private Container(int id) {
            this.id = id;
        }

        @Override
        public void started(int run, String address) {
            guard.reached(run);
            guard.promote(run);
            network.complete(NetworkNamespace.parse(address.substring(address.indexOf('@') + 1)));
        }

        @Override
        public void gone(int run, Ending why) {
            network.completeExceptionally(new AssertionError(why));
            ending.complete(why);
        }

        /** Returns at once. The socket gets what the script prints. */
        Socket begin(String script) {
            NetworkNamespace inside = within(network);
            try {
                Socket socket = await().atMost(PATIENCE)
                        .pollInSameThread()
                        .pollInterval(Duration.ofMillis(5))
                        .ignoreExceptionsInstanceOf(IOException.class)
                        .until(
                                () -> inside.inside(() -> new Socket(InetAddress.ofLiteral("127.0.0.1"), 8080)),
                                Socket::isConnected);
                socket.setSoTimeout((int) PATIENCE.toMillis());
                socket.getOutputStream().write(("exec 2>&1; " + script + "\nexit\n").getBytes(UTF_8));
                return socket;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        String sh(String script) throws IOException {
            try (Socket socket = begin(script)) {
                return new String(socket.getInputStream().readAllBytes(), UTF_8).strip();
            }
        }

        Ending kill() {
            beginToKill();
            return end();
        }

        void beginToKill() {
            guard.kill(id);
        }

        /** Its stop timeout is one second. */
        void askToStop() {
            guard.stop(id);
        }

        boolean isGone() {
            return ending.isDone();
        }

        Ending end() {
            return within(ending);
        }
    }

    @Override
    public void close() throws IOException {
        try {
            guard.dismiss();
        } catch (InterruptedException e) {
            throw new IOException(e);
        } finally {
            System.out.println(log());
            thread.close();
            guard.volumes().boxStarts(); // It deletes the counters of the volumes that were left open.
            bucket.close();
            cluster.close();
        }
    }
}
