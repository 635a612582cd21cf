package lamplighter.volume.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FragmentsTest {
    @Test
    void cleaningKeepsTheIndexOfAFileThatIsUpdatedInPlaceSmallLongBeforeItsQuotaIsNear() throws Damage, Refusal {
        var stored = new Stored();
        var random = new Random(1);
        byte[] copy = new byte[32 << 20];
        random.nextBytes(copy);
        RegularFile file = stored.create("file");
        stored.write(file, 0, copy);
        byte[] update = new byte[8];
        for (int i = 0; i < 200_000; i++) {
            random.nextBytes(update);
            int at = random.nextInt(copy.length - update.length);
            stored.write(file, at, update);
            ByteBuffer.wrap(copy).put(at, update);
        }
        stored.load(stored.index.cut(stored));
        assertThat(stored.tree.usage.isFragmented()).isTrue();
        assertThat(stored.tree.isCrowded()).isFalse();

        while (stored.clean()) {
            stored.index.cut(stored);
        }

        assertThat(stored.tree.usage.isFragmented()).isFalse();
        stored.load(stored.index.cut(stored));
        assertThat(stored.content(stored.tree, (RegularFile) stored.tree.root().child("file")))
                .isEqualTo(copy);
    }

    @Test
    void aFileThatIsEmptiedAndSetAsideAgainWhileItIsCleanedCanBeReadBack() throws Damage, Refusal {
        var stored = new Stored();
        RegularFile file = stored.create("log");
        stored.tree.data().allocate(file, 0, 3000, false, false);
        stored.write(file, 0, new byte[] {1});
        stored.write(file, 2999, new byte[] {2});
        stored.tree.contents.seal();
        stored.tree.flush(stored);
        Rewrite rewrite = Rewrite.ofFragments(stored.tree);

        stored.tree.data().truncate(file, 2);
        stored.tree.data().allocate(file, 0, 3000, false, true);
        rewrite.apply(stored.add(stored.bytes(rewrite.pieces())));

        file.extents.visit(2, 3000, (_, span) -> assertThat(Span.handle(span)).isEqualTo(Packs.ZEROS));
        stored.load(stored.index.cut(stored));
        assertThat(stored.content(stored.tree, (RegularFile) stored.tree.root().child("log")))
                .containsExactly(1, 0);
    }

    @Test
    void anIndexWithPackedZerosPastAFilesEndIsOpenedAndMended() throws Damage, Refusal {
        var stored = new Stored();
        RegularFile file = stored.create("log");
        stored.write(file, 0, new byte[300_000]);
        file.size = 0; // As the cleaner of 0.7.0 could leave it.
        stored.tree.contents.seal();
        stored.tree.flush(stored);
        stored.load(stored.index.cutOnto(
                Map.of(stored.index.packs().iterator().next(), stored.add(new byte[300_000])), stored));

        // The pack goes, and another file's gets its handle.
        byte[] other = new byte[300_000];
        Arrays.fill(other, (byte) 7);
        stored.write(stored.create("other"), 0, other);
        stored.tree.data().truncate((RegularFile) stored.tree.root().child("log"), 300_000);
        stored.load(stored.index.cut(stored));

        var log = (RegularFile) stored.tree.root().child("log");
        assertThat(stored.content(stored.tree, log)).containsOnly(0);
        assertThat(log.allocated()).isEqualTo(300_000);
    }

    @Test
    void extentsWithHolesBetweenThemAreLeftAlone() throws Damage, Refusal {
        var stored = new Stored();
        RegularFile file = stored.create("file");
        for (int i = 0; i < 1000; i++) {
            stored.write(file, 2L * i, new byte[] {1});
        }
        stored.tree.contents.seal();
        stored.tree.flush(stored);

        assertThat(Fragments.best(stored.tree)).isEmpty();
    }
}
