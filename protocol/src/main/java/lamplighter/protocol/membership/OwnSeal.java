package lamplighter.protocol.membership;

import lamplighter.protocol.Context;
import lamplighter.protocol.Event;
import lamplighter.protocol.bucket.GetResult;
import lamplighter.protocol.calls.Pursuit;
import lamplighter.protocol.calls.Reading;
import org.jspecify.annotations.Nullable;

/** Seals one's own incarnation, with no wait (rule 6). The caller must have confirmed that its apps have stopped. */
public final class OwnSeal {
    private OwnSeal() {}

    /** The guard's seal, after the agent has died. */
    public static void seal(Context context, String box, String incarnation, String cause, Runnable done) {
        seal(context, box, incarnation, cause, true, done);
    }

    /** Done once the beat is sealed, or is no longer this incarnation's: a successor's is never touched. */
    public static void seal(
            Context context, String box, String incarnation, String cause, boolean crashed, Runnable done) {
        Reading.object(context, Beat.key(box), found -> sealOver(context, found, incarnation, cause, crashed, done));
    }

    private static void sealOver(
            Context context,
            GetResult.@Nullable Found found,
            String incarnation,
            String cause,
            boolean crashed,
            Runnable done) {
        Beat beat = found == null ? null : Beat.decode(found.body()).orElse(null);
        if (found == null || beat == null || !beat.incarnation().equals(incarnation) || beat.isSealed()) {
            done.run();
            return;
        }
        Pursuit.start(context, beat.sealed(context.uniqueId(), cause, crashed).replacing(found.tag()), outcome -> {
            switch (outcome) {
                case Pursuit.Landed _ -> {
                    context.report(
                            Event.SEALED_SELF,
                            "sealed incarnation %s of %s: %s"
                                    .formatted(incarnation, beat.profile().box(), cause));
                    done.run();
                }
                case Pursuit.Lost lost -> sealOver(context, lost.current(), incarnation, cause, crashed, done);
            }
        });
    }
}
