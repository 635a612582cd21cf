package lamplighter.keeper;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A volume beside a local disk. {@code FUZZ_SCALE=100} runs that many seeds. */
class RandomCallsTest extends WithMachine {
    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.parseInt(System.getenv().getOrDefault("FUZZ_SCALE", "1")));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void itAnswersAsADiskDoesThroughSleepsDeathsAndTheLossOfItsCache(int seed) {
        machine.sandbox.run("mkdir local");
        TestVolume volume = machine.open("shop");
        for (int round = 0; round < 6; round++) {
            volume.mount();
            var calls =
                    volume.start("python3 ~/random_calls.py run %d 1200 ~/local $PWD".formatted(seed * 100 + round));
            if (round % 2 == 0) {
                saveThroughout(volume, calls);
            }
            calls.result();
            switch (round % 3) {
                case 0 -> volume.unmount();
                case 1 -> volume.close();
                default -> {
                    volume.gate();
                    volume.abandon();
                }
            }
            if (round % 3 != 0) {
                machine.loseCache();
                volume = machine.open("shop");
            }
        }
        volume.mount().run("python3 ~/random_calls.py run 0 0 ~/local $PWD");
        assertThat(bucket.count(OBJECT_GET)).as("reads that went to the bucket").isPositive();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyHeadShowsTheTreeBetweenTwoCalls(int seed) throws IOException {
        var states = new ArrayList<>(List.of(machine.sandbox.run("mkdir local; python3 random_calls.py digest local")));
        TestVolume volume = machine.open("shop").mount();
        volume.gate();
        var calls = volume.start("python3 ~/random_calls.py states %d 1000 ~/local $PWD".formatted(seed));
        saveThroughout(volume, calls);
        states.addAll(calls.result().lines().toList());

        String folders =
                mountMoments(40).stream().map(heir -> " " + heir.data()).collect(joining());
        List<String> heads = machine.sandbox
                .run("python3 random_calls.py digest" + folders)
                .lines()
                .toList();

        int at = 0;
        for (String head : heads) {
            assertThat(states.subList(at, states.size()).contains(head))
                    .as("head %d shows the tree after call %d or a later one", heads.indexOf(head), at)
                    .isTrue();
            at += states.subList(at, states.size()).indexOf(head);
        }
        assertThat(heads).last().isEqualTo(states.getLast());
    }
}
