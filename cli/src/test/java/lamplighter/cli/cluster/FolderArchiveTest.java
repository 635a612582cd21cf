package lamplighter.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderArchiveTest {
    @TempDir
    Path folder;

    @BeforeEach
    void anybodyCanOpenTheFolder() throws IOException {
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    }

    @Test
    void anEmptyOneBecomesPrivate() throws IOException {
        FolderArchive.create(folder);

        assertThat(mode()).isEqualTo("rwx------");
    }

    @Test
    void oneThatIsRefusedIsLeftAsItIs() throws IOException {
        Files.createFile(folder.resolve("other"));

        assertThatThrownBy(() -> FolderArchive.create(folder)).hasMessageContaining("is not empty");
        assertThat(mode()).isEqualTo("rwxrwxrwx");
    }

    private String mode() throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(folder));
    }
}
