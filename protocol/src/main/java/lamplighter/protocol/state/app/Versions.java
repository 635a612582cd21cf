package lamplighter.protocol.state.app;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Format4;
import lamplighter.protocol.kernel.Format5;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.RequestId;
import lamplighter.protocol.kernel.time.StoreTime;
import org.jspecify.annotations.Nullable;

/**
 * The versions that a slot keeps for one app. Operators say which one is wanted, and the app's box says how each has fared. A version
 * never changes, and its number is never used twice.
 *
 * <p>The next run is of the current version, unless that has never served and has failed. Then it is of the last that served.
 *
 * @param status of the current version
 * @param current the one that is wanted, on which the next change builds
 * @param earlier the last different version before that one to have served, to which a rollback returns
 * @param deploying the change that the box is carrying out, while its order waits in the binding, or is on its way to the app's next slot
 * @param log how the last few changes ended, oldest first
 * @param changed leaves out the first version, whose keys say what it changed
 * @param failure why the current version, which has never served, did not start
 * @param history the last few versions before the current one to have served, newest first, to which a rollback may return by number
 * @param symptoms of the last version to have shown any
 * @param volume null until a version with folders is about to run. It outlasts every version, even one that has no folders.
 * @param suspension null until an operator first suspends or resumes the app
 * @param scheduledAt when its schedule was last set or resumed. No time before that is owed a run.
 */
