package lamplighter.edge.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import lamplighter.node.DurableFiles;
import lamplighter.node.LatestWriter;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.routing.EdgeDisk;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.roster.DamageReport;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.transport.tls.Identity;
import org.jspecify.annotations.Nullable;

/**
 * An edge's {@code --data}. One process at a time writes it and is its witness. The next may start and serve meanwhile, as when
 * the last one is still draining, and takes over when that one closes it.
 */
public final class EdgeData implements EdgeDisk, Closeable {
    static final String LOCK = "edge.lock";
    static final String IF_UNWRITTEN = "this edge may need the bucket to restart";

    private static final System.Logger LOG = System.getLogger(EdgeData.class.getName());

    private final Executor protocolThread;
    private final FileChannel lock;
    private final boolean wasFree;
    private final Identity identity;
    private final LedgerFile ledger;
    private final RouteFiles routes;
    private final Optional<RosterHead.Position> lastSeen;
    private final Path repliesFile;
    private final Optional<Replies> replies;
    private final LatestWriter repliesWriter;
    private volatile boolean ownsFolder;
    private final boolean isLocked;
    private final Optional<String> inherited;
    private final String witness;

    EdgeData(Path folder, String edge, BucketAddress bucket, Path memory, Executor protocolThread, String newName)
            throws IOException {
        this.protocolThread = protocolThread;
        lock = FileChannel.open(Files.createDirectories(folder).resolve(LOCK), CREATE, WRITE);
        wasFree = lock.tryLock() != null;
        // By name, since a folder may be copied to make another edge.
        Path key = folder.resolve(edge + ".key");
        if (!wasFree && !Files.exists(key)) {
            throw new IOException("another edge is using it");
        }
        identity = identityIn(key);
        ledger = new LedgerFile(folder, edge, memory);
        routes = new RouteFiles(folder.resolve("routes"), bucket);
        lastSeen = routes.position();
        repliesFile = folder.resolve("replies.json");
        // Only with the routes of this very bucket: a copy of it has the same cluster, and other versions.
        replies = lastSeen.flatMap(_ -> readReplies(repliesFile));
        repliesWriter = new LatestWriter(
                "replies", repliesFile, "after a restart this edge may miss a commit that the store forgets");
        isLocked = wasFree && ledger.tryLock();
        // One ledger is of one fleet. It would take all the boxes of another for gone, and forget its withdrawals.
        inherited =
                routes.areOfAnotherBucket() ? Optional.empty() : ledger.read().map(LedgerFile.Stored::witness);
        witness = inherited.orElse(newName);
    }

    public static EdgeData in(Path folder, String edge, BucketAddress bucket, Context context) throws IOException {
        try {
            return new EdgeData(folder, edge, bucket, memory(), context.scheduler(), context.uniqueId());
        } catch (IOException e) {
            throw new IOException(
                    "cannot use --data " + folder + ": " + (e.getClass() == IOException.class ? e.getMessage() : e));
        }
    }

    public Identity identity() {
        return identity;
    }

    /** The cluster has moved there, or from there. For the protocol thread, once the edge has started. */
    public void alsoAt(BucketAddress address) {
        routes.alsoAt(address);
    }

    @Override
    public String name() {
        return witness;
    }

    @Override
    public void open(Consumer<Optional<byte[]>> opened) {
        Thread.ofPlatform().name("data-lock").daemon().start(() -> {
            try {
                if (!wasFree) {
                    var _ = lock.lock();
                }
                routes.startWriting(inherited.isPresent());
                ownsFolder = true;
                if (!isLocked) {
                    ledger.lock();
                }
                Optional<byte[]> saved = (inherited.isEmpty() ? Optional.<LedgerFile.Stored>empty() : ledger.read())
                        .filter(stored -> stored.witness().equals(witness))
                        .map(stored -> stored.ledger().getBytes(UTF_8));
                if (saved.isPresent() != inherited.isPresent()) {
                    throw new IOException("the ledger in --data was lost while this edge started; start it again");
                }
                protocolThread.execute(() -> opened.accept(saved));
            } catch (ClosedChannelException _) {
                // The edge has stopped.
            } catch (IOException e) {
                protocolThread.execute(() -> {
                    throw new UncheckedIOException(e);
                });
            }
        });
    }

    @Override
    public boolean isClosed() {
        return !lock.isOpen();
    }

    @Override
    public void save(byte[] contents, Runnable saved) {
        ledger.save(new LedgerFile.Stored(witness, new String(contents, UTF_8)), protocolThread, saved);
    }

    @Override
    public void keep(Kept kept) {
        routes.keep(kept);
    }

    @Override
    public void discard(@Nullable DamageReport proof) {
        routes.discard(proof);
    }

    @Override
    public Optional<DamageReport> lastFound() {
        return routes.damage();
    }

    @Override
    public void recall(Consumer<Kept> recalled) {
        Thread.ofPlatform()
                .name("recall")
                .daemon()
                .start(() -> savedRoutes().ifPresent(kept -> protocolThread.execute(() -> recalled.accept(kept))));
    }

    @Override
    public void keepReplies(Replies kept) {
        if (ownsFolder && !isClosed()) {
            repliesWriter.submit(() -> CheckedFile.write(repliesFile, kept));
        }
    }

    @Override
    public Optional<Replies> replies() {
        return replies;
    }

    private static Optional<Replies> readReplies(Path file) {
        try {
            return Optional.of(CheckedFile.read(file, Replies.class));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    @Override
    public Optional<RosterHead.Position> lastSeen() {
        return lastSeen;
    }

    Optional<Kept> savedRoutes() {
        return routes.read(inherited.isPresent());
    }

    @Override
    public void close() throws IOException {
        if (lock.isOpen()) { // After an upgrade the folder is another process's.
            routes.close();
            repliesWriter.close();
            ledger.close();
            lock.close();
        }
    }

    /** Under systemd, a dynamic user's files in /dev/shm go when its unit stops. */
    private static Path memory() throws IOException {
        String runtime = System.getenv("RUNTIME_DIRECTORY");
        boolean usable = runtime != null
                && Files.isDirectory(Path.of(runtime))
                && Files.getFileStore(Path.of(runtime)).type().equals("tmpfs");
        return Path.of(usable ? runtime : "/dev/shm");
    }

    private static Identity identityIn(Path key) throws IOException {
        if (Files.exists(key)) {
            try {
                return Identity.decode(Files.readAllBytes(key));
            } catch (IllegalArgumentException _) {
                LOG.log(Level.WARNING, key + " is corrupt. Boxes will accept the new key only through the bucket");
            }
        }
        var identity = Identity.generate();
        DurableFiles.replace(key, identity.encode());
        return identity;
    }
}
