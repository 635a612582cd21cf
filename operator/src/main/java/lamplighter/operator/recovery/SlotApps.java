package lamplighter.operator.recovery;

import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;

/** The apps that a catalog lists in one slot, but for those that are being deleted. */
public record SlotApps(int slot, List<AppRow> apps) {
    /** For each of those slots that has any. It needs their pages, and parses one at a time. */
    public static Iterable<SlotApps> of(Catalog catalog, IntPredicate slots) {
        return () -> IntStream.range(0, catalog.head().counts().slots())
                .filter(slots)
                .mapToObj(slot -> new SlotApps(
                        slot,
                        catalog.rowsOfSlots(Set.of(slot)).stream()
                                .filter(row -> row instanceof AppRow app && !app.isDeleting())
                                .map(AppRow.class::cast)
                                .toList()))
                .filter(slot -> !slot.apps().isEmpty())
                .iterator();
    }
}
