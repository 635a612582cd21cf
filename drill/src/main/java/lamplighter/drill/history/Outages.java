package lamplighter.drill.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import lamplighter.drill.record.Time;
import lamplighter.drill.scenario.Action;
import lamplighter.drill.scenario.Role;

/**
 * When nothing could be decided: the store was down, or no box could reach it. They come from the faults alone, so a
 * fleet that stalls by itself earns no excuse.
 */
public final class Outages {
    private final List<Span> spans = new ArrayList<>();

    private record Change(long at, String node, int by) {}

    Outages(List<Fault> faults, int boxesAtStart) {
        var changes = new ArrayList<Change>();
        var faultsInForce = new HashMap<String, Integer>();
        int boxes = boxesAtStart;
        for (Fault fault : faults) {
            if (fault.action() == Action.STORE_RESTART) {
                spans.add(fault.span());
            } else if (fault.role() == Role.BOX && fault.keepsFromBucket()) {
                boolean joins = fault.action() == Action.JOIN;
                boxes += joins ? 1 : 0;
                changes.add(new Change(joins ? 0 : fault.at(), fault.node(), 1));
                changes.add(new Change(fault.span().to(), fault.node(), -1));
            }
        }
        changes.sort(Comparator.comparingLong(Change::at));
        long since = Time.NEVER;
        for (Change change : changes) {
            faultsInForce.merge(change.node(), change.by(), (count, by) -> count + by == 0 ? null : count + by);
            if (faultsInForce.size() >= boxes) {
                since = Math.min(since, change.at());
            } else if (since != Time.NEVER) {
                spans.add(new Span(since, change.at()));
                since = Time.NEVER;
            }
        }
        spans.sort(Comparator.comparingLong(Span::from));
    }

    /** In order of time. */
    public List<Span> spans() {
        return spans;
    }

    /** {@code limit} after {@code from}, or {@code afterReturn} after an outage that fell in between, if that is later. */
    public long deadline(long from, long limit, long afterReturn) {
        long deadline = from + limit;
        for (Span outage : spans) {
            if (outage.overlaps(from, deadline)) {
                deadline = Math.max(deadline, outage.to() + afterReturn);
            }
        }
        return deadline;
    }

    /** Whether this fault was one of those that together cut every box off. */
    public boolean includes(Fault fault) {
        return fault.action() == Action.CUT_BUCKET && spans.stream().anyMatch(outage -> outage.from() == fault.at());
    }
}
