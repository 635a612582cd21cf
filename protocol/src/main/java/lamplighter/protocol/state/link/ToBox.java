package lamplighter.protocol.state.link;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.state.app.Saves;
import lamplighter.protocol.state.app.VolumeMark;
import lamplighter.protocol.state.cluster.Lineup;
import lamplighter.protocol.state.roster.RosterUpdate;
import lamplighter.protocol.state.roster.Sequences;
import lamplighter.protocol.state.roster.Signed;
import org.jspecify.annotations.Nullable;

/** What an edge says to a box. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(ToBox.Hello.class),
    @JsonSubTypes.Type(ToBox.Hint.class),
    @JsonSubTypes.Type(ToBox.Vouch.class),
    @JsonSubTypes.Type(ToBox.BeatQuery.class),
    @JsonSubTypes.Type(ToBox.Silent.class),
    @JsonSubTypes.Type(ToBox.Unanswering.class),
    @JsonSubTypes.Type(ToBox.FromMember.class),
    @JsonSubTypes.Type(ToBox.Withdrawal.class),
    @JsonSubTypes.Type(ToBox.CatalogQuery.class),
    @JsonSubTypes.Type(ToBox.Look.class),
    @JsonSubTypes.Type(ToBox.Listed.class),
    @JsonSubTypes.Type(ToBox.RosterAnswer.class),
    @JsonSubTypes.Type(ToBox.Sealed.class),
    @JsonSubTypes.Type(ToBox.Saved.class),
    @JsonSubTypes.Type(ToBox.Dropped.class)
})
public sealed interface ToBox {
    /** Opens every link. {@code edge} names one run of an edge; a box that is another incarnation hangs up. {@code newestFormat} is the newest bucket format that the edge knows. */
    record Hello(
            String incarnation,
            String edge,
            String pool,
            @Format.Stated int newestFormat) implements ToBox {
        public Hello {
            newestFormat = Format.of(newestFormat);
        }

        public Hello(String incarnation, String edge, String pool) {
            this(incarnation, edge, pool, Format.NEWEST);
        }

        /** The name that all runs of the edge share. */
        public String edgeName() {
            return nameOf(edge);
        }

        public static String nameOf(String edge) {
            return edge.substring(0, Math.max(0, edge.lastIndexOf('/')));
        }
    }

    /**
     * Asks for the box's word, and tells it of the roster (rule 13).
     *
     * @param epoch a roster that concerns this box, or 0
     * @param wanted slots that requests are waiting for
     * @param catalog the version of the edge's catalog, for the box to pass on to other edges
     */
    record Hint(long serial, long epoch, List<Integer> wanted, long catalog, Reach reach) implements ToBox {}

    /**
     * @param works whether this edge's requests get through to the box, and it has not turned unready for want of the bucket
     * @param blamed whether the {@link ReachReports}, as this edge last read them, blame the box
     * @param edges the most edges that any box has told this one are linked to it
     */
    record Reach(boolean works, boolean blamed, Pace pace, int edges) {
        /** Of a link that says nothing of the edge's requests. */
        public static final Reach UNKNOWN = new Reach(false, false, Pace.USUAL, 0);
    }

    /** How long a box keeps an edge waiting, compared with the others of its pool. */
    enum Pace {
        USUAL,
        SLOW_LINK,
        /** Most of its apps are slow, beyond what the link takes. */
        SLOW_APPS
    }

    /** From an edge that cannot read the bucket: asks the box to read the catalog's version, and put it in its word. */
    record CatalogQuery() implements ToBox {}

    /** An operator may have left an order in this slot's binding. Only a hint (rule 13). */
    record Look(int slot) implements ToBox {}

    /** The tags that a listing showed for the box's bindings, by slot; empty for one that is missing. Only a hint. */
    record Listed(Map<Integer, String> tags) implements ToBox {}

    /** To the {@link ToEdge.RosterQuery} with that serial. It has no update if the edge has none that is signed and newer. */
    record RosterAnswer(long serial, @Nullable RosterUpdate update) implements ToBox {}

    /** To a warden: that box has stopped answering the sender. Only a hint. */
    record Unanswering(String box) implements ToBox {}

    /** A {@link ToEdge.ForMember} from the member with that number. */
    record FromMember(int from, HeirNote note) implements ToBox {}

    /**
     * A warden's {@link ToEdge.Sealed}, for an heir that it names, with what the edge's visitors have seen of that heir's new slots and their volumes.
     *
     * @param wanted those of the slots that requests are waiting for, busiest first
     */
    record Sealed(
            Signed receipt,
            @Nullable Sequences seen,
            @Nullable List<VolumeMark> saved,
            @Nullable List<Integer> wanted) implements ToBox {
        public Sealed(Signed receipt) {
            this(receipt, null, null, null);
        }
    }

    /** To a box that has said that it holds these slots: what the edge's visitors have seen of their volumes under earlier owners. */
    record Saved(List<Saves> saves) implements ToBox {}

    /**
     * The last message on a link: the edge has read a roster that the box has left.
     *
     * @param floor that roster's, which 0.6.0 does not give
     */
    record Dropped(@Nullable Long floor) implements ToBox {}

    /**
     * A witness's answer to a {@link ToEdge.VouchRequest}.
     *
     * @param lineup the version of the term's lineup that it has saved
     */
    record Vouch(long term, long serial, int lineup) implements ToBox {}

    /** From a witness that is about to withdraw from another box: asks for a beat, and a {@link ToEdge.BeatLanded}. */
    record BeatQuery() implements ToBox {}

    /** To a warden: that box has asked the sender for no vouch in half its short lease. Only a hint. */
    record Silent(String box) implements ToBox {}

    /**
     * To a warden: the sender's last vouch for that term has run out, and it will never give another.
     *
     * @param beat the sequence of a beat that had landed before that vouch was asked for, or 0
     * @param lineup the newest that the sender vouched under, or null for the one that the beat names
     */
    record Withdrawal(
            String box,
            String incarnation,
            long term,
            long beat,
            @Nullable Lineup lineup) implements ToBox {}
}
