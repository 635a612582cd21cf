package lamplighter.box.apps;

import java.util.concurrent.Executor;
import lamplighter.apps.Keeper;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Lineage;
import lamplighter.protocol.state.app.VolumeEdit;
import org.jspecify.annotations.Nullable;

/** Its volumes open at once, and never save what the test says was written. */
final class UnsavingKeeper implements Keeper {
    volatile long written;

    private final Executor traffic;

    UnsavingKeeper(Executor traffic) {
        this.traffic = traffic;
    }

    @Override
    public Volume load(AppVolume stored, Listener listener) {
        traffic.execute(listener::loaded);
        return new Volume() {
            @Override
            public int handle() {
                return 1;
            }

            @Override
            public void open(long generation, long floor, @Nullable String incarnation) {
                traffic.execute(() -> listener.opened(floor, Lineage.NONE));
            }

            @Override
            public long written() {
                return written;
            }

            @Override
            public long saved() {
                return 0;
            }

            @Override
            public void save(long changes) {}

            @Override
            public void setHeld(boolean isHeld) {}

            @Override
            public void edit(VolumeEdit edit) {}

            @Override
            public void measure() {}

            @Override
            public void close() {}

            @Override
            public void abandon() {}
        };
    }

    @Override
    public Volume inherit(int handle, boolean isMounted, Listener listener) {
        throw new UnsupportedOperationException();
    }
}
