package lamplighter.edge.logs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import lamplighter.protocol.routing.Router.Holder;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.link.OutputLine;
import lamplighter.protocol.state.link.OutputPage;
import lamplighter.protocol.state.link.OutputQuery;
import org.jspecify.annotations.Nullable;

/**
 * Reads an app's lines from its owner and its {@link FormerBoxes}, in the order of their generations, so that none comes twice or out of turn.
 * It asks the latest box first: once that has a line, every earlier run has ended. Where it passes over lines that it cannot have, it says so.
 * Its methods block.
 */
public final class LogFollower {
    private static final Duration LOOK_GAP = Duration.ofMillis(25);
    private static final String UNKNOWN_OWNERS = "lines may be missing, since another box may have had the app";

    private final LogSources fleet;
    private final FormerBoxes former;

    /** @param more whether to read on at once */
    public record Page(List<LogEntry> entries, LogCursor cursor, boolean more) {}

    public LogFollower(LogSources fleet, FormerBoxes former) {
        this.fleet = fleet;
        this.former = former;
    }

    /**
     * @param wait for a line from the owner. It gives up sooner, and at once if the app moves.
     * @throws IOException if it has no line, and the owner gave no answer
     */
    public Page read(AppRow app, LogCursor cursor, Duration wait) throws IOException, InterruptedException {
        Holder owner = fleet.holder(app.slot());
        var pages = new LinkedHashMap<String, OutputPage>();
        IOException failure = owner == null ? new IOException("app " + app.name() + " has no box at present") : null;
        if (owner != null) {
            String box = owner.member().box();
            boolean isOnlySource = staysAfter(cursor).isEmpty() && (cursor.hasLeft() || box.equals(cursor.box()));
            try {
                OutputPage page =
                        ask(box, cursor.query(isOnlySource ? wait.toMillis() : 0), () -> hasMoved(app, owner));
                if (page == null) {
                    return new Page(List.of(), cursor, true);
                }
                pages.put(box, page);
            } catch (IOException e) {
                pages.put(box, OutputPage.EMPTY);
                failure = e;
            }
        }
        List<FormerBoxes.Stay> stays = staysAfter(cursor);
        for (FormerBoxes.Stay stay : stays) {
            askFormer(stay.box(), cursor.query(0), pages);
        }
        if (!cursor.hasLeft()) {
            // Its last lines may still be in their pipe.
            askFormer(cursor.box(), cursor.query(hasLines(pages) ? OutputQuery.LONGEST_WAIT.toMillis() : 0), pages);
        }
        if (!hasLines(pages) && failure != null) {
            throw failure;
        }
        Page page = new Merge(app, owner, stays, cursor).earliestOf(pages);
        if (failure != null) {
            return new Page(page.entries(), page.cursor(), true);
        }
        return page.more() || owner == null || hidesOwners(app, owner, page.cursor())
                ? page
                : new Page(page.entries(), page.cursor().knowingOwnersUpTo(app, owner.generation()), false);
    }

    /** A gap for them can be put only before a line, and there has been none since. */
    private static boolean hidesOwners(AppRow app, Holder owner, LogCursor cursor) {
        if (cursor.countsOwnersOf(app)) {
            return owner.generation() > cursor.slotGeneration() + 1;
        }
        return cursor.knowsOwners()
                && (cursor.hasLeft() || !cursor.box().equals(owner.member().box()));
    }

    private List<FormerBoxes.Stay> staysAfter(LogCursor cursor) {
        return former.of(cursor.app()).stream()
                .filter(stay -> stay.generation() > cursor.generation())
                .toList();
    }

    private boolean hasMoved(AppRow app, Holder owner) {
        AppRow now = fleet.app(app.name());
        Holder holder = now == null ? null : fleet.holder(now.slot());
        return holder != null && !holder.member().box().equals(owner.member().box());
    }

    private void askFormer(String box, OutputQuery query, Map<String, OutputPage> pages) throws InterruptedException {
        try {
            if (!pages.containsKey(box)) {
                pages.put(box, Objects.requireNonNull(ask(box, query, () -> false)));
            }
        } catch (IOException _) {
            pages.put(box, OutputPage.EMPTY);
        }
    }

