package lamplighter.protocol.witness;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.cluster.Lineup;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.RosterFollower;
import org.jspecify.annotations.Nullable;

/**
 * An edge as the witness of the boxes. It vouches for a term whenever its box asks, until it withdraws from that term for
 * good: when the box has been silent for the whole short lease, or when a warden asks. It says that it has withdrawn only
 * once its last vouch has run out, and its {@link Ledger} is saved.
 */
public final class Witness {
    /** A timer that is late by this share of the lease means that the edge itself was not running. */
    private static final int STALL_DIVISOR = 5;

    private static final Duration RETELL = Duration.ofMillis(500);
    private static final int TELLINGS = 8;

    private final Context context;
    private final RosterFollower follower;
    private final WitnessDisk disk;
    private final BiConsumer<Member, ToBox> tell;
    private final Consumer<ToBox> tellWardens;
    private final WriteCheck writes;
    private final LostPools lostPools;
    private final Map<String, WitnessedBox> boxes = new HashMap<>();
    /** They have run out, and wait for a sign that a seal could land. */
    private final Set<Promise> overdue = new LinkedHashSet<>();

    private @Nullable Ledger ledger;
    /** An earlier process may have vouched under this name until then. */
    private LocalTick inheritedAt = LocalTick.LONG_AGO;

    public Witness(
            Context context,
            RosterFollower follower,
            WitnessDisk disk,
            BiConsumer<Member, ToBox> tell,
            Consumer<ToBox> tellWardens) {
        this.context = context;
        this.follower = follower;
        this.disk = disk;
        this.tell = tell;
        this.tellWardens = tellWardens;
        writes = new WriteCheck(context, tell);
        lostPools = new LostPools(context);
    }

    /** It answers nobody until the disk has opened. */
    public void start() {
        disk.open(saved -> {
            inheritedAt = saved.isPresent() ? context.now() : LocalTick.LONG_AGO;
            ledger = new Ledger(disk, saved.orElse(null));
        });
    }

    public void heard(Member from, ToEdge.ForWitness message) {
        if (ledger == null || disk.isClosed()) {
            return;
        }
        ledger.follow(requireNonNull(follower.head()).cluster(), follower.roster());
        switch (message) {
            case ToEdge.VouchRequest request -> vouch(ledger, from, request);
            case ToEdge.Revocation revocation -> revoke(ledger, from, revocation);
            case ToEdge.BeatLanded _ -> {
                writes.landed();
                List.copyOf(overdue).forEach(Promise::review);
            }
        }
    }

    /** The box has left the roster, and its link is closed for good. */
    public void left(Member member) {
        WitnessedBox known = boxes.get(member.incarnation());
        if (known != null) {
            known.left = true;
            known.forgetIfDone();
        }
    }

    private void vouch(Ledger ledger, Member member, ToEdge.VouchRequest request) {
        // A box that cannot see a halt must not ride through the recovery.
        if (follower.damage() != null) {
            return;
        }
        WitnessedBox box = boxes.computeIfAbsent(member.incarnation(), _ -> new WitnessedBox(member));
        box.lastSerial = Math.max(box.lastSerial, request.serial());
        writes.heardFrom(member);
        if (ledger.hasWithdrawn(member.incarnation(), request.term())) {
            return;
        }
        Promise promise = box.promises.computeIfAbsent(request.term(), term -> new Promise(box, term));
        promise.renew(request);
        Lineup lineup = request.lineup();
        if (lineup != null && lineup.version() > promise.savedLineup) {
            ledger.learn(member.incarnation(), request.term(), lineup, request.oldestTerm());
            ledger.afterSaving(() -> promise.savedLineup = Math.max(promise.savedLineup, lineup.version()));
        }
        tell.accept(member, new ToBox.Vouch(request.term(), request.serial(), promise.savedLineup));
    }

    /** There is no answer while the last vouch may still run, and the warden asks again. */
    private void revoke(Ledger ledger, Member warden, ToEdge.Revocation revocation) {
        String incarnation = revocation.incarnation();
        if (!ledger.covers(incarnation, revocation.epoch())) {
            return;
        }
        ledger.withdraw(incarnation, revocation.term());
        WitnessedBox known = boxes.get(incarnation);
        Promise promise = known == null ? null : known.promises.get(revocation.term());
        Duration lease = Timings.waitFor(Duration.ofMillis(revocation.leaseMillis()));
        if (context.elapsed(promise == null ? inheritedAt : promise.made, lease)) {
            var withdrawal = new ToBox.Withdrawal(
                    revocation.box(), incarnation, revocation.term(), 0, ledger.lineup(incarnation, revocation.term()));
            ledger.afterSaving(() -> tell.accept(warden, withdrawal));
        }
    }

