package lamplighter.protocol.agent.slots;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.BindingEdit;
import lamplighter.protocol.state.binding.Fold;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.binding.Placeholder;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.budget.Job;
import lamplighter.protocol.state.budget.Priority;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.link.BindingVersion;
import lamplighter.protocol.state.link.ToEdge;
import org.jspecify.annotations.Nullable;

/**
 * A slot that this incarnation owns, from its claim to its release (rules 9 and 11).
 *
 * <pre>
 * OPEN --handover--> RETIRING --apps stopped--> STOPPED --commits saved--> RELEASING --settled--> OVER
 *   ^------- with ride-out, the bucket stops answering -------+
 *   STOPPED, RELEASING --the binding cannot be written, so the slot is disowned--> OVER
 *   any phase --the binding is another's, or is damaged, or the incarnation ends--> OVER
 * </pre>
 *
 * Nothing leads back from RELEASING, so a generation whose release was sent is never served again. One call is under way at a
 * time, each write conditional on the last, so an earlier commit never lands after a later one.
 *
 * <p>Only the owner changes the state within its generation, and only its release or its departure ends that generation. A
 * binding that says otherwise went backwards, whatever has been written on top of it since (rule 3).
 */
public final class Holding implements Tenure {
    private enum Phase {
        OPEN,
        RETIRING,
        STOPPED,
        RELEASING,
        OVER
    }

    /** Earlier owners, while the slot may not wake. */
    private enum Riders {
        AWAITED,
        STOPPED,
        READ_SINCE
    }

    /** A busy slot that is touched, and has no order, holds its commits this long: an operator cannot get its write in. */
    private static final Duration YIELD = Duration.ofSeconds(3);

    private final OwnershipContext ownership;
    private final Context context;
    private final SlotMembers members;
    private final CommitQueue commits;
    private final FencedNames fencedNames;
    private final OrderRunner orders;
    private final HeldDefinitions definitions;
    private final JobResults jobs;
    private final FullVolumes fullVolumes = new FullVolumes();
    private final UnaskedWakes unaskedWakes;
    private final Inquest inquest;
    private final Handover handover;

    private final StartFailures startFailures = new StartFailures();
    private final Faults faults;

    private final Map<AppId, HeldApp> apps = new ConcurrentHashMap<>();

    private volatile Binding binding;
    private volatile Phase phase = Phase.OPEN;
    private volatile boolean mayWake;
    private volatile boolean mayServeClaim;
    private volatile LocalTick currentAt = LocalTick.LONG_AGO;
    private volatile LocalTick wantedCurrentAt = LocalTick.LONG_AGO;
    private Riders riders = Riders.AWAITED;
    private ETag tag;
    private long readUnderEpoch;
    private String reason = "";
    private boolean givenUp;
    private boolean calling;
    private boolean reading;
    private boolean toldToLook;
    private boolean hasJustRead;

    /** Whether a claim has left more in the binding than belongs there. */
    private boolean owesFold;

    private boolean releaseMayHaveLanded;
    private @Nullable Job awaitedTurn;

    /** That of the latest call, unless it was a read. */
    private @Nullable Job writer;

    private SlotReads.Known beforeCall = SlotReads.Known.NOTHING;
    private LocalTick calledAt = LocalTick.LONG_AGO;
    private LocalTick stoppedAt = LocalTick.LONG_AGO;
    private LocalTick savedAt = LocalTick.LONG_AGO;
    private LocalTick yieldsUntil = LocalTick.LONG_AGO;
    private Scheduler.Timer pause = Scheduler.Timer.NONE;

    Holding(OwnershipContext ownership, Binding binding, ETag tag, long readUnderEpoch) {
        this.ownership = ownership;
        faults = new Faults(ownership.context());
        this.context = ownership.context();

        this.binding = binding;
        this.tag = tag;
        this.readUnderEpoch = readUnderEpoch;
        mayWake = binding.awaits().isEmpty();
        members = new SlotMembers(ownership, binding.slot());
        commits = new CommitQueue(context, () -> ownership.roster().settings().rideOut());
        fencedNames = new FencedNames(context);
        orders = new OrderRunner(ownership, this, fencedNames);
        definitions = new HeldDefinitions(ownership, this);
        jobs = new JobResults(ownership);
        inquest = new Inquest(ownership, this);
        unaskedWakes = new UnaskedWakes(ownership, this);
        owesFold = binding.state().needsFolding();
        handover = new Handover(ownership, this, this::retire);
    }

