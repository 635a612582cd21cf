package lamplighter.drill.run;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import lamplighter.drill.fleet.Definitions;
import lamplighter.drill.fleet.DrillFailure;
import lamplighter.drill.observe.Databases;
import lamplighter.drill.observe.Observer;
import lamplighter.drill.record.Note;
import lamplighter.drill.record.Recorder;

/** What a drill does besides if its apps are containers. */
record ContainerSteps(Observer observer, Recorder recorder, Progress progress, Definitions definitions, int boxes) {
    /** While some apps of a box wait, others can use its core. */
    private static final int FILLED_AT_ONCE_PER_BOX = 3;

    void beforeWarmUp() {
        progress.say("waking the apps, and filling their databases");
        new Databases(observer.edges(), FILLED_AT_ONCE_PER_BOX * boxes)
                .fill(definitions.apps())
                .forEach((app, status) -> {
                    if (status != Databases.DONE) {
                        throw new DrillFailure(app + " did not wake or fill its database: status " + status);
                    }
                });
        progress.say("every app is awake");
        observer.probeUntilSaved();
        wakeAll(observer);
    }

    static void wakeAll(Observer observer) {
        List<String> asleep = observer.wakeAll();
        if (!asleep.isEmpty()) {
            throw new DrillFailure("%,d apps did not wake, such as %s".formatted(asleep.size(), asleep.getFirst()));
        }
    }

    void afterEnd() {
        List<String> apps = definitions.appsWithVolumes();
        Map<String, Integer> statuses = new Databases(observer.edges(), boxes).check(apps.reversed());
        statuses.forEach((app, status) -> {
            if (status == Databases.DAMAGED) {
                progress.trouble("the database of " + app + " is damaged, or lacks a write");
            }
        });
        recorder.note(new Note.Databases(apps.size(), Collections.frequency(statuses.values(), Databases.DONE)));
    }
}
