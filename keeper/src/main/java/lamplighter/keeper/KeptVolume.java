package lamplighter.keeper;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.keeper.FromKeeper.Cause;
import lamplighter.keeper.cache.Shelf;
import lamplighter.keeper.fuse.Delays;
import lamplighter.keeper.fuse.Mappings;
import lamplighter.keeper.loop.Loop;
import lamplighter.keeper.packets.PacketGate;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.volume.Answers;
import lamplighter.volume.Ending;
import lamplighter.volume.Mark;
import lamplighter.volume.SaveResult;
import lamplighter.volume.Volume;
import lamplighter.volume.VolumeStore;
import lamplighter.volume.tree.Progress;
import lamplighter.volume.tree.Tree;
import lamplighter.volume.tree.Usage;
import org.jspecify.annotations.Nullable;

/**
 * One volume in the keeper, from its {@code Load} to its end. It carries out orders on the volume's thread.
 *
 * <pre>
 * loading ──▶ loaded ──▶ opened ──▶ closing ──▶ ended       and from any of these, ended
 *             └── may be mounted, by one run at a time ──┘
 * </pre>
 *
 * An order to mount waits until the volume is loaded, and one to save or edit until it is opened and not held.
 */
final class KeptVolume implements Loader.Listener, Mounting.Host {
    private static final System.Logger LOG = System.getLogger(KeptVolume.class.getName());

    /** What an early run may write before it waits for its adoption. */
    private static final long MOST_UNOPENED_BYTES = 16 << 20;

    /** What a closed volume has not deleted by then is left to its next owner. */
    private static final Duration LONGEST_TIDYING = Duration.ofMinutes(1);

    private final ToKeeper.Load load;
    private final Loop loop;
    private final Shelf shelf;
    private final Allowance allowance;
    private final Answers answers;
    private final Loader loader;
    private final Consumer<FromKeeper> out;
    private final int handle;
    private @Nullable Counters counters;
    private @Nullable WriteBacks writeBacks;
    private @Nullable WaitClock waits;
    private Loader.@Nullable Loaded loaded;
    private @Nullable Saver saver;
    private ToKeeper.@Nullable Mount nextMount;
    private @Nullable Mounting mounting;
    private @Nullable String cgroup;
    private @Nullable PacketGate gate;

    /** How many of the tree's changes the app had made when the counters were last set. */
    private long appsChanges;

    /** From the opening until it has a saver. */
    private @Nullable Volume unattended;

    /** The most that was asked to be saved before it had a saver, or -1. */
    private long wantedEarly = -1;

    /** The most that the run's held replies and commits wait for. */
    private long awaited;

    /** How many changes the last save must cover. */
    private long closingAt = Long.MAX_VALUE;

    /** Those that came before it had a saver. */
    private final List<VolumeEdit> earlyEdits = new ArrayList<>(0);

    /** What follows the last save. */
    private @Nullable VolumeEdit replacement;

    private boolean isHeld;
    private boolean isReplacing;
    private boolean wasMounted;
    private boolean isClosing;
    private boolean hasEnded;

    KeptVolume(
            ToKeeper.Load load,
            Loop loop,
            VolumeStore store,
            Shelf shelf,
            Allowance allowance,
            BooleanSupplier leaseRunning,
            Consumer<FromKeeper> out) {
        this.load = load;
        this.loop = loop;
        this.shelf = shelf;
        this.allowance = allowance;
        this.out = out;
        handle = load.handle();
        answers = new Answers(store.context().bucket(), () -> tell(new FromKeeper.MovedOn(handle)));
        if (load.format() == null) {
            answers.stop(); // An agent of 0.7.0 could not read that news.
        }
        loader = new Loader(new VolumeStore(store.context().on(answers), store.id()), shelf, leaseRunning, this);
    }