    /** As an agent passes it to its successor, while it {@link #isAtRest}. */
    public record Saved(
            Binding binding,
            ETag tag,
            long readUnderEpoch,
            boolean mayWake,
            boolean toldToLook,
            List<HeldApp.Saved> apps,
            @Nullable List<UnaskedWakes.Saved> schedules) {}

    Holding(OwnershipContext ownership, Saved saved) {
        this(ownership, saved.binding(), saved.tag(), saved.readUnderEpoch());
        mayWake = saved.mayWake();
        mayServeClaim = true;
        toldToLook = saved.toldToLook();
        saved.apps().forEach(app -> apps.put(app.app().id(), new HeldApp(ownership, this, app)));
        if (saved.schedules() != null) {
            unaskedWakes.restore(saved.schedules());
        }
    }

    public Saved saved() {
        return new Saved(
                binding,
                tag,
                readUnderEpoch,
                mayWake,
                toldToLook || reading,
                new TreeMap<>(apps).values().stream().map(HeldApp::saved).toList(),
                unaskedWakes.save());
    }

    /** One that was in {@link #saved}. */
    public AppTenure restored(AppId app) {
        return requireNonNull(apps.get(app));
    }

    /** Whether it is open, and has begun no order but fences, and changes that wait for a job or an image. Those may never run out, and the next agent can begin them again. */
    boolean isSteady() {
        return isOpen()
                && mayServeClaim
                && binding.orders().stream()
                        .allMatch(order -> order instanceof Order.Fence
                                || orders.mustWait(order)
                                || definitions.mayTakeLong(order));
    }

    /** Whether it has no write under way, either. Commits may wait for their turn, and the next agent repeats a read. */
    boolean isAtRest() {
        return isSteady() && (!calling || awaitedTurn != null || reading);
    }

    @Override
    public int slot() {
        return binding.slot();
    }

    @Override
    public long generation() {
        return binding.generation();
    }

    @Override
    public OptionalLong generationOf(AppRow app, long catalog) {
        Binding known = binding;
        HeldApp held = apps.get(app.id());
        return catalog < known.fenceOf(app.id())
                ? OptionalLong.empty()
                : OptionalLong.of(Math.max(
                        app.generation(known.generation(), known.claims()), held == null ? 0 : held.generation()));
    }

    /** What the box tells edges of it. */
    public ToEdge.Held word() {
        return new ToEdge.Held(
                slot(), generation(), binding.claims(), binding.fences().highest(), !isOpen(), binding.claim());
    }

    @Override
    public BindingVersion version() {
        Binding known = binding;
        return new BindingVersion(known.generation(), known.ownersSequence());
    }

    /** The app that a request is for, or null if it was routed by a catalog from before a fence that may concern it. Any thread may ask. */
    public @Nullable AppTenure admit(Route route) {
        AppId id = route.app().id();
        if (!fencedNames.admit(route, binding)) {
            return null;
        }
        HeldApp app = apps.computeIfAbsent(id, _ -> new HeldApp(ownership, this, route.app()));
        // Again, since an order that came in between did not find the app.
        if (!fencedNames.admit(route, binding)) {
            return null;
        }
        app.admitted(route);
        return app;
    }

    @Override
    public boolean isOpen() {
        return phase == Phase.OPEN;
    }

    public boolean mayWake() {
        return mayServeClaim && mayWake;
    }

    /** False while an earlier owner may still be serving the slot, cut off with its witnesses. */
    boolean awaitsNoRider() {
        return mayWake;
    }

    /** See {@link UntoldClaims}. */
    void claimMayBeServed() {
        if (phase != Phase.OVER) {
            mayServeClaim = true;
            ownership.admissionChanged(this);
            ownership.preparation().wakeDue();
            proceed();
        }
    }

    /**
     * Ends the wait for earlier owners, by a read that began after they had stopped. If an app was raised since the claim, they may have
     * served it above this generation, and only a new claim is surely higher (rule 10).
     */
    private void reviewWait() {
        if (riders == Riders.AWAITED && binding.awaits().stream().allMatch(ownership.roster()::knowsStopped)) {
            riders = Riders.STOPPED;
            toldToLook = true;
        } else if (riders == Riders.READ_SINCE && !calling && binding.ceiling() > 0) {
            if (handover.pagesAreStored()) {
                retire("an app was raised while an earlier owner rode on");
            }
        } else if (riders == Riders.READ_SINCE && !calling) {
            mayWake = true;
            context.scheduler().execute(ownership.preparation()::wakeDue);
            ownership.admissionChanged(this);
        }
    }

