package lamplighter.simulator.fleet;

import java.util.ArrayList;
import java.util.List;
import lamplighter.apps.LoadedVolume;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.volume.Snapshot;
import org.jspecify.annotations.Nullable;

/** What one run does with its volume, if it has one, with the checkers watching. */
public final class RunFiles {
    /** A key that makes an app write at every chance, or with {@code asked}, only for a request that is a write. */
    public static final String WRITES = "env.WRITES";

    private final ModelApps apps;
    private final SimulatedFleet fleet;
    private final AppRef app;
    private @Nullable String habit;
    private final List<Long> written = new ArrayList<>();
    private ModelKeeper.@Nullable Kept volume;

    RunFiles(ModelApps apps, AppRef app) {
        this.apps = apps;
        this.app = app;
        fleet = apps.agent.machine().fleet;
    }

    /** The numbers of its writes. */
    List<Long> written() {
        return List.copyOf(written);
    }

    void mount(@Nullable LoadedVolume loaded, Definition definition, Runnable endRun) {
        if (loaded != null) {
            volume = apps.agent.keeper().withHandle(loaded.handle());
            volume.mount(endRun);
            habit = definition.keys().get(WRITES);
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
            written.add(number);
        }
    }

    /** The run makes some output, for a request that came at that time. Run the result if that output gets out. */
    Runnable output(long askedAt) {
        ModelKeeper.Kept read = volume;
        long latest = read == null ? 0 : read.latestWrite();
        List<Snapshot> snapshots = read == null ? List.of() : read.snapshots();
        return () -> {
            fleet.observer().fileShown(apps.agent, app, latest, askedAt);
            if (read != null) {
                fleet.observer().openingShown(apps.agent, read.id(), snapshots, askedAt);
            }
        };
    }
}
