package lamplighter.box;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import lamplighter.apps.CarriedRequests;
import lamplighter.apps.Carrier;
import lamplighter.apps.RequestNote;
import lamplighter.apps.SavedApp;
import lamplighter.box.apps.GuardedLauncher;
import lamplighter.box.usage.UsageMeter;
import lamplighter.node.BootClock;
import lamplighter.node.MessagePipe;
import lamplighter.node.upgrade.Pause;
import lamplighter.node.upgrade.Peer;
import lamplighter.node.upgrade.Predecessor;
import lamplighter.node.upgrade.Upgradable;
import lamplighter.protocol.agent.Box;
import lamplighter.protocol.agent.SavedBox;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.runner.guard.GuardLink;
import lamplighter.runner.guard.ToAgent;
import lamplighter.transport.WarmUp;
import org.jspecify.annotations.Nullable;

/**
 * Passes a box from one agent to the next. Each keeps both of its threads paused while the state is in flight. So the state is of one
 * instant, the new agent does nothing before the commit, and a failure leaves the old one nothing to undo.
 *
 * <p>The guard takes no part. It keeps the apps, the lease's deadline and its pipe, whose other end changes hands.
 */
final class BoxUpgrade implements Upgradable {
    /** For a moment at which the box is at rest. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(45);

    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(3);
    private static final Duration TICK = Duration.ofMillis(2);
    private static final Duration RETRY = Duration.ofMillis(250);
    private static final Duration PIPE_PATIENCE = Duration.ofMillis(100);

    /** @param key the box's own, to which edges pin their connections */
    record Offer(byte[] key) {}

    /** It is a stored format. A box with the demo app has no launcher. */
    record State(
            SavedBox box,
            List<SavedApp> apps,
            @Nullable List<SavedApp.Request> outlasting,
            @Nullable List<SavedApp.Owed> owed,
            @Nullable List<SavedApp.Asleep> asleep,
            List<SavedApp.Size> sizes,
            @Nullable List<UsageMeter.Mark> usage,
            GuardLink.Saved guard,
            GuardedLauncher.@Nullable Saved launcher) {}

    private record Standstill(Pause protocol, Pause traffic, CarriedRequests carried) {}

    private final Agent agent;
    private final UsageMeter usage;
    private final Box box;
    private final Executor protocol;
    private final Executor traffic;
    private final GuardLink guard;
    private final @Nullable GuardedLauncher launcher;
    private final Deque<Runnable> toResume = new ArrayDeque<>();
    private @Nullable Standstill standstill;

    BoxUpgrade(Agent agent, UsageMeter usage, Executor traffic, GuardLink guard, @Nullable GuardedLauncher launcher) {
        this.agent = agent;
        this.usage = usage;
        this.traffic = traffic;
        this.guard = guard;
        this.launcher = launcher;
        box = agent.box;
        protocol = agent.node.context().scheduler();
    }

    /** In place of starting the agent. Returns once it acts for the box. */
    void takeOver(Predecessor predecessor, RetiredAgents retired) throws IOException {
        CompletableFuture<Boolean> standingBy = agent.node.start(done -> box.standBy(() -> done.accept(true)));
        Json.prepare(State.class);
        WarmUp.run(agent.identity);
        standingBy.join();
        agent.objectionToStore().join().ifPresent(objection -> {
            throw new IllegalStateException(objection);
        });

        State state = predecessor.awaitState(State.class);
        agent.node
                .start(done -> box.reach(state.box().epoch(), () -> done.accept(true)))
                .join();
        List<Pause> pauses = List.of(new Pause(traffic), new Pause(protocol));
        guard.restore(state.guard(), predecessor::descriptor);
        if (launcher != null) {
            launcher.restore(requireNonNull(state.launcher()), state.guard(), predecessor::descriptor);
        }
        box.restore(state.box());
        Optional.ofNullable(state.box().complaint()).ifPresent(agent::inheritComplaint);
        var carriers = new HashMap<Long, Carrier>();
        predecessor.retired().forEach(earlier -> carriers.put(earlier.pid(), retired.add(earlier)));
        usage.restore(requireNonNullElse(state.usage(), List.of()));
        agent.apps.restore(state.sizes());
        for (SavedApp app : state.apps()) {
            agent.apps.restore(
                    box.gate(), box.restored(app.slot(), app.id()), app, pid -> requireNonNull(carriers.get(pid)));
        }
        for (SavedApp.Request request : requireNonNullElse(state.outlasting(), List.<SavedApp.Request>of())) {
            agent.apps.restore(
                    box.gate(),
                    box.restored(request.route().slot(), request.route().app().id()),
                    request,
                    pid -> requireNonNull(carriers.get(pid)));
        }
        for (SavedApp.Owed app : requireNonNullElse(state.owed(), List.<SavedApp.Owed>of())) {
            agent.apps.restoreOwed(box.restored(app.slot(), app.id()));
        }
        for (SavedApp.Asleep app : requireNonNullElse(state.asleep(), List.<SavedApp.Asleep>of())) {
            agent.apps.restore(box.restored(app.slot(), app.id()), app.life());
        }
        predecessor.takeOver();
        agent.acting.complete(null);
        pauses.forEach(Pause::end);
    }

