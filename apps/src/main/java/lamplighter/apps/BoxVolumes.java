package lamplighter.apps;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.VolumeKeys;
import org.jspecify.annotations.Nullable;

/**
 * The volumes that a box has loaded and no run uses: those of sleeping apps, within a bound, and those of the apps that it expects. An
 * expected app's volume is loaded on the {@link Notice}, and opened as soon as the claim has landed (rule 26).
 */
final class BoxVolumes implements Arrivals.Loader, Arrivals.Listener {
    /** Each has a thread in the keeper. Beyond either bound, or the keeper's memory for them, those that have slept longest are closed. */
    static final int MOST_RESTING = 128;

    static final long MOST_RESTING_BYTES = 64L << 20;

    /** What the keeper counts for each volume beside its tree. */
    static final long BUFFER_BYTES = 512 << 10;

    /** After the claim, an app that is wanted asks for its volume once it has read its state. */
    private static final Duration KEPT_AFTER_CLAIM = LoadedVolume.LONGEST_WAIT;

    private record Expected(Notice notice, LoadedVolume volume) {}

    final HeardMarks marks = new HeardMarks();
    final VolumeSurvey survey;
    final LostWrites lost;
    /** Whether a head may name a checkpoint and its openers, as from bucket format 5. Any thread may set it. */
    volatile boolean canTakeBack;

    /** The one whose lease was last extended, until it is over. Any thread may set it. */
    volatile @Nullable String incarnation;

    private final BoxContext box;
    private final Scheduler traffic;
    private final AppEvents events;
    private final Map<AppId, Expected> expected = new LinkedHashMap<>();
    private final Set<HeldVolume> resting = new LinkedHashSet<>();

    BoxVolumes(BoxContext box, AppHost host) {
        this.box = box;
        traffic = host.traffic();
        events = host.events();
        lost = new LostWrites(box, host);
        survey = new VolumeSurvey(events, lost);
    }

    /** Why an app of that definition cannot have its folders here, or null. */
    @Nullable
    String objectionTo(Definition definition) {
        return box.host.starter().keeper() != null || definition.folders().isEmpty()
                ? null
                : VolumeKeys.needsContainers(box.name());
    }

    private Keeper keeper() {
        return requireNonNull(box.host.starter().keeper());
    }

    void expect() {
        Optional.ofNullable(box.host.starter().keeper()).ifPresent(Keeper::expect);
    }

    /**
     * The one that was loaded for a notice, if it will do. One that was opened will only at the very same generation, since otherwise
     * another box may have had the app in between.
     */
    @Nullable
    LoadedVolume takeExpected(AppRef app, AppVolume stored, long generation) {
        Expected ahead = expected.remove(app.id());
        if (ahead == null) {
            return null;
        }
        LoadedVolume loaded = ahead.volume();
        if (loaded.volume().id().equals(stored.id()) && loaded.mayBeOpenedAt(generation)) {
            return loaded;
        }
        loaded.close();
        return null;
    }

    LoadedVolume load(AppVolume stored) {
        return LoadedVolume.load(keeper(), stored, traffic);
    }

    LoadedVolume inherit(LoadedVolume.Saved saved) {
        return LoadedVolume.inherit(keeper(), saved, traffic);
    }

    void open(LoadedVolume volume, long generation, AppVolume stored) {
        volume.open(generation, marks.floorOf(stored), canTakeBack ? incarnation : null);
    }

    boolean isRetired() {
        return box.retired;
    }

    boolean isRidingOut() {
        return box.ridingOut;
    }

    BooleanSupplier watchBeats() {
        return box.watchBeats();
    }

    void opened(AppRef app, Duration took) {
        events.openedVolume(app.name(), took);
    }

    void ended(AppRef app, String why) {
        events.volumeEnded(app.name(), why);
    }

    // Sleeping apps.