    void start() {
        loop.execute(() -> {
            try {
                counters = Counters.create(Path.of(load.counters()));
                waits = new WaitClock(counters, loop);
                writeBacks = new WriteBacks(counters, loop);
                loader.read(new Mark(load.floor()));
            } catch (IOException e) {
                end(Cause.FAILED, "its counters cannot be made: " + e);
            }
        });
        loop.start(bug -> {
            LOG.log(Level.ERROR, "volume " + load.volume() + " failed", bug);
            end(Cause.FAILED, bug.toString());
        });
    }

    boolean hangs() {
        return loop.hangs();
    }

    /** From any thread. */
    void submit(ToKeeper.ForVolume order) {
        loop.execute(() -> {
            if (hasEnded) {
                return;
            }
            switch (order) {
                case ToKeeper.Open open -> loader.open(open);
                case ToKeeper.Mount mount -> mount(mount);
                case ToKeeper.Save save ->
                    requireNonNull(writeBacks).beforeOutput(unlessEnded(() -> saveForOutput(save)));
                case ToKeeper.Hold hold -> setHeld(hold.isHeld());
                case ToKeeper.Edit edit -> requireNonNull(writeBacks).beforeSave(unlessEnded(() -> edit(edit.edit())));
                case ToKeeper.Unmount part
                when Boolean.TRUE.equals(part.onlyReads()) ->
                    Optional.ofNullable(mounting).ifPresent(Mounting::failReads);
                case ToKeeper.Unmount _ -> unmount();
                case ToKeeper.Close _ -> close();
                case ToKeeper.Abandon _ -> end(Cause.ABANDONED, "as ordered");
                case ToKeeper.Ask _ -> tell(status());
            }
        });
    }

    private Runnable unlessEnded(Runnable task) {
        return () -> {
            if (!hasEnded) {
                task.run();
            }
        };
    }

    @Override
    public void loaded(Loader.@Nullable Loaded now) {
        loaded = now;
        if (now != null) {
            now.index().tree().shareMemory(allowance::mostForTree);
            if (load.format() != null && load.format() >= Format.V5) {
                now.index().tree().storeBirths();
            }
            account(now.index().tree());
            tell(new FromKeeper.Loaded(handle));
            mountNext();
        }
    }

    @Override
    public void opened(Volume volume, Loader.Loaded tree) {
        if (hasEnded) {
            return;
        }
        answers.stop();
        shelf.keepOnly(volume.objects());
        unattended = volume;
        if (!isHeld) {
            startSaver(volume, tree);
        }
        tell(new FromKeeper.Opened(handle, volume.mark().sequence(), volume.lineage()));
        catchUp();
    }

    private void setHeld(boolean next) {
        isHeld = next;
        if (!isHeld && unattended != null) {
            startSaver(unattended, requireNonNull(loaded));
            wantedEarly = Math.max(wantedEarly, 0); // Its answer tells those who wait that the counters have moved.
            catchUp();
        }
    }

    private void startSaver(Volume volume, Loader.Loaded tree) {
        unattended = null;
        saver = new Saver(volume, tree, loop, requireNonNull(writeBacks), this::saved);
        saver.start(this::end);
        if (counters != null) {
            counters.setSaved(0);
        }
        tellGate();
    }

    private void catchUp() {
        if (saver != null) {
            if (wantedEarly >= 0) {
                save(wantedEarly);
            }
            earlyEdits.forEach(this::edit);
        }
    }

    @Override
    public boolean reserve(long treeBytes) {
        return allowance.reserve(treeBytes);
    }

    @Override
    public boolean isInUse() {
        return wasMounted;
    }

    private void mount(ToKeeper.Mount order) {
        if (nextMount != null || mounting != null || isClosing) {
            tell(new FromKeeper.NotMounted(handle, isClosing ? "it is being closed" : "it is mounted already"));
        } else {
            nextMount = order;
            mountNext();
        }
    }

    private void mountNext() {
        if (nextMount != null && loaded != null) {
            wasMounted = true;
            if (nextMount.checkpoint() != null && saver != null) {
                saver.volume().beginProvisional(nextMount.checkpoint());
                // So that output waits even if the run has written nothing yet.
                loaded.index().tree().progress().countHold();
                changed();
            }
            cgroup = nextMount.cgroup();
            mounting = new Mounting(nextMount, loaded, loop, requireNonNull(waits), this);
            nextMount = null;
            account(loaded.index().tree());
            mounting.start();
        }
    }

