package lamplighter.protocol.warden.detection;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.warden.placement.Wardens;

/**
 * Reads the beat of each box that a witness has news of, so that its seal is one call. Every warden has the same news, so a backup
 * leaves the reading to the leader, except that of the wardens' own beats: those tell it whether it is the leader.
 */
public final class ReadsAhead {
    /** @param again whether to read it even if the version last listed has been read */
    private record News(LocalTick at, boolean again) {}

    private final Context context;
    private final RosterFollower follower;
    private final BeatTable table;
    private final BeatScanner scanner;
    private final Wardens wardens = new Wardens();

    /** By box, so there are no more than the roster has members. */
    private final Map<String, News> unread = new LinkedHashMap<>();

    public ReadsAhead(Context context, RosterFollower follower, BeatTable table, BeatScanner scanner) {
        this.context = context;
        this.follower = follower;
        this.table = table;
        this.scanner = scanner;
    }

    /** @param early whether it is a first warning, at which the listing may not show the box's last beat yet */
    public void reported(String box, boolean early) {
        Member member = table.member(box);
        var news = new News(context.now(), early);
        if (member != null && !(wardens.in(follower.roster()).contains(member) && read(box, news))) {
            unread.merge(box, news, (first, _) -> new News(first.at(), first.again() || early));
        }
    }

    /** @param deference how long to leave the work to wardens of higher rank */
    public void review(Duration deference) {
        var all = unread.entrySet().iterator();
        while (all.hasNext()) {
            Map.Entry<String, News> oldest = all.next();
            if (!context.elapsed(oldest.getValue().at(), deference) || !read(oldest.getKey(), oldest.getValue())) {
                return;
            }
            all.remove();
        }
    }

    /** Returns false if it has to wait for a turn. */
    private boolean read(String box, News news) {
        if (table.member(box) == null) {
            return true;
        }
        ObservedBeat observed = table.of(box);
        if (news.again() || !observed.isRead()) {
            scanner.read(observed);
            return scanner.isBusyWith(observed);
        }
        return true;
    }
}
