package lamplighter.protocol.warden;

import java.time.Duration;
import lamplighter.protocol.Context;
import lamplighter.protocol.membership.Beat;
import lamplighter.protocol.roster.Member;
import org.jspecify.annotations.Nullable;

/** Reads the beats whose signal in the listing is at odds with the roster, so that the {@link Census} has their bodies. */
final class News {
    /** A beat whose signal stays at odds with the roster is read again no more often than this. */
    private static final Duration REREAD = Duration.ofSeconds(3);

    private final Context context;
    private final Watch watch;

    News(Context context, Watch watch) {
        this.context = context;
        this.watch = watch;
    }

    /**
     * @param deference how long to leave the read to a warden of higher rank
     * @return whether the beat has news that is yet to be read
     */
    boolean fetch(Sighting sighting, @Nullable Member member, Duration deference) {
        boolean unread = hasNews(sighting, member);
        if (unread && context.elapsed(sighting.signalSince, deference)) {
            watch.read(sighting);
        }
        return unread;
    }

    private boolean hasNews(Sighting sighting, @Nullable Member member) {
        boolean asExpected = member == null
                ? Beat.signalsSeal(sighting.signal) || sighting.signal == Sighting.ABSENT
                : sighting.signal == member.state().signal();
        Sighting.Read read = sighting.read;
        if (asExpected) {
            return false;
        } else if (read == null || (member != null && read.epoch() < member.admitted() && !holds(read, member))) {
            return true;
        }
        boolean sameSignal = read.beat() != null && read.beat().signal() == sighting.signal;
        return !sighting.isRead() && (!sameSignal || context.elapsed(read.at(), REREAD));
    }

    private static boolean holds(Sighting.Read read, Member member) {
        return read.beat() != null && read.beat().incarnation().equals(member.incarnation());
    }
}
