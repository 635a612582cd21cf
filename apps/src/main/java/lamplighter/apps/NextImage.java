package lamplighter.apps;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.Definition;
import org.jspecify.annotations.Nullable;

/** Fetches an image that was set for an app's next run, so that the run which serves need not end before it is here (rule 19). */
final class NextImage {
    /** A restart's next visitor may be some seconds away. After this, the registry is asked again. */
    private static final Duration FAILURE_COUNTS_FOR = Duration.ofSeconds(30);

    private final AppTenure tenure;
    private final NextVersion versions;
    private final AppHost host;
    private final List<Runnable> waiting = new ArrayList<>();
    private @Nullable Definition fetching;
    private @Nullable Failure failed;

    private record Failure(Definition version, String why, LocalTick at) {}

    NextImage(AppTenure tenure, NextVersion versions, AppHost host) {
        this.tenure = tenure;
        this.versions = versions;
        this.host = host;
    }

    boolean isOnItsWay() {
        return fetching != null;
    }

    /** One fetch at a time. If another image is set meanwhile, that takes its place. */
    void fetch() {
        Preparer preparer = host.preparer();
        if (fetching == null && preparer != null && !tenure.hasEnded() && versions.bringsAnotherImage()) {
            failed = null;
            Definition version = versions.settled();
            fetching = version;
            preparer.fetchForDeploy(
                    tenure.app(),
                    version,
                    () -> !tenure.hasEnded()
                            && version.image().equals(versions.settled().image()),
                    this::ended);
        }
    }

    /** Goes on once the image is here, or cannot be had. */
    void await(Runnable then) {
        waiting.add(then);
        fetch();
        release();
    }

    /** A fetch that a restart waited for in vain counts as its start's, which would otherwise wait as long again, in the dark. */
    Optional<String> takeFailureOf(Definition version) {
        Optional<String> why = Optional.ofNullable(failed)
                .filter(one -> one.version().startsAs(version))
                .map(Failure::why);
        failed = null;
        return why;
    }

    /** While nobody wants the app. */
    void forgetOldFailure() {
        if (failed != null
                && failed.at().plus(FAILURE_COUNTS_FOR).isBefore(host.traffic().now())) {
            failed = null;
        }
    }

    private void ended(Optional<String> failure) {
        Definition version = requireNonNull(fetching);
        fetching = null;
        failure.ifPresent(why -> host.events().notPrepared(tenure.app().name(), why));
        if (!version.startsAs(versions.settled())) {
            fetch();
        } else if (failure.isPresent() && !waiting.isEmpty()) {
            failed = new Failure(version, failure.get(), host.traffic().now());
        }
        release();
    }

    private void release() {
        while (fetching == null && !waiting.isEmpty()) {
            waiting.removeFirst().run();
        }
    }
}
