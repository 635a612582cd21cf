package lamplighter.apps;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lamplighter.protocol.agent.slots.DeployFailure;
import lamplighter.protocol.agent.slots.NextRun;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.FolderPaths;
import org.jspecify.annotations.Nullable;

/**
 * Says which definition an app's next run is of: the one on trial in a deploy, or else the one that its slot last gave. If that one
 * fails to start and has a fallback, the fallback is next. The slot hears of the failure only once the fallback has started here, since
 * otherwise the fault may be this box's, or a database's (rule 20).
 */
final class NextVersion {
    private record Trial(Definition definition, Consumer<Optional<DeployFailure>> failure) {}

    /** A trial that an earlier agent began, until this agent has begun its deploy again. */
    private record Inherited(long version, CompletableFuture<Optional<DeployFailure>> verdict) {}

    /**
     * A version that did not start.
     *
     * @param wasTried false if its image could not be had, which says nothing against it
     */
    record Setback(Definition failed, String cause, boolean wasTried) {}

    private NextRun stored = NextRun.UNDEFINED;

    /** It may have come after the read for a start that still waits for its turn. */
    private NextRun told = NextRun.UNDEFINED;

    private @Nullable Setback setback;
    private volatile @Nullable Trial trial;
    private @Nullable Inherited inherited;

    Definition next() {
        if (trial != null) {
            return trial.definition();
        }
        return isFallingBack() ? requireNonNull(given().fallback()) : settled();
    }

    Definition settled() {
        return given().definition();
    }

    /** Whether a version that was set is next, with another image than the one that has served. */
    boolean bringsAnotherImage() {
        Definition fallback = given().fallback();
        return trial == null
                && fallback != null
                && !isFallingBack()
                && settled().image().isPresent()
                && !Objects.equals(fallback.digest(), settled().digest());
    }

    /** Whether that version has a folder which the app would lack if the bucket never heard that the version has served. */
    boolean bringsFolders(Definition version) {
        return lacksFoldersOf(version, given().fallback()) || (trial != null && lacksFoldersOf(version, settled()));
    }

    private static boolean lacksFoldersOf(Definition version, @Nullable Definition other) {
        return other != null && !FolderPaths.areWithin(version.folders(), other.folders());
    }

    /** Whether that version is to take over from one that has served. */
    boolean isUntried(Definition version) {
        return trial != null || (!given().served().isEmpty() && !hasServed(version));
    }

    boolean hasServed(Definition version) {
        return given().served().stream().anyMatch(one -> one.version() == version.version());
    }

    /** Whether it starts as an earlier version than the present one did, as after a rollback. */
    boolean goesBack(Definition version) {
        List<Definition> served = given().served();
        return !hasServed(version)
                && served.stream().anyMatch(version::startsAs)
                && !served.getFirst().startsAs(version);
    }

    /** The last version that has served by a run of its own. A later one that starts alike counts as served with no run, as does no definition. */
    Optional<Definition> lastProven() {
        List<Definition> served = given().served();
        return served.stream()
                .takeWhile(one -> one.startsAs(served.getFirst()) && !one.startsAs(Definition.NONE))
                .reduce((_, older) -> older);
    }

    /** The folders that a link of that version's image must not lose or hide. Null if one that served had the same image and folders. */
    @Nullable
    List<String> foldersToCheck(Definition version) {
        List<Definition> served = given().served();
        if (hasServed(version)
                || served.stream()
                        .anyMatch(one -> one.image().equals(version.image())
                                && Objects.equals(one.digest(), version.digest())
                                && one.namedFolders().equals(version.namedFolders()))) {
            return null;
        }
        return Stream.concat(
                        version.namedFolders().stream(),
                        served.stream().limit(1).flatMap(one -> one.folders().stream()))
                .toList();
    }

