package lamplighter.operator.volumes;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import lamplighter.operator.Meanwhile;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.operator.StatedMarks;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.DefinitionEdit;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/** One command's dealings with the app that had a name at its first read (rule 21), wherever that app moves meanwhile. */
public final class AppAtHand {
    /** @param catalog the version that the row is from */
    public record Found(AppRow row, long catalog, Binding binding, SavedState state, Roster roster) {
        public @Nullable AppVolume volume() {
            return state.versions().volume();
        }
    }

    private final Session session;
    private final HostChanges changes;
    private final String name;
    private @Nullable AppId id;
    private long floor = -1;

    /** @param id null for whichever app has the name */
    public AppAtHand(Session session, HostChanges changes, String name, @Nullable AppId id) {
        this.session = session;
        this.changes = changes;
        this.name = name;
        this.id = id;
    }

    public Session session() {
        return session;
    }

    /** Fails if the app has been deleted, or the bucket restored, since the first time. */
    public CompletableFuture<Found> read() {
        return readAfter(-1)
                .thenCompose(read -> read.found() != null
                        ? completedFuture(read.found())
                        : changes.settle(List.of(read.row())).thenCompose(_ -> read()));
    }

    /** @param found null while the app is being moved */
    private record Read(AppRow row, @Nullable Found found) {}

    /** @param outdated a version of the catalog that is older than the app's fence */
    private CompletableFuture<Read> readAfter(long outdated) {
        return session.catalog(List.of(Range.ofName(name))).thenCompose(catalog -> {
            AppRow row = catalog.app(name);
            Roster roster = session.rosters().roster();
            if (row == null || row.isDeleting() || (id != null && !id.equals(row.id()))) {
                throw OperatorException.notFound(
                        id == null ? "there is no app " + name : "app %s was deleted while this ran".formatted(name));
            } else if (floor >= 0 && floor != roster.floor()) {
                throw OperatorException.conflict(
                        "the bucket was recovered or restored while this ran; look, and try again if it is still wanted");
            }
            Meanwhile.checkAwaited(session.sender());
            id = row.id();
            floor = roster.floor();
            if (row.isUnsettled()) {
                return completedFuture(new Read(row, null));
            }
            long version = catalog.head().version();
            if (version <= outdated) {
                throw OperatorException.damage("the catalog is older than " + Binding.key(row.slot()));
            }
            return session.slots()
                    .read(row.slot())
                    .thenCompose(stored -> stored.binding().fenceOf(row.id()) > version
                            ? readAfter(version) // It may have left that slot.
                            : session.slots()
                                    .stateOf(row.id(), stored.binding())
                                    .thenCompose(state -> StatedMarks.byOwner(session, stored.binding(), state))
                                    .thenApply(state ->
                                            new Read(row, new Found(row, version, stored.binding(), state, roster))));
        });
    }

    /**
     * Completes once the app's owner has carried the order out, in whichever slot the app is by then.
     *
     * @param order is asked again before each attempt to place it, and may refuse by throwing
     */
    public CompletableFuture<Void> give(Function<Found, Order> order) {
        return read().thenCompose(found -> {
            Order first = order.apply(found);
            int slot = found.row().slot();
            // Other callers' orders wait for this check. So it must end with this session, and settle no move, which
            // takes orders too.
            Supplier<CompletableFuture<Boolean>> isStillDue = () -> session.run(_ -> readAfter(-1))
                    .thenApply(now -> now.found() != null
                            && now.row().slot() == slot
                            && order.apply(now.found()).key().equals(first.key()));
            return changes.orders()
                    .give(slot, first, Order.USUAL_LIMIT, isStillDue)
                    .thenCompose(placed -> placed.isPresent() ? Futures.done() : give(order));
        });
    }

