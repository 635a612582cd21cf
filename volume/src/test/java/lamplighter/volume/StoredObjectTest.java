package lamplighter.volume;

import static lamplighter.volume.StoredObject.PAGE;
import static lamplighter.volume.StoredObject.STORED_PAGE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredObjectTest {
    @ParameterizedTest
    @ValueSource(ints = {1, PAGE - 1, PAGE, PAGE + 1, 3 * PAGE})
    void itsContentAndItsNameComeBackAndEveryChangedByteIsFound(int length) {
        byte[] content = new byte[length];
        new Random(length).nextBytes(content);
        var id = new ObjectId(3, 70_000, -5, length);
        var object = StoredObject.of(id, content);

        assertThat(object.isIntact()).isTrue();
        assertThat(object.content()).isEqualTo(content);
        assertThat(ObjectId.parse(id.toString())).isEqualTo(id);
        assertThat(ObjectId.readFrom(
                        id.writeTo(ByteBuffer.allocate(ObjectId.BYTES)).flip()))
                .isEqualTo(id);
        for (int at = 0; at < object.bytes().length; at++) {
            byte[] changed = object.bytes().clone();
            changed[at]++;
            assertThat(new StoredObject(id, changed).isIntact()).isFalse();
            assertThat(new StoredObject(id, Arrays.copyOf(object.bytes(), at)).isIntact())
                    .isFalse();
        }
    }

    @Test
    void aPagePassesOnlyInItsOwnPlace() {
        var id = new ObjectId(1, 1, 1, 2 * PAGE);
        var second =
                ByteBuffer.wrap(StoredObject.of(id, new byte[2 * PAGE]).bytes()).position(STORED_PAGE);

        assertThat(StoredObject.holdsPage(id, 1, second)).isTrue();
        assertThat(StoredObject.holdsPage(id, 0, second)).isFalse();
        assertThat(StoredObject.holdsPage(id, 2, second)).isFalse();
        assertThat(StoredObject.holdsPage(new ObjectId(1, 1, 2, 2 * PAGE), 1, second))
                .isFalse();
    }
}