    private void countTheSilent(String pool) {
        if (!lostPools.isLost(pool)) {
            List<WitnessedBox> all = boxes.values().stream()
                    .filter(box -> box.pool.equals(pool) && !box.promises.isEmpty())
                    .toList();
            lostPools.note(pool, all.stream().filter(WitnessedBox::isSilent).count(), all.size());
        }
    }

    /** One incarnation that has asked for vouches. */
    private final class WitnessedBox {
        final String name;
        final String incarnation;
        final String pool;
        final Map<Long, Promise> promises = new HashMap<>();
        long lastSerial;
        boolean left;

        WitnessedBox(Member member) {
            name = member.box();
            incarnation = member.incarnation();
            pool = member.profile().pool();
        }

        void tell(ToBox.Withdrawal withdrawal, long silentSince, int times) {
            if (times > 0 && !left && lastSerial == silentSince) {
                tellWardens.accept(withdrawal);
                context.after(RETELL, () -> tell(withdrawal, silentSince, times - 1));
            }
        }

        boolean isSilent() {
            return promises.values().stream().anyMatch(promise -> promise.reported);
        }

        void forgetIfDone() {
            if (left && promises.isEmpty()) {
                boxes.remove(incarnation);
            }
        }
    }

    /** The last vouch for one term. Halfway through, the wardens hear of the silence, and get ready. */
    private final class Promise {
        final WitnessedBox box;
        final long term;
        Duration lease = Duration.ZERO;
        LocalTick made = LocalTick.LONG_AGO;
        long serial;
        long beat;
        int savedLineup;
        boolean reported;
        Scheduler.Timer timer = Scheduler.Timer.NONE;

        Promise(WitnessedBox box, long term) {
            this.box = box;
            this.term = term;
        }

        void renew(ToEdge.VouchRequest request) {
            boolean first = lease.isZero();
            lease = Timings.waitFor(Duration.ofMillis(request.leaseMillis()));
            made = context.now();
            serial = request.serial();
            beat = request.beat();
            reported = false;
            if (first) {
                review();
            }
        }

        void review() {
            timer.cancel();
            overdue.remove(this);
            boolean isOpen = !box.left && serial == box.lastSerial; // Otherwise a live box has closed the term.
            Duration patience = isOpen ? lostPools.patience(box.pool, lease) : lease;
            LocalTick ends = made.plus(patience);
            LocalTick checked = ends.minus(WriteCheck.lead(lease));
            if (!context.elapsed(made, patience.dividedBy(2))) {
                reviewAt(made.plus(patience.dividedBy(2)));
                return;
            } else if (isOpen && !reported) {
                reported = true;
                countTheSilent(box.pool);
                tellWardens.accept(new ToBox.Silent(box.name));
            }
            if (context.now().isBefore(checked)) {
                reviewAt(checked);
                return;
            }
            boolean mustWait = isOpen && !writes.passesSince(checked);
            if (context.now().isBefore(ends)) {
                reviewAt(ends);
            } else if (mustWait) {
                overdue.add(this);
                timer = context.after(WriteCheck.ASK_AGAIN, this::review);
            } else {
                box.promises.remove(term);
                box.forgetIfDone();
                if (isOpen && ledger != null) {
                    withdraw(ledger);
                }
            }
        }

        private void reviewAt(LocalTick due) {
            timer = context.at(due, () -> {
                if (context.elapsed(due, lease.dividedBy(STALL_DIVISOR))) {
                    made = context.now(); // The box's requests may be waiting to be read.
                }
                review();
            });
        }

        private void withdraw(Ledger ledger) {
            ledger.withdraw(box.incarnation, term);
            context.report(Event.WITNESS_WITHDREW, "withdrew from term %d of %s".formatted(term, box.name));
            var withdrawal =
                    new ToBox.Withdrawal(box.name, box.incarnation, term, beat, ledger.lineup(box.incarnation, term));
            ledger.afterSaving(() -> box.tell(withdrawal, serial, TELLINGS));
        }
    }
}
