package lamplighter.protocol.warden.detection;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.beat.LoadNews;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.warden.placement.Loads;

/**
 * Keeps a warden's {@link Loads} up to date. It reads only the beats whose size in the listing says that their load has changed, within
 * a small part of the spare requests. Nothing waits for it. The beat of a silent box is read in any case, before its seal.
 */
public final class LoadReader {
    private static final double SHARE_OF_SPARE = 0.04;

    /** A beat that has been replaced since is still good for a move if it was read within this time. */
    private static final Duration FRESH_FOR = Duration.ofSeconds(3);

    /** Its claim, and what its apps ask for as they start. */
    private static final int REQUESTS_PER_ORPHAN = 2;

    /** The work that one death leaves takes less. */
    private static final Duration BRIEF = Duration.ofMillis(100);

    private final Context context;
    private final BeatTable table;
    private final BeatScanner scanner;
    private final Loads loads;
    private LocalTick readUntil = LocalTick.LONG_AGO;
    private LocalTick claimedBy = LocalTick.LONG_AGO;

    public LoadReader(Context context, BeatTable table, BeatScanner scanner, Loads loads) {
        this.context = context;
        this.table = table;
        this.scanner = scanner;
        this.loads = loads;
    }

    /** Takes each new epoch, with the last one taken. */
    public void follow(Roster before, Roster roster) {
        long orphans = roster.movesSince(before).stream()
                .filter(move -> roster.member(move.from()) == null)
                .count();
        long requests = roster.standbysSince(before).count() + REQUESTS_PER_ORPHAN * orphans;
        claimedBy = claimedBy
                .orLater(context.now())
                .plus(Spans.ofSeconds(requests / roster.timings().spareRate()));
    }

    /** Whether heirs need all the spare requests. Their loads are changing too fast to be worth a read in any case. */
    private boolean areHeirsBusy() {
        return context.now().plus(BRIEF).isBefore(claimedBy);
    }

    /** Takes up whatever has been read or listed. */
    @SuppressWarnings("ReferenceEquality") // Whether it is the same read.
    public void gather(Roster roster) {
        for (Member member : roster.members()) {
            ObservedBeat observed = table.of(member.box());
            Beat beat = observed.beat();
            Beat.Load load = beat != null && beat.incarnation().equals(member.incarnation()) ? beat.load() : null;
            if (observed.isIdle()
                    && observed.signal == member.state().signal()
                    && (load == null || load.news() != LoadNews.IDLE)) {
                load = loads.of(member).news() == LoadNews.IDLE
                        ? loads.of(member)
                        : loads.of(member).idle();
            }
            if (load != null && (load != loads.of(member) || !loads.knows(member))) {
                loads.heard(member, load);
            }
        }
    }

    /** For the leading warden. Boxes that wait for it go first, and then those that were read longest ago. */
    public void readChanged(Roster roster) {
        LocalTick now = context.now();
        boolean strained = context.bucketHealth().strained(now) || areHeirsBusy();
        List<ObservedBeat> due = roster.members().stream()
                .map(member -> table.of(member.box()))
                .filter(observed -> observed.hasNewLoad()
                        && !scanner.isBusyWith(observed)
                        && (!strained || LoadNews.isUrgent(observed.news)))
                .sorted(Comparator.comparing((ObservedBeat observed) -> !LoadNews.isUrgent(observed.news))
                        .thenComparing(observed -> observed.read == null ? LocalTick.LONG_AGO : observed.read.at()))
                .toList();
        due.forEach(observed -> readInTurn(observed, roster));
    }

    private void readInTurn(ObservedBeat observed, Roster roster) {
        readUntil = readUntil.orLater(context.now().minus(Duration.ofSeconds(1)));
        if (readUntil.isBefore(context.now())) {
            scanner.read(observed);
            readUntil = readUntil.plus(
                    Spans.ofSeconds(1 / (SHARE_OF_SPARE * roster.timings().spareRate())));
        }
    }

    /** Whether what is known of the member is recent enough to move slots on. If not, its beat is read now. */
    public boolean isFresh(Member member) {
        ObservedBeat observed = table.of(member.box());
        ObservedBeat.Read read = observed.read;
        if (read != null && read.beat() != null && (observed.isRead() || !context.elapsed(read.at(), FRESH_FOR))) {
            return true;
        }
        scanner.read(observed);
        return false;
    }

    /** Reads the member's latest beat, unless that has been done or there is no turn for it. */
    public void watch(Member member, Roster roster) {
        ObservedBeat observed = table.of(member.box());
        if (!observed.isRead() && !scanner.isBusyWith(observed) && !areHeirsBusy()) {
            readInTurn(observed, roster);
        }
    }
}