    /** Whether the binding is still surely this box's, so that replies may leave. */
    public boolean isOwned() {
        return phase.compareTo(Phase.RELEASING) < 0;
    }

    /** Any thread may ask. */
    Binding binding() {
        return binding;
    }

    /** Whether {@link #binding} has every write that had landed by then. Any thread may ask. */
    boolean wasCurrentAfter(LocalTick moment) {
        wantedCurrentAt = wantedCurrentAt.orLater(moment);
        return moment.isBefore(currentAt);
    }

    /** An edge's word cannot answer that question, so once it is open only a read will do. */
    boolean isCheckedBy(String listedTag) {
        return tag.value().equals(listedTag) && !currentAt.isBefore(wantedCurrentAt);
    }

    SlotMembers members() {
        return members;
    }

    CommitQueue commits() {
        return commits;
    }

    Faults faults() {
        return faults;
    }

    StartFailures startFailures() {
        return startFailures;
    }

    Inquest inquest() {
        return inquest;
    }

    HeldDefinitions definitions() {
        return definitions;
    }

    void noteFullness(AppRef app, OptionalLong roomAt) {
        if (ownership.roster().format() >= Format.V5) {
            fullVolumes.note(app, roomAt, binding.fullVolumes());
        }
    }

    Stream<AppRef> fullVolumes() {
        return fullVolumes.over(binding.fullVolumes());
    }

    JobResults jobs() {
        return jobs;
    }

    /** For an app that this thread is about to start. The thread that admits requests must not forget it meanwhile. */
    HeldApp keep(AppRef app) {
        return apps.compute(app.id(), (_, held) -> (held == null ? new HeldApp(ownership, this, app) : held).kept());
    }

    /** Forgets an idle app, unless it is kept. */
    void forgetIdle(HeldApp app) {
        apps.computeIfPresent(app.app().id(), (_, held) -> held.equals(app) && app.endUnlessKept() ? null : held);
    }

    Handover handover() {
        return handover;
    }

    @Nullable
    HeldApp held(AppId app) {
        return apps.get(app);
    }

    /** Whether another app has been asked for here. */
    boolean hasNeighbourOf(AppId app) {
        return apps.size() > (apps.containsKey(app) ? 1 : 0);
    }

    void forget(HeldApp app) {
        apps.remove(app.app().id(), app);
    }

    @Override
    public Stream<AppLoad> inheritedFailures() {
        return Stream.concat(
                inquest.heldBack(),
                faults.inherited(binding, ownership.follower().storeNow()));
    }

    /** Reads the binding again, for an order. */
    void look() {
        toldToLook = true;
        proceed();
    }

    /** Hands the slot over in its turn, if there is still a reason to by then. */
    void handOver(Supplier<Handover.@Nullable Reason> why) {
        handover.request(why, ownership.roster().touchedIn(slot()) > readUnderEpoch);
    }

    /** Takes the next step, if no call is under way. */
    void proceed() {
        if (phase == Phase.OVER) {
            return;
        } else if (phase == Phase.STOPPED && ownership.peerCouldTake(slot())) {
            disown();
            return;
        } else if (!mayWake) {
            reviewWait();
        }
        handover.review(
                binding.orders().stream().anyMatch(order -> order instanceof Order.HandOver && !orders.isDone(order)));
        orders.review(binding.orders());
        unaskedWakes.review();
        if (calling) {
            hurryIfAwaited();
            return;
        }
        pause.cancel();
        if (hasJustRead && isSaveDue()) {
            awaitTurnToSave(); // Hints may come faster than reads end, and would keep it from ever writing.
            return;
        }
        boolean touched = ownership.roster().touchedIn(slot()) > readUnderEpoch;
        if (touched && !context.elapsed(savedAt, YIELD)) {
            yieldsUntil = context.now().plus(YIELD);
        }
        if (touched || toldToLook) {
            reread();
        } else if (owesAnswer() || owesUpkeep()) {
            awaitTurnToSave();
        } else if (commits.isEmpty()) {
            if (phase == Phase.RELEASING
                    || (phase == Phase.STOPPED && ownership.writeProbe().passes(this))) {
                ownership.budget().overdraw(Priority.RELEASE, 0, this::release); // The handover has paid.
            }
        } else if (isOpen() && context.now().isBefore(yieldsUntil)) {
            pause = context.at(yieldsUntil, this::proceed);
        } else if (context.now().isBefore(commits.readyAt())) {
            pause = context.at(commits.readyAt(), this::proceed);
            if (commits.fearsAnOutage()) {
                ownership.beatSoon(); // It may be that only one key hangs.
            }
        } else {
            awaitTurnToSave();
        }
    }

