package lamplighter.runner.image;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.runner.registry.Registries;
import lamplighter.runner.tools.Tool;

/** Finds what a reference names, and brings images into the store. Every call blocks, and many may run at once. */
final class Fetcher {
    private static final System.Logger LOG = System.getLogger(Fetcher.class.getName());

    /** A command waits for it. */
    private static final Duration LOOKUP_PATIENCE = Duration.ofSeconds(20);

    /** A cache may fetch a whole layer before it sends a byte. */
    private static final Duration FETCH_PATIENCE = Duration.ofSeconds(60);

    final ImageStore store;
    final Turns turns = new Turns();

    private final Disk disk;
    private final Function<Urgency, Tool> tools;
    private final Registries registries;
    private final RightOfWay link = new RightOfWay();
    private final Fetch.Shared shared;

    @FunctionalInterface
    private interface Use<T> {
        T of(Source source, Disk disk, Path work) throws IOException;
    }

    Fetcher(Path folder, Function<Urgency, Tool> tools, Registries registries) throws IOException {
        this.tools = tools;
        this.registries = registries;
        disk = new Disk(folder, tools.apply(Urgency.WANTED));
        store = new ImageStore(disk, turns);
        shared = new Fetch.Shared(
                store,
                turns,
                Collections.newSetFromMap(CacheBuilder.newBuilder()
                        .maximumSize(1024)
                        .<String, Boolean>build()
                        .asMap()));
    }

    /** The SHA-256 of the manifest or index that the reference names now. */
    String digestOf(ImageRef ref, Urgency urgency) throws IOException {
        if (ref instanceof ImageRef.Layout layout) {
            return Layouts.digestOf(layout);
        }
        if (ref instanceof ImageRef.Registry registry && registry.digest().isPresent()) {
            return registry.digest().get();
        }
        return open(ref, urgency, LOOKUP_PATIENCE, (source, _, _) -> source.digest(Tool.Watch.NONE));
    }

    /** Of an image that is here from the same repository and is named by its digest, this asks no registry. */
    Images.Found lookUp(ImageRef ref) throws IOException {
        String digest = digestOf(ref, Urgency.WANTED);
        Optional<Image> here = store.hold(digest, Origin.of(ref));
        if (here.isPresent()) {
            store.release(digest);
            return new Images.Found(digest, here.get().volumes());
        }
        Manifest manifest = open(
                ref, Urgency.WANTED, LOOKUP_PATIENCE, (source, _, _) -> Manifest.read(source, digest, Tool.Watch.NONE));
        return new Images.Found(digest, manifest.config().volumes());
    }

    /** Asks no registry. An image that came under another tag counts only if the policy demands nothing of this one. */
    Optional<Image> holdIfHere(ImageRef ref, String digest) throws IOException {
        Origin origin = Origin.of(ref);
        Optional<Image> here = store.holdOrAdopt(digest, origin);
        boolean isAllowed = false;
        try {
            isAllowed = here.isPresent()
                    && (!(ref instanceof ImageRef.Registry registry)
                            || store.wasAllowed(digest, origin)
                            || registries.acceptsAnything(registry.name(), registry.version(), digest));
            return isAllowed ? here : Optional.empty();
        } finally {
            if (here.isPresent() && !isAllowed) {
                store.release(digest);
            }
        }
    }

    /** Holds it. A fetch from the same reference that is under way is awaited, and its failure shared. */
    Image obtain(String reference, ImageRef ref, String digest, Urgency urgency, Tool.Watch outer) throws IOException {
        Optional<Image> here = holdIfHere(ref, digest);
        if (here.isPresent()) {
            return here.get();
        }
        return open(ref, urgency, FETCH_PATIENCE, (source, own, work) -> {
            Predicate<IOException> failsAll = failure -> !(failure instanceof Waiters.Gone);
            return turns.take(digest + " of " + ref, urgency, outer, failsAll, watch -> {
                Optional<Image> come = holdIfHere(ref, digest);
                if (come.isPresent()) {
                    return come.get();
                }
                LOG.log(INFO, "fetching the image " + reference);
                Manifest manifest = Manifest.read(source, digest, watch);
                return new Fetch(shared, own, source, urgency, digest, manifest, work).run(watch);
            });
        });
    }

    private <T> T open(ImageRef ref, Urgency urgency, Duration patience, Use<T> use) throws IOException {
        Disk own = disk.by(tools.apply(urgency));
        Path work = Files.createDirectory(own.unusedName());
        try {
            Source source = switch (ref) {
                case ImageRef.Layout layout -> new LayoutSource(layout);
                case ImageRef.Registry registry ->
                    new RegistrySource(
                            registry,
                            registries.open(registry.name(), own.tool(), work, patience),
                            store.downloads,
                            link.placeFor(urgency),
                            work,
                            ConcurrentHashMap.newKeySet());
                case ImageRef.Folder _ -> throw new IOException("a root folder has no digest");
            };
            return use.of(source, own, work);
        } finally {
            try {
                own.delete(work);
            } catch (IOException e) { // It must not hide the result, which may be held.
                LOG.log(WARNING, work + " could not be removed: " + e.getMessage());
            }
        }
    }
}
