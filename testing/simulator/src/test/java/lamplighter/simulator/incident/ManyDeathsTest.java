package lamplighter.simulator.incident;

import static java.time.Duration.ZERO;

import java.util.*;
import java.util.stream.*;
import lamplighter.protocol.agent.slots.*;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.*;
import lamplighter.simulator.fleet.Observer;
import org.junit.jupiter.api.Test;

class ManyDeathsTest extends ImageIncident {
    static final int BOXES = Integer.getInteger("boxes", 30);
    static final int APPS = 30 * BOXES;
    static final class Orphan { lamplighter.apps.RunTenure run; int death; String app; double dark = 200, target, cpu, heirAge; boolean had, early; BoxMachine heir; long at; int n; double mem;}
    final List<Orphan> orphans = new ArrayList<>();
    final Map<String, Orphan> darkNow = new HashMap<>();
    final Map<BoxMachine, Long> diedAt = new HashMap<>();
    int moves; double waited; int failed;

    static double spread(int n, int prime) { return (n + 1) * Math.sqrt(prime) % 1; }
    static int number(String app) { return Integer.parseInt(app.replaceAll("\\D", "")); }
    static double startOf(int n) { return n % 100 == 99 ? 4 : n % 10 == 5 ? new double[] {0.5, 2.4, 1.1, 1.4}[n / 10 % 4] : 0.3 * Math.pow(7 / 0.3, spread(n, 5)); }

