package lamplighter.protocol.agent;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import lamplighter.protocol.agent.slots.Holding;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Debouncer;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Scope;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Usage;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.link.FailingApps;
import lamplighter.protocol.state.link.Link;
import lamplighter.protocol.state.link.LinkListener;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/** The edges linked to one incarnation. It gives each its word: how long the lease runs, and which slots it holds. */
final class EdgeSessions {
    /** What the sessions need from their incarnation. */
    interface Source {
        LocalTick leaseUntil();

        Roster roster();

        Profile profile();

        LocalTick rosterReadAt();

        /** Edges have ceased to reach this box, or reach it again. */
        void reachChanged();

        /** It has been tried, or has turned slow or well. */
        void standingChanged();

        Usage usage();

        boolean hasOrphans();

        String release();

        List<AppLoad> apps();

        Collection<Holding> holdings();

        @Nullable
        Holding holding(int slot);

        void heard(String edge, ToBox message);
    }

    private static final Duration GATHER = Duration.ofMillis(2);
    /** An edge asks for the word every few seconds, so one that has been quiet for this long is gone. */
    static final Duration EDGE_SILENT = Duration.ofSeconds(12);
    /** A smaller extension of the lease is not worth a message. */
    private static final Duration WORTH_TELLING = Duration.ofSeconds(1);

    private static final Duration TELL_USE_EVERY = Duration.ofSeconds(10);
    private static final Duration COUNT_FAILING_EVERY = Duration.ofSeconds(1);

    private final Scope scope;
    private final Context context;
    private final String incarnation;
    private final Source source;
    private final Debouncer flush;
    private final Set<Session> sessions = new LinkedHashSet<>();
    private final RollCall rollCall;
    private final Newcomer newcomer;
    private final CatalogVersion catalog;
    private final Slowness slowness = new Slowness();
    private @Nullable Session heardLast;
    private LocalTick heardAt = LocalTick.LONG_AGO;
    private boolean wasSlow;
    private FailingApps failing = FailingApps.NONE;
    private LocalTick failingCountedAt = LocalTick.LONG_AGO;
    private LocalTick toldUntil = LocalTick.LONG_AGO;

    EdgeSessions(Scope scope, String incarnation, Source source) {
        this.scope = scope;
        this.context = scope.context();
        this.incarnation = incarnation;
        this.source = source;
        flush = new Debouncer(context, GATHER, this::flush);
        rollCall = new RollCall(context, new ForRollCall());
        newcomer = new Newcomer(context, new ForRollCall(), source::standingChanged);
        catalog = new CatalogVersion(context, this::tellAll);
    }

    void start() {
        newcomer.start();
    }

    /** In place of {@link #start}. What the edges had found stands until they have been heard. */
    void restore(BoxState reported, long newestCatalog) {
        if (reported == BoxState.UNREACHABLE) {
            rollCall.inheritBlame();
        }
        wasSlow = reported == BoxState.SLOW;
        catalog.heard(newestCatalog);
    }

    long newestCatalog() {
        return catalog.newest();
    }

    void admitted() {
        newcomer.admitted();
    }

    LinkListener<ToBox> accept(Link<ToEdge> link) {
        var session = new Session(link);
        sessions.add(session);
        return session;
    }

    List<ToBox.Hello> edges() {
        return sessions.stream()
                .filter(session -> !session.isSilent())
                .map(session -> session.hello)
                .filter(Objects::nonNull)
                .toList();
    }

    /** The names of the linked edges that do not know the newest format. */
    List<String> olderEdges() {
        return edges().stream()
                .filter(hello -> hello.newestFormat() < Format.NEWEST)
                .map(ToBox.Hello::edgeName)
                .distinct()
                .sorted()
                .toList();
    }

    boolean hasCalledSince(String edge, LocalTick moment) {
        return sessions.stream()
                .anyMatch(session ->
                        session.hello != null && session.hello.edge().equals(edge) && moment.isBefore(session.hintAt));
    }

    /** The edges whose requests cannot reach this box, if it is to blame for that. */
    Set<String> complainants() {
        return rollCall.complainants();
    }

    /** What the edges have found. */
    Condition.Standing standing() {
        return new Condition.Standing(complainants(), slowness(), newcomer.isUntried());
    }

    private @Nullable String slowness() {
        List<ToBox.Pace> paces = sessions.stream()
                .filter(session -> session.reach.works() && !session.isSilent())
                .map(session -> session.reach.pace())
                .toList();
        wasSlow &= paces.isEmpty();
        return wasSlow
                ? "it was slow before its upgrade"
                : slowness.judge(paces, source.usage(), source.hasOrphans(), context.now());
    }

    private FailingApps failing() {
        if (context.elapsed(failingCountedAt, COUNT_FAILING_EVERY)) {
            failingCountedAt = context.now();
            failing = FailingApps.among(source.apps());
        }
        return failing;
    }

    private int linkedEdges() {
        return (int) sessions.stream()
                .filter(session -> session.reach.works() && !session.isSilent())
                .map(session -> requireNonNull(session.hello).edgeName())
                .distinct()
                .count();
    }

    void send(Predicate<String> edges, ToEdge message) {
        sessions.stream()
                .filter(session -> session.hello != null && edges.test(session.hello.edge()))
                .forEach(session -> session.link.send(message));
    }

    /** The edge that last asked for the box's word, if it is still linked. */
    @Nullable
    String heardLast() {
        return heardLast == null || !sessions.contains(heardLast) || heardLast.isSilent()
                ? null
                : requireNonNull(heardLast.hello).edge();
    }

