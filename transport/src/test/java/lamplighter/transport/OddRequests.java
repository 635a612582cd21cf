package lamplighter.transport;

import java.util.List;
import java.util.Random;

/** Seeded requests, most of them sound, with the oddities on which HTTP parsers are known to disagree. */
final class OddRequests {
    private static final List<String> METHODS = List.of("GET", "GET", "POST", "PUT", "HEAD", "OPTIONS", "DELETE");
    private static final List<String> TARGETS = List.of("/", "/a?b=c", "/%0d%0a", "http://a/b", "HTTPS://b?c", "/é");
    private static final List<String> BODIES =
            List.of("", "x", "8 bytes!", "0\r\n\r\n", "GET /inner HTTP/1.1\r\nHost: a\r\n\r\n");
    private static final List<String> FIELDS = List.of(
            "Sec-WebSocket-Key1: 1\r\nSec-WebSocket-Key2: 2",
            "Sec-WebSocket-Key1: 1\r\nSec-WebSocket-Key2: 2\r\nConnection: Sec-WebSocket-Key1",
            "Connection: Upgrade\r\nUpgrade: websocket",
            "Connection: Content-Length, Transfer-Encoding, Host",
            "Connection: keep-alive",
            "Expect: 100-continue",
            "Content-Length: 8",
            "Content-Length: 008",
            "Content-Length: -0",
            "Content_Length: 3",
            "Transfer_Encoding: chunked",
            "Transfer-Encoding: CHUNKED",
            "Transfer-Encoding: identity",
            "Transfer-Encoding:\r\n chunked",
            "Transfer-Encoding : chunked",
            "X-Folded: a\r\n\tContent-Length: 4",
            "X-Empty:",
            "X-High: \u0085\u00a0\u00ff",
            "Cookie: a=b",
            "Accept: */*");
    private static final String ODD_BYTES = "\r\n\0\t\u000b\f :;,0\u007f\u0085\u00a0";

    private final Random random;

    OddRequests(Random random) {
        this.random = random;
    }

    String next() {
        var request = new StringBuilder(pick(METHODS) + " " + pick(TARGETS))
                .append(random.nextInt(10) == 0 ? " HTTP/1.0" : " HTTP/1.1")
                .append("\r\nHost: a\r\n");
        for (int fields = random.nextInt(3); fields > 0; fields--) {
            request.append(pick(FIELDS)).append("\r\n");
        }
        String body = pick(BODIES);
        request.append(
                switch (random.nextInt(5)) {
                    case 0 -> "Content-Length: " + body.length() + "\r\n\r\n" + body;
                    case 1 -> "Transfer-Encoding: chunked\r\n\r\n" + chunk(body) + chunk(pick(BODIES)) + lastChunk();
                    case 2 -> "\r\n" + body;
                    default -> "\r\n";
                });
        if (random.nextInt(4) == 0) {
            int at = random.nextInt(request.length());
            char odd = ODD_BYTES.charAt(random.nextInt(ODD_BYTES.length()));
            request.replace(at, at + random.nextInt(2), random.nextBoolean() ? "" : String.valueOf(odd));
        }
        return request.toString();
    }

    private String chunk(String bytes) {
        String extension = random.nextBoolean() ? "" : ";a=b";
        return bytes.isEmpty() ? "" : Integer.toHexString(bytes.length()) + extension + "\r\n" + bytes + "\r\n";
    }

    private String lastChunk() {
        return pick(List.of("0\r\n\r\n", "0\r\nX-Sum: 1\r\n\r\n", "0\r\nContent-Length: 5\r\n\r\n"));
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
