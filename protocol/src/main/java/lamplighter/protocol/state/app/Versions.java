package lamplighter.protocol.state.app;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Json;
import org.jspecify.annotations.Nullable;

/**
 * The definitions that a slot keeps for one app. A version's number is never used twice. What a command meant is stored with it,
 * and never inferred from equal keys. Only a verdict that names no fault, as those of 0.6.0 do, is read as its box read it.
 *
 * @param current the newest, which is what runs {@linkplain #next next} unless a run is {@code returning}
 * @param earlier the last version before that one to have served, to which a rollback returns
 * @param deploying the version that is being tried, for exactly as long as its order waits in the binding
 * @param log how the last few changes ended, oldest first, and the {@link #takeBack} however old it is
 * @param imageSince the versions from this one to the current one have one image, which the first of them to serve pins
 * @param returning the version of a run that was ended for a deploy. It comes back, since the current one has never served.
 * @param displaced what {@code earlier} was before, while the current version may be a {@linkplain #repeated repeat} of that
 * @param changed leaves out the first version, whose keys say what it changed
 * @param rolledBackFrom the digests of the builds that rollbacks left, newest first. One that is back goes at the next change,
 *     and no other ever does, since a tag may name it for good.
 */
public record Versions(
        Status status,
        Definition current,
        @Nullable Definition earlier,
        @Nullable Attempt deploying,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<Outcome> log,

        @Nullable Long imageSince,
        @Nullable Long returning,
        @Nullable Displaced displaced,
        @Nullable KeyChanges changed,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<String> rolledBackFrom) {
    /** An app that has never been given a definition is taken to have served without one. */
    public static final Versions NONE = blank(Status.SERVED);

    public static final Versions LOST = blank(Status.LOST);
    public static final Versions AWAITED = blank(Status.AWAITED);

    private static final int LOGGED = 8;
    private static final int LONGEST_CAUSE = 500;

    /** Of the current version. */
    public enum Status {
        UNTRIED,
        SERVED,
        /** The bucket has lost it. The app does not run, since the box's defaults would run other code, and in any pool. */
        LOST,
        /** The app does not run until an operator defines it: it is new, or its loss has been accepted. */
        AWAITED
    }

    public enum Ending {
        APPLIED,
        FAILED,
        /** The app or its slot was handed over during a deploy. */
        INTERRUPTED,
        /** Its box died during a deploy. */
        DIED
    }

    /** What a failed deploy speaks against. */
    public enum Fault {
        /** Its box could not try it, as when the image cannot be fetched. */
        BOX,
        /** It did not become ready, or is too large to start. */
        VERSION
    }

    /**
     * @param request equal for commands that ask for the same, so that each knows its own outcome, and that of its repeat
     * @param given the names of the keys that its command was given
     */
    public record Attempt(
            String request,
            Definition definition,
            boolean rollsBack,
            @Nullable List<String> given) {
        /** The same in every release. */
        public static String requestFor(String verb, Map<String, String> keys) {
            return Long.toHexString(
                    UUID.nameUUIDFromBytes(Json.encode(List.of(verb, keys))).getLeastSignificantBits());
        }

        private boolean triesWhatWasSet() {
            return request.equals(requestFor("DEPLOY", Map.of()));
        }

        private boolean inheritsImage() {
            return !rollsBack && given != null && !given.isEmpty() && !given.contains("image");
        }
    }

    /** @param tookBack whether its failure took back what had been set */
    public record Outcome(
            String request,
            long version,
            Ending ending,
            @Nullable String cause,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
            boolean tookBack) {}

    /** @param duringItsStart whether the possible repeat came before the image was pinned, and so asked for no newer one */
    public record Displaced(
            @Nullable Definition earlier,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
            boolean duringItsStart) {}

    private static Versions blank(Status status) {
        return new Versions(status, Definition.NONE, null, null, List.of(), null, null, null, null, List.of());
    }

    public boolean mayRun() {
        return status == Status.UNTRIED || status == Status.SERVED;
    }

    /** What the app's next run is of, unless that is a deploy's trial. */
    public Definition next() {
        return returning == null ? current : earlierAs(returning);
    }

    /** Whether the app is woken with no visitor. A run comes back at once, or an old version could start days later. */
    public boolean runsUnasked() {
        return current.runsUnasked() || returning != null;
    }

    /** The last version to have served, if any has. */
    public @Nullable Definition lastServed() {
        return status == Status.SERVED ? current : earlier;
    }

    /** The highest version whose change has ended. */
    public long latest() {
        return Math.max(current.version(), log.isEmpty() ? 0 : log.getLast().version());
    }

    /** The last deploy, if it did not succeed and nothing has been changed since. */
    public Optional<Outcome> failedDeploy() {
        return log.reversed().stream().findFirst().filter(last -> last.ending() != Ending.APPLIED);
    }

    /** The failure that made the current version, by taking back what had been set. */
    public Optional<Outcome> takeBack() {
        return log.stream()
                .filter(end -> end.tookBack() && end.version() + 1 == current.version())
                .findFirst();
    }

    /** Whether the log may have dropped the outcome of that version. */
    public boolean mayHaveForgotten(long version) {
        return !log.isEmpty() && lastLogged(LOGGED).getFirst().version() > version;
    }

    /** The build that the deploy under way tries, if the tag names this one. Only naming the image undoes a rollback. */
    public String buildToTry(String tagged) {
        return deploying != null && deploying.triesWhatWasSet() && rolledBackFrom.contains(tagged)
                ? requireNonNullElse(current.digest(), tagged)
                : tagged;
    }

    /** With that version for the app's next run. One that changes nothing about a run has served if the present one has. */
    public Versions set(Attempt next) {
        return applied(
                next, status == Status.SERVED && runAlike(current, next.definition()) ? Status.SERVED : Status.UNTRIED);
    }

    public Versions beginDeploy(Attempt next) {
        return with(next, log);
    }

    public Versions endDeploy(Ending ending, @Nullable String cause, @Nullable Fault fault) {
        if (deploying == null) {
            return this;
        } else if (ending == Ending.APPLIED) {
            return applied(deploying, Status.SERVED);
        } else if (ending != Ending.FAILED || !blamesWhatWasSet(deploying, fault)) {
            return with(null, logging(deploying, ending, cause, false));
        }
        // What was set has failed its first trial, so the next run must not be of it.
        long version = deploying.definition().version() + 1;
        List<Outcome> logged = logging(deploying, ending, cause, true);
        return new Versions(
                Status.SERVED, earlierAs(version), earlier, null, logged, version, null, null, changed, rolledBackFrom);
    }

    private boolean blamesWhatWasSet(Attempt failed, @Nullable Fault fault) {
        if (status != Status.UNTRIED || earlier == null) {
            return false;
        } else if (fault == null) {
            return failed.definition().keys().equals(current.keys());
        }
        return failed.triesWhatWasSet() && fault == Fault.VERSION;
    }

    /** A run of that version has become ready. The first to do so pins the image of every version that has it. */
    public Versions served(Definition run) {
        if (deploying != null && run.version() == deploying.definition().version()) {
            return beginDeploy(new Attempt(deploying.request(), run, deploying.rollsBack(), deploying.given()));
        } else if (mayRun() && run.version() == current.version()) {
            Definition pinned = current.digest() == null ? run : current;
            return new Versions(
                    Status.SERVED,
                    pinned,
                    earlier,
                    deploying,
                    log,
                    imageSince,
                    null,
                    displaced,
                    changed,
                    rolledBackFrom);
        } else if (status != Status.UNTRIED
                || run.version() > current.version()
                || (earlier != null && run.version() <= earlier.version())) {
            return this;
        }
        // It was replaced while it started. The result is as if it had served first.
        boolean sharesImage = imageSince != null && run.version() >= imageSince;
        Definition pinned = sharesImage && current.digest() == null ? current.pinnedTo(run.digest()) : current;
        Status now = sharesImage && runAlike(pinned, run) ? Status.SERVED : Status.UNTRIED;
        Displaced before = pinned.mayRepeat(run) ? new Displaced(earlier, wereAskedAlikeFrom(run.version())) : null;
        return new Versions(now, pinned, run, deploying, log, imageSince, null, before, changed, rolledBackFrom);
    }

    /** Whether the commands that made this version and all later ones differ at most in their secrets. */
    private boolean wereAskedAlikeFrom(long version) {
        List<Outcome> since =
                log.stream().dropWhile(end -> end.version() != version).toList();
        return since.stream()
                        .map(end -> end.request().split("\\.", 2)[0])
                        .distinct()
                        .count()
                == 1;
    }

    /** A run of that version is being ended for a deploy. */
    public Versions madeWay(Definition run) {
        return status == Status.UNTRIED && earlier != null && run.version() <= earlier.version()
                ? returning(run.version())
                : this;
    }

    /** The run that made way for a deploy has been started again, or was never ended. */
    public Versions returned() {
        return returning(null);
    }

    /**
     * That version has the keys of the one before it, though any secrets were sealed anew. Only a box can tell. If it has the same
     * image too, a rollback goes where it went before.
     */
    public Versions repeated(long version) {
        if (current.version() != version || displaced == null || earlier == null) {
            return this;
        }
        Definition pinned =
                displaced.duringItsStart() && current.digest() == null ? current.pinnedTo(earlier.digest()) : current;
        return Objects.equals(pinned.digest(), earlier.digest())
                ? new Versions(
                        Status.SERVED,
                        pinned,
                        displaced.earlier(),
                        deploying,
                        log,
                        imageSince,
                        null,
                        null,
                        changed,
                        rolledBackFrom)
                : this;
    }

    /** A rollback keeps its target, so that a repeat of it does not return to the version that it left. */
    private Versions applied(Attempt next, Status newStatus) {
        Definition definition = next.definition();
        boolean isTarget = status == Status.SERVED && !next.rollsBack() && !current.runsAs(definition);
        Displaced before = isTarget
                ? new Displaced(earlier, false)
                : status == Status.UNTRIED && displaced != null ? new Displaced(displaced.earlier(), false) : null;
        Definition target = isTarget ? current : earlier;
        return new Versions(
                newStatus,
                definition,
                target,
                null,
                logging(next, Ending.APPLIED, null, false),
                next.inheritsImage() ? requireNonNullElse(imageSince, current.version()) : definition.version(),
                null,
                !next.rollsBack() && target != null && definition.mayRepeat(target) ? before : null,
                changesWith(definition),
                rolledBackAfter(next));
    }

    private List<String> rolledBackAfter(Attempt next) {
        String present = current.digest();
        boolean isLeft =
                next.rollsBack() && !Objects.equals(present, next.definition().digest());
        return Stream.concat(
                        Stream.ofNullable(isLeft ? present : null),
                        rolledBackFrom.stream().filter(build -> !build.equals(present)))
                .toList();
    }

    private @Nullable KeyChanges changesWith(Definition next) {
        return current.version() == 0
                ? null
                : requireNonNullElse(changed, KeyChanges.NONE).with(current, next);
    }

    /** What has held since it was set, with no new run, stays. */
    private Definition earlierAs(long version) {
        Definition served = requireNonNull(earlier);
        var keys = new TreeMap<>(runKeys(served));
        keys.putAll(Maps.filterKeys(current.keys(), DefinitionKeys::holdsAtOnce));
        return new Definition(version, keys, served.digest());
    }

    private Versions with(@Nullable Attempt attempt, List<Outcome> logged) {
        return new Versions(
                status, current, earlier, attempt, logged, imageSince, returning, displaced, changed, rolledBackFrom);
    }

    private Versions returning(@Nullable Long version) {
        return new Versions(
                status, current, earlier, deploying, log, imageSince, version, displaced, changed, rolledBackFrom);
    }

    private static boolean runAlike(Definition one, Definition other) {
        return runKeys(one).equals(runKeys(other)) && Objects.equals(one.digest(), other.digest());
    }

    private static Map<String, String> runKeys(Definition definition) {
        return Maps.filterKeys(definition.keys(), key -> !DefinitionKeys.holdsAtOnce(key));
    }

    private List<Outcome> logging(Attempt attempt, Ending ending, @Nullable String cause, boolean tookBack) {
        String shortCause =
                cause == null || cause.length() <= LONGEST_CAUSE ? cause : cause.substring(0, LONGEST_CAUSE) + "...";
        var outcome = new Outcome(attempt.request(), attempt.definition().version(), ending, shortCause, tookBack);
        List<Outcome> recent = lastLogged(LOGGED - 1);
        Outcome standing = ending == Ending.APPLIED ? null : takeBack().orElse(null);
        // Version 0 is no change. It only makes a record of an app that has no other.
        return Stream.concat(
                        log.stream().filter(end -> end.equals(standing) || (recent.contains(end) && end.version() > 0)),
                        Stream.of(outcome))
                .toList();
    }

    private List<Outcome> lastLogged(int count) {
        return log.subList(Math.max(0, log.size() - count), log.size());
    }
}