    @Override
    public void gate(String network) throws IOException {
        Optional.ofNullable(gate).ifPresent(PacketGate::close);
        Progress progress = requireNonNull(loaded).index().tree().progress();
        gate = new PacketGate(
                network,
                loop,
                progress::written,
                requireNonNull(writeBacks),
                changes -> tell(new FromKeeper.Wanted(handle, changes)),
                this::countHeldOutput);
        tellGate();
    }

    private void tellGate() {
        if (gate != null && saver != null) {
            gate.saved(saver.volume().confirmed());
        }
    }

    @Override
    public void failed(String reason) {
        end(Cause.FAILED, reason);
    }

    @Override
    public void mounted(Mappings mappings) {
        Optional.ofNullable(cgroup).map(Path::of).ifPresent(mappings::setCgroup);
        requireNonNull(writeBacks).mounted(mappings);
        if (saver != null) {
            saver.wake();
        }
        tell(new FromKeeper.Mounted(handle));
    }

    @Override
    public void refuse(String reason) {
        release();
        tell(new FromKeeper.NotMounted(handle, reason));
    }

    @Override
    public void unmount() {
        if (mounting != null && mounting.isMounted()) {
            mounting.drain();
            release();
            long changes = changes();
            tell(new FromKeeper.Unmounted(handle, changes));
            save(changes);
            if (saver != null && !isClosing && !hasEnded) {
                saver.rest();
            }
        } else if (mounting != null || nextMount != null) {
            refuse("it was unmounted first");
        }
    }

    private void release() {
        nextMount = null;
        if (mounting != null && loaded != null) {
            mounting.close();
            mounting = null;
            awaited = 0;
            loaded.index().tree().forgetAll();
            changed();
            requireNonNull(writeBacks).unmounted();
            Optional.ofNullable(gate).ifPresent(PacketGate::unmounted);
        }
    }

    private void close() {
        if (!isClosing) {
            isClosing = true;
            unmount();
            closingAt = changes();
            save(closingAt);
        }
    }

    private void edit(VolumeEdit edit) {
        if (saver == null) {
            earlyEdits.add(edit);
        } else if (!edit.replaces()) {
            saver.volume().snapshot(edit.snapshot(), result -> {
                if (result instanceof SaveResult.Saved) {
                    saved();
                    tell(new FromKeeper.Edited(handle, edit.snapshot()));
                }
            });
        } else if (!isClosing) {
            replacement = edit;
            close();
        }
    }

    private void saveForOutput(ToKeeper.Save order) {
        long changes = order.changes();
        if (saver != null && changes > saver.volume().confirmed()) {
            saver.volume().confirm(this::saved);
        }
        if (mounting != null && saver != null && !Boolean.TRUE.equals(order.onlyPackets())) {
            awaited = Math.max(awaited, Math.min(changes, changes()));
            countHeldOutput();
        }
        save(changes);
    }

    private void countHeldOutput() {
        if (mounting != null && saver != null) {
            boolean isWaiting = awaited > saver.volume().saved() || (gate != null && gate.keepsRunWaiting());
            requireNonNull(waits).set(Delays.For.SAVE, isWaiting);
        }
    }

    private void save(long changes) {
        if (hasEnded) {
            return;
        }
        if (saver == null) {
            wantedEarly = Math.max(wantedEarly, changes);
        } else if (Math.min(changes, changes()) <= saver.volume().saved()) {
            saved();
        } else {
            saver.save(changes);
        }
    }

