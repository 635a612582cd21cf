package lamplighter.protocol.state.binding;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.JobResult;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/** The next version of a {@link Binding}, as it is being worked out. */
public final class BindingEdit {
    /** An operator looks for its answer about every second. */
    private static final int UNPREPARED_KEPT = 8;

    /** Each is needed only until the catalog has its result, and every commit carries them all. */
    private static final int RESTARTS_KEPT = 8;

    private final Binding base;
    private final long sequence;
    private final String write;
    private final List<Order> orders;
    private final List<AppId> declined;
    private final List<Order.Unprepared> unprepared;
    private final List<String> restarted;
    private final List<FullVolume> fullVolumes;
    private final SortedMap<AppId, FailedStarts> failedStarts;

    private long generation;
    private long claims;
    private long ceiling;
    private long claim;
    private String ownersWrite;
    private @Nullable Owner owner;
    private String cause;
    private StoreTime since;
    private List<Owner> awaits;
    private Suspicion suspicion;
    private Fences fences;
    private SlotState state;

    BindingEdit(Binding base, long sequence, String write) {
        this.base = base;
        this.sequence = sequence;
        this.write = write;
        orders = new ArrayList<>(base.orders());
        declined = new ArrayList<>(base.declined());
        unprepared = new ArrayList<>(base.unprepared());
        restarted = new ArrayList<>(base.restarted());
        fullVolumes = new ArrayList<>(base.fullVolumes());
        failedStarts = new TreeMap<>(base.failedStarts());
        generation = base.generation();
        claims = base.claims();
        ceiling = base.ceiling();
        claim = base.claim();
        ownersWrite = base.ownersWrite();
        owner = base.owner();
        cause = base.cause();
        since = base.since();
        awaits = base.awaits();
        suspicion = base.suspicion();
        fences = base.fences();
        state = base.state();
    }

    public Binding finish() {
        return new Binding(
                base.slot(),
                generation,
                claims,
                ceiling,
                sequence,
                claim,
                write,
                ownersWrite,
                ownersWrite.equals(write) ? 0 : sequence - base.ownersSequence(),
                owner,
                cause,
                since,
                awaits,
                List.copyOf(orders),
                declined.stream().distinct().toList(),
                unprepared.stream()
                        .skip(Math.max(0, unprepared.size() - UNPREPARED_KEPT))
                        .toList(),
                restarted.stream()
                        .skip(Math.max(0, restarted.size() - RESTARTS_KEPT))
                        .toList(),
                List.copyOf(fullVolumes),
                failedStarts,
                suspicion,
                fences,
                state);
    }

    /** @param roomAt as in {@link FullVolume}, and empty unless the volume is nearly full */
    public void volumeIsFull(AppRef app, OptionalLong roomAt) {
        forgetFullVolume(app.id());
        roomAt.ifPresent(quota -> fullVolumes.add(new FullVolume(app, quota)));
    }

    private void forgetFullVolume(AppId app) {
        fullVolumes.removeIf(full -> full.app().id().equals(app));
    }

    /** A deploy that fails starts the old version, which says it again. */
    private void reviewFullVolume(DefinitionEdit edit) {
        fullVolumes.removeIf(full -> full.app().id().equals(edit.app().id())
                && switch (edit) {
                    case DefinitionEdit.SetNext set ->
                        full.isRelievedBy(set.next().definition());
                    case DefinitionEdit.BeginDeploy begin ->
                        full.isRelievedBy(begin.next().definition());
                    case DefinitionEdit.Replace _, DefinitionEdit.SetVolume _ -> true;
                    default -> false;
                });
    }

    /** Marks it as a box's write. */
    public BindingEdit byOwner() {
        ownersWrite = write;
        return this;
    }

    /** Raises the generation, and carries out the orders. */
    public BindingEdit claim(Owner heir, Roster roster, String why, StoreTime now) {
        Orphan.of(base, roster).filter(orphan -> !orphan.isFirstHeir(heir)).ifPresent(this::passOverFirstHeir);
        awaits = Stream.concat(awaits.stream(), Stream.ofNullable(base.isDisowned(roster) ? null : owner))
                .filter(earlier -> !earlier.equals(heir) && !roster.knowsStopped(earlier))
                .toList();
        raise(roster);
        suspicion = suspicion.claimed(owner == null ? null : roster.departure(owner.incarnation()), roster, now);
        ceiling = 0;
        claim = sequence;
        orders.forEach(order -> endDeploy(order, Versions.Ending.DIED, "its box died"));
        return changeHands(heir, why, now).byOwner();
    }

    /** As if its claim had landed, since the store may have forgotten that. */
    private void passOverFirstHeir(Orphan orphan) {
        raise(orphan.roster());
        awaits = Stream.concat(awaits.stream(), orphan.ridingHeirs().filter(heir -> !isAwaited(heir)))
                .toList();
    }

    private boolean isAwaited(Owner box) {
        return awaits.stream().anyMatch(earlier -> earlier.incarnation().equals(box.incarnation()));
    }

    private void raise(Roster roster) {
        generation = Math.max(generation, Math.max(roster.generations(), ceiling)) + 1;
        claims++;
    }

    /** Carries out the orders too. Only for the owner once its apps have stopped, or once it is known to have. */
    public BindingEdit release(String why, StoreTime now) {
        return changeHands(null, why, now);
    }

