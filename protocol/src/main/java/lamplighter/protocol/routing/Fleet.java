package lamplighter.protocol.routing;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import lamplighter.protocol.Context;
import lamplighter.protocol.link.ToBox;
import lamplighter.protocol.placement.Wardens;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/** An edge's contacts, kept in step with the roster. It tells each box of the epochs that concern it (rule 13). */
final class Fleet {
    private static final Duration CONNECT_TICK = Duration.ofMillis(20);
    /** A box reads the edges' directory when a new edge calls, so the calls take part of the spare budget. */
    private static final double SHARE_OF_SPARE = 0.7;

    private final Context context;
    private final Function<Member, Contact> contactFor;
    private final Consumer<Contact> left;
    private final Map<Integer, Contact> contacts = new ConcurrentHashMap<>();
    private final Deque<Contact> unstarted = new ArrayDeque<>();
    private final Wardens wardens = new Wardens();
    private Roster roster = Roster.EMPTY;

    Fleet(Context context, Function<Member, Contact> contactFor, Consumer<Contact> left) {
        this.context = context;
        this.contactFor = contactFor;
        this.left = left;
    }

    /** Any thread may ask. */
    @Nullable
    Contact contact(@Nullable Member member) {
        Contact contact = member == null ? null : contacts.get(member.number());
        return member != null && contact != null && contact.member.incarnation().equals(member.incarnation())
                ? contact
                : null;
    }

    void follow(Roster next) {
        Roster before = roster;
        roster = next;
        for (Member member : before.members()) {
            if (next.hasLeft(member.asOwner())) {
                Contact contact = requireNonNull(contacts.remove(member.number()));
                contact.end();
                left.accept(contact);
            }
        }
        boolean wasIdle = unstarted.isEmpty();
        for (Member member : next.members()) {
            contacts.computeIfAbsent(member.number(), _ -> {
                unstarted.add(contactFor.apply(member));
                return unstarted.getLast();
            });
        }
        if (wasIdle) {
            connectSome();
        }
        if (before.epoch() > next.floor()) {
            hintThoseConcerned(before, next);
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
        var concerned = new TreeSet<Integer>();
        for (Roster.Move move : next.movesSince(before)) {
            concerned.add(move.from());
            concerned.add(move.to());
        }
        next.touchedSince(before).forEach(slot -> concerned.add(next.heirNumber(slot)));
        if (next.halt() != null) {
            next.members().forEach(member -> concerned.add(member.number()));
        }
        wardens.in(next).forEach(warden -> concerned.add(warden.number()));
        concerned.stream()
                .map(contacts::get)
                .filter(Objects::nonNull)
                .forEach(contact -> contact.concern(next.epoch()));
    }

    private void connectSome() {
        double perTick = SHARE_OF_SPARE * roster.timings().spareRate() * CONNECT_TICK.toMillis() / 1000;
        for (int i = 0; i < perTick && !unstarted.isEmpty(); i++) {
            unstarted.removeFirst().start();
        }
        if (!unstarted.isEmpty()) {
            context.after(CONNECT_TICK, this::connectSome);
        }
    }
}
