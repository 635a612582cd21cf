package lamplighter.drill.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.HashMap;
import lamplighter.drill.observe.Observer;
import lamplighter.drill.observe.Prober.ProbeGroup;
import lamplighter.drill.record.Json;
import lamplighter.drill.record.Note;
import lamplighter.drill.record.Recorder;

/** Records what the runner of an attached fleet tells as it happens. A box is probed from its fault on, as in a local drill. */
record ToldNotes(Observer observer, Recorder recorder) {
    void follow(InputStream in) throws IOException {
        var groups = new HashMap<Integer, ProbeGroup>();
        var lines = new BufferedReader(new InputStreamReader(in, UTF_8));
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            Note note = Json.MAPPER.readValue(line, Note.class);
            recorder.note(note);
            if (note instanceof Note.Fault fault) {
                groups.put(fault.id(), observer.prober().probeBox(fault.node(), fault.probeOneIn()));
                observer.faultHappened();
            } else if (note instanceof Note.Lifted lifted) {
                requireNonNull(groups.remove(lifted.id()), "no such fault").lift();
                observer.faultHappened();
            }
        }
    }
}
