package lamplighter.protocol.routing;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Scope;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.beat.Usage;
import lamplighter.protocol.state.link.FailingApps;
import lamplighter.protocol.state.link.Link;
import lamplighter.protocol.state.link.LinkListener;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.DamageReport;
import lamplighter.protocol.state.roster.Member;
import org.jspecify.annotations.Nullable;

/**
 * An edge's link to one member: what the member's word says of its lease (rule 12), and whether the edge reaches it.
 *
 * <p>A box answers every hint with its word, so a hint is also the ping. Requests need new connections as well, which a
 * link that is up says nothing about, so a {@link TrialDial} settles any doubt about those.
 */
final class BoxSession {
    /** What a session needs from the rest of the edge. */
    interface Listener {
        long catalogVersion();

        /** What to tell the box of this edge's requests. */
        ToBox.Reach reachOf(BoxSession session);

        /** @param first whether it is the first word on a link, and so lists all that the box holds */
        void heard(BoxSession session, ToEdge.Word word, boolean first);

        void witness(Member member, ToEdge.ForWitness message);

        void damageReported(DamageReport report);

        void relay(BoxSession session, ToEdge.ForRelay message);

        /** The box has fallen silent. */
        void suspected(BoxSession session);

        /** The silence has lasted for longer than a busy box's pauses do. */
        void stayedSilent(BoxSession session);

        /** The box answers again, or its lease runs again. */
        void revived();

        /** The link is being replaced, because it was silent while a new connection worked. */
        void linkWentDead(BoxSession session);

        /** The box's lease is over as far as this edge knows, and it has stopped answering. */
        void lost(BoxSession session);
    }

    /** How often a box with no traffic is asked for its word. */
    private static final Duration ASK_EVERY = Duration.ofSeconds(6);
    /** A link that leaves a hint unanswered for this long is given up, once the last word has run out. */
    private static final Duration UNANSWERED = Duration.ofSeconds(3);

    private static final Duration TRIAL_TIMEOUT = Duration.ofSeconds(3);
    /** A new edge shakes hands with every box at once, on code that is not yet compiled. That is no box's fault. */
    private static final Duration FIRST_CONTACT = Duration.ofSeconds(15);

    private static final Duration TRIAL_GAP = Duration.ofSeconds(2);
    private static final Duration FIRST_RETRY = Duration.ofMillis(50);
    private static final Duration LONGEST_RETRY = Duration.ofSeconds(2);

    final Member member;
    final SilenceDetector silence = new SilenceDetector();
    final Latency latency = new Latency();
    private final Context outer;
    private final Scope scope;
    private final Context context;
    private final Links links;
    private final ProbePacer pacer;
    private final ToBox.Hello hello;
    private final Listener listener;

    private volatile LocalTick leaseUntil = LocalTick.LONG_AGO;
    private volatile LocalTick lastLeaseEnd = LocalTick.LONG_AGO;
    private volatile ToEdge.Use use = new ToEdge.Use(Usage.NONE, null);
    private volatile FailingApps failing = FailingApps.NONE;
    private volatile LocalTick failingToldAt = LocalTick.LONG_AGO;
    private volatile boolean hasAnswered;
    private volatile boolean saidLapsed;
    private volatile long toldCatalog;
    private @Nullable Connection connection;
    private boolean started;
    private LocalTick startedAt = LocalTick.LONG_AGO;
    private Duration retry = FIRST_RETRY;
    private LocalTick nextAsk = LocalTick.LONG_AGO;
    private long epoch;
    private final Set<Integer> wanted = new LinkedHashSet<>();
    private int edges;
    private boolean hintQueued;

    private boolean dialsInDoubt;
    private boolean dialling;
    private LocalTick nextTrial = LocalTick.LONG_AGO;
    private boolean lastDialFailed;
    private LocalTick dialSucceededAt = LocalTick.LONG_AGO;

    BoxSession(Context outer, Member member, Links links, ProbePacer pacer, ToBox.Hello hello, Listener listener) {
        this.outer = outer;
        scope = new Scope(outer);
        context = scope.context();
        this.member = member;
        this.links = links;
        this.pacer = pacer;
        this.hello = hello;
        this.listener = listener;
        epoch = member.admitted();
    }

    /** Any thread may ask. */
    LocalTick leaseUntil() {
        return leaseUntil;
    }

    /** The latest moment for which the box has ever claimed a lease. Any thread may ask. */
    LocalTick lastLeaseEnd() {
        return lastLeaseEnd;
    }

    /** As the box last told. Any thread may ask. */
    ToEdge.Use use() {
        return use;
    }

