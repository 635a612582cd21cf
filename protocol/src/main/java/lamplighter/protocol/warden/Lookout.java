package lamplighter.protocol.warden;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import lamplighter.protocol.Context;
import lamplighter.protocol.bucket.ListResult;
import lamplighter.protocol.calls.RetriedReads;
import lamplighter.protocol.membership.Beat;
import lamplighter.protocol.membership.BeatAge;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.roster.RosterFollower;
import lamplighter.protocol.time.LocalTick;

/**
 * Lists the beats for a box that is no warden, when it has cause to doubt the wardens. That starts the watch which a seal
 * needs. In a small fleet it goes on looking, and notices a death that is left undone: a pulse shows only that a warden
 * was alive, and wardens that die in turn, each after one pulse, would put off the election for ever.
 */
final class Lookout {
    /** About this many boxes take the first look, however large the fleet. */
    private static final double ONLOOKERS = 50;

    /** A box that steps in may spend a request on every beat. Few enough keep looking that all of them spend this many. */
    private static final double REQUESTS_AT_STAKE = 250;

    private static final Duration SPELL = Duration.ofSeconds(12);
    private static final Duration LOOK_AGAIN = Duration.ofSeconds(2);

    private final Context context;
    private final RosterFollower follower;
    private final Recollection recollection;
    private final Runnable looked;
    private LocalTick spellEnds = LocalTick.LONG_AGO;
    private boolean looking;
    private double lot;
    private Set<String> suspects = Set.of();
    private boolean workUndone;

    /** @param looked runs after each listing */
    Lookout(Context context, RosterFollower follower, Recollection recollection, Runnable looked) {
        this.context = context;
        this.follower = follower;
        this.recollection = recollection;
        this.looked = looked;
    }

    void doubt() {
        if (looking) {
            spellEnds = context.now().plus(SPELL);
        } else if (!context.now().isBefore(spellEnds)) {
            spellEnds = context.now().plus(SPELL);
            lot = context.random().nextDouble();
            looking = lot * follower.roster().members().size() < ONLOOKERS;
            if (looking) {
                look();
            }
        }
    }

    /** Whether some member has seemed dead at the last two looks. */
    boolean seesWorkUndone() {
        return workUndone;
    }

    private void look() {
        var listed = new HashMap<String, BeatAge>();
        var ended = new HashSet<String>();
        RetriedReads.list(context, Beat.PREFIX, page -> {
            for (ListResult.Entry entry : page.entries()) {
                String box = entry.key().substring(Beat.PREFIX.length());
                listed.put(box, BeatAge.first(entry.tag(), entry.modified(), page.now(), context.now()));
                int signal = Beat.signalOfSize(entry.size());
                if (Beat.signalsSeal(signal) || signal == Beat.JOINING) { // A joiner's may be its successor's.
                    ended.add(box);
                }
            }
            if (page.continuation() == null) {
                judge(listed, ended);
            }
        });
    }

    private void judge(Map<String, BeatAge> listed, Set<String> ended) {
        recollection.note(listed, context.now());
        var found = new HashSet<String>();
        for (Member member : follower.roster().members()) {
            BeatAge silence = recollection.of(member.box());
            if (silence == null
                    || !listed.containsKey(member.box())
                    || ended.contains(member.box())
                    || context.elapsed(silence.seemsSince(context.now()), Logbook.WORTH_NOTING)) {
                found.add(member.incarnation());
            }
        }
        looking = lot * listed.size() * listed.size() < REQUESTS_AT_STAKE
                && (!found.isEmpty() || context.now().isBefore(spellEnds));
        workUndone = looking && !isThrottled() && found.stream().anyMatch(suspects::contains);
        suspects = looking ? found : Set.of();
        if (looking) {
            context.after(LOOK_AGAIN, this::lookAgain);
        }
        looked.run();
    }

    private void lookAgain() {
        if (isThrottled()) {
            workUndone = false;
            context.after(LOOK_AGAIN, this::lookAgain);
        } else {
            look();
        }
    }

    /** More wardens would then only crowd out the beats. */
    private boolean isThrottled() {
        return context.bucketHealth().throttledLately(context.now());
    }
}
