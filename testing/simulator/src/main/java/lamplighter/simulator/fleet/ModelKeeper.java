package lamplighter.simulator.fleet;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.apps.Keeper;
import lamplighter.protocol.kernel.Scope;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.simulator.kernel.VirtualProcess;
import lamplighter.volume.Answers;
import lamplighter.volume.Contents;
import lamplighter.volume.Ending;
import lamplighter.volume.Mark;
import lamplighter.volume.ObjectId;
import lamplighter.volume.OpenResult;
import lamplighter.volume.ReadResult;
import lamplighter.volume.SaveResult;
import lamplighter.volume.Snapshot;
import lamplighter.volume.View;
import lamplighter.volume.VolumeId;
import lamplighter.volume.VolumeStore;
import org.jspecify.annotations.Nullable;

/**
 * A box's keeper, in a process of its own. It keeps volumes with the shipped protocol, but in place of a tree of files each holds one
 * number: that of its latest write.
 */
public final class ModelKeeper implements Keeper {
    private static final Duration UNASKED_AFTER = Duration.ofSeconds(5);
    private static final Duration LATE_OPENING = Duration.ofSeconds(20);

    /** So many small transactions fill what a head carries, which then becomes an object. */
    private static final int WRITES_PER_OBJECT = 24;

    private final ModelApps apps;
    private final BoxMachine machine;
    private final List<Kept> byHandle = new ArrayList<>();
    private VirtualProcess process;
    private long measuredBytes;

    ModelKeeper(ModelApps apps, BoxMachine machine) {
        this.apps = apps;
        this.machine = machine;
        process = machine.spawn(machine.name() + "/keeper");
    }

    public VirtualProcess process() {
        return process;
    }

    /** From now on it says that each volume holds that much. */
    public void measures(long bytes) {
        measuredBytes = bytes;
    }

    /** Its guard ends the runs that had volumes, and starts another. */
    public void crash() {
        if (apps.agent.process().isAlive() && !machine.isPaused()) {
            process.kill();
            process = machine.spawn(machine.name() + "/keeper");
            List.copyOf(byHandle).forEach(kept -> kept.end(Cause.FAILED, "the keeper died"));
        }
    }

    /** Its open volumes upload as fast as they may, as if their apps wrote large files, for as long as that holds. */
    public void streamWhile(BooleanSupplier goesOn) {
        byHandle.forEach(kept -> kept.stream(goesOn));
    }

    @Override
    public Volume load(AppVolume stored, Listener listener) {
        var kept = new Kept(stored, listener);
        byHandle.add(kept);
        kept.order(() -> kept.read(stored.mark()));
        return kept;
    }

    @Override
    public Volume inherit(int handle, boolean isMounted, Listener listener) {
        Kept kept = byHandle.get(handle);
        kept.listeners.add(listener);
        return kept;
    }

    Kept withHandle(int handle) {
        return byHandle.get(handle);
    }

    /** One loading of a volume. Its counters are shared memory, and all else passes through a pipe. */
    final class Kept implements Volume, Contents {
        private final int handle = byHandle.size();
        private final Scope scope = new Scope(machine.contextOf(process));
        private final Answers answers;
        private final VolumeStore store;

        /** The last is the acting agent's. The others hear only of saves, and of the end. */
        private final List<Listener> listeners = new ArrayList<>();

        private Scheduler.Timer reading = Scheduler.Timer.NONE;
        private Scheduler.Timer lateOpening = Scheduler.Timer.NONE;
        private boolean isOpening;
        private @Nullable View view;
        private lamplighter.volume.@Nullable Volume opened;
        private @Nullable Runnable endRun;
        private final List<Long> unsaved = new ArrayList<>();
        private LocalTick throttledAt = LocalTick.LONG_AGO;
        private @Nullable ObjectId pack;
        private long packedAt;
        private long latest;
        private long written;
        private long saved = -1;
        private long wantedEarly;
        private final List<VolumeEdit> edits = new ArrayList<>(0);
        private boolean isHeld;
        private boolean isReplacing;
        private boolean wasMounted;
        private boolean hasEnded;

