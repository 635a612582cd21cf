package lamplighter.volume.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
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
