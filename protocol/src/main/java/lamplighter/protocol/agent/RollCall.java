package lamplighter.protocol.agent;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.calls.Backoff;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.link.ReachReports;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Finds out, on a box, whether the edges' requests fail to reach it (rule 15).
 *
 * <pre>
 * listening --quiet--> ping one edge --no answer--> ping all --none answers, or one blames the box--> read the reports
 *     |                                                ^
 *     +------------------ an edge blames the box ------+
 * </pre>
 *
 * Silence alone proves nothing, since the edges may be down, and then no box is better. So the box is unreachable only if
 * the {@link ReachReports} blame it, on the word of an edge that has not just said that it does reach it.
 */
final class RollCall {
    /** What a roll call needs from its box. */
    interface Host {
        void pingOne();

        void pingAll();

        Roster roster();

        Profile profile();

        /** Null until admitted. */
        @Nullable
        Member self();

        void reachChanged();
    }

    private static final Duration QUIET = Duration.ofMillis(600);
    private static final Duration ONE_ANSWERS = Duration.ofMillis(250);
    private static final Duration ALL_ANSWER = Duration.ofMillis(400);
    private static final Duration FIRST_READ_GAP = Duration.ofMillis(190);
    /** The gap then grows slowly, because after an outage an edge may hold its report back for half a minute. */
    private static final Duration DOUBLES_UP_TO = Duration.ofSeconds(5);

    private static final double SLOW_GROWTH = 1.2;
    private static final Duration LONGEST_READ_GAP = Duration.ofSeconds(30);
    /** Of the budget, for a fleet that hears no edge to look for reports with. */
    private static final double SHARE_OF_LOOKS = 0.007;

    private static final Duration CALM = Duration.ofSeconds(10);
    /** Edges call a new box only once it is in the roster, and a whole fleet may be starting. */
    private static final Duration FIRST_CALL_WITHIN = Duration.ofSeconds(12);

    private final Context context;
    private final Host host;
    /** The edges that say their requests get through: in the roll call under way, and in the one before. */
    private final Set<String> reaching = new HashSet<>();

    private Set<String> answered = Set.of();
    private Scheduler.Timer next;
    /** Until then, the silence of the edges means nothing. */
    private LocalTick quietUntil;

    private LocalTick heardAt = LocalTick.LONG_AGO;
    private boolean inherited;
    private boolean everHeard;
    private boolean calling;
    private boolean blamed;
    private boolean reading;
    private LocalTick nextRead = LocalTick.LONG_AGO;
    private Duration readGap = LONGEST_READ_GAP;
    private ReachReports reports = ReachReports.NONE;
    private Set<String> complainants = Set.of();

    RollCall(Context context, Host host) {
        this.context = context;
        this.host = host;
        quietUntil = context.now().plus(FIRST_CALL_WITHIN);
        next = context.after(QUIET, this::listen);
    }

    /** The edges that cannot reach this box, or none if it is not to blame. */
    Set<String> complainants() {
        return complainants;
    }

    /** The last agent was unreachable. That stands until the reports have been read, or an edge calls that does not blame the box. */
    void inheritBlame() {
        complainants = Set.of("the edges");
        inherited = true;
    }

    void heard(String edge, ToBox.Reach reach) {
        if (inherited && reach.works() && !reach.blamed()) {
            judgeAfresh();
        }
        if (reach.works()) {
            quietUntil = context.now().plus(QUIET);
            reaching.add(edge);
        }
        blamed |= reach.blamed();
        heardAt = context.now();
        if (!calling) {
            // Edges that are only slow keep ending roll calls, which must not each begin with a burst of reads.
            if (!everHeard || context.elapsed(nextRead, CALM)) {
                nextRead = LocalTick.LONG_AGO;
                readGap = FIRST_READ_GAP;
            }
            everHeard = true;
            if (blamed) {
                callAll();
            } else if (reach.works()) {
                next.cancel();
                listen();
            }
        }
    }