    /** For a fleet that starts afresh: above every generation that was issued, and every catalog that has routed. */
    public BindingEdit restartAt(long floor) {
        generation = floor;
        claim = sequence;
        fences = Fences.at(floor);
        return this;
    }

    public BindingEdit commit(Map<AppId, SavedState> commits) {
        return state(state.with(commits));
    }

    public BindingEdit edit(DefinitionEdit edit) {
        if (edit instanceof DefinitionEdit.EndDeploy end && end.ending() == Versions.Ending.APPLIED) {
            suspicion = suspicion.holding(end.app().id(), null);
        } else if (edit instanceof DefinitionEdit.Suspend change
                && change.suspension().isOn()) {
            suspicion = suspicion.holding(change.app().id(), null); // It is no longer failing, and cannot run.
        }
        reviewFullVolume(edit);
        return state(state.edited(edit));
    }

    public BindingEdit jobs(Map<AppId, JobResult> results) {
        return state(state.withJobs(results));
    }

    public BindingEdit state(SlotState next) {
        state = next;
        return this;
    }

    public BindingEdit failedStarts(Map<AppId, FailedStarts> all) {
        failedStarts.clear();
        failedStarts.putAll(all);
        return this;
    }

    /** After their orders have been carried out. */
    public BindingEdit declining(List<AppId> apps) {
        declined.addAll(apps);
        return this;
    }

    /** Likewise. */
    public BindingEdit unprepared(List<Order.Unprepared> answers) {
        unprepared.addAll(answers);
        return this;
    }

    public BindingEdit suspicion(Suspicion next) {
        suspicion = next;
        return this;
    }

    public BindingEdit liftCeiling(long least) {
        ceiling = Math.max(ceiling, least);
        return this;
    }

    public BindingEdit order(Order order) {
        if (orders.stream().noneMatch(waiting -> waiting.key().equals(order.key()))) {
            orders.add(order);
        }
        return this;
    }

    /** Takes these orders out, and stores what they leave behind. Their apps have stopped, where they ask for that. */
    public BindingEdit carryOut(Predicate<Order> done) {
        var raised = new ArrayList<Order.Fencing>();
        var states = new HashMap<AppId, SavedState>();
        List<Order> due = orders.stream().filter(done).toList();
        // The definition of an app that is leaving must be final.
        List<Order> ended = orders.stream()
                .filter(order -> due.contains(order)
                        || (order instanceof Order.Deploy deploy
                                && due.stream()
                                        .anyMatch(other ->
                                                other.evicts(deploy.app().id()))))
                .toList();
        for (Order order : ended) {
            if (order instanceof Order.Fencing fencing) {
                raised.add(fencing);
            }
            declined.removeIf(order::evicts);
            switch (order) {
                case Order.HandOver _, Order.WriteBack _, Order.Prepare _, Order.RecordVolumeSize _, Order.Fence _ -> {}
                case Order.EditVolume change -> {
                    if (change.edit().replaces()) {
                        failedStarts.remove(change.app()); // Other data may start where the old did not.
                        forgetFullVolume(change.app());
                    }
                }
                case Order.Stop stop -> fences = fences.leaving(stop.app(), stop.version());
                case Order.Restart(AppId _, String _, Order.Lull(AppId app, boolean _), boolean _) ->
                    declined.remove(app);
                // New code may start where the old did not.
                case Order.Restart restart -> {
                    if (restart.isRemembered()) {
                        restarted.add(restart.request());
                    }
                    failedStarts.remove(restart.app());
                    suspicion = suspicion.holding(restart.app(), null);
                }
                case Order.Define define -> failedStarts.remove(define.app());
                case Order.Deploy deploy
                when deploy.mayMove() && stops(due, deploy.app().id()) -> {}
                case Order.Deploy deploy -> endDeploy(deploy, Versions.Ending.INTERRUPTED, "the app was moved");
                case Order.WriteOff off -> state(state.writingOff(off.page()));
                case Order.Drop drop -> {
                    states.put(drop.app(), SavedState.DROPPED);
                    fences = fences.leaving(drop.app(), null);
                    failedStarts.remove(drop.app());
                    forgetFullVolume(drop.app());
                    suspicion = suspicion.holding(drop.app(), null);
                }
                case Order.Adopt adopt -> {
                    states.put(adopt.app(), adopt.state());
                    fences = fences.leaving(adopt.app(), null);
                    failedStarts.compute(adopt.app(), (_, _) -> adopt.failedStarts());
                    suspicion = suspicion.holding(adopt.app(), adopt.heldBack());
                    forgetFullVolume(adopt.app());
                    Optional.ofNullable(adopt.fullVolume()).ifPresent(fullVolumes::add);
                }
            }
        }
        orders.removeAll(ended);
        fences = fences.raisedBy(raised);
        return commit(states);
    }

    private static boolean stops(List<Order> orders, AppId app) {
        return orders.stream().anyMatch(order -> order instanceof Order.Stop && order.evicts(app));
    }

    /** A deploy ends once, so this changes nothing after its owner's own verdict. */
    private void endDeploy(Order order, Versions.Ending ending, String why) {
        if (order instanceof Order.Deploy deploy) {
            edit(new DefinitionEdit.EndDeploy(deploy.app(), ending, why));
        }
    }

    private BindingEdit changeHands(@Nullable Owner next, String why, StoreTime now) {
        unprepared.clear();
        owner = next;
        cause = why;
        since = now;
        return carryOut(_ -> true);
    }
}
