package lamplighter.protocol.warden;

import java.time.Duration;
import lamplighter.protocol.Context;
import lamplighter.protocol.membership.Beat;
import lamplighter.protocol.roster.Member;
import org.jspecify.annotations.Nullable;

/** Reads the beats whose signal in the listing is at odds with the roster, so that the {@link MembershipDiff} has their bodies. */
final class ChangedBeats {
    /** A beat whose signal stays at odds with the roster is read again no more often than this. */
    private static final Duration REREAD = Duration.ofSeconds(3);

    private final Context context;
    private final BeatScanner watch;

    ChangedBeats(Context context, BeatScanner watch) {
        this.context = context;
        this.watch = watch;
    }

    /**
     * @param deference how long to leave the read to a warden of higher rank
     * @return whether the beat has news that is yet to be read
     */
    boolean fetch(ObservedBeat observed, @Nullable Member member, Duration deference) {
        boolean unread = hasNews(observed, member);
        if (unread && context.elapsed(observed.signalSince, deference)) {
            watch.read(observed);
        }
        return unread;
    }

    private boolean hasNews(ObservedBeat observed, @Nullable Member member) {
        boolean asExpected = member == null
                ? Beat.signalsSeal(observed.signal) || observed.signal == ObservedBeat.ABSENT
                : observed.signal == member.state().signal();
        ObservedBeat.Read read = observed.read;
        if (asExpected) {
            return false;
        } else if (read == null || (member != null && read.epoch() < member.admitted() && !holds(read, member))) {
            return true;
        }
        boolean sameSignal = read.beat() != null && read.beat().signal() == observed.signal;
        return !observed.isRead() && (!sameSignal || context.elapsed(read.at(), REREAD));
    }

    private static boolean holds(ObservedBeat.Read read, Member member) {
        return read.beat() != null && read.beat().incarnation().equals(member.incarnation());
    }
}
