package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.protocol.agent.slots.AppTenure.State;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;

/**
 * Every start begins by reading the app's state, and this keeps the answer back while the app may not run here and is on its
 * way to a box where it may. Its requests wait too, and do not fail. A suspect is marked, to {@linkplain AppTenure#takeTurn take its
 * turn} before it is launched.
 *
 * <p>An app whose slot lacks its constraint is moved. That mends a race in dealing, a lost roster and an interrupted command alike.
 */
final class StartGate {
    /** A command changes an app's slot a moment before its definition. */
    private static final Duration COMMANDS_TIME = Duration.ofSeconds(5);

    private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(250);

    private final OwnershipContext ownership;
    private final Context context;
    private final Set<HeldApp> misfiled = new HashSet<>();

    /** For any thread. */
    private volatile Roster roster;

    StartGate(OwnershipContext ownership) {
        this.ownership = ownership;
        this.context = ownership.context();
        roster = ownership.roster();
    }

    void follow(Roster next) {
        roster = next;
    }

    /** Any thread may ask. */
    boolean isRehearsal() {
        return roster.settings().rehearsal();
    }

    /** Any thread may call. */
    void read(HeldApp app, BooleanSupplier isForDeploy, Consumer<State> reply) {
        if (isRehearsal() && !ownership.apps().canShutOff()) {
            reply.accept(new State.HeldBack("this cluster is a rehearsal, which runs only containers"));
            return;
        }
        // What is known against the stored version says nothing of one that is being deployed.
        if (!isForDeploy.getAsBoolean()
                && app.tenure().inquest().mayConcern(app.app().id())) {
            context.scheduler().execute(() -> {
                String objection = app.tenure().inquest().objectionTo(app.app().id());
                if (objection != null) {
                    reply.accept(new State.HeldBack(objection));
                } else {
                    app.owesTurn(ownership.trials().isOwedTurn(app) ? context.now() : null);
                    readInPlace(app, isForDeploy, context.now(), reply);
                }
            });
        } else {
            readInPlace(app, isForDeploy, context.now(), reply);
        }
    }

    private void readInPlace(HeldApp app, BooleanSupplier isForDeploy, LocalTick since, Consumer<State> reply) {
        app.readForStart(state -> {
            if (!(state instanceof State.Known known)
                    || app.isSuspended()
                    || isInPlace(app, known.definition().constraint())) {
                reply.accept(state);
                return;
            }
            context.scheduler().execute(() -> {
                Constraint wanted = known.definition().constraint();
                if (!wanted.equals(classOf(app)) && misfiled.add(app)) {
                    context.after(COMMANDS_TIME, () -> moveIfMisfiled(app));
                }
                if (!isForDeploy.getAsBoolean() && isOnItsWay(app, wanted) && !context.elapsed(since, LONGEST_WAIT)) {
                    context.after(POLL, () -> readInPlace(app, isForDeploy, since, reply));
                } else {
                    reply.accept(state);
                }
            });
        });
    }

    private boolean isInPlace(HeldApp app, Constraint wanted) {
        return wanted.equals(classOf(app)) && allows(ownership.self().number(), wanted);
    }

    private boolean isOnItsWay(HeldApp app, Constraint wanted) {
        return app.isOpen()
                && !allows(ownership.self().number(), wanted)
                && roster.members().stream()
                        .anyMatch(box -> box.profile().meets(wanted)
                                || (!wanted.equals(classOf(app))
                                        && box.profile().meets(classOf(app))));
    }

    private void moveIfMisfiled(HeldApp app) {
        if (app.tenure().isOpen() && isBeingDeployed(app)) {
            context.after(COMMANDS_TIME, () -> moveIfMisfiled(app));
            return;
        }
        app.readState(state -> {
            if (!app.isOpen()
                    || !(state instanceof State.Known known)
                    || known.definition().constraint().equals(classOf(app))) {
                misfiled.remove(app);
                return;
            }
            var _ = ownership
                    .mover()
                    .steer(app.app(), known.definition().constraint())
                    .whenComplete((_, failure) -> context.scheduler().execute(() -> {
                        misfiled.remove(app);
                        if (failure != null) {
                            context.report(
                                    Event.UPKEEP_FAILED,
                                    "could not move app %s to a slot that has its constraint: %s"
                                            .formatted(
                                                    app.app(),
                                                    Futures.cause(failure).getMessage()));
                        }
                    }));
        });
    }

    private static boolean isBeingDeployed(HeldApp app) {
        return app.tenure().binding().ordersDeployOf(app.app().id());
    }

    private Constraint classOf(HeldApp app) {
        return roster.classOf(app.tenure().slot()).constraint();
    }

    private boolean allows(int member, Constraint wanted) {
        Member box = roster.member(member);
        return box == null || box.profile().meets(wanted);
    }
}
