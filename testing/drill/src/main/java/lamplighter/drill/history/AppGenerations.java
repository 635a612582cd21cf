package lamplighter.drill.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.drill.record.StoreWrite;
import lamplighter.drill.record.Time;

/**
 * An app's generation in a tenure: its slot's, or its offset plus the slot's claims if that is more. In a drill each hostname
 * is its own app and takes no other, so it keeps the offset that it was made with until it moves to another slot.
 */
public final class AppGenerations {
    /** The time for which the catalog had an app in one slot. */
    public record Stay(int slot, long offset, Span during) {
        public long generationIn(Tenure tenure) {
            return Math.max(tenure.generation(), offset + tenure.claims());
        }
    }

    private final Map<String, Long> offsets = new HashMap<>();

    /** Of the apps whose rows the audit log shows, in order of time. */
    private final Map<String, List<Stay>> stays = new HashMap<>();

    /** No app that the audit log does not show has a higher offset. */
    private long mostUnseen;

    void apply(StoreWrite.CatalogHead head, long at) {
        head.places().forEach((app, place) -> place(app, place, at));
        if (!head.showsAll() && head.mark() > 0) {
            mostUnseen = head.mark() + 1;
        }
    }

    private void place(String app, StoreWrite.AppPlace place, long at) {
        List<Stay> its = stays.computeIfAbsent(app, _ -> new ArrayList<>(1));
        long since = 0;
        if (!its.isEmpty()) {
            Stay last = its.removeLast();
            since = last.during().from();
            if (last.slot() != place.slot()) {
                its.add(new Stay(last.slot(), last.offset(), new Span(since, at)));
                since = at;
            }
        }
        its.add(new Stay(place.slot(), place.offset(), new Span(since, Time.NEVER)));
    }

    /** By the app's last stay in that tenure's slot. */
    public long of(String app, Tenure tenure) {
        return staysOf(app, tenure.slot()).stream()
                .filter(stay -> stay.slot() == tenure.slot())
                .mapToLong(stay -> stay.generationIn(tenure))
                .max()
                .orElse(tenure.generation());
    }

    /** @param lookedUp the slot that an edge named, for an app that the audit log does not show */
    public List<Stay> staysOf(String app, int lookedUp) {
        List<Stay> shown = stays.get(app);
        return shown != null
                ? shown
                : List.of(new Stay(lookedUp, offsets.getOrDefault(app, 0L), new Span(0, Time.NEVER)));
    }

    /** A large import writes its rows only into compressed pages. There, an app's first answer fixes its offset for good. */
    public void answered(String app, Tenure tenure, long generation) {
        long offset = generation - tenure.claims();
        if (generation > tenure.generation() && offset <= mostUnseen) {
            offsets.putIfAbsent(app, offset);
        }
    }
}