    @Override
    public Offer offer() throws IOException {
        if (agent.node.ask(box::isCutOff).join()) {
            throw new IOException("the bucket is away");
        }
        Json.prepare(State.class);
        return new Offer(agent.identity.encode());
    }

    @Override
    public Paused pause(List<MessagePipe<?>> pipes, BooleanSupplier givenUp) throws IOException, InterruptedException {
        LocalTick deadline = BootClock.now().plus(LONGEST_WAIT);
        while (true) {
            Pause paused = pause(protocol);
            String awaited = box.settle();
            if (awaited != null) {
                toResume.pop().run();
                Thread.sleep(TICK);
            } else {
                Paused whole = pauseTraffic(paused, pipes);
                if (whole != null) {
                    return whole;
                }
                awaited = "an app is being prepared, or a process of the box does not answer";
                resume();
                Thread.sleep(RETRY);
            }
            if (givenUp.getAsBoolean() || deadline.isBefore(BootClock.now())) {
                throw new IOException("the box did not come to rest: " + awaited);
            }
        }
    }

    private @Nullable Paused pauseTraffic(Pause ofProtocol, List<MessagePipe<?>> others) throws InterruptedException {
        Optional<MessagePipe<?>> toGuard = guard.pipe();
        for (MessagePipe<?> pipe :
                Stream.concat(others.stream(), toGuard.stream()).toList()) {
            toResume.push(pipe::release);
            if (!pipe.hold(PIPE_PATIENCE)) {
                return null;
            }
        }
        Pause ofTraffic = pause(traffic);
        // Again, for what that thread has sent meanwhile.
        for (MessagePipe<?> pipe :
                Stream.concat(others.stream(), toGuard.stream()).toList()) {
            if (!pipe.flush(PIPE_PATIENCE)) {
                return null;
            }
        }
        if (toGuard.isEmpty()
                || !toGuard.equals(guard.pipe())
                || !agent.apps.areAtRest()
                || box.settle() != null // A deploy's job may have ended while only the protocol stood still.
                || (launcher != null && !launcher.isAtRest())) {
            return null;
        }
        var carried = new CarriedRequests(ProcessHandle.current().pid());
        standstill = new Standstill(ofProtocol, ofTraffic, carried);
        var descriptors = new ArrayList<Integer>();
        var state = new State(
                box.save(),
                agent.apps.save(carried),
                agent.apps.saveOutlasting(carried),
                null,
                agent.apps.saveAsleep(),
                agent.apps.sizes(),
                usage.save(),
                guard.save(descriptors::add),
                launcher == null ? null : launcher.save(descriptors::add));
        return new Paused(
                state,
                descriptors,
                Spans.min(LONGEST_PAUSE, box.gate().leaseLeft().dividedBy(2)));
    }

    private Pause pause(Executor thread) {
        var pause = new Pause(thread);
        toResume.push(pause::end);
        return pause;
    }

    @Override
    public void resume() {
        while (!toResume.isEmpty()) {
            toResume.pop().run();
        }
        protocol.execute(box::carryOn);
    }

    @Override
    public void retire(Peer successor) {
        Standstill still = requireNonNull(standstill);
        still.protocol().endWith(box::retire);
        still.traffic().endWith(() -> {
            guard.retire(_ -> {});
            guard.volumes().retire(_ -> {});
            if (launcher != null) {
                launcher.retire();
            }
            agent.retire();
            usage.retire();
            still.carried().reportTo(news -> successor.tell(new Note.OfRequest(news)));
            agent.apps.passOn();
        });
        successor.listen(Note.class, note -> {
            switch (note) {
                case Note.TookOver _ ->
                    traffic.execute(() -> {
                        guard.retire(run -> successor.tell(new Note.AskUnharmed(run)));
                        guard.volumes().retire(order -> successor.tell(new Note.ForKeeper(order)));
                    });
                case Note.LeaseExtended(String incarnation, LocalTick until) -> box.leaseExtended(incarnation, until);
                case Note.OfRequest(RequestNote order) ->
                    traffic.execute(() -> still.carried().obey(order));
                case Note.FromGuard(ToAgent news) -> guard.received(news);
                case Note.AskUnharmed _, Note.ForKeeper _ -> {}
            }
        });
    }

    @Override
    public boolean hasConnections() {
        return agent.hasConnections();
    }

    @Override
    public void drainConnections() {
        agent.drainConnections().join();
        usage.flush(); // The first process stays for as long as the box does.
    }
}