    /** Its image has given that version more folders. Any other than a trial has them at the next read. */
    void completed(Definition version) {
        Trial tried = trial;
        if (tried != null && tried.definition().version() == version.version()) {
            trial = new Trial(version, tried.failure());
        }
    }

    private NextRun given() {
        return wanted(told) > wanted(stored) ? told : stored;
    }

    /** Once that version has failed, an older one is next, but under the newer one's constraint. */
    private static long wanted(NextRun next) {
        Definition fallback = next.fallback();
        return Math.max(next.definition().version(), fallback == null ? 0 : fallback.version());
    }

    void wasRead(NextRun next) {
        stored = next;
    }

    void wasTold(NextRun next) {
        told = wanted(next) >= wanted(told) ? next : told;
    }

    /** A start of that version has failed by its own fault. Returns whether there is a fallback, which is then next. */
    boolean fallBack(Definition failed, String cause) {
        return fallBack(new Setback(failed, cause, true));
    }

    /** The same, for a next version whose image cannot be had. The start after the fallback's tries it again. */
    boolean fallBackToAnotherImage(String cause) {
        Definition fallback = given().fallback();
        return fallback != null
                && !(Objects.equals(fallback.digest(), next().digest())
                        && (fallback.digest() != null || fallback.image().equals(next().image())))
                && fallBack(new Setback(next(), cause, false));
    }

    /** Nobody waits for the app any more, and the registry may be back by its next start. */
    void forgetMissingImage() {
        setback = setback != null && setback.wasTried() ? setback : null;
    }

    private boolean fallBack(Setback latest) {
        if (isFallingBack() || !hasFallback(latest.failed())) {
            return false;
        }
        setback = latest;
        return true;
    }

    /** A start has failed, and no fallback follows. If it was the fallback's, the version before that is next again, and its cause comes first. */
    String endFallback(String cause) {
        Setback first = setback;
        setback = null;
        return first == null ? cause : "%s; nor did its fallback start: %s".formatted(first.cause(), cause);
    }

    /** A run has become ready, or finished its job. If it is an older fallback's, returns the failure that this has confirmed. */
    Optional<Setback> served(Definition run) {
        Optional<Setback> confirmed = Optional.ofNullable(setback)
                .filter(one -> one.wasTried() && run.version() < one.failed().version());
        setback = null;
        confirmed.ifPresent(_ -> leaveToNextRead());
        return confirmed;
    }

    private boolean isFallingBack() {
        return setback != null && hasFallback(setback.failed());
    }

    private boolean hasFallback(Definition version) {
        return given().fallback() != null && settled().startsAs(version);
    }

    void tryOut(Definition definition, Consumer<Optional<DeployFailure>> failure) {
        trial = new Trial(definition, failure);
    }

    void inheritTrial(Definition version) {
        inherited = new Inherited(version.version(), new CompletableFuture<>());
        tryOut(version, inherited.verdict()::complete);
    }

    /** Returns whether an earlier agent began the trial of that version. Its verdict may have come already. */
    boolean rejoinTrial(Definition version, Consumer<Optional<DeployFailure>> failure) {
        Inherited begun = inherited;
        inherited = null;
        if (begun == null || begun.version() != version.version()) {
            return false;
        }
        var _ = begun.verdict().thenAccept(failure);
        return true;
    }

    /** Whether a newer version than that one is next, and would start otherwise. */
    boolean hasOvertaken(Definition run) {
        return next().version() > run.version() && !next().startsAs(run);
    }

    /** Any thread may ask. */
    boolean hasTrial() {
        return trial != null;
    }

    /** Does nothing if none is on trial. */
    void endTrial(Optional<DeployFailure> failure) {
        Trial ended = trial;
        trial = null;
        if (ended != null) {
            failure.ifPresent(_ -> leaveToNextRead());
            ended.failure().accept(failure);
        }
    }

    /** After a failure the next read decides, even if it gives an older version. */
    private void leaveToNextRead() {
        stored = given();
        told = NextRun.UNDEFINED;
    }
}
