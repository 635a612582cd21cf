package lamplighter.apps;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.state.app.Resources;

/**
 * Decides when each wanted app starts, by what the machine has free and never by a timer (rule 20): a place among its
 * {@link Cores} and {@link Room} in its memory, once it has its {@linkplain AwaitedImage image}. Orphans go first, and then the most
 * wanted.
 */
public final class StartQueue {
    private static final Duration TICK = Duration.ofMillis(10);

    private static final Duration PAUSE_AFTER_A_BUG = Duration.ofMillis(250);

    /** Nobody knows an image's size before it has come. */
    private static final long DISK_PER_FETCH = 64L << 20;

    private record Turn(App app, int rank, Urgency urgency, double worth) {}

    private final Machine machine;
    private final Scheduler traffic;
    private final Cores cores;
    private final Room room;

    /** Each with the time until which there is no use in looking for room for it. */
    private final Map<App, LocalTick> queued = new LinkedHashMap<>();

    /** Others are giving way to these, so they go first. */
    private final Set<App> owedRoom = new HashSet<>();

    private final Map<App, LocalTick> queuedAt = new HashMap<>();
    private final Map<App, AwaitedImage> images = new HashMap<>();

    private Timer nextTick = Timer.NONE;
    private boolean ticking;
    private boolean takingTurns;
    private boolean waitsForCores;

    public StartQueue(Machine machine, Scheduler traffic) {
        this(machine, Integer.MAX_VALUE, traffic);
    }

    /** @param mostAtOnce however much the machine has free */
    public StartQueue(Machine machine, int mostAtOnce, Scheduler traffic) {
        this.machine = machine;
        this.traffic = traffic;
        cores = new Cores(machine, mostAtOnce, traffic);
        room = new Room(machine, traffic);
    }

    /** For the CPU, of an orphan that starts now. Each app that serves has 1. */
    public double orphansWeight() {
        return OrphansShare.weightBeside(room.awake());
    }

    Machine machine() {
        return machine;
    }

    Cores cores() {
        return cores;
    }

    Room room() {
        return room;
    }

    /** For an {@link EarlyRun}, which takes an orphan's place, after the orphans that the box owns, and no room that others are making. */
    boolean hasEarlyTurn(double worth) {
        return owedRoom.isEmpty()
                && cores.placesForOrphan(worth, 1) > 0
                && !(waitsForCores && queued.keySet().stream().anyMatch(StartQueue::isOrphan));
    }

    /** What the box has for apps. Zero where it has no known end. */
    Resources capacity() {
        return Resources.of(room.bytesForApps(), machine.equals(Machine.BOUNDLESS) ? 0 : machine.cores());
    }

    /** An app joins and leaves by its own step, so it is here exactly while it is {@link Phase.Queued}. */
    void add(App app) {
        queuedAt.putIfAbsent(app, traffic.now());
        if (queued.putIfAbsent(app, LocalTick.LONG_AGO) == null && !ticking) {
            tick();
        }
    }

    /** Returns how long it was here. */
    Duration remove(App app) {
        queued.remove(app);
        Optional.ofNullable(images.remove(app)).ifPresent(AwaitedImage::drop);
        return traffic.now().since(requireNonNull(queuedAt.remove(app)));
    }

    /** Whether it would not fit even alone. */
    boolean isTooLarge(App app) {
        return app.demand.neededBytes() > machine.memoryBytes();
    }

    void ready(App app) {
        room.ready(app);
    }

    void inherit(App app) {
        room.inherit(app);
    }

    void gone(App app) {
        room.gone(app);
        queued.replaceAll((_, _) -> LocalTick.LONG_AGO);
    }

    /** A preparation takes only what no start is waiting for. */
    boolean mayPrepare(String source, int running) {
        return cores.mayFetch(source, running) && (!waitsForCores || cores.hasIdle());
    }

    /** @param others fetches that are no part of a start */
    boolean hasDiskForFetch(int others) {
        return machine.freeDiskBytes() >= DISK_PER_FETCH * (1 + others + cores.fetching());
    }

    /** Whether an orphan waits for its start, or is starting. */
    boolean hasOrphans() {
        return cores.startsAnOrphan() || queued.keySet().stream().anyMatch(StartQueue::isOrphan);
    }

    /** It goes on whatever throws, or one bug would end all starts for good. */
    private void tick() {
        ticking = true;
        Duration pause = PAUSE_AFTER_A_BUG;
        try {
            review();
            pause = TICK;
        } finally {
            takingTurns = false;
            ticking = !queued.isEmpty();
            if (ticking) {
                nextTick = traffic.after(pause, this::tick);
            }
        }
    }

    private void review() {
        List.copyOf(queued.keySet()).forEach(App::dropWhatIsNoReasonToRun);
        // A fetch may outlast its visitors, and its failure must still be told. It does not outlast its app's stay on
        // this box, or a suspension.
        queued.keySet().stream()
                .filter(app ->
                        !app.isWanted() && (!isFetching(app) || app.tenure.hasEnded() || app.tenure.isSuspended()))
                .toList()
                .forEach(App::callOffStart);
        owedRoom.retainAll(queued.keySet());
        takingTurns = true;
        waitsForCores = !queued.isEmpty() && !takeTurns();
    }

