package lamplighter.runner.image;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** Serves a layout on loopback, under any repository's name, and misbehaves as a test tells it to. */
final class FakeRegistry implements AutoCloseable {
    final List<Request> requests = new CopyOnWriteArrayList<>();
    volatile Handler handler = Request::serve;

    /** Of every manifest, in Base64. */
    volatile List<String> signatures = List.of();

    private final ServerSocket listener = new ServerSocket(0, 64, InetAddress.getLoopbackAddress());
    private final Path layout;

    @FunctionalInterface
    interface Handler {
        void handle(Request request) throws IOException, InterruptedException;
    }

    record Request(
            boolean isHead, String path, Map<String, String> headers, String body, Path layout, OutputStream out) {
        String header(String name) {
            return headers.getOrDefault(name, "");
        }

        /** The first byte that it asks for. */
        int start() {
            return Integer.parseInt("0" + header("range").replaceAll("\\D", ""));
        }

        void serve() throws IOException {
            serve(start(), Integer.MAX_VALUE);
        }

        /** Sends no more than so many bytes of the body. */
        void serve(int start, int most) throws IOException {
            String name = path.substring(path.lastIndexOf('/') + 1);
            String digest =
                    name.contains(":") ? Layouts.hexOf(name) : Layouts.digestOf(new ImageRef.Layout(layout, name));
            byte[] all = Files.readAllBytes(layout.resolve("blobs/sha256").resolve(digest));
            String range = "Content-Range: bytes %d-%d/%d".formatted(start, all.length - 1, all.length);
            String type = "Content-Type: application/"
                    + (path.contains("/manifests/") ? "vnd.oci.image.manifest.v1+json" : "octet-stream");
            head(start == 0 ? 200 : 206, all.length - start, start == 0 ? type : range);
            out.write(all, start, isHead ? 0 : Math.min(most, all.length - start));
        }

        void reply(int status, String text, String... lines) throws IOException {
            head(status, text.length(), lines);
            out.write(text.getBytes(ISO_8859_1));
        }

        private void head(int status, int length, String... lines) throws IOException {
            var head = new StringBuilder("HTTP/1.1 " + status + " \r\nConnection: close\r\nContent-Length: " + length);
            for (String line : lines) {
                head.append("\r\n").append(line);
            }
            out.write((head + "\r\n\r\n").getBytes(ISO_8859_1));
        }
    }

    FakeRegistry(Path layout) throws IOException {
        this.layout = layout;
        Thread.ofPlatform().daemon().start(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Thread.ofPlatform().daemon().start(() -> answer(client));
                }
            } catch (IOException _) {
                // It is closed.
            }
        });
    }

    String host() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    ImageRef ref(String repository, String tag) {
        return ImageRef.parse(host() + "/" + repository + ":" + tag);
    }

    /** Those that ask for a body. */
    List<Request> requestsFor(String part) {
        return requests.stream()
                .filter(request -> !request.isHead && request.path.contains(part))
                .toList();
    }

    private void answer(Socket client) {
        try (client) {
            var in = new BufferedReader(new InputStreamReader(client.getInputStream(), ISO_8859_1));
            int first = in.read();
            if (!Character.isLetter(first)) { // TLS, which is tried first.
                client.getOutputStream().write("HTTP/1.1 400 \r\n\r\n".getBytes(ISO_8859_1));
                return;
            }
            String path = Splitter.on(' ').splitToList(in.readLine()).get(1);
            var headers = new HashMap<String, String>();
            for (String line = in.readLine(); line != null && !line.isEmpty(); line = in.readLine()) {
                String[] parts = line.split(": ", 2);
                headers.put(parts[0].toLowerCase(Locale.ROOT), parts[1]);
            }
            var body = new StringBuilder();
            while (body.length() < Integer.parseInt(headers.getOrDefault("content-length", "0"))) {
                body.append((char) in.read());
            }
            var request = new Request(first == 'H', path, headers, body.toString(), layout, client.getOutputStream());
            requests.add(request);
            if (path.equals("/v2/")) {
                request.reply(200, "{}", "X-Registry-Supports-Signatures: 1");
            } else if (path.startsWith("/extensions/")) {
                request.reply(
                        200,
                        signatures.stream()
                                .map("{\"schemaVersion\": 2, \"type\": \"atomic\", \"content\": \"%s\"}"::formatted)
                                .collect(joining(",", "{\"signatures\": [", "]}")));
            } else {
                handler.handle(request);
            }
        } catch (IOException | InterruptedException _) {
            // The client sees the connection end.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
