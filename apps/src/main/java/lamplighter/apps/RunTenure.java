package lamplighter.apps;

import java.time.Duration;
import java.util.function.Consumer;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.Tenure;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Symptoms;
import org.jspecify.annotations.Nullable;

/**
 * What one run may do with its {@link AppTenure}. It keeps the state that was read before the start or has been saved since,
 * so that a run needs neither the bucket nor the protocol thread to read it. Any thread may use it.
 */
public final class RunTenure {
    public static final Duration LONGEST_AWAKE = Duration.ofHours(1);

    private final AppTenure tenure;
    private final long firstGeneration;
    private final Signs signs;
    private final Definition definition;
    private AppTenure.@Nullable State known;
    private long commits;
    private volatile Urgency urgency = Urgency.WANTED;
    private @Nullable LoadedVolume volume;

    /** Hears, on any thread, what shows that the run is at work. */
    interface Signs {
        default void commits() {}

        default void keepAwake(Duration span) {}
    }

    /** @param state read while no commit of the app's could land */
    public RunTenure(AppTenure tenure, AppTenure.State.Known state) {
        this(tenure, state, new Signs() {});
    }

    RunTenure(AppTenure tenure, AppTenure.State.Known state, Signs signs) {
        this(tenure, tenure.generation(), state.definition(), signs);
        known = state;
    }

    RunTenure(AppTenure tenure, long firstGeneration, Definition definition, Signs signs) {
        this.signs = signs;
        this.tenure = tenure;
        this.firstGeneration = firstGeneration;
        this.definition = definition;
    }

    public AppRef app() {
        return tenure.app();
    }

    public Tenure slot() {
        return tenure.tenure();
    }

    /** As {@link AppTenure#generation}: it may rise while the run goes on. */
    public long generation() {
        return tenure.generation();
    }

    /** The app's when the run began. */
    public long firstGeneration() {
        return firstGeneration;
    }

    /** As {@link AppTenure#isRehearsal}. */
    public boolean isRehearsal() {
        return tenure.isRehearsal();
    }

    /** Of the run's start. */
    public Urgency urgency() {
        return urgency;
    }

    void setUrgency(Urgency ofStart) {
        urgency = ofStart;
    }

    /** Before the run is started. */
    void mounts(@Nullable LoadedVolume folders) {
        volume = folders;
    }

    /** Null if its version has no folders. This, and the commits of a run that has one, are for the traffic thread. */
    public @Nullable LoadedVolume volume() {
        return volume;
    }

    /** The version that this run is of. */
    public Definition definition() {
        return definition;
    }

    /**
     * The app is at work, and is not to sleep for that long. It replaces what was asked before.
     *
     * @throws IllegalArgumentException if that is negative, or over {@link #LONGEST_AWAKE}
     */
    public void keepAwake(Duration span) {
        if (span.isNegative() || span.compareTo(LONGEST_AWAKE) > 0) {
            throw new IllegalArgumentException("an app may ask to stay awake for up to an hour at a time");
        }
        signs.keepAwake(span);
    }

    /** As {@link AppTenure#showed}. */
    public void showed(Symptoms.Kind kind) {
        tenure.showed(definition.version(), kind);
    }

    /** As {@link AppTenure#hasStrayed}. */
    public boolean hasStrayed() {
        return tenure.hasStrayed(definition.version());
    }

    /** As {@link AppTenure#readState}. */
    public void readState(Consumer<AppTenure.State> reply) {
        AppTenure.State state;
        long settledCommits;
        synchronized (this) {
            state = known;
            settledCommits = state == null && !tenure.isSaving() ? commits : -1;
        }
        if (state != null) {
            reply.accept(state);
        } else {
            tenure.readState(read -> {
                keep(read, settledCommits);
                reply.accept(read);
            });
        }
    }

    /** As {@link AppTenure#commit}, once all that the run has written to its volume is in the bucket (rule 25). */
    public void commit(byte[] state, Consumer<AppTenure.Commit> outcome) {
        LoadedVolume gate = volume;
        if (gate == null) {
            send(state, outcome);
            return;
        }
        var _ = gate.awaitSaved(gate.nextWriteBack(), gate.written(), isSaved -> {
            if (isSaved && !gate.isPassedOn()) {
                send(state, outcome);
            } else {
                outcome.accept(AppTenure.Commit.UNKNOWN);
            }
        });
    }

    private synchronized void send(byte[] state, Consumer<AppTenure.Commit> outcome) {
        known = null;
        long number = ++commits;
        signs.commits();
        tenure.commit(state, result -> {
            if (result == AppTenure.Commit.SAVED) {
                keep(new AppTenure.State.Known(state, definition), number);
            }
            outcome.accept(result);
        });
    }

    /** A commit that was unsettled as the read began, or came during it, may land after it. */
    private synchronized void keep(AppTenure.State read, long settledCommits) {
        if (settledCommits == commits && read instanceof AppTenure.State.Known) {
            known = read;
        }
    }
}
