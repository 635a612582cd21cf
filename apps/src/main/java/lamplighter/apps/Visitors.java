package lamplighter.apps;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.routing.RoutedRequest;
import lamplighter.protocol.state.link.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for an {@link App} to take them. A start may take minutes, or wait through a whole outage of the bucket.
 * So a request that has waited for long goes back to its edge, and leaves the box's places to the apps that run (rule 14).
 * Each edge then keeps one request here, and only tells how many wait behind it (rule 34).
 */
final class Visitors {
    /** A run that is stopping may commit as often as it likes, while the bucket settles each within this time. */
    private static final Duration SLOW_BUCKET = Duration.ofMillis(750);

    /** Of an edge's reply timeout, so that the answer can still say that no app saw the request. */
    private static final double LONGEST_WAIT = 0.75;

    /** An edge sends a request that it was given back again within about a second. */
    private static final Duration COMES_BACK_WITHIN = Duration.ofSeconds(2);

    /** About as long as a visitor waits. */
    private static final Duration GIVES_UP_AFTER = Duration.ofSeconds(30);

    private final App app;
    private final AppTenure tenure;
    private final Scheduler traffic;
    private final Set<AppRequest> waiting = new LinkedHashSet<>();

    /** Those that edges have told of since the app was last launched. */
    private RecentCount inLines = new RecentCount(GIVES_UP_AFTER);

    /** Until then, requests that were given back for the start that is awaited still want it. */
    private LocalTick awaitedAtEdgesUntil = LocalTick.LONG_AGO;

    /** The first request or failure after the app's last answer. */
    private @Nullable LocalTick unansweredSince;

    /** When a request was first given back for the last run's commit. */
    private @Nullable LocalTick awaitsCommitSince;

    Visitors(App app, AppTenure tenure, Scheduler traffic) {
        this.app = app;
        this.tenure = tenure;
        this.traffic = traffic;
    }

    void add(AppRequest request) {
        waiting.add(request);
        inLines.add(requireNonNullElse(request.newlyWaiting(), 0), traffic.now());
        giveBackIfWaitIsLong(request, areAtEdges() && awaitsStart() ? Duration.ZERO : RoutedRequest.HELD_AT_A_BOX);
        refuseIfTurnIsLate(request);
    }

    /** For a request that would be given back, if it could be. */
    void keep(AppRequest request) {
        waiting.add(request);
        traffic.after(RoutedRequest.HELD_AT_A_BOX, () -> {
            if (waiting.remove(request)) {
                app.serve(request);
            }
        });
    }

    void remove(AppRequest request) {
        waiting.remove(request);
    }

    List<AppRequest> takeAll() {
        awaitedAtEdgesUntil = LocalTick.LONG_AGO;
        List<AppRequest> taken = List.copyOf(waiting);
        waiting.clear();
        return taken;
    }

    /** The box has no room to start their app. */
    void refuseAll() {
        for (AppRequest request : takeAll()) {
            request.refuse(
                    request.newlyWaiting() == null ? Refusal.OVERLOADED : Refusal.NO_ROOM,
                    "The box has no room for another app.");
        }
    }

    /** Those of {@code apps exec}. */
    List<AppRequest> takeCommands() {
        List<AppRequest> taken = waiting.stream().filter(AppRequest::isExec).toList();
        taken.forEach(waiting::remove);
        return taken;
    }

    /** How many wait on this box, and about how many behind those at their edges. */
    int count() {
        return waiting.isEmpty() ? 0 : waiting.size() + (int) Math.round(inLines.at(traffic.now()));
    }

    boolean areAtEdges() {
        return traffic.now().isBefore(awaitedAtEdgesUntil);
    }

    boolean areWaiting() {
        return !waiting.isEmpty() || areAtEdges();
    }

    void runLaunched() {
        awaitsCommitSince = null;
        inLines = new RecentCount(GIVES_UP_AFTER);
    }

    boolean haveAwaitedCommitFor(Duration span) {
        return awaitsCommitSince != null
                && traffic.now().since(awaitsCommitSince).compareTo(span) > 0
                && tenure.isSaving();
    }

    void noteUnanswered() {
        if (unansweredSince == null) {
            unansweredSince = traffic.now();
        }
    }

    /** The date stays for as long as its cause does. */
    void reviseUnanswered(boolean appHasTrouble) {
        if (appHasTrouble || !waiting.isEmpty()) {
            noteUnanswered();
        } else {
            unansweredSince = null;
        }
    }

    /** Null if the app owes no answer. */
    @Nullable
    Duration unansweredFor() {
        return unansweredSince == null ? null : traffic.now().since(unansweredSince);
    }

    private void giveBackIfWaitIsLong(AppRequest request, Duration after) {
        traffic.after(after, () -> {
            if (!waiting.contains(request)) {
                return;
            }
            if (!isRunWaking() && (app.isEnding() ? tenure.isStuckSaving(SLOW_BUCKET) : tenure.isSaving())) {
                awaitsCommitSince = awaitsCommitSince == null ? traffic.now() : awaitsCommitSince;
                request.turnAway(Refusal.BUCKET_AWAY);
            } else if ((awaitsState() && tenure.isStuckReading(SLOW_BUCKET))
                    || (app.isEnding() && app.volume.isStuck())) {
                request.turnAway(Refusal.BUCKET_AWAY);
            } else if ((awaitsState() && !isPutOff()) || app.isEnding()) {
                giveBackIfWaitIsLong(
                        request, awaitsState() ? SLOW_BUCKET : RoutedRequest.HELD_AT_A_BOX); // It may yet commit.
            } else {
                awaitedAtEdgesUntil = traffic.now().plus(COMES_BACK_WITHIN);
                if (!request.isPatient() || !request.takePlace(true)) {
                    request.turnAway(Refusal.WAKING);
                }
            }
        });
    }

    /** The start goes on, for the visitors who come later. */
    private void refuseIfTurnIsLate(AppRequest request) {
        Timer late = traffic.after(Spans.times(request.edgesReplyTimeout(), LONGEST_WAIT), () -> {
            Start start = app.start();
            if (waiting.contains(request) && (awaitsTurn() || (start != null && start.hasWaited()))) {
                request.refuse(Refusal.OVERLOADED, "The app's turn to start did not come in time.");
            }
        });
        request.whenEnded(late::cancel);
    }

    private boolean awaitsStart() {
        return isRunWaking() || awaitsTurn();
    }

    private boolean awaitsTurn() {
        return app.phase() instanceof Phase.Queued || isPutOff();
    }

    private boolean awaitsState() {
        return app.phase() instanceof Phase.Saving || app.phase() instanceof Phase.Reading;
    }

    /** As a suspect is until its turn. */
    private boolean isPutOff() {
        return awaitsState() && !tenure.isSaving() && !tenure.isStuckReading(Duration.ZERO);
    }

    private boolean isRunWaking() {
        return app.phase() instanceof Phase.Awake awake && awake.run().isWaking();
    }
}
