package lamplighter.drill.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import lamplighter.drill.record.Note;
import lamplighter.drill.record.RecordDir;
import lamplighter.drill.record.Time;
import lamplighter.drill.scenario.BadInput;
import lamplighter.drill.scenario.OutsideFault;
import org.jspecify.annotations.Nullable;

/** What was done in a run: its conditions, its faults and its hostnames. */
public final class Run {
    private final Note.Setup setup;
    private final Span span;
    private final long sendLag;
    private final boolean untilSaved;
    private final Map<String, Integer> slots = new HashMap<>();
    private final Map<Integer, List<String>> hostnames = new HashMap<>();
    private final Map<String, Long> addedAt = new HashMap<>();
    private final Map<String, Long> removedAt = new HashMap<>();
    private final List<Fault> faults = new ArrayList<>();
    private final Map<String, List<Fault>> faultsByNode;
    private final Outages outages;
    private long firstCatalogChange = Time.NEVER;

    private Run(List<Note> notes, List<OutsideFault> outside, RecordDir dir) {
        setup = only(notes, Note.Setup.class, dir);
        Note.Ended ended = only(notes, Note.Ended.class, dir);
        span = new Span(only(notes, Note.Started.class, dir).at(), ended.at());
        sendLag = ended.sendLag();
        untilSaved = !all(notes, Note.UntilSaved.class).isEmpty();
        var lifted = new HashMap<Integer, Long>();
        all(notes, Note.Lifted.class).forEach(note -> lifted.put(note.id(), note.at()));
        for (Note.Fault note : all(notes, Note.Fault.class)) {
            var during = new Span(note.at(), lifted.getOrDefault(note.id(), Time.NEVER));
            faults.add(new Fault(note.event(), note.action(), note.role(), note.node(), during, note.probeOneIn()));
        }
        for (int event = 0; event < outside.size(); event++) {
            addOutside(Objects.requireNonNullElse(outside.get(event).event(), event), outside.get(event));
        }
        faults.sort(Comparator.comparingLong(Fault::at));
        faultsByNode = faults.stream().collect(Collectors.groupingBy(Fault::node));
        outages = new Outages(faults, setup.boxes());
        all(notes, Note.Slots.class).forEach(note -> slots.putAll(note.slots()));
        slots.forEach((hostname, slot) ->
                hostnames.computeIfAbsent(slot, _ -> new ArrayList<>(1)).add(hostname));
        for (Note.Catalog change : all(notes, Note.Catalog.class)) {
            firstCatalogChange = Math.min(firstCatalogChange, change.from());
            change.added().forEach(hostname -> addedAt.put(hostname, change.to()));
            change.removed().forEach(hostname -> removedAt.put(hostname, change.from()));
        }
    }

    /** @throws BadInput if the drill did not run to its end */
    public static Run read(RecordDir dir, List<OutsideFault> outside) throws IOException {
        var notes = new ArrayList<Note>();
        dir.eachNote(note -> {
            if (!(note instanceof Note.View || note instanceof Note.Members || note instanceof Note.Serving)) {
                notes.add(note);
            }
        });
        return new Run(notes, outside, dir);
    }

    private void addOutside(int event, OutsideFault fault) {
        Long untilMs = fault.untilMs();
        var during = new Span(
                fault.atMs() * Time.MILLISECOND - setup.storeClockAhead(),
                untilMs == null ? Time.NEVER : untilMs * Time.MILLISECOND - setup.storeClockAhead());
        int oneIn = fault.action().darkens() ? setup.probeOneIn() : 0;
        fault.nodes().forEach(node -> faults.add(new Fault(event, fault.action(), fault.role(), node, during, oneIn)));
    }

    private static <T> List<T> all(List<Note> notes, Class<T> kind) {
        return notes.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    private static <T> T only(List<Note> notes, Class<T> kind, RecordDir dir) {
        return all(notes, kind).stream()
                .findFirst()
                .orElseThrow(() -> new BadInput(dir.notes() + ": the drill did not run to its end"));
    }

    /** Whether a hostname is dark until a write to it is saved, and not only until it answers. */
    public boolean isDarkUntilSaved() {
        return untilSaved;
    }

    public Note.Setup setup() {
        return setup;
    }

    public long start() {
        return span.from();
    }

    public long end() {
        return span.to();
    }

    public long length() {
        return span.length();
    }

    public boolean covers(long moment) {
        return start() <= moment && moment < end();
    }

    public long sendLag() {
        return sendLag;
    }

    /** A moment as seconds of the scenario's time. */
    public double second(long moment) {
        return Time.seconds(moment - start());
    }

    /** In order of time. */
    public List<Fault> faults() {
        return faults;
    }

    public List<Fault> faultsOn(String node) {
        return faultsByNode.getOrDefault(node, List.of());
    }

    public Outages outages() {
        return outages;
    }

    /** When the first command that added or removed hostnames began, or {@code Time.NEVER}. */
    public long firstCatalogChange() {
        return firstCatalogChange;
    }

    public @Nullable Integer slotOf(String hostname) {
        return slots.get(hostname);
    }

    /** The slot's hostnames that were in the catalog at that moment. */
    public List<String> hostnamesOf(int slot, long moment) {
        return hostnames.getOrDefault(slot, List.of()).stream()
                .filter(hostname -> isListed(hostname, moment))
                .toList();
    }

    public boolean isListed(String hostname, long moment) {
        return addedAt.getOrDefault(hostname, 0L) <= moment && moment < removedAt.getOrDefault(hostname, Time.NEVER);
    }
}