    private void saved() {
        if (saver != null && counters != null) {
            Volume volume = saver.volume();
            counters.setMark(volume.mark().sequence());
            counters.setSaved(volume.confirmed());
            // Each save is a trip of its own, even if output waits for the next already.
            requireNonNull(waits).set(Delays.For.SAVE, false);
            tellGate();
            countHeldOutput();
            Optional.ofNullable(loaded).ifPresent(now -> account(now.index().tree()));
            tell(new FromKeeper.Saved(handle, volume.confirmed(), volume.mark().sequence()));
            if (volume.saved() >= closingAt && replacement == null) {
                end(Cause.CLOSED, "as ordered");
            } else if (volume.saved() >= closingAt && replacement != null && !isReplacing) {
                isReplacing = true;
                volume.closeAndEdit(replacement, () -> end(Cause.CLOSED, "another version was to take its place"));
            }
        }
    }

    @Override
    public void changed() {
        if (loaded != null && counters != null) {
            Progress progress = loaded.index().tree().progress();
            if (progress.byTheApp() > appsChanges) {
                appsChanges = progress.byTheApp();
                counters.setChanged(progress.due());
            }
            counters.setWritten(progress.written());
            requireNonNull(writeBacks).changed();
            if (saver != null) {
                saver.changed();
            }
            account(loaded.index().tree());
        }
    }

    @Override
    public boolean hasRoom() {
        if (loaded == null) {
            return true;
        }
        Tree tree = loaded.index().tree();
        account(tree);
        boolean hasRoom = allowance.transit().mayGrow()
                && (saver != null ? saver.hasRoom() : tree.unsentBytes() < MOST_UNOPENED_BYTES && !tree.isCrowded());
        if (!hasRoom && saver != null && saver.volume().unsentBytes() == 0) {
            requireNonNull(writeBacks).letSavesGo();
            // The cut that would make room waits for the rest of the pages. They make objects, whose uploads then set
            // the pace.
            return writeBacks.holdsCut() && !saver.isFreeingMemory();
        }
        return hasRoom;
    }

    private void account(Tree tree) {
        if (hasEnded) {
            return;
        }
        long uploading = saver == null ? 0 : saver.volume().unsentBytes();
        allowance.holdTree(tree.usage().memory(), wasMounted && mounting == null);
        allowance.transit().set(tree.unsentBytes() + uploading + (mounting == null ? 0 : mounting.awaitedBytes()));
    }

    private long changes() {
        return loaded == null ? 0 : loaded.index().tree().progress().due();
    }

    private FromKeeper.Status status() {
        if (loaded == null) {
            return new FromKeeper.Status(handle, 0, 0, 0, 0, null);
        }
        Tree tree = loaded.index().tree();
        Usage usage = tree.usage();
        long stored = tree.storedBytes() + loaded.index().storedBytes();
        return new FromKeeper.Status(
                handle,
                usage.bytes(),
                usage.files(),
                stored,
                usage.memory(),
                allowance.resting().poolBytes());
    }

    @Override
    public void end(Ending ending) {
        if (isReplacing) {
            return;
        }
        Cause cause = switch (ending) {
            case Ending.Superseded _ -> Cause.SUPERSEDED;
            case Ending.StateLost _ -> Cause.STATE_LOST;
            case Ending.Closed _ -> Cause.ABANDONED;
        };
        end(cause, ending.reason());
    }

    @Override
    public void end(Cause cause, String reason) {
        if (hasEnded) {
            return;
        }
        hasEnded = true;
        if (counters != null) {
            // Before any call fails: an app may take an unreadable file for an empty one, and say so.
            if (cause != Cause.CLOSED) {
                counters.setWritten(Long.MAX_VALUE);
            }
            counters.release();
            counters = null;
            Path.of(load.counters()).toFile().delete();
        }
        Optional.ofNullable(gate).ifPresent(PacketGate::close);
        if (mounting != null) {
            mounting.close();
        }
        loader.close();
        shelf.close();
        allowance.release();
        if (saver != null && cause == Cause.CLOSED) {
            saver.closeAndTidy(loop::stop);
            loop.after(LONGEST_TIDYING, loop::stop);
        } else {
            loop.stop();
        }
        long mark = saver == null ? 0 : saver.volume().mark().sequence();
        out.accept(new FromKeeper.Ended(handle, cause, reason, mark));
    }

    private void tell(FromKeeper news) {
        if (!hasEnded) {
            out.accept(news);
        }
    }
}