    private void tickAtOnce() {
        if (ticking && !takingTurns) {
            nextTick.cancel();
            nextTick = traffic.after(Duration.ZERO, this::tick);
        }
    }

    private boolean isFetching(App app) {
        AwaitedImage image = images.get(app);
        return image != null && image.state() == AwaitedImage.State.FETCHING && image.isOf(app.nextVersion());
    }

    /** It is looked for at the first call, and fetched once it is absent and has its turn. */
    private AwaitedImage imageOf(App app) {
        AwaitedImage known = images.get(app);
        AwaitedImage image = known != null && known.isOf(app.nextVersion()) ? known : app.awaitImage(this::tickAtOnce);
        images.put(app, image);
        if (known != null && !known.equals(image)) {
            known.drop();
        }
        // The guard puts an orphan's fetch ahead of the others.
        if (image.state() != AwaitedImage.State.ABSENT
                || !(isOrphan(app) || cores.mayFetch(app.nextVersion().imageSource(), 0))) {
            return image;
        }
        // For the box's own image, only the guard judges the disk.
        if (app.nextVersion().image().isEmpty() || hasDiskForFetch(0)) {
            LocalTick began = traffic.now();
            image.fetch(cores, app.demand.urgency(), why -> {
                if (images.remove(app, image) && image.isOf(app.nextVersion())) {
                    app.foundNoImage(why, began);
                }
            });
        } else {
            images.remove(app); // It may come by another way.
            refuse(app, "its box has no disk left for its image");
        }
        return image;
    }

    private static boolean isOrphan(App app) {
        return app.demand.urgency() == Urgency.ORPHAN;
    }

    private void refuse(App app, String why) {
        queued.put(app, traffic.now().plus(Room.FULL_FOR));
        app.foundNoRoom(why);
    }

    private String whyNoRoomFor(App app) {
        return isTooLarge(app)
                ? "it needs %d MiB, and its box has %d in all"
                        .formatted(app.demand.neededBytes() >> 20, machine.memoryBytes() >> 20)
                : "its box is full of apps in use";
    }

    /** Returns whether every app that could start has had its turn. */
    private boolean takeTurns() {
        int wanted =
                (int) queued.keySet().stream().filter(app -> !isOrphan(app)).count();
        int places = wanted == 0 ? 0 : cores.placesForWanted(wanted);
        if (places == 0 && wanted == queued.size()) {
            return false;
        }
        List<Turn> turns = turns();
        if (turns.isEmpty()) {
            return true;
        }
        Room.Round round = room.new Round();
        boolean hadTurns = true;
        int orphansOwedRoom = 0;
        double tooLittle = 0;
        for (Turn turn : turns) {
            App app = turn.app();
            if (turn.urgency() != Urgency.ORPHAN) {
                if (places == 0 || cores.placesInAll() <= 0) {
                    hadTurns = false;
                } else if (takeTurn(app, round)) {
                    places--;
                }
            } else if (turn.worth() <= tooLittle
                    || cores.placesForOrphan(turn.worth(), orphansOwedRoom + 1) <= orphansOwedRoom) {
                hadTurns = false;
                tooLittle = Math.max(tooLittle, turn.worth());
                var _ = imageOf(app); // It comes while the others start.
            } else if (takeTurn(app, round) && owedRoom.contains(app)) {
                orphansOwedRoom++;
            }
        }
        return hadTurns;
    }

    /** Returns whether it has taken a place. One whose turn throws misses the next, so that those behind it get theirs. */
    private boolean takeTurn(App app, Room.Round round) {
        try {
            AwaitedImage image = imageOf(app);
            return image.state() == AwaitedImage.State.AT_HAND
                    && app.hasVolumeFor(image.pinned())
                    && admit(app, image, round);
        } catch (RuntimeException e) {
            queued.replace(app, traffic.now().plus(PAUSE_AFTER_A_BUG.multipliedBy(4)));
            throw e;
        }
    }

    /** The sort is stable, so among equals the first to come goes first. */
    private List<Turn> turns() {
        LocalTick now = traffic.now();
        return queued.entrySet().stream()
                .filter(entry -> entry.getValue().isBefore(now))
                .map(Map.Entry::getKey)
                .filter(app -> !isFetching(app) && app.mayStart())
                .map(app -> new Turn(
                        app,
                        owedRoom.contains(app) ? 0 : app.failedLastTime() ? 2 : 1,
                        app.demand.urgency(),
                        app.demand.worth()))
                .sorted(Comparator.comparingInt(Turn::rank)
                        .thenComparing(Turn::urgency)
                        .thenComparingDouble(turn -> -turn.worth()))
                .toList();
    }

    /** Returns whether it has taken a place, for now or for when others have given way. */
    private boolean admit(App app, AwaitedImage image, Room.Round round) {
        Room.Verdict verdict = round.admit(app, image.pinned());
        if (verdict == Room.Verdict.NO_ROOM) {
            refuse(app, whyNoRoomFor(app));
        }
        if (verdict == Room.Verdict.SOON) {
            owedRoom.add(app);
        } else {
            owedRoom.remove(app);
        }
        return verdict == Room.Verdict.STARTED || verdict == Room.Verdict.SOON;
    }
}
