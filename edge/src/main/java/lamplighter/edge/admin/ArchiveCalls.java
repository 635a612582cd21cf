package lamplighter.edge.admin;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.Objects.requireNonNullElse;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import lamplighter.node.Amounts;
import lamplighter.node.admin.AdminServer;
import lamplighter.node.admin.Download;
import lamplighter.node.admin.Exchange;
import lamplighter.node.admin.Scope;
import lamplighter.node.archive.ArchiveMemory;
import lamplighter.node.archive.ArchiveUpload;
import lamplighter.node.archive.Listing;
import lamplighter.node.archive.Packing;
import lamplighter.node.archive.Spool;
import lamplighter.node.operations.VolumeJson;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.volumes.Export;
import lamplighter.operator.volumes.VolumeReport;

/** {@code volumes export} and {@code import}, as HTTP calls. Each has a thread of its own, and only a few run at once. */
final class ArchiveCalls {
    private static final System.Logger LOG = System.getLogger(ArchiveCalls.class.getName());

    /** Each holds a volume's index in memory, and an export the volume itself in a file. */
    private static final int MOST_AT_ONCE = 2;

    /** They share their thread and connections with the API's other changes. */
    private static final int PUTS_AT_ONCE = 16;

    /** Unlike {@code /tmp}, it is seldom in memory. */
    private static final Path TEMP = Path.of(requireNonNullElse(System.getenv("TMPDIR"), "/var/tmp"));

    private interface Transfer {
        void run(Exchange exchange) throws IOException;
    }

    private final Changes changes;
    private final Semaphore places = new Semaphore(MOST_AT_ONCE);

    ArchiveCalls(Changes changes) {
        this.changes = changes;
    }

    void addTo(AdminServer server) {
        server.route("POST", "/v1/volumes/*/export", Scope.APPS, onItsThread(this::exporting))
                .streamed("POST", "/v1/volumes/*/import", Scope.APPS, onItsThread(this::importing));
    }

    private Consumer<Exchange> onItsThread(Function<Arguments, Transfer> call) {
        return exchange -> Arguments.parse(exchange, call).ifPresent(transfer -> {
            if (!places.tryAcquire()) {
                exchange.header("retry-after", "1").error(429, "too many exports and imports are under way");
                return;
            }
            Thread.ofPlatform().daemon().name("archive").start(() -> {
                try {
                    transfer.run(exchange);
                } catch (CompletionException | OperatorException e) {
                    Calls.report(exchange, e);
                } catch (IOException | RuntimeException e) {
                    LOG.log(WARNING, "the archive of app " + exchange.rest() + " was given up: " + e);
                    exchange.error(500, "the call failed; see the edge's log");
                } finally {
                    places.release();
                }
            });
        });
    }

    /** An edge that ran out of memory would drop its visitors. */
    private void checkMemory(String app, Exchange exchange) {
        long needed = ArchiveMemory.of(changes.operate(operator -> VolumeReport.of(operator.context(), app), exchange)
                .join());
        if (needed > Runtime.getRuntime().maxMemory() / 2 / MOST_AT_ONCE) {
            throw new OperatorException(
                    OperatorException.Kind.FAILED,
                    "a volume of that size may need %s of this edge's memory, which is too much; use the command"
                            .formatted(Amounts.size(needed)));
        }
    }

    private Transfer exporting(Arguments given) {
        String app = given.forChange(true).app();
        boolean evenIfOlder = given.isOn("even_if_older");
        return exchange -> {
            checkMemory(app, exchange);
            try (var spool = new Spool(TEMP, "TMPDIR")) {
                Progress whileAwaited = (_, _, _) -> {
                    if (!exchange.isOpen()) {
                        throw OperatorException.unavailable("its caller has gone");
                    }
                };
                Export export = changes.operate(
                                operator -> Export.of(operator.context(), app, spool, evenIfOlder, whileAwaited),
                                exchange)
                        .join();
                var listing = new Listing(export);
                try (Download download = exchange.download("application/x-tar")) {
                    new Packing(listing, spool, new BufferedOutputStream(download, 1 << 16), (_, _) -> {}).run();
                    download.finish();
                }
            }
        };
    }

    private Transfer importing(Arguments given) {
        String app = given.forChange(true).app();
        boolean allowEmpty = given.isOn("allow_empty");
        return exchange -> {
            checkMemory(app, exchange);
            Optional<String> undo = changes.operate(
                            operator -> operator.volumeOf(app)
                                    .replace(definition -> new ArchiveUpload(
                                            exchange.bodyAsItComes(),
                                            definition,
                                            allowEmpty,
                                            PUTS_AT_ONCE,
                                            operator.context().scheduler(),
                                            _ -> {})),
                            exchange)
                    .join();
            exchange.json(200, VolumeJson.replaced(app, undo.orElse(null)));
        };
    }
}