    /** Likewise. */
    FailingApps failing() {
        FailingApps told = failing;
        return told.count() == 0 ? told : told.olderBy(context.now().since(failingToldAt));
    }

    /** Whether the box answers, and says that it has no lease. Any thread may ask. */
    boolean isLapsed() {
        return saidLapsed && !silence.isSuspected();
    }

    /** Whether the box has given its word, or a first attempt to get it has failed. Any thread may ask. */
    boolean hasAnswered() {
        return hasAnswered;
    }

    /** Whether requests cannot get through: the box takes no new connection, or its link has stayed silent. */
    boolean isFailing() {
        return lastDialFailed || (isLinked() && silence.isLasting());
    }

    /** As {@link #isFailing}, but a shorter silence will do. */
    boolean isDoubtful() {
        return lastDialFailed || (isLinked() && silence.isSuspected());
    }

    /** How many edges are linked to the box, by its word, or 0 while it is silent. */
    int edges() {
        return silence.isSuspected() ? 0 : edges;
    }

    boolean wasEverReached() {
        return !dialSucceededAt.equals(LocalTick.LONG_AGO);
    }

    boolean tookConnectionSince(LocalTick moment) {
        return !dialSucceededAt.isBefore(moment);
    }

    void start() {
        if (!started) {
            started = true;
            startedAt = context.now();
            connect();
        }
    }

    /** Called every {@link SilenceDetector#TICK}. */
    void tick(LocalTick now) {
        if (!started) {
            return;
        }
        boolean wasSuspected = silence.isSuspected();
        boolean wasLasting = silence.isLasting();
        silence.tick(pacer.extraTicks());
        if (silence.isLasting() && !wasLasting && wasEverReached()) {
            listener.stayedSilent(this);
        }
        if (silence.isSuspected() && !wasSuspected) {
            listener.suspected(this);
        } else if (wasSuspected && !silence.isSuspected()) {
            listener.revived();
        }
        if (silence.needsPing(pacer.pingEvery()) || !now.isBefore(nextAsk)) {
            ping();
        }
        if ((dialsInDoubt || isFailing())
                && !dialling
                && isLinked()
                && !now.isBefore(nextTrial)
                && pacer.mayStartTrial()) {
            nextTrial = now.plus(context.jitter(TRIAL_GAP));
            tryDial(pacer::trialEnded);
        }
    }

    /** Asks for a sign of life, unless one is awaited already. */
    void ping() {
        if (connection != null && !silence.isAwaitingAnswer()) {
            connection.hint();
        }
    }

    /** One that is still being made is kept. */
    void replaceLink() {
        if (connection != null && isLinked()) {
            connection.drop();
        }
    }

    /** A connection for requests has failed. A trial follows in its turn. */
    void doubtDials() {
        dialsInDoubt = true;
    }

    /** Finds out whether the box takes new connections. Without a link, the attempts to make one show that. */
    void sampleDial() {
        if (isLinked() && !dialling) {
            tryDial(() -> {});
        }
    }

    /** The roster of that epoch concerns this box. */
    void concern(long newEpoch) {
        epoch = newEpoch;
        hintSoon();
    }

