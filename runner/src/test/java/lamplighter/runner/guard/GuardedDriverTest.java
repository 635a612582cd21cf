package lamplighter.runner.guard;

import static lamplighter.runner.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lamplighter.node.HostPort;
import lamplighter.runner.drivers.Driver;
import lamplighter.runner.sockets.RunSockets;
import lamplighter.runner.sockets.SocketTable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A driver is trusted with nothing. The test stands in for the daemon that it asks for a container. */
@Timeout(120)
class GuardedDriverTest {
    /** It shares its port, and closes it on SIGUSR1. */
    private static final String SERVER = """
            import os, signal, socket, sys, time
            server = socket.create_server(("127.0.0.1", 0), reuse_port=True, backlog=500)
            if os.path.exists("defers"): server.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 30)
            signal.signal(signal.SIGUSR1, lambda *_: server.close())
            print(os.getpid(), file=open("pid", "w"), flush=True)
            print("127.0.0.1:%d" % server.getsockname()[1], file=open("address", "w"), flush=True)
            time.sleep(100)
            """;

    private static final String AWAITS_DAEMON = """
            [ $1 = stop ] && { echo $$ >stopping; [ -e hangs ] && exec sleep 600; exit; }
            echo $LAMPLIGHTER_CGROUP >cgroup
            until [ -s address ]; do [ -e fails ] && exit 1; sleep 0.02; done
            cat address
            """;

    @TempDir
    Path folder;

    private final List<Process> containers = new ArrayList<>();
    private GuardFixture fixture;

    @BeforeEach
    void aStartIsUnderWay() throws Exception {
        fixture = new GuardFixture(folder, Driver.Settings::new, AWAITS_DAEMON, Duration.ofSeconds(3), true);
        fixture.lease(Duration.ofHours(1));
        fixture.start(1, "shop");
        eventually("the driver is called", () -> !fixture.lines("cgroup").isEmpty());
    }

    @AfterEach
    void stop() {
        containers.forEach(container -> container.destroyForcibly().onExit().join());
        if (fixture != null) {
            fixture.close();
        }
    }

    @Test
    void aDaemonsContainerIsFrozenAndKilledWithNoCall() throws Exception {
        wake();

        fixture.setLapsed(true);
        Path events = Path.of(fixture.lines("cgroup").getFirst(), "container/cgroup.events");
        eventually("it is frozen", () -> Files.readString(events).equals("populated 1\nfrozen 1\n"));
        fixture.tell(runs -> runs.kill(1));

        assertThat(awaitEnd()).isEqualTo("killed");
        assertThat(GuardFixture.states(fixture.lines("pid"))).isEmpty();
        assertThat(fixture.lines("stopping")).isEmpty();
        assertThat(Path.of(fixture.lines("cgroup").getFirst())).doesNotExist();
    }

    @Test
    void aStopThatHangsEndsWithItsRun() throws Exception {
        wake();
        Files.createFile(folder.resolve("hangs"));

        fixture.tell(runs -> runs.stop(1));

        assertThat(awaitEnd()).contains("did not exit when asked");
        assertThat(GuardFixture.states(List.of(
                        fixture.lines("stopping").getFirst(),
                        fixture.lines("pid").getFirst())))
                .isEmpty();
    }

    @Test
    void aCrashIsNoticedWithoutARequest() throws Exception {
        wake();

        containers.getFirst().destroyForcibly();

        assertThat(awaitEnd()).contains("exited");
    }

    @ParameterizedTest
    @ValueSource(strings = {"is killed", "fails", "loses its lease", "loses its agent"})
    void aContainerThatComesLateNeverRunsIfItsStart(String fate) throws Exception {
        switch (fate) {
            case "is killed" -> fixture.tell(runs -> runs.kill(1));
            case "fails" -> Files.createFile(folder.resolve("fails"));
            case "loses its lease" -> fixture.setLapsed(true);
            default -> fixture.tell(runs -> runs.killAll(() -> {}));
        }
        eventually("it is over", () -> fixture.gone.containsKey(1) || fixture.isFrozen());

        startContainer(true);
        Thread.sleep(2000);

        assertThat(fixture.lines("pid")).isEmpty();
    }

    @Test
    void aContainerOutsideTheCgroupIsRefusedAndTheDriverIsToldToStopIt() throws Exception {
        startContainer(false);

        assertThat(awaitEnd()).contains("left no process in $LAMPLIGHTER_CGROUP");
        assertThat(fixture.started).isEmpty();
        assertThat(fixture.lines("stopping")).hasSize(1);
    }

    @Test
    void anEndingDoesNotQuoteALineThatIsNoAddress() throws Exception {
        Process container = new ProcessBuilder("sleep", "600").start();
        containers.add(container);
        Files.writeString(Path.of(fixture.lines("cgroup").getFirst(), "cgroup.procs"), Long.toString(container.pid()));

        Files.writeString(folder.resolve("address"), "connecting to postgres://shop:dummy-pw@db.invalid/shop\n");

        assertThat(awaitEnd()).contains("no IP:PORT").doesNotContain("dummy-pw");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noConnectionPassesThatLeadsToAProgramThatSharesThePort(boolean appDefersAccepting) throws Exception {
        if (appDefersAccepting) {
            Files.createFile(folder.resolve("defers"));
        }
        ToAgent.Started run = wake();
        var sockets = new RunSockets(new SocketTable(), run.address(), run.members());
        InetSocketAddress port = HostPort.parse(run.address()).resolve();
        assertThat(sockets.listensAlone() && sockets.listens()).isTrue();
        try (var client = SocketChannel.open(port)) {
            assertThat(sockets.hasConnectionFrom((InetSocketAddress) client.getLocalAddress()))
                    .isTrue();
        }

        try (var stranger = ServerSocketChannel.open(StandardProtocolFamily.INET)) {
            stranger.setOption(StandardSocketOptions.SO_REUSEPORT, true)
                    .bind(port)
                    .configureBlocking(false);
            int strangers = 0;
            while (strangers < 20) {
                try (var client = SocketChannel.open(port);
                        var taken = stranger.accept()) {
                    boolean passes = sockets.hasConnectionFrom((InetSocketAddress) client.getLocalAddress());
                    assertThat(passes).isEqualTo(taken == null && !appDefersAccepting);
                    strangers += taken == null ? 0 : 1;
                }
            }
            assertThat(sockets.listensAlone()).isFalse();

            new ProcessBuilder(
                            "/bin/sh",
                            "-c",
                            "kill -USR1 " + fixture.lines("pid").getFirst())
                    .start()
                    .waitFor();
            eventually("the port is the stranger's alone", () -> !sockets.listens());
        }
    }

    private ToAgent.Started wake() throws Exception {
        startContainer(true);
        eventually("it has started", () -> fixture.started.containsKey(1));
        return fixture.started.get(1);
    }

    /** As a runtime does, it makes any cgroup that is missing. */
    private void startContainer(boolean inside) throws IOException {
        String enter = "c=$(cat cgroup)/container; mkdir -p $c && echo 0 >$c/cgroup.procs && ";
        containers.add(
                new ProcessBuilder("/bin/sh", "-c", (inside ? enter : "") + "exec /usr/bin/python3 -c \"$0\"", SERVER)
                        .directory(folder.toFile())
                        .start());
    }

    private String awaitEnd() throws Exception {
        eventually("it is gone", () -> fixture.gone.containsKey(1));
        return fixture.gone.get(1);
    }
}