    /** Whether a call for its binding has had no verdict for that long, and not for want of turns. */
    boolean hangsFor(Duration span) {
        return calling
                && awaitedTurn == null
                && context.elapsed(calledAt, span)
                && (writer == null || writer.sentSince(calledAt) >= Claim.COPIES_IN_VAIN);
    }

    /** For a box whose beats have been landing. A slot that is dark anyway goes whether or not any box can claim it. */
    void disownIfDark() {
        // Its apps' last commits get as long as any other.
        Duration patience = phase == Phase.STOPPED ? CommitQueue.ANSWER_WITHIN : DisownedSlots.PATIENCE;
        LocalTick since = calling && awaitedTurn == null ? calledAt.orEarlier(stoppedAt) : stoppedAt;
        if ((phase == Phase.STOPPED || phase == Phase.RELEASING) && context.elapsed(since, patience)) {
            disown();
        }
    }

    /** A write that is on its way may still land. The heir's claim then loses, and is made again on top of it. */
    private void disown() {
        abandon();
        Stream.of(awaitedTurn, writer).filter(Objects::nonNull).forEach(Job::cancel);
        ownership.disowned().add(slot(), generation(), "its binding cannot be written");
        ownership.over(this);
    }

    /** Reads the binding again if it seems to have changed. The first look is only a hint, so it holds up no commit. */
    void checkBinding() {
        ETag known = tag;
        LocalTick began = context.now();
        if (!calling) {
            context.bucket().get(Binding.key(slot()), known, result -> {
                boolean differs = result instanceof GetResult.Found || result instanceof GetResult.Missing;
                if (differs && !calling && known.equals(tag) && phase != Phase.OVER) {
                    reread();
                } else if (result instanceof GetResult.Unchanged) {
                    currentAt = currentAt.orLater(began);
                }
            });
        }
    }

    /** The incarnation has ended, and kills the apps itself. */
    void abandon() {
        phase = Phase.OVER;
        commits.fence();
    }

    void giveUp() {
        givenUp |= isOpen();
        commits.keepNobodyWaiting();
        retire("it could not write the binding");
    }

    /** Whether it closed because a call for its binding hung. */
    public boolean wasGivenUp() {
        return givenUp;
    }

    void retire(String cause) {
        if (!isOpen()) {
            return;
        }
        phase = Phase.RETIRING;
        handover.closes();
        unaskedWakes.review();
        reason = "box %s handed it over: %s".formatted(ownership.self().box(), cause);
        handover.leaveQueue();
        hurryIfAwaited();
        ownership.admissionChanged(this);
        Runnable stopped = whileRetiring(() -> {
            phase = Phase.STOPPED;
            stoppedAt = context.now();
            handover.backOutIfStalled(() -> phase == Phase.STOPPED, this::reopen);
            proceed();
        });
        if (givenUp) {
            ownership.apps().retire(this, stopped);
        } else {
            ownership.apps().retire(this, stopped, whileRetiring(() -> {
                handover.awaitsASave();
                reopen();
            }));
        }
    }

    private Runnable whileRetiring(Runnable step) {
        return () -> context.scheduler().execute(() -> {
            if (phase == Phase.RETIRING) {
                step.run();
            }
        });
    }

    /** No release has been sent, so no heir can have claimed. The apps wake again as they do after sleeping. */
    private void reopen() {
        phase = Phase.OPEN;
        givenUp = false;
        orders.beginAgain();
        ownership.admissionChanged(this);
        proceed();
    }

    /** Once it has closed, the release answers them all. */
    private boolean owesAnswer() {
        return isOpen() && binding.orders().stream().anyMatch(orders::isDone);
    }

    private boolean owesUpkeep() {
        return isOpen() && (owesFold || definitions.hasNews() || jobs.hasNews() || inquest.hasNews());
    }

    private boolean isSaveDue() {
        LocalTick now = context.now();
        return owesAnswer()
                || owesUpkeep()
                || (!commits.isEmpty() && !now.isBefore(commits.readyAt()) && !(isOpen() && now.isBefore(yieldsUntil)));
    }

