package lamplighter.box.embed;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lamplighter.apps.Preparer;
import lamplighter.apps.RunTenure;
import lamplighter.box.apps.Launcher;
import lamplighter.node.secrets.SecretKeys;
import lamplighter.protocol.agent.Gate;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.Definition;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.RunListener;
import org.jspecify.annotations.Nullable;

/**
 * Runs each embedded app behind a loopback server of its own, so that the gate treats it exactly as it treats a process.
 */
final class InProcessLauncher implements Launcher {
    private static final int MAX_AWAKE = 500;

    private final EmbeddedApp.Factory factory;
    private final Supplier<Gate> gate;
    private final Executor traffic;
    private final Duration stopTimeout;
    private final SecretKeys keys;

    private final Map<Integer, EmbeddedRun> runs = new ConcurrentHashMap<>();

    private int lastRun;
    private volatile boolean closed;
    private volatile Runnable opening = () -> {};

    InProcessLauncher(
            EmbeddedApp.Factory factory, Supplier<Gate> gate, Executor traffic, Duration stopTimeout, SecretKeys keys) {
        this.keys = keys;
        this.factory = factory;
        this.gate = gate;
        this.traffic = traffic;
        this.stopTimeout = stopTimeout;
    }

    static Preparer.Step preparing(EmbeddedApp.PrepareById step, Duration timeout, Executor traffic) {
        return (app, _, _, ended) -> {
            var outcome = new CompletableFuture<Optional<String>>();
            Thread thread = Thread.ofVirtual().name("prepare " + app).start(() -> {
                try {
                    step.prepare(app.name(), app.id().text());
                    outcome.complete(Optional.empty());
                } catch (Throwable e) {
                    outcome.complete(Optional.of("threw " + e));
                }
            });
            var _ = outcome.completeOnTimeout(Optional.of("did not finish in time"), timeout.toMillis(), MILLISECONDS)
                    .whenComplete((_, _) -> thread.interrupt())
                    .thenAcceptAsync(ended, traffic);
        };
    }

    @Override
    public boolean haveSameSecrets(AppId app, Definition one, Definition other) {
        return keys.openAlike(app, one, other);
    }

    @Override
    public OptionalInt launch(RunTenure tenure, RunListener listener) {
        if (runs.size() >= MAX_AWAKE) {
            return OptionalInt.empty();
        }
        int run = ++lastRun;
        Ownership ownership;
        try {
            ownership = new Ownership(
                    tenure, gate.get(), keys.variables(tenure.app().id(), tenure.definition()));
        } catch (SecretKeys.Unopened e) {
            traffic.execute(() -> listener.gone(run, Ending.unavailable(requireNonNull(e.getMessage()))));
            return OptionalInt.of(run);
        }
        var embedded =
                new EmbeddedRun(ownership, tenure.definition().stopTimeout().orElse(stopTimeout));
        runs.put(run, embedded);
        opening.run();
        if (closed) { // After the put, so that either this or closeAll finds the other.
            embedded.closeForLease();
        }
        Thread.ofVirtual().name("app " + tenure.app()).start(() -> {
            String why = embedded.live(factory, address -> traffic.execute(() -> listener.started(run, address)));
            ownership.end();
            traffic.execute(() -> {
                runs.remove(run);
                listener.gone(
                        run,
                        embedded.wasClosedForLease()
                                ? Ending.interrupted("the box's lease was ending")
                                : Ending.other(why));
            });
        });
        return OptionalInt.of(run);
    }

    /** Ends every run, and opens no app until {@link #reopen}. From any thread. */
    void closeAll() {
        closed = true;
        runs.values().forEach(EmbeddedRun::closeForLease);
    }

    /** The action comes once a new run is counted, and before any of its code. */
    void beforeEachOpen(Runnable action) {
        opening = action;
    }

    /** Even one whose code has yet to begin. Any thread may ask. */
    boolean hasRuns() {
        return !runs.isEmpty();
    }

    void reopen() {
        closed = false;
    }

    void interruptAll() {
        runs.values().forEach(EmbeddedRun::interrupt);
    }

    /** The apps whose code has not returned. Any thread may ask. */
    List<String> running() {
        return runs.values().stream()
                .filter(EmbeddedRun::isRunning)
                .map(EmbeddedRun::app)
                .toList();
    }

    /** Any thread may ask. */
    boolean hasExitingRun() {
        return runs.values().stream().anyMatch(EmbeddedRun::isExiting);
    }

    boolean isCalledByARun() {
        return runs.values().stream().anyMatch(EmbeddedRun::isCaller);
    }

    @Override
    public int mostAwake() {
        return MAX_AWAKE;
    }

    @Override
    public void confirmListener(int run, Consumer<Boolean> isTheRun) {
        isTheRun.accept(listenerIsUnchanged(run));
    }

    @Override
    public boolean listenerIsUnchanged(int run) {
        return find(run).filter(EmbeddedRun::hasItsPort).isPresent();
    }

    @Override
    public BooleanSupplier killedFlag(int run) {
        EmbeddedRun embedded = runs.get(run);
        return () -> embedded != null && embedded.wasKilled();
    }

    @Override
    public @Nullable String keyFor(int run) {
        return find(run).map(EmbeddedRun::key).orElse(null);
    }

    @Override
    public void stop(int run) {
        find(run).ifPresent(EmbeddedRun::stop);
    }

    @Override
    public void kill(int run) {
        find(run).ifPresent(EmbeddedRun::kill);
    }

    private Optional<EmbeddedRun> find(int run) {
        return Optional.ofNullable(runs.get(run));
    }
}
