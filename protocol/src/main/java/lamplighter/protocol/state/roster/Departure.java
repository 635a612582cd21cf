package lamplighter.protocol.state.roster;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.WitnessTerm;
import org.jspecify.annotations.Nullable;

/**
 * A member that has left the roster: in which epoch, when, and why.
 *
 * @param crashed whether it went silent or its agent died, unlike one that was shut down or evicted
 * @param mayRideOn if present, nothing proves yet that it has stopped serving on this term, and no heir may wake its apps.
 *     Its ride counts from this departure.
 * @param sequences from its last beat. Only a change has them: the roster keeps them by slot.
 * @param slots those whose heir it was as it left, and in format 5 those for which the roster has since dropped it as the former heir. Only the roster has them, and only while the departure is unconfirmed.
 */
public record Departure(
        int number,
        String box,
        String incarnation,
        long epoch,
        StoreTime at,
        String cause,
        boolean crashed,
        @Nullable WitnessTerm mayRideOn,
        @Nullable Sequences sequences,
        @Nullable List<Integer> slots) {
    /** The cause for a box that had released all its slots. */
    public static final String SHUT_DOWN = "it was drained and shut down";

    /** How the causes that wardens give begin. */
    public static final String SILENT = "silent for its lease of ";

    public static final String UNHEARD = "its witnesses heard nothing for ";

    /** Of a member that is known to have stopped. */
    public Departure(int number, String box, String incarnation, long epoch, StoreTime at, String cause) {
        this(number, box, incarnation, epoch, at, cause, false, null);
    }

    public Departure(
            int number,
            String box,
            String incarnation,
            long epoch,
            StoreTime at,
            String cause,
            boolean crashed,
            @Nullable WitnessTerm mayRideOn) {
        this(number, box, incarnation, epoch, at, cause, crashed, mayRideOn, null, null);
    }

    /** As the roster keeps it. */
    Departure leaving(IntStream itsSlots) {
        List<Integer> waiting = mayRideOn == null ? null : itsSlots.boxed().toList();
        return new Departure(number, box, incarnation, epoch, at, cause, crashed, mayRideOn, null, waiting);
    }

    Departure alsoLeaving(Set<Integer> more) {
        return slots == null || more.isEmpty()
                ? this
                : leaving(Stream.concat(slots.stream(), more.stream())
                        .mapToInt(slot -> slot)
                        .distinct()
                        .sorted());
    }

    /** Whether the whole box went silent, rather than its agent alone. */
    public boolean wentSilent() {
        return cause.startsWith(SILENT) || cause.startsWith(UNHEARD);
    }

    /** Listed again in a change, this takes the place of the unconfirmed departure. */
    public Departure confirmed() {
        return new Departure(number, box, incarnation, epoch, at, cause, crashed, null);
    }
}