    private void beginCall(@Nullable Job job) {
        hasJustRead = false;
        calling = true;
        calledAt = context.now();
        beforeCall = ownership.reads().known(slot());
        writer = job;
    }

    private void reread() {
        beginCall(null);
        toldToLook = false;
        riders = riders == Riders.STOPPED ? Riders.READ_SINCE : riders;
        readUnderEpoch = ownership.roster().epoch();
        reading = true;
        Binding.read(ownership.budget().as(Priority.CLAIM), slot(), result -> {
            reading = false;
            found(result);
        });
    }

    /** The slot that was saved longest ago goes first, so one that commits flat out delays no other by more than a turn. */
    private void awaitTurnToSave() {
        calling = true;
        awaitedTurn = ownership.budget().enqueue(Priority.COMMIT, savedAt, job -> {
            awaitedTurn = null;
            if (owesAnswer()
                    || owesUpkeep()
                    || (!commits.isEmpty() && !context.now().isBefore(commits.readyAt()))) {
                save(job);
            } else { // Commits were fenced meanwhile, or the holding has closed.
                skipTurn(job);
            }
        });
        hurryIfAwaited();
    }

    private void skipTurn(Job job) {
        job.end();
        calling = false;
        proceed();
    }

    private void hurryIfAwaited() {
        if (awaitedTurn != null && (!isOpen() || owesAnswer())) {
            awaitedTurn.hurry();
        }
    }

    /** Orders go before commits, so that an app's own commit wins over the state that it was adopted with. */
    private void save(Job job) {
        beginCall(job);
        savedAt = context.now();
        owesFold = false;
        Map<AppId, SavedState> due = commits.take();
        boolean onlyFolds = due.isEmpty() && binding.orders().stream().noneMatch(orders::isDone);
        Binding unfolded = nextVersion(orders::hasStopped)
                .carryOut(orders::isDone)
                .declining(orders.tooBusy())
                .unprepared(orders.unprepared())
                .commit(due)
                .finish();
        if (unfolded.state().needsFolding()) {
            Futures.then(context.scheduler(), Fold.of(unfolded, ownership.pages(), job.context()), fold -> {
                if (onlyFolds && fold.binding().state().equals(unfolded.state())) {
                    definitions.written();
                    jobs.written();
                    skipTurn(job); // The pages that it would go into are lost.
                    return;
                }
                ownership.pages().wrote(fold.pages());
                ownership.pageUpkeep().sweepLater(this);
                ownership.pageChecks().watch(this);
                store(fold.binding(), job);
            });
        } else {
            store(unfolded, job);
        }
    }

    /** @param leaving the apps that leave this box with it */
    private BindingEdit nextVersion(Predicate<AppId> leaving) {
        StoreTime now = ownership.follower().storeNow();
        var failed =
                startFailures.onLeaving(leaving, binding, ownership.self().box(), now, unaskedWakes::lastTimeToStore);
        if (ownership.roster().format() >= Format.V4) {
            faults.addTo(failed, leaving, now);
        }
        return definitions
                .addTo(
                        jobs.addTo(
                                fullVolumes
                                        .addTo(binding.next(context.uniqueId()))
                                        .suspicion(inquest.next()),
                                leaving),
                        leaving)
                .byOwner()
                .failedStarts(failed);
    }

    private void store(Binding next, Job job) {
        next.store(job.context(), tag, outcome -> {
            job.end();
            switch (outcome) {
                case ConditionalWrite.Landed landed -> confirm(next, landed);
                case ConditionalWrite.Lost lost -> {
                    GetResult.Found found = lost.current();
                    Binding amended = SlotReads.decode(slot(), found);
                    if (found != null && amended != null && amended.carriesOn(next)) {
                        orders.wasFollowed(next);
                        confirm(amended, new ConditionalWrite.Landed(found.tag(), found.now()));
                        return;
                    }
                    boolean claimedSince = amended != null
                            && amended.generation() > next.generation()
                            && amended.sequence() > next.sequence();
                    commits.putBack(lost.mayHaveLanded() || claimedSince);
                    found(lost.current());
                }
            }
        });
    }

    /** A box that slept with its clock stopped may have missed a recovery. If the roster shows one, the holding is over first. */
    private void confirm(Binding stored, ConditionalWrite.Landed landed) {
        ownership.reads().wrote(stored);
        if (ownership.follower().mayHaveMissedRecovery(landed.now())) {
            ownership.afterRosterRead(() -> saved(stored, landed.tag()));
        } else {
            saved(stored, landed.tag());
        }
    }