    /** Has the box hear of a catalog at least that new, so that it can tell edges whose own is older. Any thread may call. */
    void tellOfCatalog(long version) {
        if (toldCatalog < version) {
            toldCatalog = version;
            outer.scheduler().execute(this::hintSoon);
        }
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

    /** The member has left the roster. It has stopped, unless the store forgot its last beat, so it is told. */
    void end(long floor) {
        started = true;
        leaseUntil = LocalTick.LONG_AGO;
        scope.close();
        if (connection != null) {
            connection.link.send(new ToBox.Dropped(floor));
            connection.link.close();
            connection = null;
        }
    }

    void hintSoon() {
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

    private boolean isLinked() {
        return connection != null && connection.answered > 0;
    }

    private void connect() {
        connection = new Connection();
        connection.link.send(hello);
        connection.hint();
    }

    private void tryDial(Runnable ended) {
        dialling = true;
        LocalTick began = context.now();
        Consumer<Boolean> outcome = scope.whileOpen(this::trialEnded);
        TrialDial.start(
                outer.scheduler(),
                links,
                member,
                hello,
                TRIAL_TIMEOUT.plus(SilenceDetector.TICK.multipliedBy(pacer.extraTicks())),
                succeeded -> {
                    ended.run();
                    if (succeeded) {
                        pacer.dialled(outer.now().since(began), outer.now());
                    }
                    outcome.accept(succeeded);
                });
    }

    private void trialEnded(boolean succeeded) {
        dialling = false;
        dialsInDoubt = false;
        noteDial(succeeded);
        if (succeeded && connection != null && isLinked() && silence.isLasting()) {
            // Only this link is dead. The trial is not kept in its place: its first word may be older than the link's
            // last.
            connection.drop();
            listener.linkWentDead(this);
        }
    }

    private void noteDial(boolean succeeded) {
        lastDialFailed = !succeeded && (wasEverReached() || context.elapsed(startedAt, FIRST_CONTACT));
        if (succeeded) {
            dialSucceededAt = context.now();
        }
    }

    private final class Connection implements LinkListener<ToEdge> {
        final Link<ToBox> link = links.open(member, this);
        private final TreeMap<Long, LocalTick> hintsSent = new TreeMap<>();
        private long serial;
        private long answered;
        private Scheduler.Timer deadline = Scheduler.Timer.NONE;
        private boolean deadlineSet;

        void hint() {
            LocalTick now = context.now();
            if (!deadlineSet) {
                deadlineSet = true;
                deadline = context.after(UNANSWERED, this::check);
            }
            hintsSent.put(++serial, now);
            silence.asked();
            nextAsk = now.plus(context.jitter(ASK_EVERY));
            link.send(new ToBox.Hint(
                    serial, epoch, List.copyOf(wanted), listener.catalogVersion(), listener.reachOf(BoxSession.this)));
            wanted.clear();
        }

        @Override
        public void received(ToEdge message) {
            if (!equals(connection)) {
                return;
            }
            switch (message) {
                case ToEdge.Word word -> heard(word);
                case ToEdge.ForRelay relayed -> listener.relay(BoxSession.this, relayed);
                case ToEdge.Use told -> use = told;
                case ToEdge.Left _ -> {} // It concerns only the readers of apps' output.
                case ToEdge.Ping _ ->
                    link.send(new ToBox.Hint(serial, epoch, List.of(), 0, listener.reachOf(BoxSession.this)));
                case ToEdge.ForWitness forWitness -> listener.witness(member, forWitness);
                case ToEdge.Damage damage -> listener.damageReported(damage.report());
            }
        }

        @Override
        public void closed() {
            if (equals(connection)) {
                deadline.cancel();
                connection = null;
                // A box that dials out may not have learnt of a new edge yet.
                if (!member.profile().dialsOut() || context.elapsed(startedAt, FIRST_CONTACT)) {
                    hasAnswered = true;
                }
                silence.asked();
                if (answered == 0) {
                    noteDial(false);
                }
                context.after(context.jitter(retry), BoxSession.this::connect);
                retry = Spans.min(LONGEST_RETRY, retry.multipliedBy(2));
            }
        }

        void drop() {
            link.close();
            closed();
        }

        private void heard(ToEdge.Word word) {
            if (word.failing() != null || answered == 0) {
                failingToldAt = context.now();
                failing = Objects.requireNonNullElse(word.failing(), FailingApps.NONE);
            }
            LocalTick asked = hintsSent.get(word.hint());
            if (asked == null) {
                return;
            }
            LocalTick now = context.now();
            boolean wasUsable = !silence.isSuspected() && now.isBefore(leaseUntil);
            boolean first = answered == 0;
            if (first) {
                noteDial(true);
            }
            retry = FIRST_RETRY;
            // Other threads route meanwhile. They must not see a slot as held while its box's lease seems over.
            LocalTick until = asked.plus(Duration.ofMillis(word.leaseMillis()));
            leaseUntil = until.orLater(leaseUntil);
            if (word.leaseMillis() > 0) {
                lastLeaseEnd = until.orLater(lastLeaseEnd);
            }
            listener.heard(BoxSession.this, word, first);
            saidLapsed = word.leaseMillis() == 0;
            edges = word.edges();
            leaseUntil = until;
            hasAnswered = true;
            // A word that the box sent unasked does not show that anything gets through to it.
            if (word.hint() != answered) {
                answered = word.hint();
                hintsSent.headMap(answered).clear();
                silence.answered(first ? null : now.since(asked));
                if (first) {
                    pacer.dialled(now.since(asked), now);
                } else {
                    pacer.answered(now.since(asked), now);
                    latency.roundTrip(now.since(asked));
                }
            }
            if (!wasUsable && !silence.isSuspected() && now.isBefore(until)) {
                listener.revived();
            }
        }

        private void check() {
            LocalTick oldest = hintsSent.get(answered + 1);
            if (oldest == null) {
                deadlineSet = false;
                return;
            }
            LocalTick due = oldest.plus(UNANSWERED).orLater(leaseUntil);
            if (context.now().isBefore(due)) {
                deadline = context.at(due, this::check);
            } else {
                drop();
                noteDial(false); // Or it would count as reached until the next dial has timed out.
                listener.lost(BoxSession.this);
            }
        }
    }
}