    void rests(HeldVolume volume) {
        resting.remove(volume);
        long bytes = volume.memoryBytes()
                + resting.stream().mapToLong(HeldVolume::memoryBytes).sum();
        for (HeldVolume oldest : List.copyOf(resting)) {
            if (resting.size() < MOST_RESTING
                    && bytes <= MOST_RESTING_BYTES
                    && bytes + (resting.size() + 1) * BUFFER_BYTES <= keeper().restingBytes()) {
                break;
            } else if (oldest.isIdle()) {
                bytes -= oldest.memoryBytes();
                oldest.close();
            }
        }
        resting.add(volume);
    }

    /** A run has it, or it has ended. */
    void restsNoMore(HeldVolume volume) {
        resting.remove(volume);
    }

    // Expected apps.

    @Override
    public void load(Notice notice, Consumer<Optional<String>> done) {
        AppVolume stored = notice.state().volume();
        if (stored == null || notice.definition().folders().isEmpty() || objectionTo(notice.definition()) != null) {
            done.accept(Optional.ofNullable(objectionTo(notice.definition())));
            return;
        }
        LocalTick began = traffic.now();
        Expected forMove = expected.get(notice.app().id());
        if (forMove != null && forMove.notice().planned() && !notice.planned()) {
            // The owner has written on since, and an early run that read this would be lost at the opening.
            expected.remove(notice.app().id());
            forMove.volume().close();
        }
        LoadedVolume earlier = takeExpected(notice.app(), stored, notice.generation());
        LoadedVolume volume = earlier != null ? earlier : load(stored);
        expected.put(notice.app().id(), new Expected(notice, volume));
        volume.awaitLoaded(isLoaded -> {
            LoadedVolume.End end = volume.end();
            if (isLoaded && !volume.equals(earlier)) {
                events.loadedVolume(notice.app().name(), traffic.now().since(began));
            }
            // A volume that is lost is so on every box, and must not keep its app's neighbours from moving.
            done.accept(
                    isLoaded || (end != null && end.cause() == Keeper.Cause.STATE_LOST)
                            ? Optional.empty()
                            : Optional.of("its volume cannot be loaded: "
                                    + (end == null ? "the bucket does not answer" : end.reason())));
        });
    }

    /** What an early run of that notice may mount, or null. None of its output passes until the volume is opened, and found unchanged. */
    @Nullable
    LoadedVolume loadedFor(Notice notice) {
        Expected ahead = expected.get(notice.app().id());
        return ahead != null && ahead.notice().equals(notice) && ahead.volume().end() == null ? ahead.volume() : null;
    }

    /**
     * The slot is this box's, though its apps may not run yet. A notice is more than a hint only if the claim was made over the very
     * binding that it was read from, and carried out no order.
     *
     * @param sequence of the binding that claimed it
     */
    void claimed(int slot, long sequence) {
        for (Expected ahead : List.copyOf(expected.values())) {
            Notice notice = ahead.notice();
            if (notice.slot() == slot
                    && notice.binding().sequence() == sequence - 1
                    && notice.binding().orders().isEmpty()
                    && notice.wasInUse()) {
                open(ahead.volume(), notice.generation(), ahead.volume().volume());
            }
        }
    }

    /** An operator is about to edit the volume. One that is only loaded may stay, since its opening will find what has changed. */
    void closeIfOpened(AppId app) {
        Expected ahead = expected.get(app);
        if (ahead != null && !ahead.volume().isUnopened()) {
            expected.remove(app);
            ahead.volume().close();
        }
    }

    @Override
    public void ended(Notice notice, boolean claimed) {
        // Not at once, since another notice for the same app may follow.
        traffic.after(claimed ? KEPT_AFTER_CLAIM : Duration.ZERO, () -> {
            Expected ahead = expected.get(notice.app().id());
            if (ahead != null && ahead.notice().equals(notice) && !box.retired) {
                expected.remove(notice.app().id());
                ahead.volume().close();
            }
        });
    }

    /** The incarnation is over. The next one's lease must not let their early runs' writes be saved. */
    void closeExpected() {
        List<Expected> all = List.copyOf(expected.values());
        expected.clear();
        marks.clear();
        incarnation = null;
        all.forEach(ahead -> ahead.volume().close());
    }
}
