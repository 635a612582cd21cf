package lamplighter.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.TreeMap;

/** Either end of an HTTP connection, byte for byte, sharing no code with the relay. */
public final class RawClient implements AutoCloseable {
    /** A request or a reply. Header names ignore case. */
    public record Message(String line, Map<String, String> headers, String body) {
        public int status() {
            return Integer.parseInt(line.substring(9, 12));
        }

        public String refusal() {
            return headers.get("Lamplighter-Refused");
        }
    }

    private final Socket socket;
    private final InputStream in;

    public RawClient(InetSocketAddress address) throws IOException {
        this(new Socket(address.getAddress(), address.getPort()));
    }

    public RawClient(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(30_000);
        socket.setTcpNoDelay(true);
        in = new BufferedInputStream(socket.getInputStream());
    }

    /** Sends the text with each newline as CRLF. */
    public RawClient send(String lines) throws IOException {
        return sendExactly(lines.replace("\n", "\r\n"));
    }

    public RawClient sendExactly(String bytes) throws IOException {
        socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
        return this;
    }

    public Message head() throws IOException {
        String first = line();
        Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (String line = line(); !line.isEmpty(); line = line()) {
            String[] parts = line.split(": ?", 2);
            headers.merge(parts[0], parts[1], (a, b) -> a + ", " + b);
        }
        return new Message(first, headers, "");
    }

    public Message read() throws IOException {
        Message head = head();
        return new Message(head.line(), head.headers(), body(head));
    }

    public String body(Message head) throws IOException {
        if (head.headers().containsKey("Transfer-Encoding")) {
            var body = new StringBuilder();
            for (String chunk = chunk(); !chunk.isEmpty(); chunk = chunk()) {
                body.append(chunk);
            }
            return body.toString();
        }
        return bytes(Integer.parseInt(head.headers().getOrDefault("Content-Length", "0")));
    }

    public String chunk() throws IOException {
        String chunk = bytes(Integer.parseInt(line(), 16));
        line();
        return chunk;
    }

    public String bytes(int count) throws IOException {
        byte[] bytes = in.readNBytes(count);
        if (bytes.length < count) {
            throw new EOFException("closed after " + bytes.length + " of " + count + " bytes");
        }
        return new String(bytes, ISO_8859_1);
    }

    /** All that arrives until the other end closes. */
    public String rest() throws IOException {
        return new String(in.readAllBytes(), ISO_8859_1);
    }

    public String line() throws IOException {
        var line = new ByteArrayOutputStream();
        for (int b = in.read(); b != '\n'; b = in.read()) {
            if (b < 0) {
                throw new EOFException("closed within a line");
            }
            line.write(b);
        }
        return line.toString(ISO_8859_1).stripTrailing();
    }

    public void shutOutput() throws IOException {
        socket.shutdownOutput();
    }

    public void reset() throws IOException {
        socket.setSoLinger(true, 0);
        socket.close();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
