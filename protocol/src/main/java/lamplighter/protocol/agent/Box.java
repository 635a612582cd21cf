package lamplighter.protocol.agent;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lamplighter.protocol.agent.lease.NameClaim;
import lamplighter.protocol.agent.lease.OwnSeal;
import lamplighter.protocol.agent.lease.ShortLease;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.Apps;
import lamplighter.protocol.agent.slots.Holdings;
import lamplighter.protocol.agent.slots.SeenBinding;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Scope;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.KeyId;
import lamplighter.protocol.state.app.Saves;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.link.Link;
import lamplighter.protocol.state.link.LinkListener;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Receipt;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.Signed;
import lamplighter.protocol.warden.WardenRole;
import org.jspecify.annotations.Nullable;

/**
 * A box's part in the protocol: one incarnation after another, for as long as its agent runs.
 *
 * <pre>
 * waiting for a sound roster --> claiming the name --> an incarnation --sealed, evicted, damage--> killing its apps
 *          ^------------------------------------------------------------------------------------------+
 * </pre>
 *
 * All methods are for the protocol thread, unless they say otherwise.
 */
public final class Box {
    private static final Duration LAST_SEAL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration HALT_CHECK = Duration.ofMillis(50);

    /** How often a warden looks for an edge's report of damage. */
    private static final Duration REPORT_POLL = Duration.ofSeconds(2);

    /** One may fail on a connection that broke during a stall. */
    private static final int READS_TO_SHOW_A_CUT = 3;

    /** They overlap, since the cut may soon be over. */
    private static final Duration BETWEEN_THOSE_READS = Duration.ofMillis(500);

    private final Context context;
    private final Profile profile;
    private final Surroundings surroundings;
    private final Apps apps;
    private final RosterFollower follower;
    private final WardenRole warden;
    private final ShortLease shortLease;
    private final EdgeDirectory edges;
    private final Gate gate;
    private final Scope running;
    private final RosterPolling polling;
    private final ChoicesKeeper choices;
    private final MemoryKeeper memory;
    private final CompletableFuture<String> refused = new CompletableFuture<>();

    private volatile @Nullable Incarnation current;
    private @Nullable Scope claiming;

    private boolean killing;
    private boolean halted;

    /** The next incarnation waits for the verdict, since it can pass that on only as it joins. */
    private CompletableFuture<Void> cutTested = Futures.done();

    /** Whether another agent on this machine acts for the box: it has yet to hand over to this one, or has taken over from it. */
    private boolean standsBy;

    private List<String> past = List.of();
    private @Nullable String cutOff;
    private @Nullable String complaint;
    private @Nullable Runnable drained;
    private boolean drainMetDamage;
    private boolean drainLeftSlots;

    public Box(Context context, Profile profile, Surroundings surroundings) {
        this.context = context;
        this.profile = profile;
        this.surroundings = surroundings;
        apps = surroundings.apps();
        apps.runOn(profile);
        running = new Scope(context);
        follower = new RosterFollower(context, this::rosterRead);
        warden = new WardenRole(
                running.context(),
                follower,
                profile.box(),
                () -> current == null ? "" : current.id(),
                this::sendToEdge,
                this::announce,
                surroundings.mover());
        polling = new RosterPolling(
                running, follower, warden.takeover(), this::awaited, this::askAnEdge, this::rosterRead);
        choices = new ChoicesKeeper(running.context(), follower);
        shortLease = new ShortLease();
        this.memory = new MemoryKeeper(running.context(), follower, surroundings.memory(), this::holdings);
        edges = new EdgeDirectory(context, running.whileOpen(follower::heed));
        gate = new LeaseGate(context.scheduler(), () -> current);
    }

    public void start() {
        polling.poll();
        memory.start();
        lookForReports();
    }

    /** Completes, with why, if the cluster cannot have a box like this one. It has then written nothing. Any thread may ask. */
    public CompletableFuture<String> refused() {
        return refused;
    }

    /** Instead of {@link #start}, for an agent that is to take over from another. It only reads, and is ready once it knows the roster and the edges. */
    public void standBy(Runnable ready) {
        standsBy = true;
        follower.refresh(() -> edges.refresh(ready));
    }

