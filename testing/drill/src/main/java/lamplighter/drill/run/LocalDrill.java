package lamplighter.drill.run;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import lamplighter.drill.fleet.ContainerBoxes;
import lamplighter.drill.fleet.Layout;
import lamplighter.drill.fleet.Machine;
import lamplighter.drill.fleet.ProcessMeter;
import lamplighter.drill.fleet.ScenarioFleet;
import lamplighter.drill.observe.Observer;
import lamplighter.drill.observe.StoreMeter;
import lamplighter.drill.record.Note;
import lamplighter.drill.record.RecordDir;
import lamplighter.drill.record.Recorder;
import lamplighter.drill.record.Time;
import lamplighter.drill.scenario.Attachment.Edge;
import lamplighter.drill.scenario.Role;
import lamplighter.drill.scenario.Scenario;

/**
 * Runs a scenario on processes of this machine, and leaves its record.
 *
 * @param ownLauncher starts the store, which is part of the instrument
 * @param launcher starts what is measured
 */
public record LocalDrill(Path ownLauncher, Path launcher, Layout layout, RecordDir dir, PrintWriter progressOut) {
    private static final long SERVING_PERIOD = 20 * Time.SECOND;

    /** The store and the drill read one clock, but the audit log drops the microseconds. */
    private static final long CLOCK_TOLERANCE = 2 * Time.MILLISECOND;

    public void run() throws IOException, InterruptedException {
        Scenario scenario = layout.scenario();
        List<String> hostnames = DrillContext.hostnames(0, scenario.hostnames());
        try (var recorder = new Recorder(dir)) {
            var progress = new Progress(progressOut, recorder);
            try (var fleet = new ScenarioFleet(ownLauncher, launcher, layout, dir, progress::trouble);
                    var observer =
                            new Observer(recorder, edges(fleet), hostnames, scenario.traffic(), scenario.seed(), "");
                    var storeMeter = fleet.meterStore(recorder);
                    var tasks = new Tasks(progress::trouble)) {
                recorder.note(setup(scenario, fleet));
                var context = new DrillContext(scenario, fleet, observer, recorder, progress, tasks);
                new BringUp(context).run(dir.audit(), hostnames);
                play(context, storeMeter);
            }
        }
    }

    private static void play(DrillContext context, StoreMeter storeMeter) throws IOException, InterruptedException {
        var processMeter = new ProcessMeter(context.fleet().nodes(), context.recorder());
        context.progress().say("every hostname is bound; warming up");
        Scenario.Containers containers = context.scenario().containers();
        ContainerBoxes containerBoxes = context.fleet().containers();
        ContainerSteps containerSteps = containerBoxes == null
                ? null
                : new ContainerSteps(
                        context.observer(),
                        context.recorder(),
                        context.progress(),
                        containerBoxes.definitions(),
                        context.scenario().boxes());
        if (containerSteps != null) {
            containerSteps.beforeWarmUp();
        } else if (context.scenario().apps() != null) {
            ContainerSteps.wakeAll(context.observer());
        }
        context.observer().warmUp();
        boolean atPeak = context.scenario().traffic().shareOfPeak() > 0;
        Supplier<Duration> edgeCpuTime = context.fleet()::edgeCpuTime;
        if (atPeak) {
            // A first round lets the edges compile their code while they have cores to spare.
            context.observer().measurePeak(edgeCpuTime);
        }
        context.fleet().confineEdges();
        if (atPeak) {
            Note.Peak peak = context.observer().measurePeak(edgeCpuTime);
            long sustained = ShareOfPeak.send(
                    context.observer(), context.scenario().traffic().shareOfPeak(), peak, context.progress());
            context.recorder().note(new Note.Peak(peak.rps(), peak.edgeCores(), sustained));
        }
        context.progress().say("warm");
        long start = Time.now() + Observer.LEAD_IN;
        context.progress().startsAt(start);
        new EventPlayer(context).play(start);
        Double registryDownAt = containers == null ? null : containers.registryDownAtS();
        if (registryDownAt != null) {
            context.tasks().start(() -> {
                Time.sleepUntil(start + Time.of(registryDownAt));
                Objects.requireNonNull(containerBoxes).freezeRegistry();
                context.progress().say("the registry is down");
            });
        }
        var random = new Random(context.scenario().seed());
        context.tasks().start(() -> {
            Time.sleepUntil(start);
            context.tasks().every(Time.SECOND, storeMeter::read);
            context.tasks().every(Time.SECOND, context.observer()::meterMachine);
            context.tasks().every(Time.SECOND, () -> context.fleet().meterBoxes(context.recorder()));
            context.tasks().every(Observer.USAGE_PERIOD, processMeter::read);
            context.tasks().every(Observer.USAGE_PERIOD, context.observer()::meterNodes);
            context.tasks().every(SERVING_PERIOD, () -> {
                List<Machine> boxes = context.fleet().nodes().machines(Role.BOX);
                context.observer()
                        .views()
                        .askServing(boxes.get(random.nextInt(boxes.size())).name());
            });
            Time.sleep(Progress.PERIOD);
            context.tasks()
                    .every(
                            Progress.PERIOD,
                            () -> context.progress()
                                    .say("%s, bucket %,d/s"
                                            .formatted(context.observer().progress(), storeMeter.rps())));
        });
        context.observer().run(start, start + Time.of(context.scenario().durationS()));
        processMeter.read();
        if (containerSteps != null) {
            context.recorder().note(context.fleet().clocks());
            containerSteps.afterEnd();
        }
    }

    private static List<Edge> edges(ScenarioFleet fleet) {
        return fleet.nodes().machines(Role.EDGE).stream()
                .map(machine -> machine.nodes().getFirst())
                .map(node -> new Edge(node.name(), node.listen(), node.admin()))
                .toList();
    }

    private static Note.Setup setup(Scenario scenario, ScenarioFleet fleet) {
        List<Integer> sizes = fleet.nodes().machines(Role.BOX).stream()
                .map(machine -> machine.nodes().size())
                .toList();
        return new Note.Setup(
                scenario.about(),
                scenario.seed(),
                scenario.settings(),
                scenario.boxes(),
                scenario.hostnames(),
                edges(fleet).stream().map(Edge::name).toList(),
                /* attached= */ false,
                /* simulated= */ false,
                sizes.stream().reduce(1, Math::max),
                (int) sizes.stream().filter(size -> size == 1).count(),
                1,
                Observer.surveyRps(scenario.traffic()),
                0,
                CLOCK_TOLERANCE);
    }
}