    private void listen() {
        if (!isQuiet()) {
            next = context.at(quietUntil.orEarlier(context.now().plus(QUIET)), this::listen);
        } else {
            host.pingOne();
            next = context.after(ONE_ANSWERS, () -> {
                if (isQuiet()) {
                    callAll();
                } else {
                    listen();
                }
            });
        }
    }

    private boolean isQuiet() {
        return !context.now().isBefore(quietUntil);
    }

    private void callAll() {
        calling = true;
        blamed = false;
        reaching.clear();
        host.pingAll();
        next.cancel();
        next = context.after(ALL_ANSWER, this::tally);
    }

    private void tally() {
        answered = Set.copyOf(reaching);
        if (!blamed && !isQuiet()) {
            calling = false;
            nextRead = nextRead.orEarlier(context.now().plus(CALM.dividedBy(2)));
            reports = ReachReports.NONE;
            listen();
        } else {
            if (!reading && !context.now().isBefore(nextRead)) {
                read();
            }
            callAll();
        }
        judge();
    }

    private void read() {
        if (readGap.equals(LONGEST_READ_GAP) && reports.edges().isEmpty()) {
            lookForReports();
            return;
        }
        reading = true;
        nextRead = context.now().plus(readGap);
        readGap = Spans.min(
                LONGEST_READ_GAP, Spans.times(readGap, readGap.compareTo(DOUBLES_UP_TO) < 0 ? 2 : SLOW_GROWTH));
        RetriedReads.object(context, EdgeDirectory.KEY, yielding(), found -> {
            reading = false;
            reports = calling ? ReachReports.in(found, host.roster()) : ReachReports.NONE;
            // After a pause, the reports and what the links held are equally old. An edge that speaks gets to answer
            // the latest ping.
            if (inherited || context.elapsed(heardAt, QUIET)) {
                judgeAfresh();
            }
        });
    }

    /** A throttle may mean that the whole fleet has lost its edges. From then on it reads no more often than every box could. */
    private Backoff yielding() {
        Backoff usual = Backoff.usual(context);
        return (failure, times) -> {
            Duration wait = usual.next(failure, times);
            if (failure == null || failure.kind() != Failure.Kind.THROTTLED) {
                return wait;
            }
            Timings fleet = host.roster().timings();
            Duration affordable = Spans.ofSeconds(fleet.boxes() / fleet.spareRate());
            readGap = Spans.min(LONGEST_READ_GAP, Spans.max(readGap, affordable));
            return Spans.max(wait, context.jitter(affordable));
        };
    }

    /**
     * With no edge running, every box does this for good, beside the claims. So it is one request, and a fleet that
     * started together does not make it in waves.
     */
    private void lookForReports() {
        Timings fleet = host.roster().timings();
        Duration affordable = Spans.ofSeconds(
                fleet.boxes() / (SHARE_OF_LOOKS * fleet.settings().budget()));
        nextRead = context.now().plus(context.jitter(Spans.max(LONGEST_READ_GAP, affordable)));
        context.bucket().get(EdgeDirectory.KEY, null, result -> {
            if (result instanceof GetResult.Found found && calling) {
                reports = ReachReports.in(found, host.roster());
                judgeAfresh();
            }
        });
    }

    private void judgeAfresh() {
        inherited = false;
        judge();
    }

    private void judge() {
        if (inherited) {
            return;
        }
        Member self = reports.edges().isEmpty() ? null : host.self();
        var edges = new TreeSet<String>();
        // An edge that is alone in its complaint may be the one at fault, which only a second report can show.
        if (self != null
                && reports.blames(self)
                && (answered.isEmpty() || reports.edges().size() > 1)) {
            edges.addAll(reports.complainants(self));
            edges.removeAll(answered);
            edges.removeAll(reaching);
        }
        boolean changed = edges.isEmpty() != complainants.isEmpty();
        complainants = edges;
        if (changed) {
            host.reachChanged();
        }
    }
}