    /** Runs the task once the roster of that epoch has been read, or a new read has not brought it. */
    public void reach(long epoch, Runnable then) {
        follower.reach(epoch, then);
    }

    /** Whether the box has joined, and no beat has landed for so long that it has stopped, or serves only on its witnesses. */
    public boolean isCutOff() {
        return current != null
                && !current.lease().until().equals(LocalTick.LONG_AGO)
                && !current.lease().runsOnBeats();
    }

    /**
     * Takes a step towards a moment at which the box can be {@linkplain #save saved}. Call it every few milliseconds, until it
     * returns null or the caller gives up and calls {@link #carryOn}.
     *
     * @return what it still waits for
     */
    public @Nullable String settle() {
        String unfit = unfit();
        return unfit != null ? unfit : requireNonNull(current).settle();
    }

    public void carryOn() {
        if (current != null) {
            current.carryOn();
        }
    }

    /** In the task in which it has settled. It changes nothing. */
    public SavedBox save() {
        return requireNonNull(current).save();
    }

    /**
     * In the task in which it was saved: it never beats, writes or gives its word again. Its gate goes on judging the replies to
     * requests that it has admitted, by {@link #leaseExtended}.
     */
    public void retire() {
        standsBy = true;
        running.close();
        follower.stop();
        requireNonNull(current).retire();
    }

    /** For a retired box: what the acting agent says of the lease. Any thread may call. */
    public void leaseExtended(String incarnation, LocalTick until) {
        Incarnation own = requireNonNull(current);
        if (own.id().equals(incarnation)) {
            own.lease().follow(until);
        }
    }

    /** Whether the roster that it has read is sound and new enough, and has that incarnation. */
    public boolean canRestore(SavedBox saved) {
        Member member = roster().named(profile.box());
        return follower.damage() == null
                && roster().epoch() >= saved.epoch()
                && member != null
                && member.incarnation().equals(saved.incarnation());
    }

    /**
     * Carries on another agent's incarnation, having {@linkplain #reach reached} its epoch. It acts only through later tasks, which
     * the caller must keep back until that agent has retired.
     */
    public void restore(SavedBox saved) {
        if (!canRestore(saved)) {
            throw new IllegalStateException(
                    "the roster that this process has read does not have incarnation " + saved.incarnation());
        }
        if (!keyLabels(saved.profile()).equals(keyLabels(profile))) {
            throw new IllegalStateException(
                    "the keys for secrets have changed, which the fleet learns only from a restart");
        }
        standsBy = false;
        complaint = saved.complaint();
        memory.bindings().clear(); // Or it would read them all again, as after a restart.

        var incarnation = new Incarnation(
                context,
                saved.incarnation(),
                saved.profile().on(profile.version()),
                saved.vacancy(),
                follower,
                warden,
                shortLease,
                surroundings,
                new Agent());
        current = incarnation;
        incarnation.restore(saved, requireNonNull(roster().named(profile.box())));
        memory.bindings().putAll(saved.seen());
        running.context().scheduler().execute(this::start);
    }

    /** An app that was awake when the box was saved. */
    public AppTenure restored(int slot, AppId app) {
        return requireNonNull(requireNonNull(requireNonNull(current).holdings()).get(slot))
                .restored(app);
    }

    /** Any thread may use it. */
    public Gate gate() {
        return gate;
    }

    /** This box's own view of the fleet. Any thread may ask. */
    public Roster roster() {
        return follower.roster();
    }

    /** Why the box is not fit for traffic, or null if it is. Any thread may ask. */
    public @Nullable String unfit() {
        Incarnation incarnation = current;
        String damage = follower.damage();
        if (damage != null) {
            return damage;
        } else if (incarnation == null || incarnation.holdings() == null) {
            return "it has not joined the roster";
        }
        return gate.leaseRunning() ? null : "its lease is not running";
    }

    public EdgeDirectory edges() {
        return edges;
    }

