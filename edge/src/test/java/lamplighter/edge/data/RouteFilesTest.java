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
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterHead;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RouteFilesTest {
    @ParameterizedTest
    @ValueSource(strings = {"roster.json", "catalog.json"})
    void aFileWithAWrongDigitIsNotUsed(String name, @TempDir Path folder) throws IOException {
        var head = RosterHead.fresh(
                "cluster", "write", new StoreTime(0), Change.restarting(0, Settings.DEFAULT, 4096, Set.of()));
        var catalog = new Catalog(CatalogHead.empty(4096, 16, "write"), new ETag("tag"), List.of());
        try (var files = new RouteFiles(folder)) {
            files.startWriting();
            files.keep(new Kept(head, Roster.EMPTY, catalog));
        }

        try (var files = new RouteFiles(folder)) {
            assertThat(files.read().map(Kept::head)).contains(head);
            Path file = folder.resolve(name);
            Files.writeString(file, Files.readString(file).replaceFirst("4096", "4097"));
            assertThat(files.read()).isEmpty();
        }
    }
}