public record Versions(
        Status status,
        Definition current,
        @Nullable Definition earlier,
        @Nullable Attempt deploying,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<Outcome> log,

        @Nullable KeyChanges changed,
        @Format4 @Nullable String failure,

        @Format4 @JsonSetter(nulls = Nulls.AS_EMPTY) List<Definition> history,

        @Format4 @Nullable Symptoms symptoms,
        @Format4 @Nullable AppVolume volume,
        @Format4 @Nullable Suspension suspension,
        @Format5 @Nullable StoreTime scheduledAt) {
    /** An app that has never been given a definition is taken to have served without one. */
    public static final Versions NONE = blank(Status.SERVED);

    public static final Versions LOST = blank(Status.LOST);
    public static final Versions AWAITED = blank(Status.AWAITED);

    /** Begins a restore's entry in the log. */
    private static final String RESTORE = "restore-";

    private static final int LOGGED = 8;
    private static final int LONGEST_CAUSE = 500;

    // Beyond either, the oldest go. They share a page with the app's state, which heirs read and folds write.
    private static final int HISTORY_VERSIONS = 10;
    private static final int HISTORY_BYTES = 16 << 10;

    public enum Status {
        UNTRIED,
        SERVED,
        /** The bucket has lost it. The app does not run, since the box's defaults would run other code, and in any pool. */
        LOST,
        /** The app does not run until an operator defines it: it is new, or its loss has been accepted. */
        AWAITED,
        /** A restore has stopped the app, and only a restore may let it run again (rule 31). It needs format 5. */
        RESTORING
    }

    public enum Ending {
        APPLIED,
        FAILED,
        /** The app or its slot was handed over during a deploy. */
        INTERRUPTED,
        /** Its box died during a deploy. */
        DIED
    }

    /**
     * What a command asks for. Its definition becomes a version only once it has its digest.
     *
     * @param request equal for commands that ask for the same, so that each knows its own outcome, and that of its repeat
     * @param rollsBack whether it returns to {@code earlier}, which then stays, so that a repeat goes no further back
     * @param onlySets whether the box is to look its image up, and start nothing
     * @param keepsHistory false only before format 4, which {@code history} needs
     * @param id the caller's own name for the command
     */
    public record Attempt(
            String request,
            Definition definition,
            boolean rollsBack,

            @Format4 @JsonSetter(nulls = Nulls.AS_EMPTY) boolean onlySets,
            @Format4 @JsonSetter(nulls = Nulls.AS_EMPTY) boolean keepsHistory,

            @Format4 @Nullable RequestId id) {
        public Attempt(String request, Definition definition) {
            this(request, definition, false, false, false, null);
        }

        public Attempt with(Definition completed) {
            return new Attempt(request, completed, rollsBack, onlySets, keepsHistory, id);
        }
    }

    public record Outcome(
            String request,
            long version,
            Ending ending,
            @Nullable String cause,
            @Format4 @Nullable RequestId id) {}

    private static Versions blank(Status status) {
        return new Versions(
                status, Definition.NONE, null, null, List.of(), null, null, List.of(), null, null, null, null);
    }

    public boolean isSuspended() {
        return suspension != null && suspension.isOn();
    }

    public boolean mayRun() {
        return status == Status.UNTRIED || status == Status.SERVED;
    }

    /** Whether it waits for an operator's definition, or for the end of a restore. */
    public boolean isAwaited() {
        return status == Status.AWAITED || status == Status.RESTORING;
    }

    /** A restore by 0.7.0 left no name in the log, but nothing else makes an app with a definition wait. */
    public boolean isBeingRestored() {
        return status == Status.RESTORING
                || (status == Status.AWAITED
                        && (current.version() > 0 || lastRestore().isPresent()));
    }

    /** The name of the restore that has stopped the app, or else of the last one to have ended, while the log has that. */
    public Optional<String> lastRestore() {
        return log.stream()
                .map(Outcome::request)
                .filter(request -> request.startsWith(RESTORE))
                .findFirst()
                .map(request -> request.substring(RESTORE.length()));
    }

    /** Whether a restore has stopped the app since it had those versions. */
    public boolean wasRestoredSince(Versions before) {
        return (before.mayRun() && isAwaited())
                || log.stream().anyMatch(end -> end.request().startsWith(RESTORE) && !before.log.contains(end));
    }

    /** What the app's next run is of, unless that is a deploy's trial. */
    public Definition next() {
        return failure == null || earlier == null ? current : earlier.placedAs(current);
    }

    /**
     * What is tried if {@link #next} fails to start. Null if the current version has served, or nothing else has. One that has failed is the
     * fallback in its turn, since its cause may have passed: a database may take only its new password by now.
     */
    public @Nullable Definition fallback() {
        if (status != Status.UNTRIED || earlier == null || earlier.startsAs(current)) {
            return null;
        }
        return failure == null ? earlier.placedAs(current) : current;
    }

    /** The current version with those changes. Another image does not inherit the folders of a version that never started. */
    public Definition changedBy(long version, Map<String, String> changes) {
        Definition next = current.with(version, changes).withFoldersProvisional(false);
        boolean hasFailed = failure != null && current.foldersAreProvisional();
        if (status != Status.UNTRIED || earlier == null) {
            return next;
        } else if (hasFailed && changes.containsKey("image")) {
            next = next.withImageFolders(earlier.imageFolders());
        }
        return changes.containsKey(VolumeKeys.FOLDERS) ? next : next.inheriting(earlier.keptFolders());
    }

    /** Whether to set those changes may bring folders, and the last version that served has run with none but its own. */
    public boolean leavesFoldersProvisional(Map<String, String> changes) {
        boolean mayBringSome = changes.containsKey("image")
                || changes.containsKey(VolumeKeys.FOLDERS)
                || (status == Status.UNTRIED && current.foldersAreProvisional());
        Definition last = status == Status.SERVED ? current : earlier;
        return mayBringSome && last != null && last.folders().equals(standing().folders());
    }

    /**
     * That earlier version again. It loses no folder that it has served with, nor one that the app has now. A version that has yet to
     * serve may do so before the rollback begins, so only one that has failed gives up its image's folders. The volume's keys always stay.
     */
    public Definition rolledBackTo(long version, Definition target) {
        Definition base = failure != null && earlier != null && current.foldersAreProvisional()
                ? current.withImageFolders(earlier.imageFolders())
                : current;
        return base.backTo(version, target).keeping(standing().folders());
    }

    /** The last version that served, as it would run now. */
    private Definition standing() {
        return status == Status.SERVED || earlier == null ? current : earlier.placedAs(current);
    }

    /** Whether the app is woken with no visitor. */
    public boolean runsUnasked() {
        return current.runsUnasked() && !isSuspended();
    }

    /** The versions that have served and are still kept, newest first. */
    public List<Definition> kept() {
        var byNumber = new TreeMap<Long, Definition>();
        Stream.concat(history.stream(), Stream.ofNullable(earlier)).forEach(one -> byNumber.put(one.version(), one));
        if (status == Status.SERVED) {
            byNumber.put(current.version(), current);
        }
        return List.copyOf(byNumber.descendingMap().values());
    }

    /** The highest version whose change has ended. */
    public long latest() {
        return Math.max(current.version(), log.isEmpty() ? 0 : log.getLast().version());
    }

    /** The highest version that has been asked for. Each operator's change raises it, and no box does. */
    public long lastAsked() {
        return deploying == null ? latest() : deploying.definition().version();
    }

    /** Rises with each operator's change, also of its suspension. */
    public long changes() {
        return lastAsked() + (suspension == null ? 0 : suspension.changes());
    }

    /** The last change, if it did not succeed. */
    public Optional<Outcome> failedDeploy() {
        return log.reversed().stream().findFirst().filter(last -> last.ending() != Ending.APPLIED);
    }

    /** Whether the log may have dropped the outcome of that version. */
    public boolean mayHaveForgotten(long version) {
        return lastLogged(LOGGED).stream()
                        .mapToLong(Outcome::version)
                        .filter(logged -> logged > 0)
                        .findFirst()
                        .orElse(0)
                > version;
    }

    /** Whether to set that would change nothing. To set a version that has failed is to ask for another try. */
    public boolean hasAsCurrent(Definition next) {
        return mayRun() && failure == null && next.runsAs(current);
    }

    /** With that version for the app's next run. One that changes nothing about a run has served if the present one has. */
    public Versions set(Attempt next) {
        if (hasAsCurrent(next.definition())) {
            return with(null, logging(next, Ending.APPLIED, null));
        }
        return applied(
                next, status == Status.SERVED && current.startsAs(next.definition()) ? Status.SERVED : Status.UNTRIED);
    }

    public Versions beginDeploy(Attempt next) {
        return with(next, log);
    }

    /** A deploy that does not succeed leaves the current version. */
    public Versions endDeploy(Ending ending, @Nullable String cause) {
        if (deploying == null) {
            return this;
        }
        return ending == Ending.APPLIED
                ? applied(deploying, Status.SERVED)
                : with(null, logging(deploying, ending, cause));
    }

    /** A run of that version has become ready, or has finished its job. The version may have been replaced while the run started. */
    public Versions served(Definition run) {
        if (deploying != null && run.version() == deploying.definition().version()) {
            return beginDeploy(deploying.with(run)); // A box of 0.6.1 gives a deploy its digest in this way.
        } else if (status != Status.UNTRIED
                || run.version() > current.version()
                || (earlier != null && run.version() <= earlier.version())) {
            return this;
        }
        Definition found = withDigestOf(run, current);
        Definition wanted = found.takesFoldersFromImage() ? found.keeping(run.imageFolders()) : found;
        boolean isWanted = wanted.runsAs(run);
        boolean proves = wanted.startsAs(run);
        return new Versions(
                proves ? Status.SERVED : Status.UNTRIED,
                wanted,
                isWanted ? earlier : run,
                deploying,
                log,
                changed,
                proves ? null : failure,
                history,
                symptoms,
                volume,
                suspension,
                scheduledAt);
    }

    /** A run of that version has failed to start. That counts only against a version which has never served, and has a fallback. */
    public Versions failed(Definition run, String cause) {
        return fallback() != null && current.startsAs(run)
                ? new Versions(
                        status,
                        current,
                        earlier,
                        deploying,
                        log,
                        changed,
                        shortened(cause),
                        history,
                        symptoms,
                        volume,
                        suspension,
                        scheduledAt)
                : this;
    }

    /** Something is about to leave a run of that version, which has not served. So whatever runs in its place has its folders (rule 30). */
    public Versions foldersStay(long version, List<String> folders) {
        boolean mayFallBack = status == Status.UNTRIED && earlier != null && earlier.version() < version;
        return withDefinitions(
                current.version() < version ? current.inheriting(folders) : current,
                mayFallBack && earlier != null ? earlier.inheriting(folders) : earlier);
    }

    /**
     * Gives that digest to the versions of that image which have none. Those were stored by 0.6.1, or for an app that was created while
     * it had no box. Versions that name no image get the folders of the box's. A version that was set inherits what its fallback gets.
     */
    public Versions pinned(Definition found) {
        Definition wanted = withDigestOf(found, current);
        if (earlier == null) {
            return withDefinitions(wanted, null);
        }
        Definition before = withDigestOf(found, earlier);
        boolean inherits = status == Status.UNTRIED
                && wanted.takesFoldersFromImage()
                && !before.imageFolders().equals(earlier.imageFolders());
        return withDefinitions(inherits ? wanted.keeping(before.imageFolders()) : wanted, before);
    }

    private Versions withDefinitions(Definition wanted, @Nullable Definition before) {
        return new Versions(
                status,
                wanted,
                before,
                deploying,
                log,
                changed,
                failure,
                history,
                symptoms,
                volume,
                suspension,
                scheduledAt);
    }

    public Versions showing(@Nullable Symptoms seen) {
        return new Versions(
                status,
                current,
                earlier,
                deploying,
                log,
                changed,
                failure,
                history,
                seen,
                volume,
                suspension,
                scheduledAt);
    }

    public boolean hasVolume(String id) {
        return volume != null && volume.id().equals(id);
    }

    public Versions withVolume(@Nullable AppVolume other) {
        return new Versions(
                status,
                current,
                earlier,
                deploying,
                log,
                changed,
                failure,
                history,
                symptoms,
                other,
                suspension,
                scheduledAt);
    }

    public Versions scheduled(StoreTime at) {
        return new Versions(
                status, current, earlier, deploying, log, changed, failure, history, symptoms, volume, suspension, at);
    }

    public Versions withSuspension(@Nullable Suspension other) {
        return new Versions(
                status,
                current,
                earlier,
                deploying,
                log,
                changed,
                failure,
                history,
                symptoms,
                volume,
                other,
                scheduledAt);
    }

    /**
     * The same, for an app that must not run until a restore has finished with it. The log's first entry names the restore. It has version
     * 0, since it is no change, and a repeat of the restore keeps it.
     */
    public Versions stoppedForRestore(int format, String name) {
        var logged = new ArrayList<>(endDeploy(Ending.INTERRUPTED, "the app was restored").log);
        if (logged.stream().noneMatch(end -> end.version() == 0 && end.request().startsWith(RESTORE))) {
            logged.addFirst(new Outcome(RESTORE + name, 0, Ending.APPLIED, null, null));
        }
        return new Versions(
                format >= Format.V5 ? Status.RESTORING : Status.AWAITED,
                current,
                earlier,
                null,
                List.copyOf(logged),
                changed,
                failure,
                history,
                symptoms,
                volume,
                suspension,
                scheduledAt);
    }

    /**
     * A backup's versions, in place of these. Its current one gets a number above all others, since a box runs the highest that it has been
     * told of. It neither suspends nor resumes an app that exists.
     */
    public Versions restoredTo(Versions backup) {
        long number = Math.max(lastAsked(), backup.lastAsked()) + 1;
        Definition restored = backup.current.with(number, Map.of());
        return new Versions(
                backup.status,
                restored,
                backup.earlier,
                null,
                List.of(new Outcome(RESTORE + lastRestore().orElse(""), number, Ending.APPLIED, null, null)),
                requireNonNullElse(changed, KeyChanges.NONE).with(current, restored),
                backup.failure,
                backup.history,
                backup.symptoms,
                volume,
                suspension == null ? backup.suspension : suspension,
                scheduledAt);
    }

    /** The first volume to be stored stands. */
    public Versions volumeMade(AppVolume made) {
        return volume == null && !equals(NONE) ? withVolume(made) : this;
    }

    /** An operator may have given the app another volume meanwhile. */
    public Versions volumeSaved(AppVolume saved) {
        return volume != null && volume.id().equals(saved.id()) ? withVolume(volume.savedUpTo(saved.mark())) : this;
    }

    private static Definition withDigestOf(Definition found, Definition version) {
        return (version.isIncomplete() || version.image().isEmpty())
                        && version.image().equals(found.image())
                ? version.pinnedTo(found.digest()).declaring(found.imageFolders())
                : version;
    }

    private Versions applied(Attempt next, Status newStatus) {
        Definition definition = next.definition();
        boolean isTarget = status == Status.SERVED && !next.rollsBack() && !current.runsAs(definition);
        return new Versions(
                newStatus,
                definition,
                isTarget ? current : earlier,
                null,
                logging(next, Ending.APPLIED, null),
                current.version() == 0
                        ? null
                        : requireNonNullElse(changed, KeyChanges.NONE).with(current, definition),
                null,
                next.keepsHistory() ? keptAsFarAsTheyFit() : history,
                symptoms,
                volume,
                suspension,
                scheduledAt);
    }

    private List<Definition> keptAsFarAsTheyFit() {
        var kept = new ArrayList<>(kept().stream().limit(HISTORY_VERSIONS).toList());
        while (Json.encode(kept).length > HISTORY_BYTES) {
            kept.removeLast();
        }
        return List.copyOf(kept);
    }

    private Versions with(@Nullable Attempt attempt, List<Outcome> logged) {
        return new Versions(
                status,
                current,
                earlier,
                attempt,
                logged,
                changed,
                failure,
                history,
                symptoms,
                volume,
                suspension,
                scheduledAt);
    }

    private List<Outcome> logging(Attempt attempt, Ending ending, @Nullable String cause) {
        var outcome = new Outcome(
                attempt.request(),
                attempt.definition().version(),
                ending,
                cause == null ? null : shortened(cause),
                attempt.id());
        // Version 0 is no change. It only makes a record of an app that has no other.
        return Stream.concat(lastLogged(LOGGED - 1).stream().filter(end -> end.version() > 0), Stream.of(outcome))
                .toList();
    }

    private List<Outcome> lastLogged(int count) {
        return log.subList(Math.max(0, log.size() - count), log.size());
    }

    private static String shortened(String cause) {
        return cause.length() <= LONGEST_CAUSE ? cause : cause.substring(0, LONGEST_CAUSE) + "...";
    }
}
