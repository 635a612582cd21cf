package lamplighter.e2e.containers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import lamplighter.node.NetworkNamespace;

/**
 * One container of an app, as its own record tells of it. The test keeps that file open, so it can read what was written
 * up to the last instant. It also sends requests straight to the program, past the box, so that one which only logs
 * requests leaves a mark whenever it can run.
 */
final class Copy implements AutoCloseable {
    final String app;
    final String box;
    final long startedAt;

    private final ProcessHandle init;
    private final WayOut wayOut;
    private final RandomAccessFile record;

    /** @throws IOException if the container has no record yet */
    Copy(ProcessHandle init, WayOut wayOut) throws IOException {
        this.init = init;
        this.wayOut = wayOut;
        Path proc = Path.of("/proc/" + init.pid());
        startedAt = Files.getLastModifiedTime(proc.resolve("root/tmp/started")).toMillis();
        String variables = "\0" + Files.readString(proc.resolve("environ"));
        app = variable(variables, "LAMPLIGHTER_APP");
        box = variable(variables, "LAMPLIGHTER_BOX");
        int port = Integer.parseInt(variable(variables, "PORT"));
        var network = NetworkNamespace.of(init.pid());
        request(network, port);
        record = new RandomAccessFile(proc.resolve("root/tmp/record").toFile(), "r");
        Thread.ofPlatform().daemon().start(() -> {
            while (init.isAlive()) {
                request(network, port);
                LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
            }
        });
    }

    private static String variable(String variables, String name) throws IOException {
        var found = Pattern.compile("\0" + name + "=([^\0]*)").matcher(variables);
        if (!found.find()) {
            throw new IOException("it has exited");
        }
        return found.group(1);
    }

    /** A program that is stopped finds the request waiting when it wakes. */
    private static void request(NetworkNamespace network, int port) {
        try (Socket socket = network.inside(() -> new Socket(InetAddress.getLoopbackAddress(), port))) {
            socket.setSoTimeout(2000);
            socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(UTF_8));
            socket.getInputStream().readAllBytes();
        } catch (IOException _) {
            // Only its record counts.
        }
    }

    boolean couldAct() {
        return wayOut.isOpen();
    }

    /** Its start, unless it was seen to be sealed off after that. */
    long actsFrom() {
        return Math.max(startedAt, wayOut.closedAt());
    }

    boolean isAlive() {
        return init.isAlive();
    }

    /** The moments at which it ran, in milliseconds of the machine's clock. */
    synchronized LongStream marks() throws IOException {
        byte[] bytes = new byte[(int) record.length()];
        record.seek(0);
        record.readFully(bytes);
        return new String(bytes, UTF_8).lines().mapToLong(line -> Math.round(Double.parseDouble(line) * 1000));
    }

    long lastRanAt() throws IOException {
        return marks().max().orElse(startedAt);
    }

    @Override
    public synchronized void close() throws IOException {
        record.close();
    }

    @Override
    public String toString() {
        return app + " on " + box + ", started at " + startedAt;
    }
}
