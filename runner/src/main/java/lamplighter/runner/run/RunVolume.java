package lamplighter.runner.run;

import lamplighter.keeper.ToKeeper;
import lamplighter.volume.Excuse;

/** A run's volume, as its {@link RunKind} sees it. Only for the kind's thread. */
public interface RunVolume {
    VolumeMount wanted();

    /** Only once it is mounted. */
    Excuse excuseFromNow();

    /**
     * From now on the run ends if its volume does, and is unmounted once it is gone.
     *
     * @param release called once the keeper has no more use for the paths in the order
     * @param then called once it is mounted, unless the run is ending
     */
    void mount(ToKeeper.Mount order, Runnable release, Runnable then);
}
