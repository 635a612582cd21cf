package lamplighter.runner.image;

import static java.lang.System.Logger.Level.INFO;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.runner.image.Waiters.Waiter;
import lamplighter.runner.registry.Registries;
import lamplighter.runner.registry.SettingsFiles;
import lamplighter.runner.run.DiskWork;
import lamplighter.runner.tools.Tool;
import org.jspecify.annotations.Nullable;

/**
 * Turns references into unpacked images. A definition's reference comes with its digest, but for the fetch that is to give it one. The
 * box's own is {@linkplain Pins pinned} at its first use. So a wake asks no registry, and an app does not change between wakes.
 * A pinned image is that image or a refusal. Apps that want the same {@link Name} share one pin and one fetch.
 *
 * <p>All calls and answers are on one thread, unless a method says otherwise. That thread never touches the disk.
 */
public final class Images {
    private static final System.Logger LOG = System.getLogger(Images.class.getName());
    private static final String QUEUE_IS_FULL = "too many fetches wait for its registry";

    private final Fetcher fetcher;
    private final ImageStore store;
    private final Executor thread;
    private final AllowedFolders allowed;
    private final FetchQueue fetches;
    private final Pins pins;
    private final Map<Wish, Waiters> waiting = new HashMap<>();

    /** With its urgency, so that it waits behind nothing less urgent. */
    private record Wish(Name name, Urgency urgency) {}

    /**
     * What a pin or a fetch belongs to. An app's own reference may be a stranger's once that app is deleted, so its text is not enough.
     *
     * @param isDefined whether a definition names it, and not the box's operator
     * @param owner whose own reference it is, or empty for one that the operator gave to all apps
     * @param digest what the definition is pinned to
     */
    public record Name(
            String reference,
            boolean isDefined,
            String owner,
            @Nullable String digest) {}

    /** What became of a wish for an image. */
    public sealed interface Outcome {}

    /** The image stays on the disk until it is released, once. A root folder has no digest. */
    public record Held(Image image, @Nullable String digest, Runnable release) implements Outcome {}

    public record Missing(String why) implements Outcome {}

    /** @param volumes as {@link Image#volumes} */
    public record Found(String digest, List<String> volumes) {}

    /** @param held null if it must be fetched */
    private record Look(ImageRef ref, @Nullable Held held) {}

    /**
     * @param allowed where a definition's image may lie on the machine
     * @param tools do all the work on an image's bytes, so they set what share of the machine a fetch gets
     * @param fetchers threads that may block, and that live as long as what they start
     */
    public Images(Path folder, List<Path> allowed, Function<Urgency, Tool> tools, Executor thread, Executor fetchers)
            throws IOException {
        fetcher = new Fetcher(folder, tools, new Registries(SettingsFiles.ofMachine()));
        store = fetcher.store;
        this.allowed = new AllowedFolders(allowed, folder);
        pins = new Pins(folder);
        this.thread = thread;
        fetches = new FetchQueue(thread, fetchers);
    }

    /**
     * Answers later. Before a fetch, it calls {@code mustWait}.
     *
     * @param isWanted whether the answer still matters. Any thread may ask.
     */
    public void hold(
            Name name,
            Urgency urgency,
            boolean mayFetch,
            BooleanSupplier isWanted,
            Runnable mustWait,
            Consumer<Outcome> then) {
        Consumer<Look> found = look -> {
            if (look.held() != null) {
                then.accept(look.held());
            } else if (!mayFetch) {
                then.accept(missing(name.reference(), "it is not at hand"));
            } else {
                mustWait.run();
                await(new Wish(name, urgency), look.ref(), new Waiter(isWanted, then));
            }
        };
        DiskWork.run(() -> look(name), thread, found, why -> then.accept(missing(name.reference(), why)));
    }

    /** Answers later, with the image that a definition's reference names now. It shares no earlier question, since a push may lie between. */
    public void lookUp(String reference, Consumer<Found> found, Consumer<Missing> failed) {
        Consumer<ImageRef> ask = ref -> {
            Runnable question = () -> {
                try {
                    Found image = fetcher.lookUp(ref);
                    thread.execute(() -> found.accept(image));
                } catch (IOException | RuntimeException | Error e) {
                    thread.execute(() -> failed.accept(missing(reference, causeOf(e))));
                }
            };
            if (!fetches.add(ref, Urgency.WANTED, question)) {
                failed.accept(missing(reference, QUEUE_IS_FULL));
            }
        };
        DiskWork.run(
                () -> allowed.confine(ImageRef.parse(reference)),
                thread,
                ask,
                why -> failed.accept(missing(reference, why)));
    }

