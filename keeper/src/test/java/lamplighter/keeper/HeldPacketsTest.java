package lamplighter.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which held packets count as the run's wait (rule 29). */
class HeldPacketsTest extends WithMachine {
    private static final String SOCKETS = "import signal, socket, struct; udp = socket.socket(type=socket.SOCK_DGRAM); "
            + "raw = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_TCP); "
            + "tcp = lambda sequence, acknowledged, length=1: raw.sendto("
            + "struct.pack('>HHIIBB6x', 40000, 2003, sequence, acknowledged, 0x50, 0x18) + bytes(length), ('192.0.2.2', 0))";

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
    void aPacketOfTcpThatNobodyWaitsOnIsNoWait() throws IOException {
        TestVolume volume = sendWriteAndSend("[tcp(n, 0) for n in range(20)]", "tcp(20, 0)");

        assertThat(volume.counters().waits().saves()).isZero();
    }

    /** In turn: calls that are answered, the first after an answer, one that is repeated, and an upload. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"n, n; 20, 20", "n, 0; 20, 1", "0, 0; 0, 0", "n, 0; 20, 0, 1400"})
    void anyOtherIs(String earlier, String held) throws IOException {
        TestVolume volume = sendWriteAndSend("[tcp(" + earlier + ") for n in range(20)]", "tcp(" + held + ")");

        assertThat(volume.counters().waits().saves()).isPositive();
    }

    private TestVolume writeAndSend(String code) throws IOException {
        return sendWriteAndSend("pass", code);
    }

    /** The code may call {@code tcp(sequence, acknowledged, length)}. */
    private TestVolume sendWriteAndSend(String earlier, String code) throws IOException {
        Path root = Files.createDirectory(machine.folder.resolve("mount"));
        Sandbox.Script app = machine.sandbox.start(machine.sandbox.home, """
                mkfifo go sent go-on
                exec unshare --net sh -ec '
                ip link add near type veth peer far; ip address add 192.0.2.1/24 dev near; ip link set near up; ip link set far up
                echo $$; cat go; python3 -c "$0; $1"; : >sent; cat go-on; cd %s/data; echo x >log
                python3 -c "$0; $2; signal.pause()"
                ' "%s" "%s" "%s"
                """.formatted(root, SOCKETS, earlier, code));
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
        long seeded = volume.counters().written();
        volume.send(new ToKeeper.Save(volume.handle, seeded, true));
        volume.next(FromKeeper.Saved.class, saved -> saved.changes() >= seeded);
        machine.sandbox.run(": >go; cat sent");
        // The volume's thread looks at the packets between two orders.
        volume.status();
        volume.status();
        bucket.hold(HEAD_PUT);
        machine.sandbox.run(": >go-on");
        volume.send(new ToKeeper.Save(
                volume.handle, volume.next(FromKeeper.Wanted.class).changes(), true));
        volume.status();
        return volume;
    }
}
