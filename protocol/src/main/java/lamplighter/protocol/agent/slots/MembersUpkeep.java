package lamplighter.protocol.agent.slots;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.binding.Fences;
import lamplighter.protocol.state.budget.Priority;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogReader;

/**
 * With ride-out, apps must wake without the bucket. Until format 4, an edge's routes may have no proof. So each slot's {@link SlotMembers}
 * are read ahead, and again when edges tell of a change.
 */
final class MembersUpkeep {
    private final OwnershipContext ownership;
    private final Context context;
    private final CatalogReader reader;
    private boolean reading;
    private LocalTick readAt = LocalTick.LONG_AGO;

    MembersUpkeep(OwnershipContext ownership) {
        this.ownership = ownership;
        context = ownership.budget().as(Priority.COMMIT);
        reader = new CatalogReader(context);
    }

    /** @param newest the latest version of the catalog that the box has heard of */
    void review(Collection<Holding> held, long newest) {
        if (reading
                || ownership.roster().format() >= Format.V4
                || !ownership.roster().settings().rideOut()
                || !context.elapsed(readAt, ownership.roster().timings().rosterPoll())) {
            return;
        }
        List<Holding> behind = held.stream()
                .filter(holding ->
                        holding.members().isBehind(newest, holding.binding().fences()))
                .toList();
        if (behind.isEmpty()) {
            return;
        }
        reading = true;
        readAt = context.now();
        CompletableFuture<Catalog> read = reader.head();
        // In order of slots, so that neighbours share a page.
        for (Holding holding : behind) {
            Fences before = holding.binding().fences();
            SlotMembers members = holding.members();
            read = read.thenCompose(last -> reader.following(last, catalog -> members.needs(catalog.head())))
                    .thenApply(catalog -> {
                        members.learn(catalog, before);
                        return catalog;
                    });
        }
        var _ = read.whenComplete((_, _) -> reading = false); // A start reports any damage.
    }
}
