package lamplighter.operator.apps;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Session;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.hosts.Transfer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogFollower;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.roster.Roster;

/**
 * An edge's part in splitting slots. It doubles the limit of a fleet whose slots are crowded. After any raise of the limit it moves
 * apps into the new slots, a round of {@link Transfer}s at a time. Each round follows from the catalog's counts, so any edge may take
 * the next.
 */
public final class SlotSplit {
    /** Apps for each slot. A slot fails over and is balanced as one. */
    private static final int CROWDED = 2048;

    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
    private static final Duration WHILE_HINDERED = Duration.ofSeconds(10);

    private final Context context;
    private final CatalogFollower follower;
    private final HostChanges changes;

    /** These are passed over until no other app can go. The split does not end without them. */
    private final Set<AppRef> unprepared = new HashSet<>();

    /** @param context the one that {@code changes} runs on */
    public SlotSplit(Context context, CatalogFollower follower, HostChanges changes) {
        this.context = context;
        this.follower = follower;
        this.changes = changes;
    }

    public void start() {
        context.after(BETWEEN_LOOKS, this::look);
    }

    private void look() {
        Catalog catalog = follower.view();
        if (catalog == null
                || !(catalog.head().splitting() || isCrowded(catalog.head()))
                || hasRoundUnderWay(catalog)) {
            start();
            return;
        }
        var _ = Session.once(
                        context, session -> session.catalog(List.of()).thenCompose(read -> step(session, read.head())))
                .whenComplete((advanced, failure) -> {
                    if (failure != null) {
                        context.report(
                                Event.UPKEEP_FAILED,
                                "could not split slots: "
                                        + Futures.cause(failure).getMessage());
                    }
                    context.after(failure == null && advanced ? BETWEEN_LOOKS : WHILE_HINDERED, this::look);
                });
    }

    /** More slots than the default make a lost site dark for longer, so only an operator goes beyond it. */
    private static boolean isCrowded(CatalogHead head) {
        long room = (long) CROWDED * head.slotLimit();
        return head.slotLimit() < CatalogHead.DEFAULT_SLOTS
                && head.apps() > room
                && head.counts().apps() > room;
    }

    private static boolean hasRoundUnderWay(Catalog catalog) {
        return catalog.unsettled().stream().anyMatch(row -> row instanceof AppRow app && !app.isDeleting());
    }

    /** Completes with whether it got any further. */
    private CompletableFuture<Boolean> step(Session session, CatalogHead head) {
        Roster roster = session.rosters().roster();
        if (!roster.settings().rebalance()) {
            return completedFuture(false);
        } else if (head.splitting()) {
            return round(session, head, Transfer.plan(head, roster, context.random()));
        } else if (!isCrowded(head)) {
            return completedFuture(false); // The view that began this step was out of date.
        }
        int most = new Deadlines(roster.timings(), roster.slots())
                .mostSlots(Math.min(2 * head.slotLimit(), CatalogHead.DEFAULT_SLOTS));
        return most > head.slotLimit() ? changes.raiseSlotLimit(most).thenApply(_ -> true) : completedFuture(false);
    }

    private CompletableFuture<Boolean> round(Session session, CatalogHead head, List<Transfer> plan) {
        var moved = new ArrayList<Integer>();
        int passedOver = unprepared.size();
        var chosen = new HashMap<AppRef, Transfer>();
        return session.slots()
                .openAhead(
                        plan.stream()
                                .mapToInt(transfer -> transfer.to() + 1)
                                .max()
                                .orElse(0),
                        head.slotLimit())
                .thenCompose(_ -> Fanout.each(
                        plan,
                        plan.size(),
                        transfer -> make(session, transfer, chosen).thenAccept(count -> count.ifPresent(moved::add))))
                .thenCompose(_ -> {
                    boolean advanced = moved.stream().anyMatch(count -> count > 0);
                    boolean isHindered = moved.size() < plan.size() || (!plan.isEmpty() && !unprepared.isEmpty());
                    if (!advanced && unprepared.size() == passedOver) {
                        unprepared.clear();
                    }
                    return advanced || isHindered
                            ? completedFuture(advanced)
                            : changes.endSplit(head.slotLimit()).thenApply(_ -> true);
                });
    }

    /** An app must not be stopped for a box that has just died, or by one that cannot write. */
    private CompletableFuture<Optional<Integer>> make(
            Session session, Transfer transfer, Map<AppRef, Transfer> chosen) {
        return ClassMove.awaitBox(session, transfer.to())
                .thenCompose(_ -> CompletableFuture.allOf(
                        changes.orders().probe(transfer.to()), changes.orders().probe(transfer.from())))
                .thenCompose(
                        _ -> changes.transfer(transfer, chosen, unprepared, apps -> prepare(session, transfer, apps)));
    }

    /** Completes with the apps that sleep, or whose images their next box has (rule 19). The others serve on where they are. */
    private CompletableFuture<List<AppRow>> prepare(Session session, Transfer transfer, List<AppRow> apps) {
        return TakerPreparation.ofSlot(session, transfer.from())
                .thenCompose(source -> Fanout.each(
                        apps,
                        transfer.apps(),
                        app -> new TakerPreparation(session, changes.orders(), app, transfer.to())
                                .ifServing(source.filter(from -> !TakerPreparation.isAsleep(app, from.beat())))
                                .exceptionally(failure -> {
                                    unprepared.add(app.ref());
                                    context.report(
                                            Event.UPKEEP_FAILED,
                                            "could not split slots: "
                                                    + Futures.cause(failure).getMessage());
                                    return null;
                                })))
                .thenApply(_ -> apps.stream()
                        .filter(app -> !unprepared.contains(app.ref()))
                        .toList());
    }
}
