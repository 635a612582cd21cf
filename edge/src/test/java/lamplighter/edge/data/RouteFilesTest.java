package lamplighter.edge.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.routing.EdgeDisk.Kept;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterHead;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RouteFilesTest {
    private static final BucketAddress BUCKET = new BucketAddress("s3://fleet", null);

    static Kept routes(String cluster) {
        var head = RosterHead.fresh(
                cluster, "write", new StoreTime(0), Change.restarting(0, Settings.DEFAULT, 4096, Set.of()));
        var catalog = new Catalog(CatalogHead.empty(4096, 16, "write"), new ETag("tag"), List.of());
        return new Kept(head, Roster.EMPTY, catalog, 77);
    }

    @ParameterizedTest
    @ValueSource(strings = {"roster.json", "catalog.json"})
    void aFileWithAWrongDigitIsNotUsed(String name, @TempDir Path folder) throws IOException {
        Kept kept = routes("cluster");
        try (var files = new RouteFiles(folder, BUCKET)) {
            files.startWriting(true);
            files.keep(kept);
            EdgeDataTest.await(() -> files.read(true).isPresent());
        }

        try (var files = new RouteFiles(folder, BUCKET)) {
            assertThat(files.read(true).map(Kept::head)).contains(kept.head());
            assertThat(files.read(true).map(Kept::recoveredUpTo)).contains(77L);
            Path file = folder.resolve(name);
            Files.writeString(file, Files.readString(file).replaceFirst("4096", "4097"));
            assertThat(files.read(true)).isEmpty();
        }
    }
}
