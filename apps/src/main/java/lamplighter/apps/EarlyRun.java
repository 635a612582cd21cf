package lamplighter.apps;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.function.Consumer;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.state.app.Definition;
import lamplighter.volume.Excuse;
import org.jspecify.annotations.Nullable;

/**
 * One run that began before its box owned the app. It has no tenure and no time limit, and nothing that it does is held against anybody.
 *
 * <pre>
 * SEALED  -> OPENING   its {@link App} adopts it
 * OPENING -> ADOPTED   it can act, and has not given up. Its news goes to the app's {@link WatchedRun}.
 * SEALED  -> LOST      it is killed, or has ended
 * OPENING -> LOST      it had given up, or has ended
 * </pre>
 */
final class EarlyRun implements AppRun.Listener, ListenWait.Waiter {
    private enum State {
        SEALED,
        OPENING,
        ADOPTED,
        LOST
    }

    final Notice notice;
    final @Nullable LoadedVolume volume;

    private final BoxContext box;
    private final AppHost host;
    private final Runnable whenGone;
    private State state = State.SEALED;
    private @Nullable AppRun run;
    private @Nullable Start start;
    private @Nullable ReadyCheck check;
    private @Nullable ListenWait listenWait;
    private @Nullable WatchedRun adopter;
    private boolean hasStarted;
    private boolean isReady;

    /** @param whenGone is not called for a run that was adopted */
    EarlyRun(Notice notice, @Nullable LoadedVolume volume, BoxContext box, Runnable whenGone) {
        this.volume = volume;
        this.notice = notice;
        this.box = box;
        this.whenGone = whenGone;
        host = box.host;
    }

    /** False if the box has no place for another run. */
    boolean launch() {
        run = host.starter().startEarly(notice, volume, this);
        if (run == null) {
            return false;
        }
        withVolume(LoadedVolume::hold);
        String path = box.habitsOf(notice.definition()).readyPath();
        check = path == null ? null : new ReadyCheck(run, path, host.traffic());
        start = new Start(run, Urgency.ORPHAN, this::worth, Excuse.none(), host, this::endStart);
        listenWait = new ListenWait(host, run, check, false, this);
        host.events().startedEarly(notice.app().name());
        return true;
    }

    /** Why it is not the run that would be started now, or null if it is. Its name, variables and secrets follow from these. */
    @Nullable
    String differenceFrom(AppTenure tenure, Definition next) {
        if (!tenure.app().equals(notice.app()) || tenure.tenure().slot() != notice.slot()) {
            return "it has been renamed or moved";
        } else if (tenure.generation() != notice.generation()) {
            return "its generation is %d, not %d".formatted(tenure.generation(), notice.generation());
        } else if (!next.equals(notice.definition())) {
            return "its definition has changed";
        }
        return tenure.isRehearsal() ? "the cluster is a rehearsal" : null;
    }

    /** The box must own the app, and may wake it. */
    void passTo(WatchedRun heir, RunTenure tenure) {
        leaveSealed(State.OPENING);
        adopter = heir;
        run().adopt(tenure, () -> {
            state = State.ADOPTED;
            withVolume(LoadedVolume::release);
            host.events().adopted(notice.app().name());
            if (isReady) {
                heir.wasReady();
            } else if (hasStarted) {
                heir.started();
            }
        });
    }

    /** Does nothing unless it is sealed. */
    void discard(String why) {
        if (isSealed()) {
            leaveSealed(State.LOST);
            lose(why);
            run().kill();
        }
    }

    /** What it has written goes with it, or that would be saved for another run. */
    private void lose(String why) {
        host.events().lostEarlyRun(notice.app().name(), why);
        withVolume(LoadedVolume::discard);
    }

    private void withVolume(Consumer<LoadedVolume> order) {
        if (volume != null) {
            order.accept(volume);
        }
    }

    double worth() {
        return Demand.worthOf(notice);
    }

    boolean isSealed() {
        return state == State.SEALED;
    }

    AppRun run() {
        return requireNonNull(run);
    }

    @Nullable
    ReadyCheck check() {
        return check;
    }

    /** 0 if that is not known. */
    long neededBytes() {
        return box.footprintOf(notice.app()).neededBytes(notice.definition());
    }

    long heldBytes() {
        return run().usage().memoryBytes();
    }

    private void leaveSealed(State next) {
        if (!isSealed()) {
            throw new IllegalStateException(
                    "the early run of app %s cannot go from %s to %s".formatted(notice.app(), state, next));
        }
        state = next;
        requireNonNull(listenWait).cancel();
        endStart();
    }

    /** It holds up other starts no longer. */
    private void endStart() {
        if (start != null) {
            start.end();
            start = null;
        }
    }

    @Override
    public void heldBack(boolean isHeld) {
        if (adopter != null) {
            adopter.heldBack(isHeld);
        } else if (start != null) {
            start.setHeld(isHeld);
        }
    }

    @Override
    public void started() {
        hasStarted = true;
        if (state == State.ADOPTED) {
            requireNonNull(adopter).started();
        } else {
            requireNonNull(listenWait).poll();
        }
    }

    @Override
    public void gone(AppRun.Exit exit, String why) {
        if (adopter != null) {
            adopter.gone(exit, why);
            if (state == State.OPENING) {
                state = State.LOST;
                lose(why);
            }
            return;
        } else if (isSealed()) {
            leaveSealed(State.LOST);
            lose(why);
        }
        whenGone.run();
    }

    @Override
    public void ready() {
        isReady = true;
        endStart();
        run().startIsOver();
    }

    @Override
    public void notReady(Duration within) {
        throw new IllegalStateException("a first wait has no time limit");
    }

    @Override
    public boolean hasRepliesToFinish() {
        return false;
    }

    @Override
    public boolean isLapsed() {
        return box.lapsed;
    }

    @Override
    public boolean isWorking() {
        return false;
    }
}
