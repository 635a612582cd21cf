package example;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import lamplighter.box.embed.EmbeddedApp;
import lamplighter.box.embed.EmbeddedBox;
import lamplighter.box.embed.Ownership;

/** A box whose every app is a counter: {@code GET} shows it, and {@code POST} adds one. */
public final class CounterBox {
    private CounterBox() {}

    public static void main(String[] args) throws IOException, InterruptedException {
        if (args.length != 3) {
            System.err.println("usage: CounterBox s3://BUCKET ENDPOINT NAME");
            System.exit(2);
        }
        String name = args[2];
        EmbeddedBox box = EmbeddedBox.builder(args[0], name, "embedded")
                .endpoint(args[1])
                .start(ownership -> new Counter(name, ownership));
        Runtime.getRuntime().addShutdownHook(new Thread(box::close)); // SIGTERM hands the apps over.
        while (!box.leaseRunning()) {
            Thread.sleep(100);
        }
        System.out.println("joined a fleet of " + box.members().size());
        Thread.currentThread().join();
    }

    private static final class Counter implements EmbeddedApp {
        private final String box;
        private final Ownership ownership;

        Counter(String box, Ownership ownership) {
            this.box = box;
            this.ownership = ownership;
            System.out.println("opened " + ownership.app() + " at generation " + ownership.generation());
        }

        @Override
        public synchronized void handle(HttpExchange exchange) throws IOException {
            long count = ownership
                    .state()
                    .map(saved -> Long.parseLong(new String(saved, UTF_8)))
                    .orElse(0L);
            if (exchange.getRequestMethod().equals("POST")) {
                count++;
                if (ownership.commit(Long.toString(count).getBytes(UTF_8)) != Ownership.Commit.SAVED) {
                    exchange.sendResponseHeaders(502, -1);
                    return;
                }
            }
            byte[] body = "{\"app\": \"%s\", \"box\": \"%s\", \"generation\": %d, \"count\": %d}\n"
                    .formatted(ownership.app(), box, ownership.generation(), count)
                    .getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }

        @Override
        public void close() {
            System.out.println("closed " + ownership.app());
        }
    }
}
