package lamplighter.edge.data;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.node.DurableFiles;
import lamplighter.node.LatestWriter;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.routing.EdgeDisk.Kept;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogDamage;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.Page;
import lamplighter.protocol.state.catalog.PageRef;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.roster.DamageReport;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterHead;
import org.jspecify.annotations.Nullable;

/** The roster and the catalog on an edge's disk. A page is written before the head that names it, and deleted after the last that did. */
final class RouteFiles implements AutoCloseable {
    private record StoredRoster(RosterHead head, Roster roster) {}

    private record StoredCatalog(
            String cluster,
            CatalogHead head,
            String tag,
            @Nullable Long recoveredUpTo) {}

    private static final Duration REST = Duration.ofMillis(250);

    private final Path folder;
    private final Path rosterFile;
    private final Path catalogFile;
    private final Path damageFile;
    private final BucketLabel label;
    private final LatestWriter writer;
    private final CompletableFuture<Boolean> mayWrite = new CompletableFuture<>();

    private @Nullable Kept latest;
    private @Nullable Kept written;
    /** Those that an earlier run left are compared once, since one may have rotted. */
    private Set<Path> soundFiles = Set.of();

    RouteFiles(Path folder, BucketAddress bucket) {
        this.folder = folder;
        rosterFile = folder.resolve("roster.json");
        catalogFile = folder.resolve("catalog.json");
        damageFile = folder.resolve("damage.json");
        label = new BucketLabel(folder.resolve("bucket.json"), bucket);
        writer = new LatestWriter("routes", folder, EdgeData.IF_UNWRITTEN);
    }

    boolean areOfAnotherBucket() throws IOException {
        return label.origin() == BucketLabel.Origin.ANOTHER;
    }

    /**
     * Until then, the folder may be another process's.
     *
     * @param ranHere whether the last process is known to have run on this machine and in this very folder, and not on a copy
     */
    void startWriting(boolean ranHere) throws IOException {
        if (!ranHere && label.origin() == BucketLabel.Origin.UNSAID) {
            Files.deleteIfExists(rosterFile); // Or the next process would take them for this one's.
        }
        mayWrite.complete(true);
    }

    /** The edge may be started again with either address. */
    void alsoAt(BucketAddress address) {
        label.alsoAt(address);
        if (latest != null) {
            keep(latest);
        }
    }

    void keep(Kept routes) {
        latest = routes;
        writer.submit(() -> {
            if (mayWrite.join()) {
                Kept before = written;
                written = null;
                write(routes, before);
                written = routes;
                Uninterruptibles.sleepUninterruptibly(REST);
            }
        });
    }

    void discard(@Nullable DamageReport proof) {
        latest = null;
        writer.submit(() -> {
            if (mayWrite.join()) {
                written = null;
                if (proof != null) {
                    takeFolder();
                    CheckedFile.write(damageFile, proof);
                }
                Files.deleteIfExists(rosterFile);
            }
        });
    }

    /** Empty unless it is whole, and labelled as this bucket's. */
    Optional<DamageReport> damage() {
        try {
            return label.origin() == BucketLabel.Origin.THIS_BUCKET
                    ? Optional.of(CheckedFile.read(damageFile, DamageReport.class))
                    : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** @param ranHere as for {@link #startWriting} */
    Optional<Kept> read(boolean ranHere) {
        try {
            if (areOfAnotherBucket() || (!ranHere && label.origin() == BucketLabel.Origin.UNSAID)) {
                throw new IOException("none are known to come from this --bucket and --endpoint");
            }
            StoredRoster roster = CheckedFile.read(rosterFile, StoredRoster.class);
            StoredCatalog catalog = CheckedFile.read(catalogFile, StoredCatalog.class);
            if (!roster.head.cluster().equals(catalog.cluster)) {
                throw new IOException("they are of two clusters");
            }
            var pages = new ArrayList<Page>();
            for (PageRef ref : catalog.head.pagesOf(Range.NAMES)) {
                pages.add(Page.decode(ref, Files.readAllBytes(fileOf(ref))).offHeap());
            }
            return Optional.of(new Kept(
                    roster.head,
                    roster.roster,
                    new Catalog(catalog.head, new ETag(catalog.tag), pages),
                    requireNonNullElse(catalog.recoveredUpTo, 0L)));
        } catch (IOException | CatalogDamage e) {
            System.getLogger(RouteFiles.class.getName())
                    .log(WARNING, "waiting for the bucket, since %s has no usable routes (%s)".formatted(folder, e));
            return Optional.empty();
        }
    }

    /** Empty unless the roster is whole, and labelled as this bucket's. */
    Optional<RosterHead.Position> position() {
        try {
            return label.origin() == BucketLabel.Origin.THIS_BUCKET
                    ? Optional.of(CheckedFile.read(rosterFile, StoredRoster.class)
                            .head
                            .position())
                    : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        mayWrite.complete(false);
        writer.close();
    }

    private void takeFolder() throws IOException {
        Files.createDirectories(folder);
        if (areOfAnotherBucket()) {
            Files.deleteIfExists(rosterFile);
            Files.deleteIfExists(damageFile);
        }
        label.write();
    }

    private void write(Kept routes, @Nullable Kept before) throws IOException {
        takeFolder();
        Catalog catalog = routes.catalog();
        if (before == null
                || before.recoveredUpTo() != routes.recoveredUpTo()
                || before.catalog().head().version() != catalog.head().version()) {
            var files = new HashSet<>(List.of(rosterFile, catalogFile, label.file()));
            for (PageRef ref : catalog.head().pagesOf(Range.NAMES)) {
                Path file = fileOf(ref);
                files.add(file);
                if (!soundFiles.contains(file)) {
                    writeUnlessSame(file, requireNonNull(catalog.loaded(ref)).body());
                }
            }
            var stored = new StoredCatalog(
                    routes.head().cluster(), catalog.head(), catalog.tag().value(), routes.recoveredUpTo());
            CheckedFile.write(catalogFile, stored);
            soundFiles = files;
            try (var unused = Files.newDirectoryStream(folder, file -> !files.contains(file))) {
                for (Path file : unused) {
                    Files.delete(file);
                }
            }
        }
        if (before == null || before.head().epoch() != routes.head().epoch()) {
            CheckedFile.write(rosterFile, new StoredRoster(routes.head(), routes.roster()));
        }
    }

    private static void writeUnlessSame(Path file, byte[] body) throws IOException {
        if (!Files.exists(file) || !Arrays.equals(body, Files.readAllBytes(file))) {
            DurableFiles.replace(file, body);
        }
    }

    private Path fileOf(PageRef ref) {
        return folder.resolve(ref.key().replace('/', '-'));
    }
}
