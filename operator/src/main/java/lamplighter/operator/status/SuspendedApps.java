package lamplighter.operator.status;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lamplighter.operator.Session;
import lamplighter.operator.recovery.SlotContents;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Row;

/** A suspended app needs no box that could run it, so a report asks this before it blames the lack of one. */
final class SuspendedApps {
    private SuspendedApps() {}

    /** The names of those among these rows. It reads all the state of their slots. */
    static CompletableFuture<Set<String>> among(Session session, Stream<Row> rows) {
        var suspended = new HashSet<String>();
        var bySlot = rows.filter(AppRow.class::isInstance)
                .map(AppRow.class::cast)
                .filter(app -> app.defined() && !app.isGone())
                .collect(groupingBy(AppRow::slot, TreeMap::new, toList()));
        return Fanout.each(
                        bySlot.entrySet(),
                        SlotContents.SLOTS_AT_ONCE,
                        slot -> session.slots()
                                .find(slot.getKey())
                                .thenCompose(stored -> stored.isEmpty()
                                        ? Futures.done()
                                        : SlotContents.current(
                                                        session, stored.get().binding())
                                                .thenAccept(contents -> slot.getValue().stream()
                                                        .filter(app -> contents.stateOf(app.id())
                                                                .versions()
                                                                .isSuspended())
                                                        .forEach(app -> suspended.add(app.name())))))
                .thenApply(_ -> suspended);
    }
}
