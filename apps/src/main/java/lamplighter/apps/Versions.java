package lamplighter.apps;

import java.util.Optional;
import java.util.function.Consumer;
import lamplighter.protocol.agent.slots.DeployFailure;
import lamplighter.protocol.state.app.Definition;
import org.jspecify.annotations.Nullable;

/** Says which definition an app's next run is of: the one on trial in a deploy, or else the one that its slot last gave. */
final class Versions {
    private record Trial(Definition definition, Consumer<Optional<DeployFailure>> failure) {}

    private Definition stored = Definition.NONE;

    /** It may have come after the read for a start that still waits for its turn. */
    private Definition told = Definition.NONE;

    /** It keeps the image on which a version has served, while the bucket lacks that digest. */
    private Definition lastRun = Definition.NONE;

    private volatile @Nullable Trial trial;

    Definition next() {
        if (trial != null) {
            return trial.definition();
        }
        return lastRun.digest() != null && lastRun.pinnedTo(null).equals(settled()) ? lastRun : settled();
    }

    void served(Definition run) {
        lastRun = run.version() == settled().version() ? run : lastRun;
    }

    Definition settled() {
        return told.version() > stored.version() ? told : stored;
    }

    void wasRead(Definition definition) {
        stored = definition;
    }

    void wasTold(Definition definition) {
        told = definition.version() >= told.version() ? definition : told;
    }

    void tryOut(Definition definition, Consumer<Optional<DeployFailure>> failure) {
        trial = new Trial(definition, failure);
    }

    /** Any thread may ask. */
    boolean hasTrial() {
        return trial != null;
    }

    /** Does nothing if none is on trial. After a failure the next read decides, even if it gives an older version. */
    void endTrial(Optional<DeployFailure> failure) {
        Trial ended = trial;
        trial = null;
        if (ended != null) {
            if (failure.isPresent()) {
                stored = settled();
                told = Definition.NONE;
            }
            ended.failure().accept(failure);
        }
    }
}
