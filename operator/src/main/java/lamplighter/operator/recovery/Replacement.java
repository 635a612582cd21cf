package lamplighter.operator.recovery;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.roster.RosterChoices;

/** What a {@link Recovery} restarts the fleet with, in place of all that the bucket holds. */
public interface Replacement {
    /** Writes every binding and then the catalog. It is called again if a late write gets in its way. */
    CompletableFuture<Void> load(Rebuild rebuild);

    /** Completes once the leases here have run out, and before anything is replaced. It may refuse. */
    CompletableFuture<Void> confirm(Context context);

    /** Whether a cluster that is made for it is a rehearsal. */
    boolean isRehearsal();

    RosterChoices choices();

    /** The id of the cluster that it is from, if it says. */
    Optional<String> source();

    /** The bucket format that what it loads may need. */
    int format();

    /** When the fleet was known to have no box that may ride out an outage. */
    Optional<StoreTime> noRidersAt();
}
