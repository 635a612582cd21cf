package lamplighter.apps;

import java.util.List;
import java.util.Optional;
import lamplighter.protocol.agent.slots.NextRun;
import lamplighter.protocol.agent.slots.Want;

/** Passes one {@link App} from an agent to its successor in an upgrade in place, with its phase, its wants and its job. */
final class AppUpgrade {
    private final App app;
    private final BoxContext box;

    AppUpgrade(App app, BoxContext box) {
        this.app = app;
        this.box = box;
    }

    Optional<SavedApp> saveIfAwake(CarriedRequests carried) {
        if (!(app.phase() instanceof Phase.Awake awake)) {
            return Optional.empty();
        }
        WatchedRun run = awake.run();
        return Optional.of(new SavedApp(
                app.tenure.tenure().slot(),
                app.tenure.app().id(),
                run.definition(),
                app.versions.settled(),
                run.firstGeneration(),
                run.launchedAt,
                app.isEnding(),
                run.activity.save(),
                (int) Math.round(app.demand.perMinute()),
                app.demand.uses(),
                run.toCarry().stream().map(carried::add).toList(),
                life()));
    }

    /** Empty, too, if a new {@code App} would be just like it. */
    Optional<SavedApp.Asleep> saveIfAsleep() {
        boolean matters =
                !app.wants.isEmpty() || app.wants.hasMadeWay() || app.job.hasResult() || app.volume.isLoaded();
        return app.isAwake() || !matters || !app.isStaying()
                ? Optional.empty()
                : Optional.of(new SavedApp.Asleep(
                        app.tenure.tenure().slot(), app.tenure.app().id(), life()));
    }

    /** Another agent looks after its run from now on. Returns the requests that stay. */
    List<AppRequest> retire() {
        box.host.starts().gone(app);
        if (!(app.phase() instanceof Phase.Awake awake)) {
            return List.of();
        }
        awake.run().stopWatching();
        return awake.run().toCarry();
    }

    /** A start that the earlier agent had not launched begins again with its read. */
    void restore(SavedApp.Life life) {
        app.volume.restore(life.volume());
        app.wants.restore(life.wants());
        app.job.restore(life.job());
        if (life.phase() != Phase.Name.ASLEEP) {
            box.host.traffic().execute(app::wakeIfWanted);
        }
    }

    /** Takes over the run that an earlier agent had. */
    WatchedRun restore(SavedApp saved) {
        app.versions.wasRead(new NextRun(saved.settled(), null));
        app.footprint.expect(saved.perMinute(), saved.cost(), box.host.traffic().now());
        Optional.ofNullable(saved.life()).ifPresent(life -> app.volume.restore(life.volume()));
        var run = new WatchedRun(app, box.host, app.tenure, saved);
        if (!run.launch(box.habitsOf(saved.running()), saved.phase() == Phase.Name.WORKING)) {
            throw new IllegalStateException("the run of app %s was not handed over".formatted(app.tenure.app()));
        }
        Optional.ofNullable(saved.life()).ifPresent(this::restore);
        Optional.ofNullable(saved.life())
                .map(SavedApp.Life::checkpoint)
                .ifPresent(taken -> app.volume.checkpoint.restore(taken, saved.running()));
        if (run.isOnTrial()) {
            app.versions.inheritTrial(saved.running());
            app.wants.add(Want.DEPLOY);
        }
        app.beginIn(
                switch (saved.phase()) {
                    case STARTING -> new Phase.Starting(run);
                    case WORKING -> new Phase.Working(run);
                    case SERVING, STOPPING -> new Phase.Serving(run); // One that was stopping is told to again, below.
                    case ASLEEP, SAVING, READING, QUEUED ->
                        throw new IllegalStateException(
                                "app %s has a run while %s".formatted(app.tenure.app(), saved.phase()));
                });
        if (saved.phase() == Phase.Name.STOPPING) {
            run.stop();
        } else if (run.activity.hasBegun()) {
            app.tenure.served(saved.running());
        }
        return run;
    }

    private SavedApp.Life life() {
        return new SavedApp.Life(
                app.phase().name(),
                app.wants.save(),
                app.job.save(),
                app.volume.save(),
                app.phase() instanceof Phase.Working ? app.volume.checkpoint.save() : null);
    }
}
