package lamplighter.box.apps;

import static java.util.Objects.requireNonNullElse;

import java.util.function.Consumer;
import lamplighter.apps.Keeper;
import lamplighter.keeper.Counters;
import lamplighter.keeper.FromKeeper;
import lamplighter.keeper.ToKeeper;
import lamplighter.protocol.kernel.time.Waits;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Lineage;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.runner.volumes.KeeperLink;
import org.jspecify.annotations.Nullable;

/** The keeper's process, which the guard runs. */
record GuardedKeeper(KeeperLink link) implements Keeper {
    @Override
    public Volume load(AppVolume stored, Listener listener) {
        var volume = new Linked(link, listener);
        volume.handle = link.load(stored.id(), stored.bucket(), stored.mark(), volume);
        return volume;
    }

    @Override
    public Volume inherit(int handle, boolean isMounted, Listener listener) {
        var volume = new Linked(link, listener);
        volume.handle = handle;
        volume.counters = link.counters(handle);
        link.listen(handle, isMounted, volume);
        return volume;
    }

    @Override
    public void expect() {
        link.expect();
    }

    @Override
    public void setFormat(int format) {
        link.setFormat(format);
    }

    @Override
    public long restingBytes() {
        return link.restingBytes();
    }

    private static final class Linked implements Volume, Consumer<FromKeeper> {
        private final KeeperLink link;
        private final Listener listener;
        private int handle;

        /** Kept past the volume's end, since a slow client may still be taking a reply whose writes were saved. */
        private Counters counters = Counters.FAILED;

        Linked(KeeperLink link, Listener listener) {
            this.link = link;
            this.listener = listener;
        }

        @Override
        public void accept(FromKeeper news) {
            if (!(news instanceof FromKeeper.Ended)) {
                counters = link.counters(handle);
            }
            switch (news) {
                case FromKeeper.MovedOn _ -> listener.movedOn();
                case FromKeeper.Loaded _ -> listener.loaded();
                case FromKeeper.Opened opened ->
                    listener.opened(opened.mark(), requireNonNullElse(opened.lineage(), Lineage.NONE));
                case FromKeeper.Mounted _ -> listener.mounted();
                case FromKeeper.Unmounted unmounted -> listener.unmounted(unmounted.changes());
                case FromKeeper.Saved saved -> listener.saved(saved.mark());
                case FromKeeper.Wanted wanted -> listener.wanted(wanted.changes());
                case FromKeeper.Throttled _ -> listener.throttled();
                case FromKeeper.Edited edited -> listener.edited(edited.snapshot());
                case FromKeeper.Status status -> {
                    listener.counted(status.files());
                    listener.measured(status.bytes(), status.memoryBytes());
                }
                case FromKeeper.Ended ended -> listener.ended(causeOf(ended), ended.reason());
                default -> {} // For the guard.
            }
        }

        private static Cause causeOf(FromKeeper.Ended ended) {
            return switch (ended.cause()) {
                case CLOSED, ABANDONED -> Cause.CLOSED;
                case SUPERSEDED, OUTDATED -> Cause.OVERTAKEN;
                case STATE_LOST -> Cause.STATE_LOST;
                case FAILED -> Cause.FAILED;
            };
        }

        @Override
        public int handle() {
            return handle;
        }

        @Override
        public void open(long generation, long floor, @Nullable String incarnation) {
            link.send(new ToKeeper.Open(handle, generation, floor, incarnation));
        }

        @Override
        public void save(long changes) {
            link.send(new ToKeeper.Save(handle, changes));
        }

        @Override
        public void saveForPackets(long changes) {
            link.send(new ToKeeper.Save(handle, changes, true));
        }

        @Override
        public void edit(VolumeEdit edit) {
            link.send(new ToKeeper.Edit(handle, edit));
        }

        @Override
        public void measure() {
            link.send(new ToKeeper.Ask(handle));
        }

        @Override
        public void close() {
            link.send(new ToKeeper.Close(handle));
        }

        @Override
        public void setHeld(boolean isHeld) {
            link.send(new ToKeeper.Hold(handle, isHeld));
        }

        @Override
        public void abandon() {
            link.send(new ToKeeper.Abandon(handle));
        }

        @Override
        public long written() {
            return counters.written();
        }

        @Override
        public long changed() {
            return counters.changed();
        }

        @Override
        public long saved() {
            return counters.saved();
        }

        @Override
        public long nextWriteBack() {
            return counters.nextWriteBack();
        }

        @Override
        public long writtenBack() {
            return counters.writtenBack();
        }

        @Override
        public long mark() {
            return counters.mark();
        }

        @Override
        public Waits waits() {
            return counters.waits();
        }
    }
}
