package lamplighter.edge.admin;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import lamplighter.edge.logs.FormerBoxes;
import lamplighter.edge.logs.LastLines;
import lamplighter.edge.logs.LogCursor;
import lamplighter.edge.logs.LogEntry;
import lamplighter.edge.logs.LogFollower;
import lamplighter.edge.logs.LogSources;
import lamplighter.node.BootClock;
import lamplighter.node.Parsing;
import lamplighter.node.admin.Exchange;
import lamplighter.operator.OperatorException;
import lamplighter.operator.OperatorException.FailedVersion;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.catalog.AppRow;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/apps/NAME/logs}, and the lines of a failed deploy. Each reader has a virtual thread. */
public final class LogCalls {
    /** They must leave connections for the health checks. */
    private static final int MOST_READERS = 256;

    private static final int MOST_READERS_OF_AN_APP = 16;
    private static final int MOST_LAST = 10_000;
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);
    private static final Duration CATALOG_PATIENCE = Duration.ofSeconds(5);
    private static final Duration CATALOG_LOOK_GAP = Duration.ofMillis(5);

    /** The least time from one fruitless round of questions to the next. */
    private static final Duration PAUSE = Duration.ofMillis(100);

    private final Fleet fleet;
    private final LogSources sources;
    private final LogFollower follower;
    private final Multiset<String> readers = HashMultiset.create();

    private record Request(
            String app,
            @Nullable LogCursor since,
            @Nullable Integer last,
            @Nullable Long version,
            LocalTick deadline) {}

    record Answer(String app, String id, List<LogEntry> entries, String cursor, boolean more) {}

    record FailedDeploy(String error, List<LogEntry> output) {}

    public LogCalls(Fleet fleet, LogSources sources, FormerBoxes former) {
        this.fleet = fleet;
        this.sources = sources;
        follower = new LogFollower(sources, former);
    }

    void answer(Exchange exchange) {
        Arguments.parse(exchange, LogCalls::parse).ifPresent(request -> {
            if (!enter(request.app())) {
                exchange.header("retry-after", "1").error(429, "too many such calls are under way");
                return;
            }
            Thread.ofVirtual().name("logs").start(() -> {
                try {
                    answer(exchange, request);
                } catch (IOException e) {
                    exchange.header("retry-after", "1").error(503, String.valueOf(e.getMessage()));
                } catch (InterruptedException | RuntimeException e) {
                    Calls.report(exchange, e);
                } finally {
                    leave(request.app());
                }
            });
        });
    }

    /** Answers a failed deploy, with its run's last lines if they can be had. */
    void reportDeploy(Exchange exchange, OperatorException failure) {
        FailedVersion failed = failure.failedVersion().orElseThrow();
        Thread.ofVirtual().name("logs").start(() -> {
            List<LogEntry> lines = List.of();
            try {
                AppRow app = findNow(failed.app().name());
                if (app != null && app.id().equals(failed.app().id())) {
                    lines = LastLines.read(follower, app, FailedVersion.LINES, failed.version())
                            .entries();
                }
            } catch (IOException | InterruptedException _) {
                // The deploy has failed all the same.
            } finally {
                exchange.json(422, new FailedDeploy(String.valueOf(failure.getMessage()), lines));
            }
        });
    }

    private static Request parse(Arguments given) {
        String since = given.query("since");
        String last = given.query("last");
        Long version = given.version("version");
        Duration wait = requireNonNullElse(given.duration("wait", LONGEST_WAIT), Duration.ZERO);
        if (last != null ? since != null || wait.isPositive() : version != null) {
            throw new IllegalArgumentException("last goes with neither since nor wait, and version only with last");
        }
        return new Request(
                given.app(),
                since == null ? null : LogCursor.parse(since),
                last == null ? null : Integer.valueOf(Parsing.wholeNumber("last", last, 0, MOST_LAST)),
                version,
                BootClock.now().plus(wait));
    }

    private synchronized boolean enter(String app) {
        return readers.size() < MOST_READERS && readers.count(app) < MOST_READERS_OF_AN_APP && readers.add(app);
    }

    private synchronized void leave(String app) {
        readers.remove(app);
    }

    private void answer(Exchange exchange, Request request) throws IOException, InterruptedException {
        LogCursor cursor = request.since();
        while (true) {
            AppRow app = find(request.app(), cursor);
            if (app == null) {
                exchange.error(
                        request.since() == null ? 404 : 410,
                        request.since() == null
                                ? "there is no app " + request.app()
                                : "app " + request.app() + " was deleted, or the cursor is another app's");
                return;
            }
            cursor = requireNonNullElse(cursor, LogCursor.start(app.id()));
            LocalTick nextRound = BootClock.now().plus(PAUSE);
            try {
                LogFollower.Page page = request.last() != null
                        ? LastLines.read(follower, app, request.last(), request.version())
                        : follower.read(app, cursor, request.deadline().leftAt(BootClock.now()));
                cursor = page.cursor();
                if (!page.entries().isEmpty() || !mayWait(exchange, request)) {
                    exchange.json(
                            200, new Answer(app.name(), app.id().text(), page.entries(), cursor.text(), page.more()));
                    return;
                } else if (page.more()) {
                    continue;
                }
            } catch (IOException e) {
                if (!mayWait(exchange, request)) {
                    throw e;
                }
            }
            Thread.sleep(nextRound.leftAt(BootClock.now()));
        }
    }

    private static boolean mayWait(Exchange exchange, Request request) {
        return exchange.isOpen() && BootClock.now().isBefore(request.deadline());
    }

    /** Only a cursor says which app is meant. A name may have passed to a new app since this edge last read the catalog (rule 16). */
    private @Nullable AppRow find(String name, @Nullable LogCursor cursor) throws IOException, InterruptedException {
        if (cursor == null) {
            return findNow(name);
        }
        AppRow app = sources.app(name);
        app = app != null && app.id().equals(cursor.app()) ? app : findNow(name);
        return app != null && app.id().equals(cursor.app()) ? app : null;
    }

    private @Nullable AppRow findNow(String name) throws IOException, InterruptedException {
        LocalTick deadline = BootClock.now().plus(CATALOG_PATIENCE);
        for (BooleanSupplier isRead = fleet.readsCatalog(); !isRead.getAsBoolean(); Thread.sleep(CATALOG_LOOK_GAP)) {
            if (deadline.isBefore(BootClock.now())) {
                throw new IOException("this edge cannot read the catalog");
            }
        }
        return sources.app(name);
    }
}
