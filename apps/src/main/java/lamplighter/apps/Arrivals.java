package lamplighter.apps;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.state.app.AppId;
import org.jspecify.annotations.Nullable;

/**
 * The apps of which this box has had a {@link Notice}, from then until it owns them or is called off. Each gets its image, and
 * whatever the loaders bring, side by side. Everything here runs on the traffic thread.
 */
final class Arrivals {
    /** Brings something besides the image that an app should have before it starts. A planned move waits for it. */
    @FunctionalInterface
    interface Loader {
        /** Must not block. {@code done} gets any failure, once and within a time limit, and may be called from within. */
        void load(Notice notice, Consumer<Optional<String>> done);
    }

    /** Hears nothing of a notice after its end. */
    interface Listener {
        default void noticed(Notice notice) {}

        default void hasImage(Notice notice) {}

        /** It has its image, and every loader has succeeded. */
        default void ready(Notice notice) {}

        /**
         * Comes once for each notice.
         *
         * @param claimed true once the slot is this box's, and its apps that were in use have been woken. False if the notice is
         *     called off, or another for the same app follows at once.
         */
        default void ended(Notice notice, boolean claimed) {}
    }

    private final class Arrival {
        final Notice notice;
        final Consumer<Optional<String>> prepared;
        int awaited = 1 + loaders.size();
        boolean hasImage;
        Optional<String> failure = Optional.empty();

        Arrival(Notice notice, Consumer<Optional<String>> prepared) {
            this.notice = notice;
            this.prepared = prepared;
        }

        void imageCame(Optional<String> itsFailure) {
            hasImage = itsFailure.isEmpty();
            if (hasImage && isCurrent()) {
                listeners.forEach(listener -> listener.hasImage(notice));
            }
            partCame(itsFailure);
        }

        void partCame(Optional<String> itsFailure) {
            failure = failure.or(() -> itsFailure);
            if (--awaited == 0 && isCurrent()) {
                prepared.accept(failure);
                if (failure.isEmpty()) {
                    listeners.forEach(listener -> listener.ready(notice));
                }
            }
        }

        boolean isCurrent() {
            return equals(byApp.get(notice.app().id()));
        }
    }

    private final @Nullable Preparer preparer;
    private final List<Loader> loaders = new ArrayList<>();
    private final List<Listener> listeners = new ArrayList<>();
    private final Map<AppId, Arrival> byApp = new LinkedHashMap<>();

    Arrivals(@Nullable Preparer preparer) {
        this.preparer = preparer;
    }

    void addLoader(Loader loader) {
        loaders.add(loader);
    }

    void addListener(Listener listener) {
        listeners.add(listener);
    }

    /** @param prepared gets any failure, also from a notice that takes this one's place */
    void add(Notice notice, Consumer<Optional<String>> prepared) {
        Arrival earlier = byApp.get(notice.app().id());
        var arrival = new Arrival(
                notice, earlier == null || earlier.awaited == 0 ? prepared : earlier.prepared.andThen(prepared));
        if (earlier != null) {
            end(earlier, false);
        }
        byApp.put(notice.app().id(), arrival);
        listeners.forEach(listener -> listener.noticed(notice));
        loaders.forEach(loader -> loader.load(notice, arrival::partCame));
        if (preparer == null
                || (earlier != null
                        && earlier.hasImage
                        && earlier.notice.definition().equals(notice.definition()))) {
            arrival.imageCame(Optional.empty());
        } else {
            preparer.prepare(notice, arrival::imageCame);
        }
    }

    void end(int slot, boolean claimed) {
        List.copyOf(byApp.values()).stream()
                .filter(arrival -> arrival.notice.slot() == slot)
                .forEach(arrival -> endForGood(arrival, claimed));
    }

    void callOff(Notice notice) {
        Arrival arrival = byApp.get(notice.app().id());
        if (arrival != null && arrival.notice.equals(notice)) {
            endForGood(arrival, false);
        }
    }

    /** The incarnation is over. */
    void callOffAll() {
        List.copyOf(byApp.values()).forEach(arrival -> endForGood(arrival, false));
    }

    private void endForGood(Arrival arrival, boolean claimed) {
        end(arrival, claimed);
        if (arrival.awaited > 0) {
            arrival.prepared.accept(Optional.of("it was called off"));
        }
    }

    private void end(Arrival arrival, boolean claimed) {
        byApp.remove(arrival.notice.app().id());
        if (preparer != null && !claimed) {
            preparer.callOff(arrival.notice.app());
        }
        listeners.forEach(listener -> listener.ended(arrival.notice, claimed));
    }
}
