package lamplighter.protocol.warden.placement;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.Fleets;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Resources;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.beat.Measure;
import lamplighter.protocol.state.beat.Readiness;
import lamplighter.protocol.state.beat.Starts;
import lamplighter.protocol.state.beat.Usage;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.Sequences;
import lamplighter.protocol.state.roster.SlotClass;

/** Boxes that tell a {@link Balancer} the truth each second, and start what they are given one app after another. */
final class ModelFleet {
    static final Cost SIZE = new Cost(3000, 1000, 100, 500);

    private static final int MOST_MOVES_A_STEP = 100;

    /** An app that is awake. */
    static final class App {
        final AppRef ref;
        int slot;
        Resources uses;
        long startMillis;
        int readyAt;

        App(AppRef ref, int slot, Resources uses) {
            this.ref = ref;
            this.slot = slot;
            this.uses = uses;
        }
    }

    final List<App> apps = new ArrayList<>();

    /** Those from live boxes. */
    final List<Roster.Move> moves = new ArrayList<>();

    final Map<Integer, Starts> starts = new HashMap<>();
    final SortedMap<Integer, Integer> standingHeirs = new TreeMap<>();
    final Loads loads = new Loads(this::now);
    Roster roster;
    int startSeconds = 1;

    /** Whether a beat is fresh only in the second after a step has asked for it, as under a steady load. */
    boolean readsOnDemand;

    int restarts;
    int longestWait;

    private final Balancer balancer;
    private final Map<Integer, Integer> busyUntil = new HashMap<>();
    private final Set<Integer> proven = new HashSet<>();
    private final Set<Integer> asked = new HashSet<>();
    private int second;

    ModelFleet(Roster roster) {
        this.roster = roster;
        balancer = new Balancer(loads, roster.epoch());
    }

    App run(int slot, long mebibytes, long milliCores) {
        var app = new App(
                new AppRef(new AppId("%032x".formatted(apps.size())), "app-" + apps.size()),
                slot,
                new Resources(mebibytes, milliCores));
        apps.add(app);
        return app;
    }

    void runFor(int seconds) {
        IntStream.range(0, seconds).forEach(_ -> step());
    }

    /** One second. Returns the number of moves. */
    int step() {
        second++;
        beat();
        Set<Integer> read = Set.copyOf(asked);
        asked.clear();
        Predicate<Member> isFresh = member -> {
            asked.add(member.number());
            return !readsOnDemand || read.contains(member.number());
        };
        Step step = balancer.step(roster, Fleets.fitness(roster), isFresh, MOST_MOVES_A_STEP, true);
        Roster next = Fleets.withHeirs(roster, step.heirs());
        moves.addAll(next.movesSince(roster));
        int made = next.movesSince(roster).size() + step.splits().size();
        follow(next);
        step.splits().forEach(this::split);
        return made;
    }

    /** Makes that change, and names the heirs that must follow from it. */
    void change(Change change) {
        beat();
        Roster next = roster.next(change);
        follow(Fleets.withHeirs(next, Placement.heirs(next, Fleets.fitness(next), loads, _ -> true)));
    }

    long use(int box, Measure measure) {
        return appsOn(box).mapToLong(app -> measure.of(Cost.of(app.uses, 0, 1))).sum();
    }

    LongSummaryStatistics uses(Measure measure) {
        return roster.members().stream()
                .mapToLong(member -> use(member.number(), measure))
                .summaryStatistics();
    }

    double busiestOverMean(Measure measure) {
        return uses(measure).getMax() / uses(measure).getAverage();
    }

    Stream<App> appsOn(int box) {
        return apps.stream().filter(app -> roster.heirNumber(app.slot) == box);
    }

    private void split(Step.Split split) {
        boolean alone = apps.stream().filter(app -> app.slot == split.slot()).count() == 1;
        if (!alone) {
            int slot = roster.slots();
            follow(roster.next(Change.opening(slot + 1, null)
                    .withHeirs(new int[] {slot, split.to().number()})
                    .classing(SlotClass.apart(roster.classOf(split.slot()).constraint()), slot)));
            apps.stream().filter(app -> app.ref.equals(split.app())).forEach(app -> {
                app.slot = slot;
                start(app);
            });
        }
        balancer.splitEnded(split, alone);
    }

    private void follow(Roster next) {
        List<Roster.Move> made = next.movesSince(roster);
        roster = next;
        balancer.follow(next, made);
        Set<Integer> slots = made.stream().map(Roster.Move::slot).collect(toSet());
        apps.stream().filter(app -> slots.contains(app.slot)).forEach(this::start);
    }

    private void start(App app) {
        int box = roster.heirNumber(app.slot);
        app.readyAt = Math.max(second, busyUntil.getOrDefault(box, 0)) + startSeconds;
        busyUntil.put(box, app.readyAt);
        longestWait = Math.max(longestWait, app.readyAt - second);
        restarts++;
    }

    private void beat() {
        Map<Integer, List<App>> byBox = apps.stream().collect(groupingBy(app -> roster.heirNumber(app.slot)));
        for (Member member : roster.members()) {
            List<AppLoad> all = byBox.getOrDefault(member.number(), List.of()).stream()
                    .map(app -> new AppLoad(
                            app.ref.name(),
                            app.ref.id(),
                            app.slot,
                            1 + (int) app.uses.milliCores(),
                            0,
                            0,
                            app.uses,
                            app.startMillis,
                            second < app.readyAt,
                            null,
                            null,
                            null))
                    .toList();
            if (all.stream().anyMatch(app -> !app.starting())) {
                proven.add(member.number());
            }
            var held = new TreeMap<Integer, Long>();
            IntStream.range(0, roster.slots())
                    .filter(slot -> roster.heirNumber(slot) == member.number())
                    .forEach(slot -> held.put(slot, 1L));
            Starts said = starts.getOrDefault(
                    member.number(), new Starts(proven.contains(member.number()), List.of(), List.of(), List.of()));
            loads.heard(
                    member,
                    new Beat.Load(
                            0,
                            0,
                            Usage.of(all, SIZE, 0),
                            all,
                            said,
                            List.of(),
                            List.of(),
                            null,
                            null,
                            false,
                            1,
                            Sequences.of(roster.floor(), held),
                            false,
                            new Readiness(standingHeirs, List.of(), List.of()),
                            new TreeMap<>(),
                            List.of()));
        }
    }

    private LocalTick now() {
        return new LocalTick(0).plus(Duration.ofSeconds(second));
    }
}
