package lamplighter.drill.observe;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import lamplighter.drill.observe.KnownOwners.Owner;
import lamplighter.drill.record.Exchange;
import lamplighter.drill.record.Exchange.Kind;
import lamplighter.drill.record.ProbeSample;
import lamplighter.drill.record.Time;
import lamplighter.drill.scenario.Attachment.Edge;
import org.jspecify.annotations.Nullable;

/**
 * Asks for each affected hostname through each edge until it is back. Probes follow a schedule. Their rate is bounded,
 * and goes first to where an answer is likeliest (see {@link Pace}). So is the number that are open (see {@link Seat}):
 * a probe that finds no seat waits its turn, and none is given up for another. Probing less often can only make a dark
 * time look longer. Only the client's thread changes any state.
 */
public final class Prober implements AutoCloseable {
    private static final long BRIEF = 2 * Time.SECOND;
    private static final long TICK = 5 * Time.MILLISECOND;

    private final Http http = new Http("probes", BRIEF, Integer.MAX_VALUE);
    private final Map<Seat, Integer> taken = new EnumMap<>(Seat.class);
    private final AtomicLong longestLag = new AtomicLong();
    private long lastTick = Time.NEVER;
    private volatile boolean saves;
    private final Edges edges;
    private final KnownOwners owners;
    private final Map<Pace, Queue<Turn>> turns = new EnumMap<>(Pace.class);
    private final Map<String, List<Pair>> pairsByHostname = new ConcurrentHashMap<>();
    private final Map<String, List<ProbeGroup>> groupsByBox = new HashMap<>();

    /**
     * A kind of open probe, with its own limit. At each pace, a pair has one probe that waits as long as
     * a client would: an edge that holds it answers at the very moment that the hostname is back.
     */
    enum Seat {
        CLAIMED(2_000, Traffic.TIMEOUT),
        EXPECTED(2_000, Traffic.TIMEOUT),
        WAITING(1_200, Traffic.TIMEOUT),
        /**
         * Sent beside a probe that is still open, in case that one hangs on a dead box. Each that is open quadruples the
         * pause before the next, or they would all fall on an app that is starting.
         */
        SPARE(300, BRIEF);

        final int count;
        final long timeout;

        Seat(int count, long timeout) {
            this.count = count;
            this.timeout = timeout;
        }
    }

    /** In order of priority. A pace is served only while the tick has sent fewer probes than its limit. */
    private enum Pace {
        /** The store has a new binding for the hostname. */
        CLAIMED(100 * Time.MILLISECOND, 12_000, Seat.CLAIMED),
        /** The box was sealed or let go, or another of its hostnames is back. */
        EXPECTED(100 * Time.MILLISECOND, 6_000, Seat.EXPECTED),
        /** The box's lease may still be running. These probes hang or are held, and each takes a place at the edge. */
        WAITING(Time.SECOND, 600, Seat.WAITING);

        final long interval;
        final long perTick;
        final Seat seat;

        Pace(long interval, long perSecond, Seat seat) {
            this.interval = interval;
            this.seat = seat;
            perTick = perSecond * TICK / Time.SECOND;
        }
    }

    /** The probing of one box's hostnames after one fault. */
    public final class ProbeGroup {
        private final int oneIn;
        private final long since = Time.now();
        private final List<Pair> pairs = new ArrayList<>();
        private long liftedAt = Time.NEVER;
        private Pace pace = Pace.WAITING;

        private ProbeGroup(int oneIn) {
            this.oneIn = oneIn;
        }

        /** The fault is over, so from now on an answer from the same box ends the probing too. */
        public void lift() {
            long now = Time.now();
            http.run(() -> {
                liftedAt = now;
                hurry();
            });
        }

        private void hurry() {
            if (pace == Pace.WAITING) {
                pace = Pace.EXPECTED;
                pairs.forEach(pair -> pair.hurry(Pace.EXPECTED));
            }
        }
    }

    private record Turn(Pair pair, long due) {}

    private final class Pair {
        final ProbeGroup group;
        final String hostname;
        final Edge edge;
        /** The tenure that it waits to see ended, if any. */
        final @Nullable Owner former;

        final List<Seat> open = new ArrayList<>();
        Pace pace;
        long due;
        long lastSent;
        boolean isAnswering;
        boolean isSaving;
        boolean done;

        Pair(ProbeGroup group, String hostname, Edge edge, @Nullable Owner former) {
            this.group = group;
            this.hostname = hostname;
            this.edge = edge;
            this.former = former;
            pace = group.pace;
        }

