package lamplighter.protocol.agent.lease;

import java.util.List;
import java.util.Optional;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.calls.ReadModifyWrite;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.beat.VolumeUse;
import lamplighter.protocol.state.cluster.Cluster;
import org.jspecify.annotations.Nullable;

/** Seals one's own incarnation, with no wait (rule 6). The caller must have confirmed that its apps have stopped. */
public final class OwnSeal {
    private OwnSeal() {}

    /**
     * The guard calls this for each incarnation, when nobody is waiting. The first read finds the cluster, which a restore may have put
     * elsewhere in the bucket. Both load the credentials and the code of the seal.
     */
    public static void prepare(Context context, String box) {
        RetriedReads.object(
                context,
                Cluster.KEY,
                _ -> RetriedReads.object(context, Beat.key(box), found -> {
                    if (found != null) {
                        Beat.decode(found.body());
                    }
                }));
    }

    /** The guard's seal, after the agent has died. */
    public static void seal(Context context, String box, String incarnation, String cause, Runnable done) {
        seal(context, box, incarnation, cause, true, null, done);
    }

    /**
     * Done once the beat is sealed, or is no longer this incarnation's: a successor's is never touched.
     *
     * @param lost the writes that its box has given up, or null if that is not known. An evicted box can tell of them in no other way.
     */
    public static void seal(
            Context context,
            String box,
            String incarnation,
            String cause,
            boolean crashed,
            @Nullable List<VolumeUse.Loss> lost,
            Runnable done) {
        ReadModifyWrite.Modifier seal = found -> found == null
                ? Optional.empty()
                : Beat.decode(found.body())
                        .filter(beat -> beat.incarnation().equals(incarnation) && !beat.isSealed())
                        .map(beat -> lost == null ? beat : beat.withVolumesClosed(lost))
                        .map(beat ->
                                beat.sealed(context.uniqueId(), cause, crashed).replacing(found.tag()));
        ReadModifyWrite.start(context, Beat.key(box), seal, landed -> {
            if (landed) {
                context.report(Event.SEALED_SELF, "sealed incarnation %s of %s: %s".formatted(incarnation, box, cause));
            }
            done.run();
        });
    }
}
