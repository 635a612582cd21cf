package lamplighter.drill.observe;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lamplighter.drill.observe.Directory.Owner;
import lamplighter.drill.record.Exchange;
import lamplighter.drill.record.Exchange.Kind;
import lamplighter.drill.record.ProbeSample;
import lamplighter.drill.record.Time;
import lamplighter.drill.scenario.Attachment.Edge;

/**
 * Asks for each affected hostname through each edge until it is back. Probes follow a schedule and never wait for one
 * another. The rate is bounded, and goes first to where an answer is likeliest (see {@link Pace}). Probing less often
 * can only make a dark time look longer. Only the client's thread changes any state.
 */
public final class Prober implements AutoCloseable {
    private static final long TIMEOUT = 2 * Time.SECOND;
    private static final int MOST_IN_FLIGHT = 3_000;
    private static final long TICK = 5 * Time.MILLISECOND;

    private final Http http = new Http("probes", TIMEOUT, MOST_IN_FLIGHT);
    private final Edges edges;
    private final Directory directory;
    private final Map<Pace, Queue<Turn>> turns = new EnumMap<>(Pace.class);
    private final Map<String, List<Pair>> pairsByHostname = new ConcurrentHashMap<>();
    private final Map<String, List<Watch>> watchesByBox = new HashMap<>();

    /** In order of priority. A pace is served only while the tick has sent fewer probes than its limit. */
    private enum Pace {
        /** The store has a new binding for the hostname. */
        CLAIMED(100 * Time.MILLISECOND, 12_000),
        /** The box was sealed or let go, or another of its hostnames is back. */
        EXPECTED(100 * Time.MILLISECOND, 12_000),
        /** The box's lease may still be running. These probes hang, and each holds a connection. */
        WAITING(Time.SECOND, 600);

        final long interval;
        final long perTick;

        Pace(long interval, long perSecond) {
            this.interval = interval;
            perTick = perSecond * TICK / Time.SECOND;
        }
    }

    /** The probing of one box's hostnames after one fault. */
    public final class Watch {
        private final int oneIn;
        private final long since = Time.now();
        private final List<Pair> pairs = new ArrayList<>();
        private long liftedAt = Time.NEVER;
        private Pace pace = Pace.WAITING;

        private Watch(int oneIn) {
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
        final Watch watch;
        final String hostname;
        final Edge edge;
        final long generation;
        Pace pace;
        long due;
        boolean done;

        Pair(Watch watch, String hostname, Edge edge, long generation) {
            this.watch = watch;
            this.hostname = hostname;
            this.edge = edge;
            this.generation = generation;
            pace = watch.pace;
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

        void answered(Exchange probe) {
            if (probe.ok() && (probe.answer().generation() > generation || probe.done() >= watch.liftedAt)) {
                finish();
                watch.hurry();
            }
        }

        void finish() {
            done = true;
            pairsByHostname.computeIfPresent(hostname, (_, pairs) -> {
                pairs.remove(this);
                return pairs.isEmpty() ? null : pairs;
            });
        }
    }

    Prober(Edges edges, Directory directory) {
        this.edges = edges;
        this.directory = directory;
        directory.onMove((hostnames, owner) -> {
            if (!hostnames.isEmpty()) {
                http.run(() -> moved(hostnames, owner));
            }
        });
        http.every(TICK, this::tick);
    }

    /** Probes the box's hostnames until each is served at a higher generation, or the watch is lifted. */
    public Watch watch(String box, int oneIn) {
        return watch(box, new Watch(oneIn), _ -> true);
    }

    /** Probes those of the box's hostnames that are not probed already, until each answers from anywhere. */
    void suspect(String box, int oneIn) {
        var watch = new Watch(oneIn);
        watch.liftedAt = Time.now();
        watch(box, watch, hostname -> !isProbing(hostname));
    }

    private Watch watch(String box, Watch watch, Predicate<String> wanted) {
        var generations = new HashMap<String, Long>();
        for (String hostname : directory.hostnamesOf(box)) {
            Owner owner = directory.ownerOf(hostname);
            generations.put(hostname, owner != null && owner.box().equals(box) ? owner.generation() : 0);
        }
        http.run(() -> {
            watchesByBox.computeIfAbsent(box, _ -> new ArrayList<>()).add(watch);
            generations.keySet().removeIf(wanted.negate());
            generations.forEach((hostname, generation) -> add(watch, hostname, generation));
        });
        return watch;
    }

    /** Probes these hostnames until each has answered once through each edge. */
    public void expect(List<String> hostnames) {
        var watch = new Watch(1);
        watch.pace = Pace.EXPECTED;
        http.run(() -> hostnames.forEach(hostname -> add(watch, hostname, 0)));
    }

    void sealed(String box) {
        http.run(() -> watchesByBox.getOrDefault(box, List.of()).forEach(Watch::hurry));
    }

    void forget(List<String> hostnames) {
        http.run(() -> hostnames.forEach(hostname -> pairsOf(hostname).forEach(Pair::finish)));
    }

    /** Sends one probe outside any watch. */
    void once(Edge edge, String hostname, Consumer<Exchange> then) {
        edges.ask(http, Time.now(), Kind.PROBE, edge, hostname, then);
    }

    boolean isProbing(String hostname) {
        return pairsByHostname.containsKey(hostname);
    }

    int openHostnames() {
        return pairsByHostname.size();
    }

    private void add(Watch watch, String hostname, long generation) {
        if (!ProbeSample.includes(hostname, watch.oneIn)) {
            return;
        }
        for (Edge edge : edges.all()) {
            var pair = new Pair(watch, hostname, edge, generation);
            watch.pairs.add(pair);
            pairsByHostname.computeIfAbsent(hostname, _ -> new ArrayList<>()).add(pair);
            pair.schedule(Time.now() + pair.phase());
        }
    }

    private void moved(List<String> hostnames, Owner owner) {
        for (String hostname : hostnames) {
            pairsOf(hostname).stream()
                    .filter(pair -> owner.generation() > pair.generation)
                    .forEach(pair -> pair.hurry(Pace.CLAIMED));
            // A claim that was on its way when its box was hit adds to what the box held.
            watchesByBox.getOrDefault(owner.box(), List.of()).stream()
                    .filter(watch -> watch.liftedAt == Time.NEVER)
                    .forEach(watch -> add(watch, hostname, owner.generation()));
        }
    }

    private void tick() {
        long now = Time.now();
        int sent = 0;
        for (Pace pace : Pace.values()) {
            Queue<Turn> queue = turnsAt(pace);
            while (sent < pace.perTick && !queue.isEmpty() && queue.element().due() <= now) {
                Turn turn = queue.remove();
                Pair pair = turn.pair();
                if (!pair.done && pair.pace == pace) {
                    pair.schedule(now + pace.interval);
                    if (edges.up().contains(pair.edge)) {
                        once(pair.edge, pair.hostname, pair::answered);
                        sent++;
                    }
                }
            }
        }
        watchesByBox.values().removeIf(watches -> {
            watches.removeIf(watch -> isOver(watch, now));
            return watches.isEmpty();
        });
    }

    /** A watch stays for a moment even with nothing to probe, since a late claim may still add to it. */
    private static boolean isOver(Watch watch, long now) {
        while (!watch.pairs.isEmpty() && watch.pairs.getLast().done) {
            watch.pairs.removeLast();
        }
        return watch.pairs.isEmpty() && now > watch.since + TIMEOUT;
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
