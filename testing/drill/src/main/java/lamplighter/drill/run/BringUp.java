package lamplighter.drill.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import lamplighter.drill.fleet.DrillFailure;
import lamplighter.drill.fleet.Machine;
import lamplighter.drill.fleet.ScenarioFleet;
import lamplighter.drill.observe.AuditTail;
import lamplighter.drill.record.Note;
import lamplighter.drill.record.Time;
import lamplighter.drill.scenario.Role;

/** Takes a fleet from nothing to the scenario's starting point: every hostname bound, and nothing moving. */
final class BringUp {
    private static final long STILL_FOR = 2 * Time.SECOND;
    private static final long LONGEST_WAIT = 300 * Time.SECOND;

    private final DrillContext context;
    private final ScenarioFleet fleet;
    private final AuditTail audit;
    private volatile Supplier<String> state = () -> "";

    BringUp(DrillContext context) {
        this.context = context;
        fleet = context.fleet();
        audit = new AuditTail(context.observer());
    }

    void run(Path auditLog, List<String> hostnames) throws IOException, InterruptedException {
        try (var reports = new Tasks(context.progress()::trouble)) {
            state = () -> "building any images, and starting the store";
            reports.every(Progress.PERIOD, () -> context.progress().say(state.get()));
            fleet.buildImages(hostnames);
            context.start(fleet.store());
            context.tasks().start(() -> audit.follow(auditLog));
            fleet.operate(List.of("init"));
            applySettings();
            startBoxes();
            bind(hostnames);
            state = () -> "defining the apps";
            fleet.defineApps();
            startEdges(hostnames);
            await("everything to stop moving", this::isStill);
        }
    }

    private void applySettings() throws InterruptedException {
        var command = new ArrayList<>(List.of("cluster", "set"));
        context.scenario().settings().forEach((key, value) -> command.add(key + "=" + value));
        if (!context.scenario().settings().isEmpty()) {
            fleet.operate(command);
        }
    }

    /** A JVM's start keeps a core busy, so some cores are left for the boxes that already have leases to keep. */
    private void startBoxes() throws InterruptedException {
        int boxes = context.scenario().boxes();
        state = () -> "%,d of %,d boxes are in the roster".formatted(audit.admittedBoxes(), boxes);
        long began = Time.now();
        Tasks.all(
                fleet.nodes().machines(Role.BOX).stream()
                        .<Tasks.Task>map(machine -> () -> context.start(machine))
                        .toList(),
                Runtime.getRuntime().availableProcessors() / 2);
        await("every box to join", () -> audit.admittedBoxes() >= boxes);
        context.recorder().note(new Note.Step(Note.Step.BOXES_UP, began, Time.now()));
    }

    private void bind(List<String> hostnames) throws IOException, InterruptedException {
        state = () -> "importing %,d hostnames: %,d slots, %,d of them bound"
                .formatted(hostnames.size(), audit.slots(), audit.slots() - audit.unownedSlots());
        long began = Time.now();
        fleet.importHostnames(hostnames);
        context.recorder().note(new Note.Step(Note.Step.IMPORT, began, Time.now()));
        await("every hostname to be bound", () -> audit.slots() > 0 && audit.unownedSlots() == 0);
    }

    private void startEdges(List<String> hostnames) throws InterruptedException {
        state = () -> "starting the edges, and looking up every hostname";
        List<Machine> edges = fleet.nodes().machines(Role.EDGE);
        // Containers are woken later, all boxes at once.
        List<String> tried = context.scenario().containers() == null ? hostnames : List.of();
        Tasks.all(
                edges.stream()
                        .<Tasks.Task>map(edge -> () -> {
                            long launched = Time.now();
                            context.start(edge);
                            if (!context.observer().awaitServing(edge.name(), tried, launched)) {
                                throw new DrillFailure(edge.name() + " started, but does not serve");
                            }
                        })
                        .toList(),
                edges.size());
        List<String> unbound = context.observer().awaitBound(hostnames, Time.now() + LONGEST_WAIT);
        if (!unbound.isEmpty()) {
            throw new DrillFailure("the edges show no owner for %,d hostnames, such as %s"
                    .formatted(unbound.size(), unbound.getFirst()));
        }
    }

    private boolean isStill() {
        return audit.unownedSlots() == 0 && Time.now() - audit.lastMove() > STILL_FOR;
    }

    private void await(String what, BooleanSupplier done) throws InterruptedException {
        long deadline = Time.now() + LONGEST_WAIT;
        while (!done.getAsBoolean()) {
            if (Time.now() > deadline) {
                throw new DrillFailure(
                        "waited %.0f s for %s: %s".formatted(Time.seconds(LONGEST_WAIT), what, state.get()));
            }
            Time.sleep(50 * Time.MILLISECOND);
        }
    }
}