    /**
     * Edits the app's versions, and completes once its owner has taken that up.
     *
     * @param edit given the state that it will apply to. Empty to leave that alone.
     */
    public CompletableFuture<Void> amend(BiFunction<AppRef, SavedState, Optional<DefinitionEdit>> edit) {
        boolean[] isUnwanted = {false};
        return read().thenCompose(found -> {
            AppRow row = found.row();
            var define = new Order.Define(row.id(), session.context().uniqueId());
            return changes.orders()
                    .giveWith(row, found.catalog(), define, Order.USUAL_LIMIT, (binding, state, catalog) -> {
                        if (binding.fenceOf(row.id()) > catalog) {
                            return Optional.empty();
                        }
                        Optional<DefinitionEdit> wanted = edit.apply(row.ref(), state);
                        isUnwanted[0] = wanted.isEmpty();
                        return wanted.map(List::of);
                    })
                    .thenCompose(placed -> placed.isPresent() || isUnwanted[0] ? Futures.done() : amend(edit));
        });
    }

    /** See {@link Heads#edit}. The mark of a volume that this makes is recorded, so that its loss would be seen. */
    public CompletableFuture<?> edit(AppVolume volume, VolumeEdit edit) {
        return new Heads(session, volume)
                .edit(edit, () -> askOwner(volume, edit).thenCompose(_ -> checkNotLostSince(volume)))
                .thenCompose(mark -> volume.mark() > 0
                        ? Futures.done()
                        : amend((app, _) ->
                                Optional.of(new DefinitionEdit.VolumeSaved(app, volume.savedUpTo(mark.sequence())))))
                .thenCompose(_ -> edit.replaces() ? tellOwnerTheSize() : Futures.done());
    }

    /** A missing head counts as one that is yet to be made, by a record that may be from before the first opening. */
    private CompletableFuture<?> checkNotLostSince(AppVolume volume) {
        return volume.mark() > 0
                ? Futures.done()
                : read().thenCompose(found -> new Heads(session, requireNonNullElse(found.volume(), volume))
                        .read()
                        .thenApply(Heads::viewOf));
    }

    private CompletableFuture<Void> askOwner(AppVolume volume, VolumeEdit edit) {
        String ask = session.context().uniqueId();
        return give(found -> {
            if (!found.state().versions().hasVolume(volume.id())) {
                throw OperatorException.conflict("app %s was given another volume while this ran".formatted(name));
            }
            return new Order.EditVolume(
                    found.row().id(), volume.id(), edit, found.roster().format() >= Format.V5 ? ask : null);
        });
    }

    /**
     * After the volume has been replaced, since a sleeping app's box would go on billing the old size. The replacement stands whatever
     * comes of this, so it fails no command.
     */
    CompletableFuture<Void> tellOwnerTheSize() {
        return read().thenCompose(found -> found.roster().format() < Format.V5
                                || found.binding().owner() == null
                        ? completedFuture(Optional.<VolumeReport>empty())
                        : VolumeReport.of(session.context(), found.state().versions()))
                .thenCompose(report -> report.filter(volume -> volume.savedAt() != null)
                        .map(volume -> give(found -> new Order.RecordVolumeSize(
                                found.row().ref(), volume.size().bytes())))
                        .orElseGet(Futures::done))
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof OperatorException
                        ? Futures.done()
                        : CompletableFuture.failedFuture(failure));
    }

    /** The app's volume. One that has none yet gets the record of this one first, unless its owner is quicker. */
    public CompletableFuture<AppVolume> volumeOr(Found found, AppVolume first) {
        AppVolume recorded = found.volume();
        return recorded != null
                ? completedFuture(recorded)
                : amend((app, state) -> Optional.<DefinitionEdit>of(new DefinitionEdit.SetVolume(app, first))
                                .filter(_ -> state.versions().volume() == null))
                        .thenCompose(_ -> read())
                        .thenCompose(now -> volumeOr(now, first));
    }

    /** A record for a volume that has yet to be made. */
    public AppVolume newVolume(Found found) {
        return new AppVolume(
                AppVolume.newId(found.row().id(), session.context()),
                found.roster().settings().volumeBucket(),
                0);
    }
}
