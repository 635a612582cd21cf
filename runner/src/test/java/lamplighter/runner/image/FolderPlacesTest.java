package lamplighter.runner.image;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an image's links do to a volume's folders. */
class FolderPlacesTest {
    private FolderPlaces places;

    @BeforeEach
    void makeImage(@TempDir Path root) throws IOException {
        Files.createDirectories(root.resolve("app/storage"));
        Files.createDirectories(root.resolve("data"));
        Files.createSymbolicLink(root.resolve("app/data"), Path.of("/data"));
        Files.createSymbolicLink(root.resolve("app/files"), Path.of("storage"));
        Files.createSymbolicLink(root.resolve("uploads"), Path.of("../../data/uploads"));
        Files.createSymbolicLink(root.resolve("cache"), Path.of("/dev/shm"));
        places = new FolderPlaces(root);
    }

    @Test
    void aDeclaredFolderThatALinkLeadsOutOfAnotherIsFound() throws IOException {
        assertThat(places.ledOut(List.of("/app", "app/./data", "/app/files", "/app/new")))
                .containsExactly("/data");
        assertThat(places.ledOut(List.of("/app/data", "/uploads"))).isEmpty();
    }

    @Test
    void foldersThatWouldHideEachOtherAreRefusedByName() throws IOException {
        assertThat(objectionTo("/app/data", "/data")).get().asString().contains("'/app/data'", "'/data'");
        assertThat(objectionTo("/data", "/uploads")).get().asString().contains("'/uploads'", "'/data'");
        assertThat(objectionTo("/app/data", "/app/files", "/new")).isEmpty();
    }

    @Test
    void soIsOneThatTheRuntimeWouldCover() throws IOException {
        assertThat(objectionTo("/cache")).get().asString().contains("'/cache'", "'/dev/shm'");
    }

    @Test
    void soIsOneThatOnlySeemsToLieWithinAnother() throws IOException {
        assertThat(places.objectionTo(List.of("/app"), List.of("/app/data")))
                .get()
                .asString()
                .contains("'/app/data'", "'/data'");
        assertThat(places.objectionTo(List.of("/app"), List.of("/app/files", "/data")))
                .isEmpty();
    }

    private Optional<String> objectionTo(String... folders) throws IOException {
        return places.objectionTo(List.of(folders), List.of(folders));
    }
}