    /** Takes a link from an edge whose key has been checked. */
    public LinkListener<ToBox> accept(Link<ToEdge> link) {
        if (current != null && !standsBy) {
            return current.accept(link);
        }
        link.close();
        return new LinkListener<>() {
            @Override
            public void received(ToBox message) {}

            @Override
            public void closed() {}
        };
    }

    /** The verdict of the health command. An unhealthy box asks for its slots to be moved. */
    public void healthy(boolean healthy, String why) {
        boolean changed = healthy != (complaint == null);
        complaint = healthy ? null : why;
        if (changed && current != null) {
            current.stateChanged();
        }
    }

    /**
     * Hands every slot over, seals the incarnation and stops. If the bucket is away, it kills the apps and gives up. But a
     * box that knows of damage stays until the roster is halted.
     */
    public void drain(Runnable done) {
        if (drained != null) {
            return;
        }
        drained = done;
        stopClaiming();
        if (current != null) {
            current.stateChanged();
            polling.expectNews();
            new Drain(follower, current, cause -> end(cause, false)).proceed();
        } else if (!killing) {
            afterHalt(this::stop);
        }
    }

    /** Whether damage to the bucket cut the handover of a {@link #drain} short. */
    public boolean drainMetDamage() {
        return drainMetDamage;
    }

    /** Stops serving, beating and claiming, at once and for good. The caller stops the apps, and only then seals. */
    public void halt() {
        halted = true;
        memory.keep();
        stopClaiming();
        running.close();
        if (current != null) {
            current.end();
            current = null;
        }
    }

    private @Nullable Holdings holdings() {
        return current == null ? null : current.holdings();
    }

    private RosterPolling.Awaited awaited() {
        Incarnation incarnation = current;
        if (incarnation != null && incarnation.holdings() == null) {
            return past.isEmpty() ? RosterPolling.Awaited.FIRST_ADMISSION : RosterPolling.Awaited.CHANGE;
        }
        return drained == null && (incarnation == null || !incarnation.isUnreachable())
                ? RosterPolling.Awaited.NOTHING
                : RosterPolling.Awaited.CHANGE;
    }

    private void rosterRead() {
        if (standsBy) {
            return;
        }
        String damage = follower.damage();
        memory.rosterRead();
        choices.rosterRead();
        apps.setFormat(roster().format());
        if (damage != null) {
            stopClaiming();
            memory.keep();

            if (current != null) {
                drainMetDamage = drained != null;
                end("the bucket cannot be trusted: " + damage, false);
            }
        } else if (current != null) {
            current.rosterRead();
        } else if (profile.dialsOut() && roster().format() < Format.V4) {
            refused.complete(Format.tooOld(roster().format(), Format.V4, "--dial-out"));
        } else if (claiming == null && !killing && !halted && drained == null && !refused.isDone()) {
            claiming = new Scope(context);
            claimName(claiming.context());
        }
        warden.reconsider();
        polling.schedule();
    }

    private void claimName(Context claim) {
        if (cutTested.isDone()) {
            new NameClaim(
                            claim,
                            profile.box(),
                            past,
                            cutOff,
                            apps.lostWrites(),
                            follower,
                            surroundings.logbook(),
                            this::incarnate)
                    .look();
        } else {
            Futures.then(claim.scheduler(), cutTested, _ -> claimName(claim));
        }
    }

    /** An edge may not write the roster, so it leaves its evidence in the directory. */
    private void lookForReports() {
        // On a strained bucket many boxes stand in for the wardens at once.
        if (follower.damage() == null
                && warden.isOn()
                && (warden.takeover().isWarden() || !context.bucketHealth().strained(context.now()))) {
            edges.lookForReport();
        }
        running.context().after(REPORT_POLL, this::lookForReports);
    }

    /** Nobody else may know of the damage, and a seal would let an heir serve the older data. */
    private void afterHalt(Runnable task) {
        if (follower.owesHalt()) {
            running.context().after(HALT_CHECK, () -> afterHalt(task));
        } else {
            task.run();
        }
    }

    private void stopClaiming() {
        if (claiming != null) {
            claiming.close();
            claiming = null;
        }
    }

