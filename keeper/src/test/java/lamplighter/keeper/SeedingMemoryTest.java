package lamplighter.keeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import lamplighter.keeper.fuse.Ids;
import lamplighter.volume.tree.Index;
import lamplighter.volume.tree.Owner;
import lamplighter.volume.tree.Quota;
import lamplighter.volume.tree.Refusal;
import lamplighter.volume.tree.Tree;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An image's folder is copied in a process of its own, whose heap could not hold the whole paths of its files. */
class SeedingMemoryTest {
    static final class Alone {
        private Alone() {}

        public static void main(String[] arguments) throws IOException, Refusal {
            Tree tree = Index.empty(() -> 0).tree();
            tree.setQuota(Quota.of(1 << 20));
            var folders = List.of(new ToKeeper.Folder("/data", arguments[0]));
            var seeding = new Seeding(tree, folders, Owner.ROOT, new Ids(0, 65_536));
            for (boolean goesOn = true; goesOn; ) {
                goesOn = seeding.step();
            }
            System.out.print("copied " + tree.usage().files() / 1000 + " thousand");
        }
    }

    @Test
    void manyFilesInADeepFolderNeedLittleMemory(@TempDir Path image) throws IOException, InterruptedException {
        Path deep = Files.createDirectories(image.resolve(("n".repeat(250) + "/").repeat(15)));
        for (int i = 0; i < 10_000; i++) {
            Files.createFile(deep.resolve(Integer.toString(i)));
        }

        Process copy = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-Xmx24m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Alone.class.getName(),
                        image.toString())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(copy.getInputStream().readAllBytes(), UTF_8)).endsWith("copied 10 thousand");
        assertThat(copy.waitFor()).isZero();
    }
}
