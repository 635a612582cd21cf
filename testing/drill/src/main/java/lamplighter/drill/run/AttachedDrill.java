package lamplighter.drill.run;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import lamplighter.drill.fleet.Definitions;
import lamplighter.drill.fleet.DrillFailure;
import lamplighter.drill.observe.AuditTail;
import lamplighter.drill.observe.Observer;
import lamplighter.drill.observe.StoreClock;
import lamplighter.drill.observe.StoreMeter;
import lamplighter.drill.observe.VictimDetector;
import lamplighter.drill.record.Note;
import lamplighter.drill.record.RecordDir;
import lamplighter.drill.record.Recorder;
import lamplighter.drill.record.Time;
import lamplighter.drill.scenario.Attachment;
import org.jspecify.annotations.Nullable;

/** Sends traffic to a fleet that someone else starts and faults, and records what it sees. It speaks only HTTP. */
public record AttachedDrill(
        Attachment fleet,
        List<String> hostnames,
        @Nullable Path auditLog,
        @Nullable Definitions definitions,
        RecordDir dir,
        PrintWriter progressOut) {
    private static final long LONGEST_WAIT = 120 * Time.SECOND;

    public void run() throws IOException, InterruptedException {
        try (var recorder = new Recorder(dir)) {
            var progress = new Progress(progressOut, recorder);
            try (var observer = new Observer(
                            recorder, fleet.edges(), hostnames, fleet.traffic(), fleet.seed(), fleet.adminToken());
                    var storeMeter = new StoreMeter(
                            fleet.store(),
                            Objects.requireNonNullElse(System.getenv("AWS_SECRET_ACCESS_KEY"), ""),
                            recorder);
                    var victimDetector = new VictimDetector(observer, fleet.probeOneIn());
                    var tasks = new Tasks(progress::trouble)) {
                StoreClock clock = StoreClock.measure(fleet.store())
                        .orElseThrow(() -> new DrillFailure("cannot read the clock of the store at " + fleet.store()));
                progress.say("the store's clock is %.3f s ahead, give or take %.3f s"
                        .formatted(Time.seconds(clock.ahead()), Time.seconds(clock.error())));
                recorder.note(setup(clock));
                fleet.boxes().forEach(box -> observer.views().setUp(box.name(), box.admin(), true));

                if (auditLog != null) {
                    tasks.start(() -> new AuditTail(observer).follow(auditLog));
                }
                if (fleet.notesOnInput()) {
                    tasks.start(() -> new ToldNotes(observer, recorder).follow(System.in));
                }
                if (definitions != null) {
                    definitions.send(fleet.edges().getFirst().admin(), fleet.adminToken());
                }
                progress.say("looking up %,d hostnames".formatted(hostnames.size()));
                List<String> unbound = observer.awaitBound(hostnames, Time.now() + LONGEST_WAIT);
                if (!unbound.isEmpty()) {
                    throw new DrillFailure("the edges show no owner for %,d hostnames, such as %s"
                            .formatted(unbound.size(), unbound.getFirst()));
                }
                if (auditLog == null) {
                    tasks.start(victimDetector::followMoves);
                }
                ContainerSteps containerSteps = definitions == null
                        ? null
                        : new ContainerSteps(
                                observer,
                                recorder,
                                progress,
                                definitions,
                                fleet.boxes().size());
                if (containerSteps != null) {
                    containerSteps.beforeWarmUp();
                }
                observer.warmUp();
                if (fleet.traffic().shareOfPeak() > 0) {
                    // Other machines' CPU cannot be read from here.
                    Note.Peak peak = observer.measurePeak(() -> Duration.ZERO);
                    ShareOfPeak.send(observer, fleet.traffic().shareOfPeak(), peak, progress);
                }
                long start = Time.now() + Observer.LEAD_IN;
                progress.say("every hostname is bound; time 0 is at " + (start + clock.ahead()) / Time.MILLISECOND
                        + " ms on the store's clock");
                progress.startsAt(start);
                tasks.start(() -> {
                    Time.sleepUntil(start);
                    tasks.every(Progress.PERIOD, () -> progress.say(observer.progress()));
                    tasks.every(Time.SECOND, storeMeter::read);
                    tasks.every(Time.SECOND, observer::meterMachine);
                    tasks.every(Observer.USAGE_PERIOD, observer::meterNodes);
                    // The detector's probes end at a read, so a fleet of containers must be told its faults.
                    if (containerSteps == null) {
                        victimDetector.patrol();
                    }
                });
                observer.run(start, start + Time.of(fleet.durationS()));
                if (containerSteps != null) {
                    containerSteps.afterEnd();
                }
            }
        }
    }

    private Note.Setup setup(StoreClock clock) {
        return new Note.Setup(
                fleet.about(),
                fleet.seed(),
                fleet.settings(),
                fleet.boxes().size(),
                hostnames.size(),
                fleet.edges().stream().map(Attachment.Edge::name).toList(),
                /* attached= */ true,
                /* simulated= */ false,
                0,
                0,
                fleet.probeOneIn(),
                Observer.surveyRps(fleet.traffic()),
                clock.ahead(),
                clock.error() + Time.of(fleet.clockToleranceMs() / 1000));
    }
}
