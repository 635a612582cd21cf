package lamplighter.drill.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Collectors;
import lamplighter.drill.history.Run;
import lamplighter.drill.history.Tenure;
import lamplighter.drill.record.Exchange;
import lamplighter.drill.record.Exchange.Kind;
import lamplighter.drill.record.Note;
import lamplighter.drill.record.Note.AppStart;
import lamplighter.drill.record.Time;
import lamplighter.drill.report.DarkTimes.Pair;

/** For boxes of one core that run containers: each orphan's way back, and how full the boxes were. */
final class ContainerFigures implements Figures {
    private static final long LAST_STRETCH = 20 * Time.SECOND;

    private final Run run;
    private final DarkTimes darkTimes;
    private final BoxLoadFigures loads = new BoxLoadFigures();
    private final Set<String> failingAtEnd = new HashSet<>();
    private final Map<String, List<AppStart>> startsByApp = new HashMap<>();
    private final Map<String, Long> requests = new HashMap<>();
    private Note.Databases databases = new Note.Databases(0, 0);

    ContainerFigures(Run run, DarkTimes darkTimes) {
        this.run = run;
        this.darkTimes = darkTimes;
    }

    @Override
    public void note(Note note) {
        if (note instanceof Note.BoxLoads sample) {
            loads.add(sample);
        } else if (note instanceof Note.Databases checked) {
            databases = checked;
        } else if (note instanceof AppStart start) {
            startsByApp.computeIfAbsent(start.app(), _ -> new ArrayList<>()).add(start);
        }
    }

    @Override
    public void exchange(Exchange exchange) {
        if ((exchange.kind() == Kind.READ || exchange.kind() == Kind.WRITE) && run.covers(exchange.sent())) {
            requests.merge(exchange.hostname(), 1L, Long::sum);
            if (exchange.sent() > run.end() - LAST_STRETCH && !exchange.ok()) {
                failingAtEnd.add(exchange.hostname());
            }
        }
    }

    @Override
    public void writeTo(ObjectNode report) {
        if (loads.isEmpty()) {
            return;
        }
        ObjectNode json = report.putObject("containers");
        loads.writeTo(json);
        writeGivenWay(json.putObject("given_way"));
        List<DarkTimes.Victim> victims = darkTimes.victims().stream()
                .filter(victim -> victim.fault.action().stopsAtOnce())
                .toList();
        List<Pair> pairs =
                victims.stream().flatMap(victim -> victim.pairs.stream()).toList();
        json.putObject("databases").put("all", databases.all()).put("found_whole", databases.whole());
        ArrayNode orphans = json.putArray("orphans");
        pairs.forEach(pair -> writeOrphan(orphans.addObject(), pair));
        if (!pairs.isEmpty()
                && victims.getLast().fault.at() - victims.getFirst().fault.at() < Time.SECOND) {
            writeOneBlow(
                    json.putObject("one_blow"), pairs, Math.max(1, run.setup().boxes() - victims.size()));
        }
    }

    /** One app through one edge. Its steps are in seconds from the fault. */
    private void writeOrphan(ObjectNode json, Pair pair) {
        long fault = pair.victim.fault.at();
        Tenure next = pair.tenure.next();
        json.put("app", pair.hostname)
                .put("edge", pair.edge)
                .put("victim", pair.victim.fault.node())
                .put("heir", next == null ? null : next.owner().box())
                .put("fault_us", fault)
                .put("dark_s", Time.seconds(pair.darkTime()))
                .put("requests", requestsOf(pair.hostname));
        var steps = new LinkedHashMap<String, Long>();
        steps.put("beat", pair.tenure.owner().lastBeatAt());
        steps.put("seal", pair.tenure.owner().sealedAt());
        steps.put("claim", pair.tenure.nextClaimAt());
        startOf(pair).ifPresent(start -> {
            json.put("served_by", start.box());
            steps.put("run", start.began());
            steps.put("open", start.opened());
            steps.put("load", start.loaded());
            steps.put("listen", start.listened());
        });
        steps.put("answer", pair.answeredAt);
        steps.put("save", pair.backAt);
        steps.values().removeIf(at -> at == Time.NEVER);
        steps.forEach((step, at) -> json.withObjectProperty("steps_s").put(step, Time.seconds(at - fault)));
    }

    /** The apps that still failed a visitor in the last stretch, beside as many of the least used. */
    private void writeGivenWay(ObjectNode json) {
        double all = Math.max(
                1, requests.values().stream().mapToLong(Long::longValue).sum());

        json.put("apps", failingAtEnd.size())
                .put(
                        "traffic_share",
                        Figures.rounded(failingAtEnd.stream()
                                        .mapToLong(this::requestsOf)
                                        .sum()
                                / all))
                .put(
                        "traffic_share_floor",
                        Figures.rounded(requests.values().stream()
                                        .mapToLong(Long::longValue)
                                        .sorted()
                                        .limit(failingAtEnd.size())
                                        .sum()
                                / all));
    }

    /** The floors are those of the heirs' cores, if from the first claim on they started the busiest apps first. */
    private void writeOneBlow(ObjectNode json, List<Pair> pairs, int heirs) {
        long claim = pairs.stream()
                .mapToLong(pair -> Math.min(pair.tenure.nextClaimAt(), run.end()) - pair.victim.fault.at())
                .min()
                .orElseThrow();
        var freeAt = new PriorityQueue<>(Collections.nCopies(heirs, claim));
        long allAwake = 0;
        double lost = 0;
        Map<String, Long> idleStarts =
                pairs.stream().collect(Collectors.toMap(pair -> pair.hostname, pair -> pair.appStart, Math::max));
        for (String app : idleStarts.keySet().stream()
                .sorted(Comparator.comparingLong(this::requestsOf).reversed())
                .toList()) {
            long began = freeAt.remove();
            long cpu = startsByApp.getOrDefault(app, List.of()).stream()
                    .mapToLong(AppStart::cpu)
                    .max()
                    .orElse(0);
            freeAt.add(began + cpu);
            long awake = began + Math.max(cpu, idleStarts.getOrDefault(app, 0L));
            allAwake = Math.max(allAwake, awake);
            lost += requestsIn(app, awake);
        }
        json.put(
                        "all_awake_s",
                        Time.seconds(
                                pairs.stream().mapToLong(Pair::darkTime).max().orElseThrow()))
                .put("all_awake_floor_s", Time.seconds(allAwake))
                .put(
                        "dark_requests",
                        Math.round(pairs.stream()
                                        .mapToDouble(pair -> requestsIn(pair.hostname, pair.darkTime()))
                                        .sum()
                                * idleStarts.size()
                                / pairs.size()))
                .put("dark_requests_floor", Math.round(lost));
    }

    /** The run whose answer ended the dark time on a new box. */
    private Optional<AppStart> startOf(Pair pair) {
        return startsByApp.getOrDefault(pair.hostname, List.of()).stream()
                .filter(start -> pair.moved && start.generation() == pair.generation && start.began() < pair.backAt)
                .max(Comparator.comparingLong(AppStart::began));
    }

    private long requestsOf(String hostname) {
        return requests.getOrDefault(hostname, 0L);
    }

    private double requestsIn(String hostname, long span) {
        return (double) requestsOf(hostname) * span / run.length();
    }
}