    private void sendToEdge(Predicate<String> edges, ToEdge message) {
        if (current != null) {
            current.send(edges, message);
        }
    }

    private void announce(Receipt receipt, Function<Signed, ToEdge> message) {
        if (current != null) {
            current.announce(receipt, message);
        }
    }

    private void askAnEdge(Runnable then) {
        if (current == null) {
            then.run();
        } else {
            current.queries().poll(then);
        }
    }

    private void incarnate(NameClaim.Vacancy vacancy) {
        stopClaiming();
        var incarnation = new Incarnation(
                context, context.uniqueId(), profile, vacancy, follower, warden, shortLease, surroundings, new Agent());
        current = incarnation;
        incarnation.start();
        polling.expectNews();
    }

    /** Whether a {@link #drain} handed every slot over. If the bucket was away or the box was sealed, it killed their apps. */
    public boolean drainFinished() {
        return !drainMetDamage && !drainLeftSlots;
    }

    private void end(String cause, boolean crashed) {
        Incarnation ended = requireNonNull(current);
        Holdings held = ended.holdings();
        drainLeftSlots = drained != null && held != null && !held.isEmpty();
        ended.end();
        current = null;
        killing = true;
        context.report(
                drained == null ? Event.DIED : Event.LEFT, "incarnation %s is over: %s".formatted(ended.id(), cause));
        apps.killAll(() -> context.scheduler().execute(() -> {
            past = Stream.of(Stream.of(ended.id()), past.stream().limit(3), NameClaim.awaited(past, follower.roster()))
                    .flatMap(ids -> ids)
                    .distinct()
                    .toList();
            if (drained == null) {
                killing = false;
                polling.poll();
            } else {
                afterHalt(() -> sealAndStop(ended.id(), cause, crashed));
            }
        }));
    }

    /**
     * The agent runs, has heard of its own death, and has stopped its apps. If it still cannot reach the bucket, no app is to blame. A
     * box that only stalled says nothing, since an app can stall it.
     */
    private CompletableFuture<Boolean> showsACut(int reads) {
        Context own = running.context();
        var failed = new CompletableFuture<Boolean>();
        own.after(BucketHealth.OUTAGE, () -> failed.complete(true));
        own.bucket().get(Beat.key(profile.box()), null, result -> failed.complete(result instanceof Failure));
        if (reads == 1) {
            return failed;
        }
        return failed.applyToEither(Futures.sleep(own, BETWEEN_THOSE_READS).thenApply(_ -> true), goesOn -> goesOn)
                .thenCompose(goesOn -> goesOn ? showsACut(reads - 1).thenCombine(failed, Boolean::logicalAnd) : failed);
    }

    private void sealAndStop(String incarnation, String cause, boolean crashed) {
        Context last = running.context();
        OwnSeal.seal(last, profile.box(), incarnation, cause, crashed, apps.lostWrites(), () -> afterHalt(this::stop));
        last.after(LAST_SEAL_TIMEOUT, () -> afterHalt(this::stop));
    }

    private void stop() {
        memory.keep();
        running.close();
        follower.stop();
        requireNonNull(drained).run();
    }

    private final class Agent implements Incarnation.Agent {
        @Override
        public boolean isDraining() {
            return drained != null;
        }

        @Override
        public @Nullable String complaint() {
            return complaint;
        }

        @Override
        public void died(String cause) {
            String ended = requireNonNull(current).id();
            boolean wasMember = current.holdings() != null;
            end(cause, true);
            if (wasMember && context.bucketHealth().isAway(context.now())) {
                cutTested = showsACut(READS_TO_SHOW_A_CUT).thenAccept(isCut -> cutOff = isCut ? ended : cutOff);
            }
        }

        @Override
        public Map<Integer, SeenBinding> seenBindings() {
            return memory.bindings();
        }

        @Override
        public List<Saves> seenSaves() {
            return memory.saves();
        }

        @Override
        public void expectNewHeirs() {
            polling.expectNews();
        }
    }

    private static List<String> keyLabels(Profile profile) {
        return profile.labels().keySet().stream().filter(KeyId::isLabel).toList();
    }
}
