package lamplighter.simulator.fleet;

import lamplighter.apps.LoadedVolume;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.state.app.AppRef;
import org.jspecify.annotations.Nullable;

/** What one run does with its volume, if it has one, with the checkers watching. */
public final class RunFiles {
    /** A key that makes an app write at every chance, or with {@code asked}, only for a request that is a write. */
    public static final String WRITES = "env.WRITES";

    private final ModelApps apps;
    private final SimulatedFleet fleet;
    private final AppRef app;
    private @Nullable String habit;
    private ModelKeeper.@Nullable Kept volume;

    RunFiles(ModelApps apps, AppRef app) {
        this.apps = apps;
        this.app = app;
        fleet = apps.agent.machine().fleet;
    }

    void mount(RunTenure run, Runnable endRun) {
        LoadedVolume loaded = run.volume();
        if (loaded != null) {
            volume = apps.agent.keeper().withHandle(loaded.handle());
            volume.mount(endRun);
            habit = run.definition().keys().get(WRITES);
        }
    }

    void unmount() {
        if (volume != null) {
            volume.unmount();
            volume = null;
        }
    }

    void writeByChance(double chance) {
        if (volume != null
                && apps.mayRun()
                && (habit == null ? apps.random.chance(chance) : chance == 1 || !habit.equals("asked"))) {
            long number = fleet.nextCount();
            fleet.observer().fileWritten(number, volume.latestWrite());
            volume.write(number);
        }
    }

    /** The run makes some output, for a request that came at that time. Run the result if that output gets out. */
    Runnable output(long askedAt) {
        long latest = volume == null ? 0 : volume.latestWrite();
        return () -> fleet.observer().fileShown(apps.agent, app, latest, askedAt);
    }
}
