package lamplighter.apps;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import org.jspecify.annotations.Nullable;

/**
 * The image of an app in the {@link StartQueue}. A start is given room only once its image is at hand, and only a fetch waits for a
 * registry's turn. So a registry that hangs holds up nothing but the images that it owes.
 */
final class AwaitedImage {
    enum State {
        LOOKING,
        ABSENT,
        FETCHING,
        AT_HAND
    }

    private final AppRef app;
    private final Definition version;
    private final Preparer.@Nullable Fetch images;
    private final Runnable changed;
    private Definition pinned;
    private State state = State.AT_HAND;

    AwaitedImage(AppRef app, Definition version, @Nullable Preparer preparer, Runnable changed) {
        this.app = app;
        this.version = version;
        this.changed = changed;
        pinned = version;
        images = preparer == null ? null : preparer.images();
        if (images != null) {
            state = State.LOOKING;
            images.look(app, version, isAtHand -> become(isAtHand ? State.AT_HAND : State.ABSENT));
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

    void fetch(Cores cores, Consumer<String> failed) {
        state = State.FETCHING;
        Runnable ended = cores.addFetch(version.imageSource());
        requireNonNull(images).fetch(app, version, digest -> pinned = version.pinnedTo(digest), failure -> {
            ended.run();
            become(failure.isEmpty() ? State.AT_HAND : State.ABSENT);
            failure.ifPresent(failed);
        });
    }

    private void become(State next) {
        state = next;
        changed.run();
    }
}
