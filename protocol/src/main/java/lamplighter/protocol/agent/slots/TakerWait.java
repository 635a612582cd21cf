package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.beat.Readiness;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.roster.Member;
import org.jspecify.annotations.Nullable;

/**
 * One slot's wait for one taker, until that box's beat says that it has prepared the slot's awake apps (rule 19). The slot serves
 * meanwhile. Apps that wake meanwhile are waited for only once the wait is long, as with a slow registry, or a large slot would
 * hardly ever leave quickly.
 *
 * <p>The slot then waits for the taker to start its orphans, and the apps that this box has sent it before. A move that nobody has asked for
 * also waits for this box's orphans and for the slot's own starts, whose CPU would be thrown away (rule 27).
 */
final class TakerWait {
    /** All that a taker gets if it does not say how far it has come, or if this box cannot wait. */
    static final Duration HEAD_START = Duration.ofSeconds(3);

    /** The busiest. They must fit this box's beat, from which the taker learns of them. */
    private static final int MOST_APPS = 256;

    /** The list of awake apps is a second old, and empty just after an upgrade in place. */
    private static final Duration APPS_KNOWN_AFTER = Duration.ofMillis(1200);

    /** A shorter wait is usual. */
    private static final Duration NEWS_AFTER = Duration.ofSeconds(5);

    private static final Duration REPORT_EVERY = Duration.ofSeconds(30);

    final Member taker;
    private final OwnershipContext ownership;
    private final Context context;
    private final int slot;
    private final Runnable changed;
    private final LocalTick began;
    private final Set<AppRef> awaited = new HashSet<>();
    private boolean knowsItsApps;
    private Readiness.@Nullable Arriving said;
    private @Nullable LocalTick turn;
    private boolean saysNothing;
    private boolean takerHasOrphans;
    private boolean sparesStarts;
    private boolean isLate;
    private boolean over;
    private LocalTick reportedAt = LocalTick.LONG_AGO;

    /** @param changed runs after each look at the taker's beat */
    TakerWait(OwnershipContext ownership, int slot, Member taker, Runnable changed) {
        this.ownership = ownership;
        this.context = ownership.context();
        this.slot = slot;
        this.taker = taker;
        this.changed = changed;
        began = context.now();
        over = !ownership.apps().isBusy(slot);
        noteApps();
        context.after(APPS_KNOWN_AFTER, () -> {
            noteApps();
            knowsItsApps = true;
            if (!over) {
                changed.run();
            }
        });
        look();
    }

    private void noteApps() {
        ownership.apps().awake().stream()
                .filter(app -> app.slot() == slot)
                .map(AwakeApp::app)
                .takeWhile(_ -> awaited.size() < MOST_APPS)
                .forEach(awaited::add);
    }

    boolean hasLasted(Duration span) {
        return context.elapsed(began, span);
    }

    void spareStarts(boolean spares) {
        sparesStarts = spares;
    }

    /** Once it is, it stays so. */
    boolean isOver() {
        Member now = ownership.roster().member(taker.number());
        boolean mayNeverSay =
                saysNothing || now == null || now.state() == BoxState.DRAINING || now.state() == BoxState.EVICTED;
        if (!over && turn == null && knowsItsApps && mayGo()) {
            turn = ownership
                    .takerBeats()
                    .bookStarts(
                            taker,
                            Duration.ofMillis(apps().stream()
                                    .mapToLong(app -> app.load().startMillis())
                                    .sum()));
            context.at(turn, changed);
        }
        over = over
                || (turn != null && !context.now().isBefore(turn) && mayGo())
                || (mayNeverSay && context.elapsed(began, HEAD_START));
        return over;
    }

    private boolean mayGo() {
        return unprepared().isEmpty() && (isLate || !(takerHasOrphans || awaitsOwnStarts()));
    }

    private boolean awaitsOwnStarts() {
        return sparesStarts
                && (ownership.apps().hasOrphansToStart()
                        || apps().stream().anyMatch(app -> app.load().starting()));
    }

    void end() {
        over = true;
    }

    /** Why the taker could not prepare, at its last try. It tries again. */
    Optional<String> failure() {
        return Optional.ofNullable(over || said == null ? null : said.failure());
    }

    /** The apps that it waits for, busiest first. */
    List<AwakeApp> apps() {
        return ownership.apps().awake().stream()
                .filter(app -> !over && app.slot() == slot && awaited.contains(app.app()))
                .toList();
    }

    /** Half of the time that the slot has is gone. It waits for no more starts, and the rest is for its standing heir. */
    void becomeLate() {
        isLate = true;
    }

    /** What to tell operators and wardens, if it lasts. */
    Optional<Readiness.Waiting> stated(IntUnaryOperator readyHeirOf) {
        int standing = readyHeirOf.applyAsInt(slot);
        boolean givesUp = isLate
                && standing != 0
                && standing != taker.number()
                && !unprepared().isEmpty();
        return isNews()
                ? Optional.of(new Readiness.Waiting(slot, describe(), givesUp ? taker.box() : null))
                : Optional.empty();
    }

    private boolean isNews() {
        return !over && hasLasted(NEWS_AFTER);
    }

    String describe() {
        List<AwakeApp> apps = unprepared();
        if (apps.isEmpty()) {
            return awaitsOwnStarts() ? "starts on this box" : "box %s to start other apps".formatted(taker.box());
        }
        return "box %s to prepare %s%s"
                .formatted(
                        taker.box(),
                        apps.size() == 1 ? "app " + apps.getFirst().app() : apps.size() + " apps",
                        failure().map(" (%s)"::formatted).orElse(""));
    }

    private List<AwakeApp> unprepared() {
        List<Readiness.Prepared> prepared = said == null ? List.of() : said.prepared();
        return apps().stream()
                .filter(app -> prepared.stream()
                        .noneMatch(one -> one.app().equals(app.app().id())
                                && one.version() >= app.definition().version()))
                .toList();
    }

    private void look() {
        if (!over) {
            Futures.then(context.scheduler(), ownership.takerBeats().next(taker), beat -> {
                if (!over) {
                    if (turn == null && hasLasted(NEWS_AFTER)) {
                        noteApps();
                    }
                    beat.ifPresent(this::heard);
                    report();
                    changed.run();
                    look();
                }
            });
        }
    }

    private void heard(Beat beat) {
        Readiness readiness = beat.load().readiness();
        saysNothing = readiness == null;
        takerHasOrphans = beat.load().recovering();
        said = readiness == null
                ? null
                : readiness.arriving().stream()
                        .filter(arriving -> arriving.slot() == slot)
                        .findAny()
                        .orElse(null);
    }

    private void report() {
        if (isNews() && context.elapsed(reportedAt, REPORT_EVERY)) {
            reportedAt = context.now();
            context.report(Event.HANDOVER_PUT_OFF, "serving slot %d while waiting for %s".formatted(slot, describe()));
        }
    }
}
