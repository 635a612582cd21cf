package lamplighter.volume.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Bytes that are overwritten before a root needs them stay in memory, and every root still shows the file as it is. */
class OverwritesTest {
    private static final int PAGE = 8192;
    private static final int PAGES = 2048;
    private static final int SIZE = PAGES * PAGE;

    private final Stored stored = new Stored();
    private final RegularFile file = stored.create("table");
    private final byte[] expected = new byte[SIZE];
    private final Random random = new Random(1);

    OverwritesTest() throws Damage, Refusal {
        write(0, SIZE, 0);
        stored.index.cut(stored);
        stored.tree.markAwaited();
        stored.addedBytes = 0;
    }

    @Test
    void aFileThatIsRewrittenTenTimesBetweenTwoRootsIsStoredLessThanTwice() throws Damage, Refusal {
        for (int i = 0; i < 10 * PAGES; i++) {
            write(random.nextInt(PAGES) * PAGE, PAGE, Long.MAX_VALUE);
        }

        checkRoot();

        assertThat(stored.addedBytes).isLessThan(2L * SIZE);
    }

    @Test
    void nothingIsKeptOfAFileThatIsRewrittenOnceForEachReply() throws Refusal {
        for (int i = 0; i < 3 * PAGES; i++) {
            write(i % PAGES * PAGE, PAGE, Long.MAX_VALUE);
            assertThat(stored.tree.unsentBytes()).isZero();
            if (i % PAGES == PAGES - 1) {
                stored.tree.markAwaited();
                stored.index.cut(stored);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("lamplighter.volume.tree.IndexTest#seeds")
    void keptBytesAreReadAndStoredRightlyWhateverElseHappens(int seed) throws Damage, Refusal {
        random.setSeed(seed);
        long mostKept = 0;
        for (int round = 0; round < 12; round++) {
            long bound = (1L + random.nextInt(8)) << 20;
            int span = SIZE >> random.nextInt(4);
            for (int calls = random.nextInt(1500); calls > 0; calls--) {
                int length = 1 + random.nextInt(random.nextBoolean() ? 100 : 1 << 17);
                int at = random.nextInt(span - length);
                switch (random.nextInt(100)) {
                    case 0 -> {
                        stored.tree.data().punch(file, at, length);
                        Arrays.fill(expected, at, at + length, (byte) 0);
                    }
                    case 1 -> {
                        stored.tree.data().allocate(file, at, length, true, false);
                        Arrays.fill(expected, at, at + length, (byte) 0);
                    }
                    case 2 -> cleanBesideAWrite(at, length, bound);
                    default -> write(at, length, bound);
                }
                assertThat(stored.tree.unsentBytes()).isLessThanOrEqualTo(bound);
                mostKept = Math.max(mostKept, stored.tree.unsentBytes());
            }
            assertThat(Arrays.mismatch(stored.content(stored.tree, file), expected))
                    .isNegative();
            checkRoot();
        }
        assertThat(mostKept).isPositive();
    }

    private void cleanBesideAWrite(int at, int length, long bound) throws Refusal {
        Rewrite rewrite = Rewrite.plan(stored.tree, Rewrite.Effort.THOROUGH, stored);
        if (rewrite != null) {
            byte[] body = stored.bytes(rewrite.pieces());
            write(at, length, bound);
            rewrite.apply(stored.add(body));
        }
    }

    private void write(int at, int length, long mostKeptBytes) throws Refusal {
        var bytes = new byte[length];
        random.nextBytes(bytes);
        System.arraycopy(bytes, 0, expected, at, length);
        stored.tree.data().write(file, at, ByteBuffer.wrap(bytes), false);
        stored.tree.flush(stored, mostKeptBytes);
    }

    private void checkRoot() throws Damage {
        Tree heir = stored.read(stored.index.cut(stored)).tree();
        assertThat(stored.tree.unsentBytes()).isZero();
        assertThat(Arrays.mismatch(
                        stored.content(heir, (RegularFile) heir.root().child("table")), expected))
                .isNegative();
    }
}