    /** Null if it has given up. */
    private @Nullable OutputPage ask(String box, OutputQuery query, BooleanSupplier givesUp)
            throws IOException, InterruptedException {
        CompletableFuture<OutputPage> answer = fleet.ask(box, query);
        do {
            try {
                OutputPage page = answer.get(LOOK_GAP.toMillis(), MILLISECONDS);
                if (page.refusal() != null) {
                    throw new IOException("box " + box + " " + page.refusal());
                }
                return page;
            } catch (ExecutionException e) {
                throw new IOException(Objects.requireNonNull(e.getCause()).getMessage(), e);
            } catch (TimeoutException _) {
                // The app may have moved meanwhile.
            }
        } while (!givesUp.getAsBoolean());
        return null;
    }

    private static boolean hasLines(Map<String, OutputPage> pages) {
        return pages.values().stream().anyMatch(page -> !page.lines().isEmpty());
    }

    /** Turns one round of answers into entries. */
    private static final class Merge {
        private final AppRow app;
        private final @Nullable Holder owner;
        private final List<FormerBoxes.Stay> stays;
        private final List<LogEntry> entries = new ArrayList<>();
        private LogCursor cursor;

        Merge(AppRow app, @Nullable Holder owner, List<FormerBoxes.Stay> stays, LogCursor cursor) {
            this.app = app;
            this.owner = owner;
            this.stays = stays;
            this.cursor = cursor;
        }

        /** Takes the lines of the box whose turn it is, up to those of the next. */
        Page earliestOf(Map<String, OutputPage> pages) {
            List<Map.Entry<String, OutputPage>> inTurn = pages.entrySet().stream()
                    .filter(page -> !page.getValue().lines().isEmpty())
                    .sorted(Comparator.comparingLong(page -> firstGeneration(page.getValue())))
                    .toList();
            if (inTurn.isEmpty()) {
                return new Page(List.of(), cursor, false);
            }
            OutputPage page = inTurn.getFirst().getValue();
            long last = inTurn.size() > 1 ? firstGeneration(inTurn.get(1).getValue()) : Long.MAX_VALUE;
            for (OutputLine line : page.lines()) {
                if (line.generation() <= last) {
                    boolean isFirst = entries.isEmpty();
                    add(inTurn.getFirst().getKey(), line, isFirst && page.missed(), !isFirst || page.resumes());
                }
            }
            return new Page(entries, cursor, page.more() || inTurn.size() > 1);
        }

        private static long firstGeneration(OutputPage page) {
            return page.lines().getFirst().generation();
        }

        private void add(String box, OutputLine line, boolean followsMissed, boolean resumes) {
            LogEntry entry = LogEntry.of(box, line);
            boolean beginsStay = cursor.hasLeft() || !box.equals(cursor.box());
            if (beginsStay ? !cursor.hasLeft() : !resumes && !followsMissed) {
                entries.add(entry.gap("the last lines on box " + cursor.box() + " may be missing"));
            }
            if (beginsStay) {
                passOverStays(entry, followsMissed);
            }
            if (followsMissed) {
                entries.add(entry.gap("box " + box + " no longer has the lines before these"));
            }
            entries.add(entry);
            cursor = cursor.after(box, line);
        }

        private void passOverStays(LogEntry next, boolean followsMissed) {
            int known = 0;
            int passed = 0;
            for (FormerBoxes.Stay stay : stays.reversed()) {
                known += stay.generation() > cursor.generation() ? 1 : 0;
                if (stay.generation() > cursor.generation() && stay.generation() < next.generation()) {
                    passed++;
                    if (!followsMissed || !stay.box().equals(next.box())) {
                        entries.add(next.gap("the lines on box " + stay.box() + " cannot be read"));
                    }
                }
            }
            boolean skipsGenerations = next.generation() > cursor.generation() + passed + 1;
            if (owner == null || !cursor.countsOwnersOf(app)) {
                if (cursor.knowsOwners() && skipsGenerations) {
                    entries.add(next.gap(UNKNOWN_OWNERS));
                }
                return;
            }
            // A box that has died has told of no stay. But each owner has raised the slot's generation.
            if (owner.generation() - cursor.slotGeneration() > known + 1 && skipsGenerations) {
                entries.add(next.gap(UNKNOWN_OWNERS));
                cursor = cursor.knowingOwnersUpTo(app, owner.generation());
            } else {
                cursor = cursor.knowingOwnersUpTo(app, cursor.slotGeneration() + passed + 1);
            }
        }
    }
}
