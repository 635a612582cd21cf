package lamplighter.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import lamplighter.keeper.fuse.Ids;
import lamplighter.volume.tree.Folder;
import lamplighter.volume.tree.Index;
import lamplighter.volume.tree.Owner;
import lamplighter.volume.tree.Quota;
import lamplighter.volume.tree.Refusal;
import lamplighter.volume.tree.Tree;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A head may be cut after any step of a seeding, and its box may then die. */
class SeedingTest {
    @TempDir
    Path images;

    @Test
    void anotherImageFindsNothingOfACopyThatWasCutAtAnyStep() throws IOException, Refusal {
        for (String file : List.of("old/own", "first/a", "first/d/b", "first/db/c", "first/e", "second/d/f")) {
            Files.createDirectories(images.resolve(file).getParent());
            Files.writeString(images.resolve(file), file);
        }
        for (int steps = 0; ; steps++) {
            Tree tree = Index.empty(() -> 0).tree();
            tree.setQuota(Quota.of(1 << 20));
            run(seeding(tree, "/data/db", "old"), Integer.MAX_VALUE);
            if (run(seeding(tree, "/data", "first"), steps)) {
                assertThat(paths(tree.root(), ""))
                        .containsExactlyInAnyOrder(
                                "/data", "/data/a", "/data/d", "/data/d/b", "/data/db", "/data/db/own", "/data/e");
                return;
            }

            run(seeding(tree, "/data", "second"), Integer.MAX_VALUE);

            assertThat(paths(tree.root(), ""))
                    .as("after %d steps", steps)
                    .containsExactlyInAnyOrder("/data", "/data/d", "/data/d/f", "/data/db", "/data/db/own");
        }
    }

    private Seeding seeding(Tree tree, String folder, String image) {
        var wanted = new ToKeeper.Folder(folder, images.resolve(image).toString());
        return new Seeding(tree, List.of(wanted), Owner.ROOT, new Ids(0, 65536));
    }

    /** Returns whether it is done. */
    private static boolean run(Seeding seeding, int steps) throws IOException, Refusal {
        for (int step = 0; step < steps; step++) {
            if (!seeding.step()) {
                return true;
            }
        }
        return false;
    }

    private static List<String> paths(Folder folder, String above) {
        return folder.oldestFirst().stream()
                .flatMap(entry -> {
                    String path = above + "/" + entry.name();
                    return Stream.concat(
                            Stream.of(path),
                            entry.inode() instanceof Folder inner ? paths(inner, path).stream() : Stream.empty());
                })
                .toList();
    }
}
