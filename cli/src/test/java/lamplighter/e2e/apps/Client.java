package lamplighter.e2e.apps;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;

/** One bare connection to an edge, for streams and large bodies. */
final class Client implements AutoCloseable {
    final InputStream in;
    final OutputStream out;

    private final Socket socket;

    /** Sends the head of a request. */
    Client(Daemon edge, String requestLine, String hostname, String... headers) throws IOException {
        socket = new Socket(
                InetAddress.getLoopbackAddress(),
                URI.create("http://" + edge.listen()).getPort());
        socket.setSoTimeout((int) Cluster.PATIENCE.toMillis());
        in = new BufferedInputStream(socket.getInputStream());
        out = socket.getOutputStream();
        var head = new StringBuilder(requestLine + " HTTP/1.1\r\nHost: " + hostname + "\r\n");
        for (String header : headers) {
            head.append(header).append("\r\n");
        }
        out.write(head.append("\r\n").toString().getBytes(ISO_8859_1));
    }

    static Client events(Daemon edge, String hostname) throws IOException {
        var client = new Client(edge, "GET /events", hostname);
        client.readThrough("data: ");
        return client;
    }

    static Client webSocket(Daemon edge, String hostname) throws IOException {
        var client = new Client(
                edge,
                "GET /websocket",
                hostname,
                "Connection: Upgrade",
                "Upgrade: websocket",
                "Sec-WebSocket-Version: 13",
                "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==");
        client.readThrough(" 101 ");
        client.readThrough("\r\n\r\n");
        return client;
    }

    /** Sends a short text frame, masked with zeroes, and returns the text of the answer. */
    String echo(String text) throws IOException {
        out.write(new byte[] {(byte) 0x81, (byte) (0x80 | text.length()), 0, 0, 0, 0});
        out.write(text.getBytes(ISO_8859_1));
        in.skipNBytes(1);
        return new String(in.readNBytes(in.read()), ISO_8859_1);
    }

    String readThrough(String end) throws IOException {
        var text = new StringBuilder();
        while (text.indexOf(end) < 0) {
            int next = in.read();
            if (next < 0) {
                throw new EOFException("no '" + end.strip() + "' in: " + text);
            }
            text.append((char) next);
        }
        return text.toString();
    }

    /** Returns once the other end has closed or reset the connection. */
    void awaitClosed() throws IOException {
        try {
            in.transferTo(OutputStream.nullOutputStream());
        } catch (SocketException _) {
            // A reset is a close too.
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
