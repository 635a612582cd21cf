package lamplighter.protocol.witness;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lamplighter.protocol.Context;
import lamplighter.protocol.Event;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.link.ToBox;
import lamplighter.protocol.link.ToEdge;
import lamplighter.protocol.membership.Beat;
import lamplighter.protocol.time.LocalTick;
import org.jspecify.annotations.Nullable;

/**
 * A box's side of a witnessed lease. It opens a term with one edge, challenges that edge several times a second, and
 * counts each vouch from when it sent the challenge. Its beats name the term only while vouches keep coming. So a lost
 * witness costs one beat, and a bucket outage costs nothing.
 */
public final class Vouching {
    /** What vouching needs from its incarnation. */
    public interface Host {
        /** The edges with an open link, by their greeting. */
        List<ToBox.Hello> edges();

        void send(String edge, ToEdge.Challenge challenge);

        /** The terms that beats have named, and that still bind. */
        Set<Beat.Witnessed> binding();

        /** The latest deadline that the box has given out. No beat may name a term that ends sooner. */
        LocalTick promised();

        /** {@link #vouchedUntil} or {@link #horizon} has moved. */
        void vouched();

        /** {@link #named} has changed, and a beat should say so at once. */
        void renamed();
    }

    private static final Duration PERIOD = Duration.ofMillis(400);
    private static final int CHALLENGES_KEPT = 8;

    private static final class Term {
        final Beat.Witnessed id;
        final TreeMap<Long, LocalTick> challenges = new TreeMap<>();
        final LocalTick opened;
        LocalTick answered = LocalTick.LONG_AGO;

        Term(Beat.Witnessed id, LocalTick opened) {
            this.id = id;
            this.opened = opened;
        }
    }

    private final Context context;
    private final String pool;
    private final Host host;
    private final Map<Long, Term> terms = new TreeMap<>();
    private @Nullable Term current;
    private String lastLost = "";
    private long counter;
    private boolean wanted;
    private boolean ticking;
    private LocalTick challenged = LocalTick.LONG_AGO;

    public Vouching(Context context, String pool, Host host) {
        this.context = context;
        this.pool = pool;
        this.host = host;
    }

    public void want(boolean on) {
        wanted = on;
        if (on && !ticking) {
            tick();
        }
    }

    /** The term for the next beat to name. */
    public Beat.@Nullable Witnessed named() {
        Beat.Witnessed term = answering();
        return term == null || vouchedUntil(term).isBefore(host.promised()) ? null : term;
    }

    /** How far ahead the box may promise to serve and still name a witness soon; null if it wants none. */
    public @Nullable LocalTick horizon() {
        Beat.Witnessed term = answering();
        if (!wanted) {
            return null;
        }
        return term == null ? challenged.plus(Timings.surely(Witness.SHORT_LEASE)) : vouchedUntil(term);
    }

    private Beat.@Nullable Witnessed answering() {
        return current == null || context.elapsed(current.answered, Withdrawals.NOTICED_WITHIN) ? null : current.id;
    }

    public LocalTick vouchedUntil(Beat.Witnessed id) {
        Term term = terms.get(id.term());
        return term == null
                ? LocalTick.LONG_AGO
                : term.answered.plus(Timings.surely(Duration.ofMillis(id.leaseMillis())));
    }

    public void received(String edge, ToBox.Vouch vouch) {
        Term term = terms.get(vouch.term());
        LocalTick asked = term == null || !term.id.edge().equals(edge) ? null : term.challenges.get(vouch.serial());
        if (term != null && asked != null) {
            boolean unnamed = named() == null;
            term.answered = term.answered.orLater(asked);
            host.vouched();
            if (unnamed && named() != null) {
                host.renamed();
            }
        }
    }

    private void tick() {
        if (current != null
                && (!wanted || context.elapsed(current.answered.orLater(current.opened), Withdrawals.NOTICED_WITHIN))) {
            lastLost = current.id.edge();
            if (host.binding().contains(current.id)) {
                context.report(
                        Event.WITNESS_DROPPED,
                        wanted ? "its witness %s stopped vouching".formatted(lastLost) : "witnessed leases are off");
                host.renamed();
            }
            current = null;
        }
        if (current == null && wanted) {
            open();
        }
        Set<Beat.Witnessed> binding = host.binding();
        terms.values().removeIf(term -> !term.equals(current) && !binding.contains(term.id));
        for (Term term : terms.values()) {
            term.challenges.put(++counter, context.now());
            if (term.challenges.size() > CHALLENGES_KEPT) {
                term.challenges.pollFirstEntry();
            }
            host.send(term.id.edge(), new ToEdge.Challenge(term.id.term(), counter));
        }
        challenged = context.now();
        host.vouched();
        ticking = wanted || !terms.isEmpty();
        if (ticking) {
            context.after(PERIOD, this::tick);
        }
    }

    /** Prefers an edge that did not just fail us, and then one that does not share our pool's fate. */
    private void open() {
        List<ToBox.Hello> edges = host.edges();
        Stream.<Predicate<ToBox.Hello>>of(
                        edge -> !edge.edge().equals(lastLost) && !edge.pool().equals(pool),
                        edge -> !edge.edge().equals(lastLost),
                        _ -> true)
                .map(rule -> edges.stream().filter(rule).toList())
                .filter(choices -> !choices.isEmpty())
                .findFirst()
                .ifPresent(choices -> {
                    String edge = choices.get(context.random().nextInt(choices.size()))
                            .edge();
                    current = new Term(
                            new Beat.Witnessed(edge, ++counter, Witness.SHORT_LEASE.toMillis()), context.now());
                    terms.put(current.id.term(), current);
                });
    }
}
