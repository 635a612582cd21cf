package lamplighter.protocol.box;

import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.Context;
import lamplighter.protocol.calls.Futures;
import lamplighter.protocol.operator.RosterChoices;
import lamplighter.protocol.operator.SpareCopy;
import lamplighter.protocol.roster.Roster;

/**
 * Puts what a box knows of the roster into a bucket that may have forgotten it. From that copy {@code recover} learns the
 * settings, among them whether boxes may be riding out an outage, and an epoch to start above. {@code init} learns that the
 * bucket has been in use.
 */
final class ChoicesKeeper {
    private final SpareCopy<RosterChoices> copy;
    private CompletableFuture<Void> saving = Futures.done();

    ChoicesKeeper(Context context) {
        copy = RosterChoices.spareCopy(context);
    }

    /** Call it for as long as the damage lasts, since a restore may yet replace the copy. */
    void keep(Roster lastTrusted) {
        if (saving.isDone() && lastTrusted.epoch() > 0) {
            saving = copy.read().thenCompose(_ -> copy.save(RosterChoices.of(lastTrusted)));
        }
    }
}
