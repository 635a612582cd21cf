package lamplighter.drill.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import lamplighter.drill.history.OwnershipHistory;
import lamplighter.drill.history.Reader;
import lamplighter.drill.history.Replay;
import lamplighter.drill.history.Run;
import lamplighter.drill.record.Json;
import lamplighter.drill.record.Note;
import lamplighter.drill.record.RecordDir;
import lamplighter.drill.record.Time;
import lamplighter.drill.scenario.OutsideFault;

/** The judgement of one record, and its figures. It reads nothing but the record, so it can be repeated anywhere. */
public record Report(ObjectNode json, String timeline) {

    /** @param outside the faults of an attached drill */
    public static Report of(RecordDir dir, Path auditLog, List<OutsideFault> outside) throws IOException {
        Run run = Run.read(dir, outside);
        var history = new OwnershipHistory();

        var darkTimes = new DarkTimes(run, history);
        var darkHostnames = new DarkHostnames(run, darkTimes);
        var bucket = new BucketFigures(run);
        List<Figures> figures = List.of(
                new DarkFigures(run, darkTimes),
                new ContainerFigures(run, darkTimes),
                darkHostnames,
                new RequestFigures(run, history),
                new FailureFigures(run, history),
                new OutageFigures(run, history),
                new OwnershipFigures(run, history),
                new StartFigures(run, history),
                bucket,
                new UsageFigures(),
                new GrowthFigures(run));
        var readers = new ArrayList<Reader>();
        readers.add(darkTimes);
        readers.addAll(figures);
        Replay.of(dir, auditLog, run, history, readers);

        ObjectNode json = conditions(run);
        json.setAll(Judge.verdict(dir, auditLog, run));
        figures.forEach(some -> some.writeTo(json));
        OrphansComeBack.judge(run, darkTimes, json);
        return new Report(json, Timeline.draw(run, darkHostnames.bySecond(), bucket.loads()));
    }

    private static ObjectNode conditions(Run run) {
        Note.Setup setup = run.setup();
        ObjectNode json = Json.MAPPER
                .createObjectNode()
                .put("about", setup.about())
                .put("seed", setup.seed())
                .put("boxes", setup.boxes())
                .put("hostnames", setup.hostnames())
                .put("edges", setup.edges().size())
                .put("duration_s", Time.seconds(run.length()))
                .put("boxes_per_process", setup.attached() ? null : setup.boxesPerProcess())
                .put("boxes_in_own_process", setup.attached() ? null : setup.boxesInOwnProcess());
        setup.settings().forEach(json.putObject("settings")::put);
        return json;
    }

    public boolean promisesKept() {
        return json.path("violations").isEmpty();
    }

    /** Writes the report and the timeline beside the record. */
    public void save(RecordDir dir) throws IOException {
        Files.writeString(dir.report(), json.toPrettyString() + "\n");
        Files.writeString(dir.timeline(), timeline);
    }

    public void printVerdict(RecordDir dir, PrintWriter out) {
        out.printf("%-9s %s, %s%n", "report", dir.report(), dir.timeline().getFileName());
        Verdict.print(json, out);
    }
}
