package lamplighter.protocol.routing;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import lamplighter.protocol.Context;
import lamplighter.protocol.link.ToBox;
import lamplighter.protocol.placement.Wardens;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/** An edge's contacts, kept in step with the roster. It tells each box of the epochs that concern it (rule 13). */
final class BoxSessions {
    /**
     * A box reads the edges' directory when a new edge calls, and the roster when it is told of an epoch. So either kind
     * of call takes part of the spare budget.
     */
    private static final double SHARE_OF_SPARE = 0.7;

    private final Function<Member, BoxSession> contactFor;
    private final Consumer<BoxSession> left;
    private final Map<Integer, BoxSession> contacts = new ConcurrentHashMap<>();
    private final RateLimitedQueue<BoxSession> unstarted;
    private final RateLimitedQueue<BoxSession> untold;
    private final Wardens wardens = new Wardens();
    private Roster roster = Roster.EMPTY;
    private boolean callsAll;

    BoxSessions(Context context, Function<Member, BoxSession> contactFor, Consumer<BoxSession> left) {
        this.contactFor = contactFor;
        this.left = left;
        DoubleSupplier rate = () -> SHARE_OF_SPARE * roster.timings().spareRate();
        unstarted = new RateLimitedQueue<>(context, rate, BoxSession::start);
        untold = new RateLimitedQueue<>(context, rate, contact -> contact.concern(roster.epoch()));
    }

    /** Any thread may ask. */
    @Nullable
    BoxSession contact(@Nullable Member member) {
        BoxSession contact = member == null ? null : contacts.get(member.number());
        return member != null && contact != null && contact.member.incarnation().equals(member.incarnation())
                ? contact
                : null;
    }

    void follow(Roster next) {
        Roster before = roster;
        roster = next;
        for (Member member : before.members()) {
            if (next.hasLeft(member.asOwner())) {
                BoxSession contact = requireNonNull(contacts.remove(member.number()));
                contact.end();
                left.accept(contact);
            }
        }
        for (Member member : next.members()) {
            if (!contacts.containsKey(member.number())) {
                BoxSession contact = contactFor.apply(member);
                contacts.put(member.number(), contact);
                if (callsAll) {
                    unstarted.add(contact);
                }
            }
        }
        if (before.epoch() > next.floor()) {
            hintThoseConcerned(before, next);
        }
    }

    /** Until now, only the boxes that requests wanted were called. */
    void callAll() {
        if (!callsAll) {
            callsAll = true;
            roster.members().stream()
                    .map(this::contact)
                    .filter(Objects::nonNull)
                    .forEach(unstarted::add);
        }
    }

    /** Requests are waiting for a slot of which this box is the heir. */
    void want(BoxSession heir, int slot) {
        heir.want(slot);
        if (heir.wasToldOf(roster.epoch())) {
            heir.concern(roster.epoch());
        } else {
            untold.add(heir);
        }
    }

    void tellWardens(ToBox message) {
        if (roster.settings().witness()) {
            wardens.in(roster).stream()
                    .map(this::contact)
                    .filter(Objects::nonNull)
                    .forEach(contact -> contact.send(message));
        }
    }

    private void hintThoseConcerned(Roster before, Roster next) {
        var concerned = new LinkedHashSet<Integer>();
        wardens.in(next).forEach(warden -> concerned.add(warden.number()));
        for (Roster.Move move : next.movesSince(before)) {
            concerned.add(move.from());
            concerned.add(move.to());
        }
        next.touchedSince(before).forEach(slot -> concerned.add(next.heirNumber(slot)));
        if (next.halt() != null) {
            next.members().forEach(member -> concerned.add(member.number()));
        }
        concerned.stream().map(contacts::get).filter(Objects::nonNull).forEach(untold::add);
    }
}
