package lamplighter.apps;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;

class PhaseTest {
    @Test
    void aSecondAnswerToOneReadStopsTheAgentBeforeASecondRunCanStart() {
        var box = new TestBox();
        TestBox.TestApp shop = box.app("shop");
        var read = shop.reads;
        shop.reads = read.andThen(read);
        shop.visit();

        assertThatIllegalStateException().isThrownBy(() -> box.pass(1)).withMessageContaining("from QUEUED to QUEUED");
    }
}