    @Test
    void decay() {
        fleet = new SimulatedFleet(new lamplighter.simulator.kernel.World(seed, trace), FleetSpec.of(BOXES, 2, APPS, APPS, Settings.DEFAULT, Set.of())); endUsualFaults();
        fleet.setWorkload(new Workload(app -> {
            int n = number(app);
            double start = startOf(n), cpu = n % 10 == 5 ? start : start / 2;
            return new AppCost(n % 100 == 99 ? 1000 : n % 10 == 5 ? 90 : Math.round(33 + 60 * spread(n, 2)), seconds(cpu + 0.12), seconds(start - cpu), seconds(0.0005), seconds(0.05));
        }, _ -> new BoxSize(1, 3200), FOR_GOOD));
        fleet.registry().haveLayers(app -> {
            int n = number(app), base = (int) (10 * spread(n, 7)) / 3;
            var layers = new ArrayList<Registry.Layer>();
            layers.add(new Registry.Layer("base" + base, seconds(new double[] {1, 2.2, 2, 4}[base])));
            if (n % 10 == 5) layers.add(new Registry.Layer("program" + n / 10 % 4, seconds(0.8)));
            layers.add(new Registry.Layer(app, seconds(0.28)));
            return layers;
        });
        fleet.waitForTakers();
        fleet.open(); runFor(15);
        long w = System.currentTimeMillis();
        for (int from = 0; from < APPS; from += 30) IntStream.range(from, from + 30).mapToObj(SimulatedFleet::hostname).map(app -> set(app, app + ":GOOD")).toList().forEach(this::complete);
        System.out.println("set " + (System.currentTimeMillis() - w) + " " + secondsSince(0));
        fleet.boxes().forEach(box -> box.hardware().starve(Double.parseDouble(System.getProperty("speed", "0.8"))));
        runFor(20);
        new Traffic(fleet, APPS, APPS / 5.0, 0.5, 0, (request, answer) -> {
            if (!darkNow.containsKey(request.hostname()) && !orphans.isEmpty()) { waited += secondsSince(request.sentAt()) > 0.3 ? secondsSince(request.sentAt()) : 0; failed += answer instanceof Answer.Served ? 0 : 1; }
        });
        runFor(150); System.out.println("warm " + (System.currentTimeMillis() - w));
        fleet.watch(new Observer() {
            @Override public void noticed(Agent agent, String app) {
                Orphan o = darkNow.get(app);
                if (o != null && o.heir != agent.machine()) { o.heir = agent.machine(); o.had = agent.apps().hasImage(o.run.app(), o.run.definition()); o.heirAge = secondsSince(diedAt.getOrDefault(o.heir, 0L) ); o.mem = o.heir.hardware().usedBytes() / 3250e6;}
            }
            @Override public void adopted(Agent agent, Notice notice, lamplighter.apps.RunTenure t) { Orphan o = darkNow.get(notice.app().name()); if (o != null) o.early = true; }
            @Override public void reported(Machine machine, Event event, String message) { if (event == Event.CLAIMED && message.contains("handed it over")) moves++; }
        });
        var random = new Random(seed);
        int deaths = Integer.getInteger("deaths", 40);
        double gap = Integer.getInteger("gap", 15);
        for (int death = 0; death < deaths; death++) {
            double offset = random.nextDouble(gap);
            runFor(offset);
            List<BoxMachine> serving = fleet.boxes().stream().filter(box -> secondsSince(diedAt.getOrDefault(box, 0L)) > 45).toList();
            BoxMachine box = serving.get(random.nextInt(serving.size()));
            var mine = new ArrayList<Orphan>();
            for (var run : runsOn(box)) {
                var o = new Orphan();
                o.run = run; o.death = death; o.app = run.app().name(); o.at = fleet.world().now();
                o.target = Math.max(9, startOf(number(o.app)) + 5);
                o.cpu = fleet.costOf(o.app).startCpu().toMillis() / 1e3;
                orphans.add(o); darkNow.put(o.app, o); mine.add(o);
            }
            box.powerOff();
            box.wipe(); box.hardware().loseLayers();
            diedAt.put(box, fleet.world().now());
            fleet.world().timeline().after(seconds(14), box::start);
            fleet.world().timeline().after(seconds(5), () -> mine.forEach(this::probe));
            runFor(gap - offset);
            if (death % 10 == 9) System.out.println("apps " + fleet.boxes().stream().map(b -> b.process().isAlive() ? runsOn(b).size() : 0).sorted().toList());
        }
        int movesThen = moves;
        runFor(60);
        var sums = orphans.stream().filter(o -> o.heir != null).collect(Collectors.groupingBy(o -> o.death + o.heir.name(), Collectors.summingDouble(o -> o.cpu)));
        table("deaths", o -> o.death / 10 * 10);
        if (Boolean.getBoolean("why")) {
        table("had", o -> o.had ? 1 : 0);
        table("early", o -> o.early ? 1 : 0);
        table("age", o -> (int) Math.min(o.heirAge, 150) / 30 * 30);
        table("mem", o -> (int) (o.mem * 10));
        table("cpu", o -> o.heir == null ? -1 : (int) Math.min(10, sums.get(o.death + o.heir.name())));
        }
        table("ALL moves/min=%.0f fetches/min=%.0f waited=%.0f failed=%d".formatted(movesThen * 60 / (deaths * gap), 0.0, waited, failed), o -> 0);
    }

    void probe(Orphan o) {
        edge().request(o.app, false, answer -> {
            if (answer instanceof Answer.Served) { o.dark = secondsSince(o.at) + 0.2; darkNow.remove(o.app, o); }
            else fleet.world().timeline().after(seconds(0.2), () -> probe(o));
        });
    }

    void table(String name, java.util.function.ToIntFunction<Orphan> key) {
        orphans.stream().collect(Collectors.groupingBy(key::applyAsInt, TreeMap::new, Collectors.toList())).forEach((k, v) -> {
            double[] d = v.stream().mapToDouble(o -> o.dark).sorted().toArray();
            System.out.printf("%s %d: n=%d p50 %.1f p90 %.1f p99 %.1f max %.1f miss %.1f%% had %.0f%% early %.0f%%%n", name, k, d.length, d[d.length / 2], d[d.length * 9 / 10], d[d.length * 99 / 100], d[d.length - 1],
                100.0 * v.stream().filter(o -> o.dark > o.target).count() / d.length, 100.0 * v.stream().filter(o -> o.had).count() / d.length, 100.0 * v.stream().filter(o -> o.early).count() / d.length);
        });
    }
}
