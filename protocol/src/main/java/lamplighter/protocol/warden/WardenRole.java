package lamplighter.protocol.warden;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import lamplighter.protocol.Context;
import lamplighter.protocol.Event;
import lamplighter.protocol.Scope;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.link.ToBox;
import lamplighter.protocol.membership.BucketContact;
import lamplighter.protocol.membership.Probe;
import lamplighter.protocol.placement.Wardens;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.roster.Roster;
import lamplighter.protocol.roster.RosterFollower;
import lamplighter.protocol.roster.RosterHead;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.witness.Withdrawals;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a box acts as a warden: while the roster ranks it as one, because the wardens have fallen silent and
 * it was the first to say so, or while it sees their work left undone. Wardens hold no authority, so being wrong costs only requests.
 */
public final class WardenRole {
    /** A volunteer stays for this long after its last write, so that rivals do not keep restarting the watch. */
    private static final Duration VOLUNTEERS_TERM = Duration.ofSeconds(25);
    /** After an outage the roster looks old to everyone. The wardens get this long to show that they are back. */
    private static final Duration AFTER_OUTAGE = Duration.ofSeconds(3);

    /** So few can all stand for election at once, and need not wait. */
    private static final int SMALL_FLEET = 50;

    private static final Duration PULSE_LATE = Timings.PULSE.plusSeconds(2);
    private static final Duration EMPTY_ROSTER_SILENT = Duration.ofSeconds(2);

    private final Scope scope;
    private final Context context;
    private final RosterFollower follower;
    private final String box;
    private final String incarnation;
    private final BucketContact bucketContact;
    private final Recollection recollection;
    private final Lookout lookout;
    private final LocalTick began;
    private final Withdrawals withdrawals;
    private final BooleanSupplier edgesExist;
    private final Wardens wardens = new Wardens();
    private @Nullable WardenLoop shift;
    private long rankedEpoch;
    private int rank = -1;
    private LocalTick volunteeredAt = LocalTick.LONG_AGO;
    private boolean volunteering;

    public WardenRole(
            Scope scope,
            RosterFollower follower,
            String box,
            String incarnation,
            BucketContact bucketContact,
            Recollection recollection,
            BooleanSupplier edgesExist) {
        this.scope = scope;
        this.context = scope.context();
        this.follower = follower;
        this.box = box;
        this.incarnation = incarnation;
        this.bucketContact = bucketContact;
        this.edgesExist = edgesExist;
        began = context.now();
        this.recollection = recollection;
        lookout = new Lookout(context, follower, recollection, this::reconsider);
        withdrawals = new Withdrawals(context);
    }

    /** For an agent that is waiting for its name. It is never ranked, and may seal a beat of any name. */
    public static WardenRole withoutAName(Scope scope, RosterFollower follower, Recollection recollection) {
        return new WardenRole(scope, follower, "", "", new Probe(scope.context()), recollection, () -> false);
    }

    public boolean isOn() {
        return shift != null;
    }

    /** After each read of the roster. */
    public void reconsider() {
        Roster roster = follower.roster();
        if (roster.epoch() != rankedEpoch) {
            rankedEpoch = roster.epoch();
            rank = wardens.in(roster).stream().map(Member::incarnation).toList().indexOf(incarnation);
        }
        if (rank >= 0 && context.elapsed(volunteeredAt, VOLUNTEERS_TERM)) {
            volunteeredAt = LocalTick.LONG_AGO;
        }

        if (rank < 0 && follower.isKeptHere() && !volunteeredAt.equals(LocalTick.LONG_AGO)) {
            volunteeredAt = context.now();
        }
        if (rank >= 0) {
            work(rank, "at rank " + rank);
        } else if (!context.elapsed(volunteeredAt, VOLUNTEERS_TERM)) {
            work(follower.isKeptHere() ? 0 : Wardens.COUNT, "since the wardens are silent");
        } else if (lookout.seesWorkUndone()) {
            work(Wardens.COUNT, "since a silent box is still in the roster");
            volunteerIfSilent(roster);
        } else {
            // To a newcomer, or after an outage, a fresh roster proves little: its writer may be dead already.
            boolean newHere = !roster.members().isEmpty() && !context.elapsed(began, Timings.PULSE);
            if (newHere
                    || shift != null // Whoever takes over may not last.
                    || follower.age().compareTo(PULSE_LATE) > 0
                    || !context.elapsed(bucketContact.grace().lastOutage(), AFTER_OUTAGE)) {
                lookout.doubt();
            }
            rest();
            volunteerIfSilent(roster);
        }
    }

    public void withdrawn(String edge, ToBox.Withdrawal withdrawal) {
        if (shift != null) {
            withdrawals.add(edge, withdrawal);
            shift.reviewSoon();
        }
    }

    private void work(int atRank, String why) {
        if (shift == null) {
            context.report(Event.WARDEN_ON_DUTY, "on warden duty, " + why);
            shift = new WardenLoop(
                    context, follower, box, bucketContact.grace(), recollection, withdrawals, edgesExist);
            bucketContact.onDuty(true);
        }
        shift.rank(atRank);
    }

    private void rest() {
        if (shift != null) {
            context.report(Event.WARDEN_OFF_DUTY, "off warden duty");
            shift.end();
            shift = null;
            bucketContact.onDuty(false);
        }
    }

    /** The pulse is the election: of the boxes that notice together, one write lands. */
    private void volunteerIfSilent(Roster roster) {
        RosterHead head = requireNonNull(follower.head());
        Duration patience = roster.members().isEmpty() ? EMPTY_ROSTER_SILENT : Timings.WARDENS_SILENT;
        boolean neverKept = head.revision() == head.floor() + 1;
        boolean keptByPredecessor = follower.isKeptHere()
                && roster.members().stream()
                        .noneMatch(member -> member.incarnation().equals(incarnation));
        boolean silent = neverKept || keptByPredecessor || follower.age().compareTo(patience) > 0;
        if (silent
                && !volunteering
                && bucketContact.isReady()
                && (roster.members().size() <= SMALL_FLEET
                        || context.elapsed(bucketContact.grace().lastOutage(), AFTER_OUTAGE))) {
            volunteering = true;
            follower.propose(head.pulsed(context.uniqueId()), scope.whileOpen((Boolean landed) -> {
                volunteering = false;
                if (landed) {
                    volunteeredAt = context.now();
                    reconsider();
                }
            }));
        }
    }
}
