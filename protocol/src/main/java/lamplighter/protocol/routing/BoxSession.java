package lamplighter.protocol.routing;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import lamplighter.protocol.Context;
import lamplighter.protocol.Scope;
import lamplighter.protocol.link.Link;
import lamplighter.protocol.link.LinkListener;
import lamplighter.protocol.link.ToBox;
import lamplighter.protocol.link.ToEdge;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Scheduler;
import lamplighter.protocol.time.Spans;
import lamplighter.protocol.witness.Witness;
import org.jspecify.annotations.Nullable;

/** An edge's link to one member, and what the member's word says of its lease (rule 12). */
final class BoxSession {
    /** What a contact needs from its router. */
    interface Hearer {
        long catalogVersion();

        /** @param first whether it is the first word on a link, and so lists all that the box holds */
        void heard(BoxSession contact, ToEdge.Word word, boolean first);

        void withdrew(ToBox.Withdrawal withdrawal);

        /** The box's lease is over as far as this edge knows, and it has stopped answering. */
        void lost(BoxSession contact);
    }

    private static final Duration ASK_EVERY = Duration.ofSeconds(6);
    /** A link that leaves a hint unanswered for this long is replaced, once the last word has run out. */
    private static final Duration UNANSWERED = Duration.ofSeconds(3);

    private static final Duration FIRST_RETRY = Duration.ofMillis(50);
    private static final Duration LONGEST_RETRY = Duration.ofSeconds(2);

    final Member member;
    private final Scope scope;
    private final Context context;
    private final Links links;
    private final ToBox.Hello hello;
    private final Hearer hearer;
    private final Witness witness;

    private volatile LocalTick leaseUntil = LocalTick.LONG_AGO;
    private volatile boolean hasAnswered;
    private @Nullable Connection connection;
    private boolean started;
    private Duration retry = FIRST_RETRY;
    private long epoch;
    private final Set<Integer> wanted = new TreeSet<>();
    private boolean hintQueued;

    BoxSession(Context outer, Member member, Links links, ToBox.Hello hello, Hearer hearer) {
        scope = new Scope(outer);
        context = scope.context();
        this.member = member;
        this.links = links;
        this.hello = hello;
        this.hearer = hearer;
        witness = new Witness(context, member, hearer::withdrew);
        epoch = member.admitted();
    }

    /** Any thread may ask. */
    LocalTick leaseUntil() {
        return leaseUntil;
    }

    /** Whether the box has given its word, or a first attempt to get it has failed. Any thread may ask. */
    boolean hasAnswered() {
        return hasAnswered;
    }

    void start() {
        if (!started) {
            started = true;
            connect();
        }
    }

    /** The roster of that epoch concerns this box. */
    void concern(long newEpoch) {
        epoch = newEpoch;
        hintSoon();
    }

    boolean wasToldOf(long newEpoch) {
        return epoch >= newEpoch;
    }

    /** The next hint asks for the slot. */
    void want(int slot) {
        start();
        wanted.add(slot);
    }

    void send(ToBox message) {
        if (connection != null) {
            connection.link.send(message);
        }
    }

    /** The member has left the roster. */
    void end() {
        started = true;
        leaseUntil = LocalTick.LONG_AGO;
        scope.close();
        if (connection != null) {
            connection.link.close();
            connection = null;
        }
    }

    private void connect() {
        connection = new Connection();
        connection.link.send(hello);
        connection.hint();
    }

    private void hintSoon() {
        if (!hintQueued) {
            hintQueued = true;
            context.scheduler().execute(() -> {
                hintQueued = false;
                if (connection != null) {
                    connection.hint();
                }
            });
        }
    }

    private final class Connection implements LinkListener<ToEdge> {
        final Link<ToBox> link = links.open(member, this);
        private final TreeMap<Long, LocalTick> hintsSent = new TreeMap<>();
        private long serial;
        private long answered;
        private Scheduler.Timer next = Scheduler.Timer.NONE;

        void hint() {
            if (serial == answered) {
                next.cancel();
                next = context.after(UNANSWERED, this::check);
            }
            hintsSent.put(++serial, context.now());
            link.send(new ToBox.Hint(serial, epoch, List.copyOf(wanted), hearer.catalogVersion()));
            wanted.clear();
        }

        @Override
        public void received(ToEdge message) {
            if (!equals(connection)) {
                return;
            }
            switch (message) {
                case ToEdge.Word word -> heard(word);
                case ToEdge.Challenge challenge -> witness.answer(challenge).ifPresent(link::send);
            }
        }

        @Override
        public void closed() {
            if (equals(connection)) {
                next.cancel();
                connection = null;
                hasAnswered = true;
                context.after(context.jitter(retry), BoxSession.this::connect);
                retry = Spans.min(LONGEST_RETRY, retry.multipliedBy(2));
            }
        }

        private void heard(ToEdge.Word word) {
            LocalTick asked = hintsSent.get(word.hint());
            if (asked == null) {
                return;
            }
            boolean first = answered == 0;
            if (word.hint() != answered) {
                answered = word.hint();
                hintsSent.headMap(answered).clear();
                next.cancel();
                next = answered == serial
                        ? context.after(context.jitter(ASK_EVERY), this::hint)
                        : context.after(UNANSWERED, this::check);
            }
            retry = FIRST_RETRY;
            // Other threads route meanwhile. They must not see a slot as held while its box's lease seems over.
            LocalTick until = asked.plus(Duration.ofMillis(word.leaseMillis()));
            leaseUntil = until.orLater(leaseUntil);
            hearer.heard(BoxSession.this, word, first);
            leaseUntil = until;
            hasAnswered = true;
        }

        private void check() {
            if (context.now().isBefore(leaseUntil)) {
                next = context.at(leaseUntil, this::check);
            } else {
                link.close();
                closed();
                hearer.lost(BoxSession.this);
            }
        }
    }
}