        Kept(AppVolume stored, Listener listener) {
            answers = new Answers(
                    scope.context().bucket(),
                    () -> tell(told -> {
                        watchOpening();
                        told.movedOn();
                    }));
            store = new VolumeStore(scope.context().on(answers), new VolumeId(stored.id()));
            listeners.add(listener);
        }

        private void order(Runnable task) {
            process.execute(() -> {
                if (!hasEnded) {
                    task.run();
                }
            });
        }

        private void tell(Consumer<Listener> news) {
            apps.traffic.execute(() -> news.accept(listeners.getLast()));
        }

        private void tellAll(Consumer<Listener> news) {
            apps.traffic.execute(() -> List.copyOf(listeners).forEach(news));
        }

        private void read(long floor) {
            reading = store.read(new Mark(floor), result -> {
                if (result instanceof Ending.StateLost lost) {
                    end(lost);
                    return;
                } else if (result instanceof ReadResult.Found(View found)) {
                    view = found;
                    latest = numberIn(found.root());
                }
                tell(Listener::loaded);
            });
        }

        @Override
        public void open(long generation, long floor, @Nullable String incarnation) {
            isOpening = true;
            watchOpening();
            order(() -> {
                reading.cancel();
                var _ = store.open(
                        generation,
                        incarnation,
                        new Mark(floor),
                        view,
                        () -> apps.servingLeft().isPositive(),
                        result -> {
                            switch (result) {
                                case OpenResult.Opened(var volume, boolean isUnchanged) -> opened(volume, isUnchanged);
                                case Ending ending -> end(ending);
                            }
                        });
            });
        }

        /** A wait that ends with no lease is no failed start, since an outage moves nothing. The agent's lease decides, of which the guard may hear late. */
        private void checkOpening() {
            if (apps.servingLeft().isPositive() || !apps.agent.wouldServe().isEmpty()) {
                failOpening();
            } else {
                watchOpening();
            }
        }

        /** An opening that the bucket keeps answering is only slow. */
        private void watchOpening() {
            lateOpening.cancel();
            if (isOpening && !hasEnded) {
                lateOpening = apps.traffic.after(LATE_OPENING, this::checkOpening);
            }
        }

        private void failOpening() {
            if (isOpening && !hasEnded) {
                machine.fleet.observer().openingFailed(id());
            }
        }

        private void opened(lamplighter.volume.Volume volume, boolean isUnchanged) {
            answers.stop();
            opened = volume;
            if (wasMounted && !isUnchanged) {
                end(Cause.OVERTAKEN, "it has changed since it was loaded");
                return;
            }
            latest = wasMounted ? latest : numberIn(volume.root());
            machine.fleet.observer().fileSaved(numberIn(volume.root())); // Its writer may never have heard of that.
            volume.attach(this, this::end);
            saved = isHeld ? saved : 0;
            long mark = volume.mark().sequence();
            tell(listener -> {
                isOpening = false;
                listener.opened(mark, volume.lineage());
            });
            makeEdits();
        }

        @Override
        public void save(long changes) {
            order(() -> saveThen(changes, () -> {}));
        }

        @Override
        public void setHeld(boolean next) {
            order(() -> {
                isHeld = next;
                if (!isHeld && opened != null) {
                    saved = 0;
                    saveThen(wantedEarly, () -> {});
                    makeEdits();
                }
            });
        }

        private void saveThen(long changes, Runnable then) {
            if (isHeld) {
                wantedEarly = Math.max(wantedEarly, changes);
            } else if (opened != null) {
                opened.save(Math.min(changes, written), result -> {
                    if (result instanceof SaveResult.Saved && !hasEnded) {
                        noteSaved();
                        then.run();
                    }
                });
            }
        }

        private void noteSaved() {
            for (; saved < requireNonNull(opened).saved(); saved++) {
                machine.fleet.observer().fileSaved(unsaved.removeFirst());
            }
            LocalTick throttled = scope.context().bucketHealth().writeThrottledAt();
            if (throttledAt.isBefore(throttled)) {
                throttledAt = throttled;
                tell(Listener::throttled);
            }
            long mark = opened.mark().sequence();
            tellAll(listener -> listener.saved(mark));
        }

