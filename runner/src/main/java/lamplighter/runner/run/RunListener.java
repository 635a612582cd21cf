package lamplighter.runner.run;

import java.util.Optional;
import java.util.function.Consumer;
import lamplighter.protocol.agent.slots.ImageLookup;

/** Hears what becomes of runs. Each is reported gone exactly once, and only when nothing of it can run again. */
public interface RunListener {
    /** The callbacks get its image's digest, and how it failed, if it did. */
    static RunListener ofPreparation(Consumer<ImageLookup.Found> resolved, Consumer<Optional<String>> ended) {
        return new RunListener() {
            @Override
            public void started(int run, String address) {}

            @Override
            public void resolved(int run, ImageLookup.Found image) {
                resolved.accept(image);
            }

            @Override
            public void gone(int run, Ending ending) {
                ended.accept(ending.kind() == Ending.Kind.CLEAN ? Optional.empty() : Optional.of(ending.why()));
            }
        };
    }

    /** The app is to be reached at this address, once it listens. */
    void started(int run, String address);

    default void heldBack(int run, boolean isHeld) {}

    default void spawned(int run, Members members) {}

    /** The digest of the image that its definition names. */
    default void resolved(int run, ImageLookup.Found image) {}

    /** Just before {@link #gone}, if its sockets have yet to deliver what it wrote. */
    default void stillSending(int run) {}

    /** It was {@link Reach#HELD}, and is no longer. */
    default void released(int run) {}

    void gone(int run, Ending ending);
}
