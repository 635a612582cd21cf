package lamplighter.simulator.check;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.SimulatedFleet;

/** Once the faults have healed, every change has ended, and every hostname has an owner that would serve it, and is served through every edge if its app fits somewhere. */
public final class Recovers extends Checker {
    private static final Duration ROUND = Duration.ofSeconds(2);

    /** The mean start of a simulated app that has no costs. */
    private static final Duration WAKE = Duration.ofMillis(25);

    /** One request at a time for each, or the check itself could swamp an app. */
    private final Set<HostRow> awaited = new HashSet<>();

    /** Those whose latest answer was that refusal. */
    private final Set<HostRow> overloaded = new HashSet<>();

    public Recovers(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    /** Runs the fleet until each hostname has been found well. Only answers may take longer, from a box with too many apps to wake. */
    public void within(Duration limit) {
        long began = now();
        long end = began + limit.toNanos();
        if (!fleet.runUntil(() -> history.soundSince() <= now(), limit)) {
            throw broken("recover has not succeeded");
        }
        Map<HostRow, String> complaints = new LinkedHashMap<>();
        history.catalog().grantedRows().forEach(row -> complaints.put(row, "no answer has come"));
        while (!complaints.isEmpty()) {
            if (now() >= end && !onlyWakesAreLeft(complaints.keySet(), now() - began)) {
                var first = complaints.entrySet().iterator().next();
                throw broken("%d hostnames are still dark, such as %s: %s; its binding is %s"
                        .formatted(
                                complaints.size(),
                                first.getKey().name(),
                                first.getValue(),
                                history.binding(first.getKey().slot())));
            }
            complaints.keySet().removeIf(row -> !row.equals(history.catalog().row(row.name())));
            for (HostRow row : complaints.keySet().toArray(HostRow[]::new)) {
                if (awaited.add(row)) {
                    overloaded.remove(row);
                    probe(row, 0, complaints);
                }
            }
            fleet.runFor(ROUND);
        }
        while (!history.catalog().unsettled().isEmpty()) {
            if (now() >= end) {
                throw broken("nobody has finished the changes to "
                        + history.catalog().unsettled());
            }
            fleet.runFor(ROUND);
        }
    }

    /** This check asks for every app at once, and a box gives each start a core. So a hostname may wait its turn at its own box. */
    private boolean onlyWakesAreLeft(Set<HostRow> dark, long waited) {
        Map<BoxMachine, Long> apps = history.catalog().apps().stream()
                .map(app -> history.owner(app.slot()))
                .filter(Objects::nonNull)
                .collect(Collectors.groupingBy(owner -> owner.agent().machine(), Collectors.counting()));
        return history.catalog().unsettled().isEmpty()
                && dark.stream()
                        .allMatch(row -> (awaited.contains(row) || overloaded.contains(row)) && wouldBeServed(row))
                && dark.stream()
                        .map(row -> Objects.requireNonNull(history.owner(row.slot()))
                                .agent()
                                .machine())
                        .allMatch(box -> (double) waited
                                < (double) WAKE.toNanos()
                                        * apps.getOrDefault(box, 0L)
                                        / box.hardware().size().cores());
    }

    private boolean wouldBeServed(HostRow row) {
        Binding binding = history.binding(row.slot());
        IncarnationHistory owner = history.owner(row.slot());
        return binding != null && owner != null && owner.agent().wouldServe(row.slot(), binding.generation());
    }

    /** An app with no definition must run anywhere, even on a box that is drained or unwell. */
    private boolean isDueToRun(AppRow app) {
        return history.versionsOf(app).equals(Versions.NONE)
                ? fleet.costOf(app.name()).equals(AppCost.FREE)
                        || fleet.boxes().stream().anyMatch(box -> box.process().isAlive() && hasRoom(box, app))
                : fitsSomewhere(app);
    }

    private void probe(HostRow row, int edgeNumber, Map<HostRow, String> complaints) {
        AppRow app = history.catalog().app(row.app());
        if (edgeNumber < fleet.edges().size() && (app == null || isDueToRun(app))) {
            EdgeMachine edge = fleet.edges().get(edgeNumber);
            edge.request(row.name().replace("*", "any"), false, answer -> {
                if (answer instanceof Answer.Served) {
                    probe(row, edgeNumber + 1, complaints);
                } else {
                    awaited.remove(row);
                    if (answer.equals(new Answer.Refused(Refusal.OVERLOADED))) {
                        overloaded.add(row);
                    }
                    complaints.replace(row, edge + " answers " + answer);
                }
            });
            return;
        }
        awaited.remove(row);
        if (wouldBeServed(row)) {
            complaints.remove(row);
        } else {
            complaints.replace(row, "no box would serve it");
        }
    }
}