        void schedule(long moment) {
            due = moment;
            turnsAt(pace).add(new Turn(this, moment));
        }

        /** The first probe at the new pace falls anywhere in one interval, as a client's own would. */
        void hurry(Pace faster) {
            if (!done && faster.compareTo(pace) < 0) {
                pace = faster;
                schedule(Math.min(due, Time.now() + phase()));
            }
        }

        long phase() {
            return Math.floorMod((hostname + edge.name()).hashCode() * 0x9E3779B97F4A7C15L, pace.interval);
        }

        /** Whether a probe of this pace is still waiting for its answer. */
        boolean isAwaited() {
            return open.contains(pace.seat);
        }

        boolean wantsSpare(long now) {
            return pace != Pace.WAITING
                    && now + TICK - lastSent >= pace.interval << (2 * Collections.frequency(open, Seat.SPARE));
        }

        void probe(Seat seat) {
            if (isAnswering) {
                save();
                return;
            }
            lastSent = Time.now();
            taken.merge(seat, 1, Integer::sum);
            open.add(seat);
            edges.ask(http, seat.timeout, Time.now(), Kind.PROBE, edge, hostname, probe -> {
                taken.merge(seat, -1, Integer::sum);
                open.remove(seat);
                answered(probe);
            });
        }

        void answered(Exchange probe) {
            if (probe.ok() && (isFromLaterTenure(probe.answer()) || probe.done() >= group.liftedAt)) {
                isAnswering = true;
                if (saves && former != null) {
                    save();
                } else {
                    finish();
                }
                group.hurry();
            }
        }

        /** One at a time, or the probes' writes would wait for each other. */
        void save() {
            if (!isSaving && !done) {
                isSaving = true;
                edges.ask(http, Traffic.TIMEOUT, Time.now(), Kind.SAVE, edge, hostname, write -> {
                    isSaving = false;
                    if (write.ok()) {
                        finish();
                    }
                });
            }
        }

        boolean isFromLaterTenure(Exchange.Answer answer) {
            // An app's generation may be above its slot's, so a higher one from the same box proves nothing.
            return former == null
                    || (answer.generation() > former.generation()
                            && !(answer.box().equals(former.box()) && former.equals(owners.ownerOf(hostname))));
        }

        void finish() {
            done = true;
            pairsByHostname.computeIfPresent(hostname, (_, pairs) -> {
                pairs.remove(this);
                return pairs.isEmpty() ? null : pairs;
            });
        }
    }

    Prober(Edges edges, KnownOwners owners) {
        this.edges = edges;
        this.owners = owners;
        owners.onMove(move -> http.run(() -> moved(move.hostnames(), move.to())));
        http.every(TICK, this::tick);
    }

    /** Probes the box's hostnames until each is served in a later tenure, or the group is lifted. */
    public ProbeGroup probeBox(String box, int oneIn) {
        var group = new ProbeGroup(oneIn);
        var tenures = new HashMap<String, Owner>();
        for (String hostname : owners.hostnamesOf(box)) {
            Owner owner = owners.ownerOf(hostname);
            tenures.put(hostname, owner != null && owner.box().equals(box) ? owner : new Owner(box, 0));
        }
        http.run(() -> {
            groupsByBox.computeIfAbsent(box, _ -> new ArrayList<>()).add(group);
            tenures.forEach((hostname, former) -> add(group, hostname, former));
        });
        return group;
    }

    /** Probes a sample of these hostnames until each has answered once through each edge. */
    void expect(List<String> hostnames, int oneIn) {
        expect(hostnames, oneIn, Pace.EXPECTED);
    }

    /** The same, for hostnames that are known to have a new owner. */
    void expectClaimed(List<String> hostnames, int oneIn) {
        expect(hostnames, oneIn, Pace.CLAIMED);
    }

    private void expect(List<String> hostnames, int oneIn, Pace pace) {
        var group = new ProbeGroup(oneIn);
        group.pace = pace;
        // A hostname that is still being probed through every edge needs no more.
        http.run(() -> hostnames.stream()
                .filter(hostname -> pairsOf(hostname).size() < edges.all().size())
                .forEach(hostname -> add(group, hostname, null)));
    }

    /** Probes these hostnames until each has answered once. They are dealt out among the edges that are up. */
    void expectThroughOneEdge(List<String> hostnames) {
        var group = new ProbeGroup(1);
        group.pace = Pace.EXPECTED;
        List<Edge> up = edges.up();
        http.run(() -> {
            for (int i = 0; i < hostnames.size() && !up.isEmpty(); i++) {
                add(new Pair(group, hostnames.get(i), up.get(i % up.size()), null));
            }
        });
    }

