package lamplighter.drill.run;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import lamplighter.drill.fleet.ContainerBoxes;
import lamplighter.drill.fleet.DrillFailure;
import lamplighter.drill.observe.Databases;
import lamplighter.drill.record.Note;
import lamplighter.drill.record.Time;
import lamplighter.drill.scenario.Scenario;

/** What a drill does besides if its apps are containers. */
record ContainerSteps(DrillContext context, Scenario.Containers containers, ContainerBoxes boxes) {
    /** While some apps of a box wait, others can use its core. */
    private static final int FILLED_AT_ONCE_PER_BOX = 3;

    void beforeWarmUp() throws IOException {
        context.progress().say("waking the apps, and filling their databases");
        new Databases(
                        context.observer().edges(),
                        FILLED_AT_ONCE_PER_BOX * context.scenario().boxes())
                .fill(List.copyOf(boxes.definitions().keySet()))
                .forEach((app, status) -> {
                    if (status != Databases.DONE) {
                        throw new DrillFailure(app + " did not wake or fill its database: status " + status);
                    }
                });
        context.progress().say("every app is awake");
        context.observer().probeUntilSaved();
    }

    void play(long start) {
        Double downAt = containers.registryDownAtS();
        if (downAt != null) {
            context.tasks().start(() -> {
                Time.sleepUntil(start + Time.of(downAt));
                boxes.freezeRegistry();
                context.progress().say("the registry is down");
            });
        }
    }

    void afterEnd() throws IOException {
        context.recorder().note(context.fleet().clocks());
        List<String> apps = boxes.definitions().entrySet().stream()
                .filter(app -> app.getValue().containsKey("volume"))
                .map(Map.Entry::getKey)
                .toList();
        Map<String, Integer> statuses =
                new Databases(context.observer().edges(), context.scenario().boxes()).check(apps.reversed());
        statuses.forEach((app, status) -> {
            if (status == Databases.DAMAGED) {
                context.progress().trouble("the database of " + app + " is damaged, or lacks a write");
            }
        });
        context.recorder()
                .note(new Note.Databases(apps.size(), Collections.frequency(statuses.values(), Databases.DONE)));
    }
}
