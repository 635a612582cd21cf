package lamplighter.runner.network;

import static java.net.StandardProtocolFamily.INET;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;
import lamplighter.node.NetworkNamespace;
import lamplighter.node.SystemCall;

/**
 * The containers' name server. It listens in the router, and passes each query unread to the machine's {@link NameServers}.
 * Those may be on the machine's loopback, or have no IPv4 address.
 */
final class NameRelay {
    static final String ADDRESS = "169.254.64.53";

    /** Of a query, and of an answer by UDP. */
    private static final int MOST_BYTES = 4096;

    private static final int MOST_STREAM_BYTES = 65_535;
    private static final int QUEUE_BYTES = 4 << 20;
    private static final int IDLE_MILLIS = 10_000;
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(100);

    private final Lookups byUdp = new Lookups(8, 1024);
    private final Lookups byTcp = new Lookups(2, 64);
    private final DatagramSocket datagrams;
    private final ServerSocket listener;

    /** Once the router has its address. It serves until this process exits. */
    NameRelay(SystemCall.Descriptor router) throws IOException {
        var address = new InetSocketAddress(InetAddress.ofLiteral(ADDRESS), NameServers.PORT);
        datagrams = NetworkNamespace.inside(router, () -> DatagramChannel.open(INET))
                .bind(address)
                .socket();
        datagrams.setReceiveBufferSize(QUEUE_BYTES);
        listener = NetworkNamespace.inside(router, () -> ServerSocketChannel.open(INET))
                .bind(address)
                .socket();
        repeat(this::takeDatagram);
        repeat(this::takeConnection);
    }

    private static void repeat(Lookups.Lookup step) {
        Thread.ofPlatform().daemon().name("names").start(() -> {
            while (true) {
                try {
                    step.run();
                } catch (IOException _) {
                    LockSupport.parkNanos(PAUSE_AFTER_FAILURE.toNanos()); // As when no descriptor is free.
                }
            }
        });
    }

    /** One for which there is no room is dropped. */
    private void takeDatagram() throws IOException {
        DatagramPacket packet = receive(datagrams);
        var container = (InetSocketAddress) packet.getSocketAddress();
        byte[] query = contentOf(packet);
        var _ = byUdp.start(container.getAddress(), () -> {
            byte[] answer = NameServers.ask((server, timeoutMillis) -> {
                try (var socket = new DatagramSocket()) {
                    socket.connect(server);
                    socket.setSoTimeout(timeoutMillis);
                    socket.send(new DatagramPacket(query, query.length));
                    return contentOf(receive(socket));
                }
            });
            datagrams.send(new DatagramPacket(answer, answer.length, container));
        });
    }

    private static DatagramPacket receive(DatagramSocket socket) throws IOException {
        var packet = new DatagramPacket(new byte[MOST_BYTES], MOST_BYTES);
        socket.receive(packet);
        return packet;
    }

    private static byte[] contentOf(DatagramPacket packet) {
        return Arrays.copyOf(packet.getData(), packet.getLength());
    }

    private void takeConnection() throws IOException {
        Socket container = listener.accept();
        if (!byTcp.start(container.getInetAddress(), () -> serve(container))) {
            container.close();
        }
    }

    /** Until it closes or falls silent. */
    private static void serve(Socket container) throws IOException {
        try (container) {
            container.setSoTimeout(IDLE_MILLIS);
            while (true) {
                byte[] query = read(container, MOST_BYTES);
                write(container, NameServers.ask((server, timeoutMillis) -> {
                    try (var socket = new Socket()) {
                        socket.connect(server, timeoutMillis);
                        socket.setSoTimeout(timeoutMillis);
                        write(socket, query);
                        return read(socket, MOST_STREAM_BYTES);
                    }
                }));
            }
        }
    }

    private static byte[] read(Socket socket, int mostBytes) throws IOException {
        var input = new DataInputStream(socket.getInputStream());
        int length = input.readUnsignedShort();
        if (length > mostBytes) {
            throw new IOException("the message is too long");
        }
        byte[] message = new byte[length];
        input.readFully(message);
        return message;
    }

    private static void write(Socket socket, byte[] message) throws IOException {
        byte[] framed = new byte[Short.BYTES + message.length];
        ByteBuffer.wrap(framed).putShort((short) message.length).put(message);
        socket.getOutputStream().write(framed);
    }
}