    private void saved(Binding next, ETag newTag) {
        if (phase == Phase.OVER) {
            return; // The roster was damaged or recovered, or has dropped this box.
        }
        boolean fenced = !next.fences().equals(binding.fences());
        binding = next;
        tag = newTag;
        currentAt = savedAt;
        calling = false;
        commits.saved();
        definitions.written();
        jobs.written();
        if (fenced) {
            ownership.fenced(this);
        }
        proceed();
    }

    private void release(Job job) {
        beginCall(job);
        phase = Phase.RELEASING;
        Binding next = nextVersion(_ -> true)
                .release(reason, ownership.follower().storeNow())
                .finish();
        next.store(job.context(), tag, outcome -> {
            job.end();
            switch (outcome) {
                case ConditionalWrite.Landed _ -> {
                    ownership.reads().wrote(next);
                    released();
                }
                case ConditionalWrite.Lost lost -> {
                    releaseMayHaveLanded = lost.mayHaveLanded();
                    found(lost.current());
                }
            }
        });
    }

    private void released() {
        if (phase == Phase.OVER) {
            return; // It was disowned, and the box may hold the slot anew.
        }
        phase = Phase.OVER;
        context.report(Event.RELEASED, "released slot %d at generation %d: %s".formatted(slot(), generation(), reason));
        ownership.over(this);
    }

    private void adopt(Binding stored, ETag storedTag) {
        if (!storedTag.equals(tag) || !stored.orders().isEmpty()) {
            yieldsUntil = LocalTick.LONG_AGO; // The operator has got its write in.
        }
        binding = stored;
        tag = storedTag;
        calling = false;
        hasJustRead = true;
        proceed();
    }

    /**
     * The binding was lost while this box was a member and had not released it, so nobody has a later state. It then
     * hands the slot over, which does for any restart that was asked for in a lost write. Operators place their other orders again.
     */
    private void writeBack(GetResult.@Nullable Found found) {
        if (phase == Phase.OVER) {
            return; // It was disowned, so an heir may have a later state.
        } else if (found == null) {
            Futures.then(context.scheduler(), Placeholder.put(context, slot(), generation()), _ -> reread());
            return;
        }
        long highest =
                apps.values().stream().mapToLong(HeldApp::generation).max().orElse(0);
        Binding next = binding.next(context.uniqueId())
                .liftCeiling(highest)
                .order(new Order.HandOver(null))
                .finish();
        next.store(context, found.tag(), outcome -> {
            switch (outcome) {
                case ConditionalWrite.Landed landed -> {
                    context.report(
                            Event.SLOT_RESTORED, Binding.key(slot()) + " was lost; its owner has written it back");

                    ownership.reads().wrote(next);
                    adopt(next, landed.tag());
                }
                case ConditionalWrite.Lost lost -> found(lost.current());
            }
        });
    }

    /** Someone else has written the binding: an operator, whose change is taken up, or a new owner. */
    private void found(GetResult.@Nullable Found found) {
        if (phase == Phase.OVER) {
            return;
        } else if (!releaseMayHaveLanded && SlotReads.decode(slot(), found) == null) {
            ownership.ifStillAlive(() -> writeBack(found));
            return;
        }
        Binding current = ownership.reads().check(slot(), found, beforeCall);
        if (found != null
                && current != null
                && ownership.self().equals(current.owner())
                && current.generation() == generation()) {
            releaseMayHaveLanded = false;
            if (current.carriesOn(binding)) {
                adopt(current, found.tag());
            } else {
                ownership.reads().wentBack(slot(), "to other states than its owner had confirmed");
            }
        } else if (phase == Phase.RELEASING) {
            released(); // Even a single copy may have landed and been refused, if a balancer repeated it.
        } else {
            if (current != null) {
                ownership.ifStillAlive(
                        () -> ownership.reads().wentBack(slot(), "and passed to another box while its owner lived"));
            }
            context.report(
                    Event.FENCED,
                    "slot %d, generation %d, is no longer this box's; killing its apps"
                            .formatted(slot(), generation()));
            abandon();
            handover.leaveQueue();
            ownership.admissionChanged(this);
            ownership.follower().poll();
            ownership.apps().kill(this, () -> context.scheduler().execute(() -> ownership.over(this)));
        }
    }
}
