package lamplighter.box.embed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.agent.Gate;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.app.DefinitionKeys;
import lamplighter.protocol.state.binding.SavedState;

/** This box's ownership of one app, from {@link EmbeddedApp.Factory#open} to {@link EmbeddedApp#close}. Thread-safe. */
public final class Ownership {
    /** The most that {@link #commit} takes. */
    public static final int MAX_STATE_BYTES = SavedState.MAX_BYTES;

    /** The box answers sooner, unless it has been closed. */
    private static final Duration LONGEST_COMMIT = Duration.ofSeconds(25);

    private final RunTenure tenure;
    private final Gate gate;
    private final Map<String, String> variables;
    private final Set<Runnable> pending = ConcurrentHashMap.newKeySet();
    private volatile boolean ended;

    /** What became of a commit. */
    public enum Commit {
        /** In the bucket: every later owner starts from it. */
        SAVED,
        /** The ownership is over or the app is being deleted, and the commit will never land. */
        FENCED,
        /** Not known to be saved. It may still land, but never after a later commit. */
        UNKNOWN
    }

    Ownership(RunTenure tenure, Gate gate, Map<String, String> variables) {
        this.variables = Collections.unmodifiableMap(variables);
        this.tenure = tenure;
        this.gate = gate;
    }

    /** The app's name. Once the app is deleted, another customer's may take it. */
    public String app() {
        return tenure.app().name();
    }

    /** Never another app's, so name the app's files and storage by it. */
    public String appId() {
        return tenure.app().id().text();
    }

    /** The version of the app's definition that it was opened with; 0 if it has none. */
    public long version() {
        return tenure.definition().version();
    }

    /** That definition, key to value, without its secrets. What {@code image} and {@code command} mean is up to you. */
    public Map<String, String> definition() {
        var keys = new TreeMap<>(tenure.definition().keys());
        keys.keySet().removeIf(key -> key.startsWith(DefinitionKeys.SECRET));
        return Collections.unmodifiableMap(keys);
    }

    /** What may be logged or stored of something that the app threw. Any message may quote part of a secret. */
    Throwable withoutSecrets(Throwable thrown) {
        if (tenure.definition().sealedSecrets().isEmpty()) {
            return thrown;
        }
        var bare = new Throwable(thrown.getClass().getName() + " (its message is left out, since the app has secrets)");
        bare.setStackTrace(thrown.getStackTrace());
        return bare;
    }

    /** Its {@code env.NAME} and {@code secret.NAME} values, in the clear, by name. */
    public Map<String, String> variables() {
        return variables;
    }

    /**
     * Says that the app is at work, and must not be closed for idleness for that long. It replaces the last call.
     *
     * @throws IllegalArgumentException if that is negative, or more than an hour
     */
    public void keepAwake(Duration span) {
        tenure.keepAwake(span);
    }

    /** Higher for each later owner, and it may rise while the app is open. Give it to your own storage, so that it can refuse a former owner's writes. */
    public long generation() {
        return tenure.generation();
    }

    /** Whether the box owns the app and its lease is running. A pause can outdate the answer; only a commit is proof. */
    public boolean isHeld() {
        return !ended && gate.mayReply(tenure.slot());
    }

    /**
     * The last saved state, from whichever box; empty before the first commit. It was read before the app was opened.
     *
     * @throws IllegalStateException if the app's last commit is not known to be saved, and the bucket does not say what was, or
     *     the ownership ends first
     */
    public Optional<byte[]> state() {
        var read = new CompletableFuture<AppTenure.State>();
        tenure.readState(read::complete);
        giveUpAtTheEnd(read, new AppTenure.State.Unavailable());
        if (read.completeOnTimeout(new AppTenure.State.Unavailable(), LONGEST_COMMIT.toMillis(), MILLISECONDS)
                        .join()
                instanceof AppTenure.State.Known(byte[] bytes, var _, var _, var _, var _)) {
            return Optional.ofNullable(bytes).map(byte[]::clone);
        }
        throw new IllegalStateException("the state of " + app() + " cannot be read from the bucket");
    }

    /**
     * Replaces the state, and waits up to about 20 s for the outcome. Of commits that wait together, the latest wins.
     *
     * @throws IllegalArgumentException if the state is larger than {@link #MAX_STATE_BYTES}
     */
    public Commit commit(byte[] state) {
        if (state.length > MAX_STATE_BYTES) {
            throw new IllegalArgumentException("a state of " + state.length + " bytes is over " + MAX_STATE_BYTES);
        }
        var outcome = new CompletableFuture<AppTenure.Commit>();
        // Under the lock, so that it is queued before any commit of the app's next run.
        synchronized (this) {
            if (ended) {
                return Commit.FENCED;
            }
            giveUpAtTheEnd(outcome, AppTenure.Commit.UNKNOWN);
            tenure.commit(state.clone(), outcome::complete);
        }
        return switch (outcome.completeOnTimeout(AppTenure.Commit.UNKNOWN, LONGEST_COMMIT.toMillis(), MILLISECONDS)
                .join()) {
            case SAVED -> Commit.SAVED;
            case FENCED -> Commit.FENCED;
            case UNKNOWN -> Commit.UNKNOWN;
        };
    }

    /** No wait of the library's may hold the app past its lease, or the app would be blamed for not closing. */
    private synchronized <T> void giveUpAtTheEnd(CompletableFuture<T> awaited, T otherwise) {
        Runnable giveUp = () -> awaited.complete(otherwise);
        if (ended) {
            giveUp.run();
        } else {
            pending.add(giveUp);
            var _ = awaited.thenRun(() -> pending.remove(giveUp));
        }
    }

    synchronized void end() {
        ended = true;
        pending.forEach(Runnable::run);
    }
}
