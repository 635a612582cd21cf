package lamplighter.protocol.state.link;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.beat.Usage;
import lamplighter.protocol.state.cluster.Lineup;
import lamplighter.protocol.state.roster.DamageReport;
import lamplighter.protocol.state.roster.RosterUpdate;
import lamplighter.protocol.state.roster.Signed;
import org.jspecify.annotations.Nullable;

/** What a box says to an edge. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(ToEdge.Word.class),
    @JsonSubTypes.Type(ToEdge.RosterQuery.class),
    @JsonSubTypes.Type(ToEdge.RosterWritten.class),
    @JsonSubTypes.Type(ToEdge.Sealed.class),
    @JsonSubTypes.Type(ToEdge.ForMember.class),
    @JsonSubTypes.Type(ToEdge.Ping.class),
    @JsonSubTypes.Type(ToEdge.Use.class),
    @JsonSubTypes.Type(ToEdge.Left.class),
    @JsonSubTypes.Type(ToEdge.VouchRequest.class),
    @JsonSubTypes.Type(ToEdge.Revocation.class),
    @JsonSubTypes.Type(ToEdge.BeatLanded.class),
    @JsonSubTypes.Type(ToEdge.Damage.class)
})
public sealed interface ToEdge {
    /**
     * The box's lease, and how its holdings changed since its last word on this link.
     *
     * @param hint the serial of the last hint that it received
     * @param leaseMillis for how long after receiving that hint it may serve, or 0 if its lease is not running. The edge
     *     counts this from when it sent the hint, so a slow link buys no time.
     * @param epoch its roster's epoch
     * @param bucketAgeMillis how long ago it last read the roster
     * @param readsFail whether most of its latest tries to read the roster failed
     * @param catalog the newest version of the catalog that any edge has told it of, or that it has read for one
     * @param edges how many edges are linked to it
     * @param failing null if that is as the last word on this link said, and from 0.6.1
     */
    record Word(
            long hint,
            long leaseMillis,
            long epoch,
            List<Held> held,
            List<Integer> dropped,
            long bucketAgeMillis,
            boolean readsFail,
            long catalog,
            int edges,
            @Nullable FailingApps failing)
            implements ToEdge {
        public Word(
                long hint,
                long leaseMillis,
                long epoch,
                List<Held> held,
                List<Integer> dropped,
                long bucketAgeMillis,
                boolean readsFail,
                long catalog,
                int edges) {
            this(hint, leaseMillis, epoch, held, dropped, bucketAgeMillis, readsFail, catalog, edges, null);
        }

        public Word {
            Spans.checkMillis(leaseMillis);
            Spans.checkMillis(bucketAgeMillis);
        }
    }

    /**
     * @param claims as in the binding, for the edge to work out each app's generation
     * @param catalog the highest fence of any app in the slot
     * @param leaving whether a handover has begun, so that it admits no more requests
     * @param claim the sequence of the write that began this generation; null from 0.6.1
     */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"slot", "generation", "claims", "catalog", "leaving", "claim"})
    record Held(
            int slot,
            long generation,
            long claims,
            long catalog,
            boolean leaving,
            @Nullable Long claim) {
        public Held(int slot, long generation, long claims, long catalog, boolean leaving) {
            this(slot, generation, claims, catalog, leaving, null);
        }
    }

    /** About what edges carry from one box to others. */
    sealed interface ForRelay extends ToEdge {}

    /** Asks for what has changed since the revision and epoch that the box has. */
    record RosterQuery(long serial, long revision, long epoch, boolean withMark) implements ForRelay {}

    /** From a warden, whose write of the roster has landed. */
    record RosterWritten(RosterUpdate update) implements ForRelay {}

    /** From a warden: its receipt for some seals, to be passed to the heirs. */
    record Sealed(Signed receipt) implements ForRelay {}

    /** To be passed to the member with that number. */
    record ForMember(int to, HeirNote note) implements ForRelay {}

    /** What the box's apps take of it, for the edge's metrics. The roster has only the release on which it joined. */
    record Use(Usage usage, @Nullable String release) implements ToEdge {}

    /** Apps that ran on the box, and have left it. A new link hears of all that the box remembers. */
    record Left(List<PastStays.Stay> stays) implements ToEdge {}

    /** Asks whether the edge reaches the box. The answer is a {@link ToBox.Hint} with its last serial, which needs no word. */
    record Ping() implements ToEdge {}

    /** What concerns the edge as a witness. */
    sealed interface ForWitness extends ToEdge {}

    /**
     * Asks the edge not to withdraw from this term for that long.
     *
     * @param beat the sequence of the box's last acknowledged beat
     * @param lineup the term's newest, or null for the one that beats name
     * @param oldestTerm the box has closed all earlier ones
     */
    record VouchRequest(
            long term,
            long serial,
            long leaseMillis,
            long beat,
            @Nullable Lineup lineup,
            long oldestTerm) implements ForWitness {
        public VouchRequest {
            Spans.checkMillis(leaseMillis);
        }
    }

    /**
     * From a warden: asks the edge to withdraw from a term of another box, which would otherwise ride on.
     *
     * @param epoch one by which that box had been admitted
     */
    record Revocation(String box, String incarnation, long epoch, long term, long leaseMillis) implements ForWitness {
        public Revocation {
            Spans.checkMillis(leaseMillis);
        }
    }

    /** The answer to a {@link ToBox.BeatQuery}. */
    record BeatLanded() implements ForWitness {}

    /** The box has found that the bucket went backwards, and is about to hang up. */
    record Damage(DamageReport report) implements ToEdge {}
}
