package lamplighter.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which held packets count as the run's wait (rule 29). */
class HeldPacketsTest extends WithMachine {
    private static final String METRIC = "udp.sendto(b'tick', ('192.0.2.2', 8125))";

    @Test
    void aMetricIsNoWaitUntilACommitIsHeldToo() throws IOException {
        TestVolume volume = writeAndSend(METRIC);
        assertThat(volume.counters().waits().saves()).isZero();

        volume.send(new ToKeeper.Save(volume.handle, volume.counters().written()));
        volume.status();
        assertThat(volume.counters().waits().saves()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "socket.socket().connect(('192.0.2.2', 5432))",
                "udp.sendto(b'query', ('192.0.2.2', 53))",
                "[" + METRIC + " for _ in range(100)]"
            })
    void aCallAQueryAndAFullSocketAreWaits(String code) throws IOException {
        Counters counters = writeAndSend(code).counters();

        Machine.await("a save is awaited", () -> counters.waits().saves() > 0);
        var before = counters.waits();
        Machine.await("the wait goes on", () -> counters.waits().waited().compareTo(before.waited()) > 0);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/sender-over-tcp-outlasts-its-stop.md", withExceptions = AssertionError.class)
    void aPacketOfTcpThatNobodyWaitsOnIsNoWait() throws IOException {
        TestVolume volume =
                writeAndSend("s = socket.socket(); s.setblocking(False); s.connect_ex(('192.0.2.2', 2003))");

        assertThat(volume.counters().waits().saves()).isZero();
    }

    private TestVolume writeAndSend(String code) throws IOException {
        Path root = Files.createDirectory(machine.folder.resolve("mount"));
        Sandbox.Script app = machine.sandbox.start(machine.sandbox.home, """
                mkfifo go
                exec unshare --net sh -ec '
                ip link add near type veth peer far; ip address add 192.0.2.1/24 dev near; ip link set near up; ip link set far up
                echo $$; cat go; cd %s/data; echo x >log
                python3 -c "import signal, socket; udp = socket.socket(type=socket.SOCK_DGRAM); $0; signal.pause()"
                ' "%s"
                """.formatted(root, code));
        Machine.await("it has a network", () -> !app.printed().isEmpty());
        TestVolume volume = machine.open("shop");
        volume.send(new ToKeeper.Mount(
                volume.handle,
                machine.sandbox.namespace(),
                "/proc/" + Long.parseLong(app.printed()) + "/ns/net",
                root.toString(),
                machine.sandbox.ids,
                volume.folders,
                volume.user,
                volume.quota,
                volume.lazy));
        volume.next(FromKeeper.Mounted.class);
        bucket.hold(HEAD_PUT);
        machine.sandbox.run(": >go");
        volume.send(new ToKeeper.Save(
                volume.handle, volume.next(FromKeeper.Wanted.class).changes(), true));
        volume.status();
        return volume;
    }
}
