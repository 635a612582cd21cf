package lamplighter.apps;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.Definition;
import org.jspecify.annotations.Nullable;

/**
 * Starts the apps of a silent box while its lease runs out, each as an {@link EarlyRun} that cannot act (rule 24). Such a run takes
 * only memory that no app of this box wants.
 *
 * <p>An {@link App} adopts it at the point at which it would otherwise queue for a start. So whatever holds a start back, from the
 * claim to a volume's opening, holds an adoption back too. Failing that, the run is killed, and the app starts once it is gone.
 */
final class EarlyRuns implements Arrivals.Listener {
    /** For an app with no {@code early-start}. See journal/early-runs.md. */
    private static final boolean BY_DEFAULT = true;

    /** An app may give up once, since its own timeout can be shorter than the lease. */
    private static final int MOST_TRIES = 2;

    /** A box that is late for longer than this may be neither sealed nor back for minutes. An upgrade in place waits for less. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(40);

    private static final Duration TICK = Duration.ofMillis(20);

    private static final String NOT_NOW = "it is not to start now";

    private static final class Expected {
        final Notice notice;
        int triesLeft = MOST_TRIES;
        LocalTick nextTry = LocalTick.LONG_AGO;

        /** Its app has left its sleep, and will adopt the run or discard it. */
        boolean isAwaited;

        boolean mayLackFolders;

        Expected(Notice notice) {
            this.notice = notice;
        }

        double worth() {
            return Demand.worthOf(notice);
        }
    }

    private final BoxContext box;
    private final Map<AppId, Expected> expected = new LinkedHashMap<>();

    /** Until each is adopted or gone. */
    private final Map<AppId, EarlyRun> runs = new LinkedHashMap<>();

    private boolean ticking;

    EarlyRuns(BoxContext box) {
        this.box = box;
    }

    @Override
    public void ready(Notice notice) {
        if (isAllowed(notice)) {
            var one = new Expected(notice);
            lookForFolders(one);
            expected.put(notice.app().id(), one);
            box.host.traffic().after(LONGEST_WAIT, () -> giveUp(one, "its box was neither sealed nor back in time"));
            if (!ticking) {
                tick();
            }
        }
    }

    /** A version that names no image must first get any folder that this box's image adds, and only the app's owner can store that. */
    private void lookForFolders(Expected one) {
        Definition version = one.notice.definition();
        Preparer preparer = box.host.preparer();
        if (preparer != null && version.image().isEmpty() && version.takesFoldersFromImage()) {
            one.mayLackFolders = true;
            var found = new AtomicReference<>(version);
            preparer.images().look(one.notice.app(), version, image -> found.set(image.complete(version)), isAtHand -> {
                one.mayLackFolders = false;
                one.triesLeft = isAtHand && version.equals(found.get()) ? one.triesLeft : 0;
            });
        }
    }

    private boolean isAllowed(Notice notice) {
        Definition definition = notice.definition();
        return box.host.starter().canStartEarly()
                && !notice.planned()
                && notice.wasInUse()
                && !notice.ownerMayRide()
                && !notice.isRisky()
                && definition.earlyStart().orElse(BY_DEFAULT)
                && definition.schedule().isEmpty()
                && !definition.isIncomplete()
                && (definition.folders().isEmpty() || !notice.state().nextRun().isUntried());
    }

    @Override
    public void ended(Notice notice, boolean claimed) {
        Expected one = expected.get(notice.app().id());
        if (one != null && !(claimed && one.isAwaited)) {
            giveUp(one, claimed ? "it was not woken" : "its takeover was called off");
        }
    }

    /** After each of the app's steps. */
    void follow(App app) {
        Expected one = expected.get(app.tenure.app().id());
        if (one == null) {
            return;
        }
        one.isAwaited = true;
        one.triesLeft = 0;
        if (app.phase() instanceof Phase.Asleep) {
            giveUp(one, NOT_NOW);
        } else if (app.phase() instanceof Phase.Queued) {
            offer(one, app);
        }
    }

    /** Once the app's state is read, and before its volume is opened. Returns the run, if that will do. */
    @Nullable
    EarlyRun review(App app) {
        Expected one = expected.get(app.tenure.app().id());
        EarlyRun run = runs.get(app.tenure.app().id());
        if (one == null || run == null || !run.isSealed()) {
            return null;
        }
        String difference =
                app.versions.hasTrial() ? "it is being deployed" : run.differenceFrom(app.tenure, app.nextVersion());
        if (difference != null) {
            giveUp(one, difference);
        }
        return difference == null ? run : null;
    }

    private void offer(Expected one, App app) {
        EarlyRun run = review(app);
        if (run == null || !app.mayRun() || !app.isWanted() || !app.tenure.takeTurn()) {
            giveUp(one, NOT_NOW);
        } else if (!app.volume.isReadyFor(app.nextVersion())
                || !Objects.equals(run.volume, app.volume.forRunOf(app.nextVersion()))) {
            giveUp(one, "its volume has changed");
        } else {
            expected.remove(one.notice.app().id());
            runs.remove(one.notice.app().id());
            box.host.starts().room().forget(run);
            app.adopt(run);
        }
    }

    /** A snapshot must have nothing of the version that follows it. Returns whether the volume has gone with a run. */
    boolean giveWayToSnapshot(App app, LoadedVolume volume) {
        Expected one = expected.get(app.tenure.app().id());
        if (one != null) {
            giveUp(one, "its volume is to have a snapshot first");
        }
        return volume.end() != null;
    }

    /** Whether the app has a run here that is not its own. It gets no other meanwhile. */
    boolean has(AppId app) {
        return runs.containsKey(app);
    }

    boolean isEmpty() {
        return runs.isEmpty();
    }

    private void giveUp(Expected one, String why) {
        EarlyRun run = runs.get(one.notice.app().id());
        if (expected.remove(one.notice.app().id(), one) && run != null) {
            run.discard(why);
        }
    }

    private void tick() {
        LocalTick now = box.host.traffic().now();
        List<Expected> waiting = expected.values().stream()
                .filter(one -> one.triesLeft > 0 && !has(one.notice.app().id()))
                .sorted(Comparator.comparingDouble(Expected::worth).reversed())
                .toList();
        // First, so that it goes on whatever throws.
        ticking = !waiting.isEmpty() && !box.retired;
        if (ticking) {
            box.host.traffic().after(TICK, this::tick);
        }
        for (Expected one : waiting) {
            if (!box.leaseRuns() || !box.host.starts().hasEarlyTurn(one.worth())) {
                break;
            } else if (one.nextTry.isBefore(now) && !one.mayLackFolders) {
                one.nextTry = now.plus(Room.FULL_FOR);
                launch(one);
            }
        }
    }

    private void launch(Expected one) {
        AppId id = one.notice.app().id();
        LoadedVolume volume = box.volumes.loadedFor(one.notice);
        var run = new EarlyRun(one.notice, volume, box, () -> gone(id));
        if (!one.notice.definition().folders().isEmpty() && (volume == null || !volume.isUnopened())) {
            one.triesLeft = 0;
        } else if (box.host.starts().room().admit(run)) {
            one.triesLeft--;
            runs.put(id, run);
        }
    }

    private void gone(AppId app) {
        EarlyRun run = requireNonNull(runs.remove(app));
        box.host.starts().room().gone(run);
        Expected one = expected.get(app);
        if (one != null && !one.isAwaited && run.volume != null && box.volumes.loadedFor(one.notice) == null) {
            box.volumes.load(one.notice, _ -> {});
        }
        if (!ticking) {
            tick();
        }
    }
}