        @Override
        public void edit(VolumeEdit edit) {
            order(() -> {
                edits.add(edit);
                makeEdits();
            });
        }

        private void makeEdits() {
            while (opened != null && !isHeld && !edits.isEmpty()) {
                var volume = opened;
                VolumeEdit edit = edits.removeFirst();
                if (edit.replaces()) {
                    saveThen(written, () -> {
                        isReplacing = true;
                        volume.closeAndEdit(edit, () -> end(Cause.CLOSED, "another version was to take its place"));
                    });
                } else {
                    volume.snapshot(edit.snapshot(), result -> {
                        if (result instanceof SaveResult.Saved && !hasEnded) {
                            noteSaved();
                            tell(listener -> listener.edited(edit.snapshot()));
                        }
                    });
                }
            }
        }

        @Override
        public void measure() {
            order(() -> tell(listener -> listener.measured(measuredBytes, 0)));
        }

        @Override
        public void close() {
            order(() -> saveThen(written, () -> end(Cause.CLOSED, "as ordered")));
        }

        @Override
        public void abandon() {
            order(() -> end(Cause.CLOSED, "as ordered"));
        }

        private void end(Ending ending) {
            if (!isReplacing) {
                end(ending instanceof Ending.StateLost ? Cause.STATE_LOST : Cause.OVERTAKEN, ending.reason());
            }
        }

        private void end(Cause cause, String reason) {
            if (hasEnded) {
                return;
            }
            if (cause == Cause.FAILED) {
                failOpening();
            }
            hasEnded = true;
            written = cause == Cause.CLOSED && written == saved ? written : Long.MAX_VALUE;
            scope.close();
            if (opened != null) {
                opened.close();
            }
            tellAll(listener -> listener.ended(cause, reason));
            if (endRun != null) {
                endRun.run();
            }
        }

        private void stream(BooleanSupplier goesOn) {
            order(() -> {
                if (opened != null && goesOn.getAsBoolean()) {
                    opened.add(new byte[1]);
                    opened.awaitRoom(() -> stream(goesOn));
                }
            });
        }

        // For a run.

        /** @param ifEnded ends the run */
        void mount(Runnable ifEnded) {
            if (endRun != null) {
                throw new IllegalStateException("volume " + store.id() + " is mounted by two runs");
            }
            endRun = ifEnded;
            wasMounted = true;
            if (hasEnded) {
                ifEnded.run();
            } else {
                tell(Listener::mounted);
            }
        }

        void unmount() {
            endRun = null;
            order(() -> {
                long changes = written;
                tell(listener -> listener.unmounted(changes));
                saveThen(changes, () -> {});
            });
        }

        String id() {
            return store.id().toString();
        }

        List<Snapshot> snapshots() {
            return opened == null ? List.of() : opened.snapshots();
        }

        /** 0 if it has had none. */
        long latestWrite() {
            return latest;
        }

        void write(long number) {
            latest = number;
            if (!hasEnded) {
                unsaved.add(number);
                long changes = ++written;
                process.after(UNASKED_AFTER, () -> {
                    if (!hasEnded && saved < changes) {
                        saveThen(changes, () -> {});
                    }
                });
            }
        }

        @Override
        public int handle() {
            return handle;
        }

        @Override
        public long written() {
            return written;
        }

        @Override
        public long changed() {
            return Math.max(0, saved) + unsaved.size();
        }

        @Override
        public long saved() {
            return saved;
        }

        @Override
        public byte[] root() {
            if (opened != null && written >= packedAt + WRITES_PER_OBJECT) {
                packedAt = written;
                Optional.ofNullable(pack).ifPresent(opened::drop);
                pack = opened.add(new byte[1]).id();
            }
            return Longs.toByteArray(latest);
        }

        @Override
        public List<ObjectId> hot() {
            return List.of();
        }

        @Override
        public long changes() {
            return written;
        }

        private static long numberIn(byte[] root) {
            return root.length == 0 ? 0 : Longs.fromByteArray(root);
        }
    }
}
