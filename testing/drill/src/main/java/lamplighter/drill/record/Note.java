package lamplighter.drill.record;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import lamplighter.drill.scenario.Action;
import lamplighter.drill.scenario.Role;

/** One line of {@code notes.jsonl}: anything that the drill did or saw, other than a request through an edge. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "note")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Note.Setup.class, name = "setup"),
    @JsonSubTypes.Type(value = Note.Started.class, name = "started"),
    @JsonSubTypes.Type(value = Note.Ended.class, name = "ended"),
    @JsonSubTypes.Type(value = Note.Step.class, name = "step"),
    @JsonSubTypes.Type(value = Note.Peak.class, name = "peak"),
    @JsonSubTypes.Type(value = Note.Slots.class, name = "slots"),
    @JsonSubTypes.Type(value = Note.Fault.class, name = "fault"),
    @JsonSubTypes.Type(value = Note.Lifted.class, name = "lifted"),
    @JsonSubTypes.Type(value = Note.Catalog.class, name = "catalog"),
    @JsonSubTypes.Type(value = Note.Members.class, name = "members"),
    @JsonSubTypes.Type(value = Note.View.class, name = "view"),
    @JsonSubTypes.Type(value = Note.Serving.class, name = "serving"),
    @JsonSubTypes.Type(value = Note.BucketLoad.class, name = "bucket_load"),
    @JsonSubTypes.Type(value = Note.MachineLoad.class, name = "machine_load"),
    @JsonSubTypes.Type(value = Note.Usage.class, name = "usage"),
    @JsonSubTypes.Type(value = Note.Gauges.class, name = "gauges"),
    @JsonSubTypes.Type(value = Note.BoxLoads.class, name = "box_loads"),
    @JsonSubTypes.Type(value = Note.AppStart.class, name = "app_start"),
    @JsonSubTypes.Type(value = Note.Clocks.class, name = "clocks"),
    @JsonSubTypes.Type(value = Note.UntilSaved.class, name = "until_saved"),
    @JsonSubTypes.Type(value = Note.Databases.class, name = "databases"),
    @JsonSubTypes.Type(value = Note.Trouble.class, name = "trouble")
})
public sealed interface Note {

    /**
     * The run's conditions.
     *
     * @param attached whether someone else started the fleet, so that its counters need not start at 0
     * @param simulated whether the simulator wrote the record; its answers carry no counts
     * @param boxesPerProcess the most boxes in one process, or 0 if not known
     * @param storeClockAhead what to take from the audit log's times to get the record's
     * @param clockTolerance how far the two clocks may differ after that
     */
    record Setup(
            String about,
            long seed,
            Map<String, String> settings,
            int boxes,
            int hostnames,
            List<String> edges,
            boolean attached,
            boolean simulated,
            int boxesPerProcess,
            int boxesInOwnProcess,
            int probeOneIn,
            double surveyRps,
            long storeClockAhead,
            long clockTolerance)
            implements Note {}

    /** The scenario's time 0. */
    record Started(long at) implements Note {}

    /** The scenario's end. {@code sendLag} is the longest that the drill itself was late with a request. */
    record Ended(long at, long sendLag) implements Note {}

    /** A timed step of bringing the fleet, or one edge, up. */
    record Step(String name, long from, long to) implements Note {
        public static final String BOXES_UP = "boxes_up";
        public static final String IMPORT = "import";
        public static final String EDGE_SERVING = "edge_serving";
    }

    /** The most requests a second that the edges carried, the cores that they used for it, and the highest fixed rate that they kept up with. */
    record Peak(long rps, double edgeCores, long sustainedRps) implements Note {}

    /** Which binding object holds each of these hostnames. */
    record Slots(Map<String, Integer> slots) implements Note {}

    /**
     * One node was hit.
     *
     * @param event its event's place in the scenario
     * @param probeOneIn one in how many of the node's hostnames is probed; 0 for none
     */
    record Fault(int id, int event, long at, Action action, Role role, String node, int probeOneIn) implements Note {}

    /** The fault with this id was taken away: its node thawed, reconnected or answered again. */
    record Lifted(int id, long at) implements Note {}

    /** An operator's command added or removed hostnames. */
    record Catalog(long from, long to, List<String> added, List<String> removed) implements Note {}

    /** A list of live members, each as {@code BOX/INCARNATION}. It is written once, however many boxes report it. */
    record Members(int id, List<String> alive) implements Note {}

    /** A box's answer to {@code GET /v1/members}, as the id of a {@link Members}. */
    record View(long asked, long done, String box, int members) implements Note {}

    /** A box's answer to {@code GET /v1/hostnames}: each hostname with its generation. */
    record Serving(long asked, long done, String box, Map<String, Long> generations) implements Note {}

    /** The requests that reached the store between two moments. */
    record BucketLoad(long from, long to, long requests, long throttled, Map<String, Long> byKind) implements Note {}

    /** The share of the machine's CPU that was in use since the last such note. */
    record MachineLoad(long at, double busy) implements Note {}

    /** What one process and its guard use. */
    record Usage(long at, Role role, long pid, int nodes, long pssKib, long cpuMs, int threads, int descriptors)
            implements Note {}

    /** What a node's {@code /metrics} says of its process. */
    record Gauges(long at, Role role, String node, Map<String, Long> values) implements Note {}

    /** What each box takes of its machine, and how many processes the kernel has killed for memory. */
    record BoxLoads(long at, Map<String, BoxLoad> boxes, long kills) implements Note {}

    /** @param cpu the time that it has used so far */
    record BoxLoad(double memoryShare, long cpu) {}

    /**
     * One run's own account of its start: how much CPU it needs, and when it began, had opened its database or made its first
     * call, had loaded, and listened.
     */
    record AppStart(
            String app, String box, long generation, long cpu, long began, long opened, long loaded, long listened)
            implements Note {}

    /** How far ahead each node's clock is, and so its log. */
    record Clocks(Map<String, Long> skewsMs) implements Note {}

    /** Probes go on to a write, and a hostname is dark until one is saved. */
    record UntilSaved() implements Note {}

    /** How many apps have a database, and how many of those found it whole at the end. */
    record Databases(int all, int whole) implements Note {}

    /** Something went wrong outside the scenario: a node exited unasked, or a command failed. */
    record Trouble(long at, String what) implements Note {}
}
