package lamplighter.operator.move;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.operator.LostSlots;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.hosts.Reservation;
import lamplighter.operator.recovery.LossReport;
import lamplighter.protocol.kernel.Checksum;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.calls.VerifiedRead;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Branch;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.binding.StateTree;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.PageRef;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.roster.InitialTags;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterChoices;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.state.roster.Testimony;

/**
 * Takes to the target all that the roster, the catalog and the bindings name. A listing can end early and claim to be whole, so only
 * this shows that nothing is left behind.
 *
 * <p>An object is read once it is in the target. What a later version adds was created there, or its creator takes it along.
 */
final class NamedKeys {
    static final List<String> HEADS = List.of(CatalogHead.KEY, CatalogHead.COPY_KEY);
    static final List<String> FIXED = List.of(
            EdgeDirectory.KEY,
            RosterChoices.KEY,
            InitialTags.KEY,
            Testimony.KEY,
            LossReport.KEY,
            LostSlots.KEY,
            Reservation.RENEWAL_KEY);

    private final Session fleet;
    private final Context target;
    private final Function<String, CompletableFuture<?>> carry;
    private final Supplier<CompletableFuture<?>> pause;

    /**
     * @param carry completes once the key is in the target, unless the source lacks it too
     * @param pause paces one read
     */
    NamedKeys(
            Session fleet,
            Context target,
            Function<String, CompletableFuture<?>> carry,
            Supplier<CompletableFuture<?>> pause) {
        this.fleet = fleet;
        this.target = target;
        this.carry = carry;
        this.pause = pause;
    }

    /** The roster goes last, so that few boxes can join between that and the end of the move. */
    CompletableFuture<Void> carryAll(Progress progress) {
        int open = fleet.rosters().roster().slots();
        return Session.each(
                        IntStream.range(0, open).boxed().toList(),
                        Transfer.AT_ONCE,
                        "Checking slots",
                        progress,
                        this::carrySlot)
                .thenCompose(_ -> carrySlotsFrom(open))
                .thenCompose(_ -> Fanout.each(HEADS, 1, this::carryCatalog))
                .thenCompose(_ -> carryEach(FIXED.stream()))
                .thenCompose(_ -> carryRoster());
    }

    /** A slot's binding is created before the roster opens it. */
    private CompletableFuture<Void> carrySlotsFrom(int first) {
        int[] next = {first};
        return Futures.until(target, Duration.ZERO, () -> carrySlot(next[0]++).thenApply(exists -> !exists));
    }

    /** Completes with whether the slot has an object. */
    private CompletableFuture<Boolean> carrySlot(int slot) {
        return carryAndRead(Binding.key(slot))
                .thenCompose(found -> carryPages(
                                slot,
                                found.flatMap(object -> Binding.decode(slot, object.body()))
                                        .map(binding -> binding.state().pages())
                                        .orElse(List.of()))
                        .thenApply(_ -> found.isPresent()));
    }

    private CompletableFuture<Void> carryPages(int slot, List<Branch> branches) {
        return Fanout.each(branches, 1, branch -> {
            String key = StatePage.prefix(slot) + branch.page();
            return carry.apply(key)
                    .thenCompose(_ -> branch.height() == 0
                            ? completedFuture(Optional.<StatePage>empty())
                            : pause.get()
                                    .thenCompose(_ -> StateTree.Pages.in(target).read(key)))
                    .thenCompose(page ->
                            carryPages(slot, page.map(StatePage::branches).orElse(List.of())));
        });
    }

    private CompletableFuture<Void> carryCatalog(String key) {
        return carryAndRead(key)
                .thenCompose(found -> carryEach(Json.decode(found.orElse(null), CatalogHead.class).stream()
                        .flatMap(head -> head.pages().stream())
                        .map(PageRef::key)));
    }

    private CompletableFuture<Void> carryRoster() {
        return carryAndRead(RosterHead.KEY)
                .thenCompose(found -> carryEach(Json.decode(found.orElse(null), RosterHead.class).stream()
                        .flatMap(head -> Stream.ofNullable(head.snapshot()))
                        .map(RosterHead.Snapshot::key)))
                .thenCompose(_ -> fleet.refreshRoster())
                .thenCompose(_ -> {
                    Roster roster = fleet.rosters().roster();
                    return carryEach(roster.boxesThatMayRun().stream().map(Beat::key));
                });
    }

    private CompletableFuture<Void> carryEach(Stream<String> keys) {
        return Fanout.each(keys.toList(), Transfer.AT_ONCE, carry);
    }

    private CompletableFuture<Optional<GetResult.Found>> carryAndRead(String key) {
        return carry.apply(key).thenCompose(_ -> {
            var read = new CompletableFuture<Optional<GetResult.Found>>();
            VerifiedRead.start(target, key, Checksum::holds, found -> read.complete(Optional.ofNullable(found)));
            return pause.get().thenCompose(_ -> read);
        });
    }
}