    /** When any edge last asked for the box's word. */
    LocalTick heardAt() {
        return heardAt;
    }

    void sendAll(ToEdge message) {
        sessions.stream().filter(session -> session.hello != null).forEach(session -> session.link.send(message));
    }

    void slotChanged(int slot) {
        sessions.forEach(session -> session.changed.add(slot));
        tellAll();
    }

    void leaseChanged() {
        LocalTick until = source.leaseUntil();
        Duration worthTelling =
                Spans.min(WORTH_TELLING, until.leftAt(context.now()).dividedBy(3));
        if (until.isBefore(toldUntil) || !until.isBefore(toldUntil.plus(worthTelling))) {
            tellAll();
        }
    }

    void tellAll() {
        toldUntil = source.leaseUntil();
        sessions.forEach(session -> session.owed = true);
        flush.request();
    }

    /** Gives a last word, and hangs up. */
    void dismiss() {
        tellAll();
        flush();
        List.copyOf(sessions).forEach(Session::hangUp);
    }

    private void flush() {
        for (Session session : List.copyOf(sessions)) {
            if (session.isSilent()) {
                session.hangUp();
            } else if (session.owed && session.hint != 0) {
                session.giveWord();
            }
        }
    }

    private final class ForRollCall implements RollCall.Host {
        @Override
        public Profile profile() {
            return source.profile();
        }

        @Override
        public void pingOne() {
            if (heardLast != null && sessions.contains(heardLast)) {
                heardLast.ping();
            }
        }

        @Override
        public void pingAll() {
            sessions.stream().filter(session -> session.hint != 0).forEach(Session::ping);
        }

        @Override
        public Roster roster() {
            return source.roster();
        }

        @Override
        public @Nullable Member self() {
            return roster().members().stream()
                    .filter(member -> member.incarnation().equals(incarnation))
                    .findFirst()
                    .orElse(null);
        }

        @Override
        public void reachChanged() {
            source.reachChanged();
        }
    }

    private final class Session implements LinkListener<ToBox> {
        final Link<ToEdge> link;
        final Set<Integer> changed = new TreeSet<>();
        ToBox.@Nullable Hello hello;
        ToBox.Reach reach = ToBox.Reach.UNKNOWN;
        long hint;
        LocalTick hintAt = context.now();
        FailingApps toldFailing = FailingApps.NONE;
        Usage toldUse = Usage.NONE;
        LocalTick toldUseAt = LocalTick.LONG_AGO;
        boolean owed;
        boolean pinged;

        Session(Link<ToEdge> link) {
            this.link = link;
            source.holdings().forEach(holding -> changed.add(holding.slot()));
        }

        @Override
        public void received(ToBox message) {
            if (sessions.contains(this)) {
                scope.whileOpen(() -> handle(message)).run();
            }
        }

        @Override
        public void closed() {
            sessions.remove(this);
        }

        boolean isSilent() {
            return context.elapsed(hintAt, EDGE_SILENT);
        }

        /** Once, until it answers: a slow edge must not be buried in pings. */
        void ping() {
            if (!pinged) {
                pinged = true;
                link.send(new ToEdge.Ping());
            }
        }

        void hangUp() {
            sessions.remove(this);
            link.close();
        }

        private void handle(ToBox message) {
            if (message instanceof ToBox.Hello greeting
                    && greeting.incarnation().equals(incarnation)) {
                hello = greeting;
            } else if (hello == null) {
                hangUp();
            } else {
                if (message instanceof ToBox.Hint asked) {
                    catalog.heard(asked.catalog());
                    if (asked.serial() != hint) {
                        hint = asked.serial();
                        hintAt = context.now();
                        owed = true;
                        flush.request();
                    }
                    pinged = false;
                    heardLast = this;
                    heardAt = context.now();
                    boolean paceChanged = reach.pace() != asked.reach().pace();
                    reach = asked.reach();
                    rollCall.heard(hello.edgeName(), reach);
                    newcomer.heard(hello.edgeName(), reach);
                    if (paceChanged) {
                        source.standingChanged();
                    }
                } else if (message instanceof ToBox.CatalogQuery) {
                    catalog.read();
                }
                source.heard(hello.edge(), message);
            }
        }

        void giveWord() {
            var held = new ArrayList<ToEdge.Held>();
            var dropped = new ArrayList<Integer>();
            for (int slot : changed) {
                Holding holding = source.holding(slot);
                if (holding == null) {
                    dropped.add(slot);
                } else {
                    held.add(holding.word());
                }
            }
            changed.clear();
            owed = false;
            LocalTick until = source.leaseUntil();
            long leaseMillis = context.now().isBefore(until)
                    ? Timings.surely(until.since(hintAt)).toMillis()
                    : 0;
            long bucketAge = context.now().since(source.rosterReadAt()).toMillis();
            FailingApps before = toldFailing;
            toldFailing = failing();
            link.send(new ToEdge.Word(
                    hint,
                    leaseMillis,
                    source.roster().epoch(),
                    held,
                    dropped,
                    bucketAge,
                    context.bucketHealth().rosterReads().mostlyFails(),
                    catalog.newest(),
                    linkedEdges(),
                    toldFailing.differsFrom(before) ? toldFailing : null));
            if (reach.works()
                    && context.elapsed(toldUseAt, TELL_USE_EVERY)
                    && !source.usage().equals(toldUse)) {
                toldUse = source.usage();
                toldUseAt = context.now();
                link.send(new ToEdge.Use(toldUse, source.release()));
            }
        }
    }
}
