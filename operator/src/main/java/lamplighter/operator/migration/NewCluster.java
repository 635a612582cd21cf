package lamplighter.operator.migration;

import java.util.Map;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.LostSlots;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.hosts.NewCatalog;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Fold;
import lamplighter.protocol.state.binding.Placeholder;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.binding.SlotState;
import lamplighter.protocol.state.binding.StateTree;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.ColdStart;
import lamplighter.protocol.state.roster.RosterChoices;
import lamplighter.protocol.state.roster.RosterHead;

/** Writes a converted cluster under a root that nothing names yet, and that no other attempt writes to. */
record NewCluster(Session session, String id, StoreTime now, Progress progress) {
    CompletableFuture<?> writeSlot(int slot, Map<AppId, SavedState> states) {
        Context context = session.context();
        String write = context.uniqueId();
        Binding binding = Binding.blank(slot, write, now)
                .next(write)
                .state(SlotState.EMPTY.with(states))
                .finish();
        return Fold.of(binding, StateTree.Pages.in(context), context)
                .thenCombine(Placeholder.put(context, slot, 0), (folded, placeholder) -> {
                    check(placeholder.isPresent());
                    return folded.binding().replacing(placeholder.orElseThrow());
                })
                .thenCompose(this::create);
    }

    /** Every generation from now on exceeds the old ones, the fence that old boxes remember and, as after a recovery, the store's clock. */
    CompletableFuture<Void> finish(Conversion conversion, int slots, Settings settings, SortedSet<String> drained) {
        Context context = session.context();
        long floor = Math.max(conversion.highest() + OldRoster.FENCE_RISE, now.epochMillis());
        return NewCatalog.write(
                        session, conversion.version(), conversion.rows(), conversion.totals(slots), null, progress)
                .thenAccept(NewCluster::check)
                .thenCompose(_ -> LostSlots.note(context, conversion.slotsWithLostApps()))
                .thenCompose(_ -> create(new Write(Cluster.KEY, null, Json.encode(new Cluster(Format.NEWEST, id)))))
                .thenCompose(_ -> Futures.object(context, Cluster.KEY))
                .thenCompose(home -> {
                    check(home.isPresent());
                    Change start = Change.restarting(floor, settings, slots, drained)
                            .inFormat(Format.NEWEST)
                            .starting(new ColdStart(floor, home.orElseThrow().modified()));
                    return create(new Write(
                            RosterHead.KEY, null, Json.encode(RosterHead.fresh(id, context.uniqueId(), now, start))));
                })
                .thenCompose(_ -> session.choicesCopy().save(new RosterChoices(floor, settings, drained)));
    }

    private CompletableFuture<Void> create(Write write) {
        return Futures.write(session.context(), write)
                .thenAccept(outcome -> check(outcome instanceof ConditionalWrite.Landed));
    }

    private static void check(boolean stored) {
        if (!stored) {
            throw OperatorException.unavailable(
                    "the bucket does not hold what was just written. It is safe to try again");
        }
    }
}