    /**
     * Names the images that are to be evicted last, in place of those named before. It fetches nothing. A {@link Urgency#STANDING} fetch is
     * refused once it and the images before it would take more than a quarter of the disk, beside what running apps use.
     *
     * @param digests the most wanted first
     */
    public void keep(List<String> digests) {
        store.keep(digests);
    }

    /** Evicts unused images if something else has filled the disk, and syncs the new ones. On any thread that may block. */
    public void tend() throws IOException {
        store.downloads.removeOld();
        store.makeRoom(List.of());
        store.sync();
    }

    /** Blocks. */
    private @Nullable String pinOf(Name name) throws IOException {
        return name.isDefined() ? name.digest() : pins.of(name);
    }

    /** Blocks. An image that is at hand is confined too, since it may have been fetched under other flags. */
    private Look look(Name name) throws IOException {
        ImageRef named = ImageRef.parse(name.reference());
        ImageRef ref = name.isDefined() ? allowed.confine(named) : named;
        if (ref instanceof ImageRef.Folder(Path root)) {
            return new Look(ref, new Held(Image.ofFolder(root), null, () -> {}));
        }
        String pinned = pinOf(name);
        return new Look(
                ref,
                pinned == null
                        ? null
                        : fetcher.holdIfHere(ref, pinned)
                                .map(image -> held(image, pinned))
                                .orElse(null));
    }

    private Held held(Image image, String digest) {
        return new Held(image, digest, () -> store.release(digest));
    }

    private void await(Wish wish, ImageRef ref, Waiter waiter) {
        Waiters waiters = waiting.computeIfAbsent(wish, _ -> new Waiters());
        waiters.all.add(waiter);
        if (waiters.all.size() == 1 && !fetches.add(ref, wish.urgency(), () -> fetch(wish, ref, waiters))) {
            waiting.remove(wish);
            waiter.then().accept(missing(wish.name().reference(), QUEUE_IS_FULL));
        }
    }

    /** On a fetcher's thread. It holds the image itself until the waiters do, or another fetch could evict it in between. */
    private void fetch(Wish wish, ImageRef ref, Waiters waiters) {
        Name name = wish.name();
        String reference = name.reference();
        String pinned = null;
        try {
            pinned = pinOf(name); // Again, since a fetch may have ended during the look.
            String digest = pinned != null ? pinned : fetcher.digestOf(ref, wish.urgency());
            Image image = fetcher.obtain(reference, ref, digest, wish.urgency(), waiters);
            if (pinned == null && !name.isDefined() && !pinHeld(name, digest)) {
                fetch(wish, ref, waiters); // A fetch of another urgency has pinned it meanwhile.
                return;
            }
            LOG.log(INFO, "the image " + reference + " is pinned to sha256:" + digest);
            thread.execute(() -> {
                waiting.remove(wish);
                waiters.all.forEach(waiter -> {
                    store.holdOnceMore(digest);
                    waiter.then().accept(held(image, digest));
                });
                store.release(digest);
            });
        } catch (IOException | RuntimeException | Error e) {
            String why = causeOf(e);
            // Short, since a beat carries only the start of the cause.
            String what = pinned == null ? reference : "%s, pinned to sha256:%.12s,".formatted(reference, pinned);
            thread.execute(() -> {
                waiting.remove(wish);
                for (Waiter waiter : waiters.all) {
                    if (e instanceof Waiters.Gone && waiter.isWanted().getAsBoolean()) {
                        await(wish, ref, waiter); // It came as the fetch was ending.
                    } else {
                        waiter.then().accept(missing(what, why));
                    }
                }
            });
        }
    }

    /** Releases the image unless this pins it. */
    private boolean pinHeld(Name name, String digest) throws IOException {
        boolean isPinned = false;
        try {
            isPinned = pins.put(name, digest);
            return isPinned;
        } finally {
            if (!isPinned) {
                store.release(digest);
            }
        }
    }

    private static @Nullable String causeOf(Throwable failure) {
        return failure instanceof IOException ? failure.getMessage() : failure.toString();
    }

    private static Missing missing(String reference, @Nullable String why) {
        return new Missing("the image " + reference + " is unavailable: " + why);
    }
}