    /** Follows each first answer after a fault with a write through the same edge, until one succeeds. */
    void saveToo() {
        saves = true;
    }

    boolean saves() {
        return saves;
    }

    void sealed(String box) {
        http.run(() -> groupsByBox.getOrDefault(box, List.of()).forEach(ProbeGroup::hurry));
    }

    void forget(List<String> hostnames) {
        http.run(() -> hostnames.forEach(hostname -> pairsOf(hostname).forEach(Pair::finish)));
    }

    /** Sends one probe outside any group. */
    void once(Edge edge, String hostname, Consumer<Exchange> then) {
        edges.ask(http, Traffic.TIMEOUT, Time.now(), Kind.PROBE, edge, hostname, then);
    }

    /** The same, but it waits only briefly. */
    void briefly(Edge edge, String hostname, Consumer<Exchange> then) {
        edges.ask(http, BRIEF, Time.now(), Kind.PROBE, edge, hostname, then);
    }

    /** The longest that this client's thread was late since the last call. */
    long takeLongestLag() {
        return longestLag.getAndSet(0);
    }

    boolean isProbing(String hostname) {
        return pairsByHostname.containsKey(hostname);
    }

    int openHostnames() {
        return pairsByHostname.size();
    }

    private void add(ProbeGroup group, String hostname, @Nullable Owner former) {
        if (ProbeSample.includes(hostname, group.oneIn)) {
            edges.all().forEach(edge -> add(new Pair(group, hostname, edge, former)));
        }
    }

    private void add(Pair pair) {
        pair.group.pairs.add(pair);
        pairsByHostname.computeIfAbsent(pair.hostname, _ -> new ArrayList<>()).add(pair);
        pair.schedule(Time.now() + pair.phase());
    }

    private void moved(List<String> hostnames, Owner owner) {
        for (String hostname : hostnames) {
            pairsOf(hostname).stream()
                    .filter(pair -> pair.former == null || owner.generation() > pair.former.generation())
                    .forEach(pair -> pair.hurry(Pace.CLAIMED));
            // A claim that was on its way when its box was hit adds to what the box held.
            groupsByBox.getOrDefault(owner.box(), List.of()).stream()
                    .filter(group -> group.liftedAt == Time.NEVER)
                    .forEach(group -> add(group, hostname, owner));
        }
    }

    private void tick() {
        long now = Time.now();
        longestLag.accumulateAndGet(now - lastTick - TICK, Math::max);
        lastTick = now;
        int sent = 0;
        for (Pace pace : Pace.values()) {
            sent += serve(pace, pace.perTick - sent, now);
        }
        groupsByBox.values().removeIf(groups -> {
            groups.removeIf(group -> isOver(group, now));
            return groups.isEmpty();
        });
    }

    /** Sends the probes that are due, the longest due first, and returns how many. */
    private int serve(Pace pace, long most, long now) {
        Queue<Turn> queue = turnsAt(pace);
        int sent = 0;
        while (sent < most
                && (isFree(pace.seat) || (pace != Pace.WAITING && isFree(Seat.SPARE)))
                && !queue.isEmpty()
                && queue.element().due() <= now) {
            Pair pair = queue.remove().pair();
            if (!pair.done && pair.pace == pace) {
                Seat seat = isFree(pace.seat) && !pair.isAwaited() ? pace.seat : Seat.SPARE;
                pair.schedule(now + pace.interval);
                if (isFree(seat)
                        && (seat != Seat.SPARE || pair.wantsSpare(now))
                        && edges.up().contains(pair.edge)) {
                    pair.probe(seat);
                    sent++;
                }
            }
        }
        return sent;
    }

    private boolean isFree(Seat seat) {
        return taken.getOrDefault(seat, 0) < seat.count;
    }

    /** A group stays for a moment even with nothing to probe, since a late claim may still add to it. */
    private static boolean isOver(ProbeGroup group, long now) {
        while (!group.pairs.isEmpty() && group.pairs.getLast().done) {
            group.pairs.removeLast();
        }
        return group.pairs.isEmpty() && now > group.since + ProbeSample.LATE_CLAIM;
    }

    private List<Pair> pairsOf(String hostname) {
        return List.copyOf(pairsByHostname.getOrDefault(hostname, List.of()));
    }

    private Queue<Turn> turnsAt(Pace pace) {
        return turns.computeIfAbsent(pace, _ -> new PriorityQueue<>(Comparator.comparingLong(Turn::due)));
    }

    @Override
    public void close() {
        http.close();
    }
}
