package lamplighter.runner.image;

import static java.lang.System.Logger.Level.INFO;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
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

    private final ImageTools tools;
    private final ImageFolder folder;
    private final Executor thread;
    private final AllowedFolders allowed;
    private final FetchQueue fetches;
    private final Pins pins;
    private final Map<Name, List<Consumer<Outcome>>> waiting = new HashMap<>();

    /** For the fetchers' threads. Different names may turn out to need the same. */
    private final Map<Download, CompletableFuture<Boolean>> downloads = new ConcurrentHashMap<>();

    /** With its source, so that one which hangs or fails affects only those who named it. */
    private record Download(ImageRef ref, String digest) {}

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

    /** @param held null if it must be fetched */
    private record Look(ImageRef ref, @Nullable Held held) {}

    /**
     * @param allowed where a definition's image may lie on the machine
     * @param fetchers threads that may block, and that live as long as what they start
     */
    public Images(Path folder, List<Path> allowed, Tool tool, Executor thread, Executor fetchers) throws IOException {
        tools = new ImageTools(tool);
        this.folder = new ImageFolder(folder, tools);
        this.allowed = new AllowedFolders(allowed, folder);
        pins = new Pins(folder);
        this.thread = thread;
        fetches = new FetchQueue(thread, fetchers);
    }

    /** Answers later. Before a fetch, it calls {@code mustWait}. */
    public void hold(Name name, boolean mayFetch, Runnable mustWait, Consumer<Outcome> then) {
        Consumer<Look> found = look -> {
            if (look.held() != null) {
                then.accept(look.held());
            } else if (!mayFetch) {
                then.accept(missing(name.reference(), "it is not at hand"));
            } else {
                mustWait.run();
                await(name, look.ref(), then);
            }
        };
        DiskWork.run(() -> look(name), thread, found, why -> then.accept(missing(name.reference(), why)));
    }

    /** Answers later, with the digest that a definition's reference names now. It shares no earlier question, since a push may lie between. */
    public void lookUp(String reference, Consumer<String> found, Consumer<Missing> failed) {
        Consumer<ImageRef> ask = ref -> {
            Runnable question = () -> {
                try {
                    String digest = tools.digestOf(ref);
                    thread.execute(() -> found.accept(digest));
                } catch (IOException | RuntimeException | Error e) {
                    thread.execute(() -> failed.accept(missing(reference, causeOf(e))));
                }
            };
            if (!fetches.add(ref, question)) {
                failed.accept(missing(reference, QUEUE_IS_FULL));
            }
        };
        DiskWork.run(
                () -> allowed.confine(ImageRef.parse(reference)),
                thread,
                ask,
                why -> failed.accept(missing(reference, why)));
    }

    /** Evicts unused images if something else has filled the disk, and syncs the new ones. On any thread that may block. */
    public void tend() throws IOException {
        folder.makeRoom();
        folder.sync();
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
                        : folder.hold(pinned).map(image -> held(image, pinned)).orElse(null));
    }

    private Held held(Image image, String digest) {
        return new Held(image, digest, () -> folder.release(digest));
    }

    private void await(Name name, ImageRef ref, Consumer<Outcome> then) {
        List<Consumer<Outcome>> waiters = waiting.computeIfAbsent(name, _ -> new ArrayList<>());
        waiters.add(then);
        if (waiters.size() == 1 && !fetches.add(ref, () -> fetch(name, ref, waiters))) {
            waiting.remove(name);
            then.accept(missing(name.reference(), QUEUE_IS_FULL));
        }
    }

    /** On a fetcher's thread. It holds the image itself until the waiters do, or another fetch could evict it in between. */
    private void fetch(Name name, ImageRef ref, List<Consumer<Outcome>> waiters) {
        String reference = name.reference();
        String pinned = null;
        try {
            pinned = pinOf(name); // Again, since a fetch may have ended during the look.
            String digest = pinned != null ? pinned : tools.digestOf(ref);
            Image image = obtain(reference, ref, digest);
            if (pinned == null && !name.isDefined()) {
                pinHeld(name, digest);
            }
            LOG.log(INFO, "the image " + reference + " is pinned to sha256:" + digest);
            thread.execute(() -> {
                waiting.remove(name);
                waiters.forEach(waiter -> {
                    folder.holdOnceMore(digest);
                    waiter.accept(held(image, digest));
                });
                folder.release(digest);
            });
        } catch (IOException | RuntimeException | Error e) {
            String why = causeOf(e);
            // Short, since a beat carries only the start of the cause.
            String what = pinned == null ? reference : "%s, pinned to sha256:%.12s,".formatted(reference, pinned);
            thread.execute(() -> {
                waiting.remove(name);
                waiters.forEach(waiter -> waiter.accept(missing(what, why)));
            });
        }
    }

    private void pinHeld(Name name, String digest) throws IOException {
        try {
            pins.put(name, digest);
        } catch (IOException e) {
            folder.release(digest);
            throw e;
        }
    }

    /** Holds it. A download that is under way is awaited, and its failure shared. */
    private Image obtain(String reference, ImageRef ref, String digest) throws IOException {
        var download = new Download(ref, digest);
        var own = new CompletableFuture<Boolean>();
        CompletableFuture<Boolean> other = downloads.putIfAbsent(download, own);
        if (other != null) {
            awaitDownload(other);
            return holdOrDownload(reference, ref, digest);
        }
        try {
            return holdOrDownload(reference, ref, digest);
        } catch (IOException e) {
            own.completeExceptionally(e);
            throw e;
        } finally {
            downloads.remove(download, own);
            own.complete(true);
        }
    }

    private static void awaitDownload(CompletableFuture<Boolean> download) throws IOException {
        try {
            download.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        }
    }

    private Image holdOrDownload(String reference, ImageRef ref, String digest) throws IOException {
        Optional<Image> known = folder.hold(digest);
        if (known.isPresent()) {
            return known.get();
        }
        LOG.log(INFO, "fetching the image " + reference);
        return folder.add(digest, (bundle, watch) -> tools.fetch(ref, digest, bundle, watch));
    }

    private static @Nullable String causeOf(Throwable failure) {
        return failure instanceof IOException ? failure.getMessage() : failure.toString();
    }

    private static Missing missing(String reference, @Nullable String why) {
        return new Missing("the image " + reference + " is unavailable: " + why);
    }
}
