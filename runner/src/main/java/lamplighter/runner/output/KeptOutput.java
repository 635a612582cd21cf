package lamplighter.runner.output;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import lamplighter.node.BootClock;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.link.OutputLine;
import lamplighter.protocol.state.link.OutputLine.Kind;

/**
 * Writes the lines of a guard's runs into its {@link RecentLines}. A run's pipes are drained after the run is gone, so whatever follows for
 * that app waits its turn. Any thread may call.
 */
public final class KeptOutput {
    /** Positions begin above those of any earlier guard on this machine. */
    final RecentLines recent = new RecentLines(BootClock.now().nanos());

    private final BoxRate rate = new BoxRate();
    private final Map<AppId, CompletableFuture<Void>> lastTurns = new HashMap<>();

    /** @param released completes with true once the run may act, or with false if it never will */
    public RunOutput ofRun(AppRef app, long generation, long version, CompletableFuture<Boolean> released) {
        return new RunOutput(app.name(), app.id(), rate, new Writer(app.id(), generation, version), released);
    }

    /** Its lines are the operator's program's, and go only to the log. */
    public RunOutput ofPreparation(AppRef app) {
        return new RunOutput(app.name(), app.id(), rate, null, completedFuture(true));
    }

    /** Takes an earlier guard's lines, before any run of this one. */
    public void inherit(AppId app, List<OutputLine> lines, boolean missed) {
        recent.inherit(app, lines, missed);
    }

    /** The box has given the app up, and its runs are gone. */
    public void left(AppId app) {
        var _ = inTurn(app, completedFuture(null), () -> recent.addLeft(app));
    }

    private synchronized CompletableFuture<Void> inTurn(AppId app, CompletableFuture<?> ready, Runnable step) {
        CompletableFuture<Void> turn =
                lastTurns.getOrDefault(app, completedFuture(null)).runAfterBoth(ready, step);
        lastTurns.put(app, turn);
        var _ = turn.thenRun(() -> forget(app, turn));
        return turn;
    }

    private synchronized void forget(AppId app, CompletableFuture<Void> turn) {
        lastTurns.remove(app, turn);
    }

    final class Writer {
        private final AppId app;
        private final long generation;
        private final long version;
        private boolean hasEnded;

        private Writer(AppId app, long generation, long version) {
            this.app = app;
            this.generation = generation;
            this.version = version;
        }

        CompletableFuture<Void> start() {
            return inTurn(app, completedFuture(null), () -> add(Kind.START, "version " + version + " starts"));
        }

        void end(String why, CompletableFuture<?> drained) {
            var _ = inTurn(app, drained, () -> add(Kind.END, "version " + version + " ended: " + why));
        }

        synchronized void add(Kind kind, String text) {
            if (!hasEnded) {
                hasEnded = kind == Kind.END;
                recent.add(app, kind, generation, version, text);
            }
        }
    }
}
