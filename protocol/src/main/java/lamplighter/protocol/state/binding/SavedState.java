package lamplighter.protocol.state.binding;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import lamplighter.protocol.kernel.Format4;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.app.JobResult;
import lamplighter.protocol.state.app.Versions;
import org.jspecify.annotations.Nullable;

/**
 * What a slot keeps for one app.
 *
 * @param app the app's name, by which a recovery can put an app back into a catalog that has lost it
 * @param bytes null if the app has committed nothing, or if its state is lost
 * @param lost whether the bucket has lost the state. The app is then refused, since it must never start empty by itself.
 * @param definitions null if it has none. Where this is stored over another, null leaves that one's as they are.
 * @param job null until a time of its schedule has come. It is kept with the definitions, and null leaves it as it is too.
 */
public record SavedState(
        String app,
        byte @Nullable [] bytes,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean lost,

        @Nullable Versions definitions,
        @Format4 @Nullable JobResult job) {
    public static final int MAX_BYTES = 4096;
    public static final SavedState NONE = new SavedState("", null, false, null, null);
    public static final SavedState LOST = new SavedState("", null, true, null, null);

    /** Takes away the definitions too. */
    public static final SavedState DROPPED = NONE.with(Versions.NONE);

    /** The id, the fields' names and the punctuation. */
    private static final int OVERHEAD = 57;

    public static SavedState of(String app, byte[] bytes) {
        return new SavedState(app, bytes, false, null, null);
    }

    public static SavedState lostBy(String app) {
        return new SavedState(app, null, true, null, null);
    }

    public Versions versions() {
        return definitions == null ? Versions.NONE : definitions;
    }

    public SavedState with(Versions versions) {
        return new SavedState(app, bytes, lost, versions, job);
    }

    public SavedState named(String name) {
        return new SavedState(name, bytes, lost, definitions, job);
    }

    /** The state, without the definitions and the job's result. */
    public SavedState alone() {
        return definitions == null && job == null ? this : new SavedState(app, bytes, lost, null, null);
    }

    public boolean isNone() {
        return bytes == null && !lost && !hasRecord();
    }

    /** Whether an operator has defined it. A box's note of its symptoms is no sign that the bucket still has its definition. */
    public boolean isDefined() {
        return definitions != null && !definitions.showing(null).equals(Versions.NONE);
    }

    /** Whether anything is kept of its versions. */
    public boolean hasRecord() {
        return !versions().equals(Versions.NONE);
    }

    /** Whether the bucket has lost its state or its definition, and no operator has accepted that. */
    public boolean hasLoss() {
        return lost || versions().status() == Versions.Status.LOST;
    }

    /** Whether no box runs the app until an operator has dealt with a loss, or has defined it. */
    public boolean awaitsOperator() {
        return lost || !versions().mayRun();
    }

    /** The bytes are stored in Base64. */
    int storedSize() {
        return OVERHEAD
                + app.length()
                + (bytes == null ? 0 : 4 * Math.ceilDiv(bytes.length, 3))
                + (definitions == null ? 0 : Json.encode(definitions).length)
                + (job == null ? 0 : Json.encode(job).length);
    }
}
