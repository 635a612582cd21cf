package lamplighter.apps;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.function.Consumer;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.ImageLookup;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.Definition;
import org.jspecify.annotations.Nullable;

/**
 * The image of an app in the {@link StartQueue}. A start is given room only once its image is at hand, and only a fetch waits for a
 * registry's turn. So a registry that hangs holds up nothing but the images that it owes.
 *
 * <p>A version that lacks its digest or its folders gets them from this fetch, and is not started before the bucket has them. One that
 * names no image gets the folders of the box's at each start, since that image is no part of it (rule 30).
 */
final class AwaitedImage {
    enum State {
        LOOKING,
        ABSENT,
        FETCHING,
        AT_HAND
    }

    private final AppTenure tenure;
    private final Scheduler traffic;
    private final Definition version;
    private final boolean hasServed;
    private final Preparer.@Nullable Fetch images;
    private final NextImage ahead;
    private final Runnable changed;
    private Definition pinned;
    private Optional<String> objection = Optional.empty();
    private State state = State.AT_HAND;
    private Runnable callOff = () -> {};

    AwaitedImage(AppTenure tenure, NextVersion versions, AppHost host, NextImage ahead, Runnable changed) {
        Preparer preparer = host.preparer();
        this.tenure = tenure;
        traffic = host.traffic();
        version = versions.next();
        hasServed = versions.hasServed(version);
        this.ahead = ahead;
        this.changed = changed;
        pinned = version;
        images = preparer == null ? null : preparer.images();
        if (images != null && version.isIncomplete()) {
            state = State.ABSENT;
        } else if (images != null) {
            state = State.LOOKING;
            images.look(tenure.app(), version, this::resolved, isAtHand -> {
                if (isAtHand && objection.isEmpty()) {
                    pin();
                } else { // The fetch reports an objection.
                    become(State.ABSENT);
                }
            });
        }
    }

    State state() {
        return state;
    }

    boolean isOf(Definition other) {
        return version.equals(other);
    }

    /** With the digest that was fetched, so that its run asks no registry. */
    Definition pinned() {
        return pinned;
    }

    void fetch(Cores cores, Urgency urgency, Consumer<String> failed) {
        state = State.FETCHING;
        Runnable ended = cores.addFetch(version.imageSource());
        Consumer<Optional<String>> fetched = failure -> {
            ended.run();
            Optional<String> why = failure.or(() -> objection);
            if (why.isPresent()) {
                become(State.ABSENT);
                failed.accept(why.get());
            } else {
                pin();
            }
        };
        Optional<String> known = ahead.takeFailureOf(version);
        if (known.isPresent()) {
            traffic.execute(() -> fetched.accept(known));
        } else {
            callOff = requireNonNull(images).begin(tenure.app(), version, urgency, this::resolved, fetched);
        }
    }

    /** Nothing awaits it any more. The guard goes on for a moment, in case the app's next version has the same image. */
    void drop() {
        if (state == State.FETCHING) {
            callOff.run();
        }
    }

    private void resolved(ImageLookup.Found image) {
        if (version.isIncomplete() || version.image().isEmpty()) {
            objection = hasServed ? Optional.empty() : image.objectionTo(version);
            pinned = image.complete(version);
        }
    }

    private void pin() {
        if (pinned.equals(version)) {
            become(State.AT_HAND);
            return;
        }
        tenure.pin(
                pinned,
                stored -> traffic.execute(() -> {
                    pinned = stored;
                    become(State.AT_HAND);
                }));
    }

    private void become(State next) {
        state = next;
        changed.run();
    }
}
