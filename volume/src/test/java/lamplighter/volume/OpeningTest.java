package lamplighter.volume;

import static java.time.Duration.ofMinutes;
import static lamplighter.volume.Yard.ID;
import static lamplighter.volume.Yard.rootOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OpeningTest {
    private final Yard yard = new Yard();

    @Test
    void aLowerGenerationIsRefusedAndDisturbsNobody() {
        var owner = yard.owner(5);

        assertThat(yard.tryOpen(4, Mark.NEW, null)).isInstanceOf(Ending.Superseded.class);

        assertThat(owner.save("goes on")).isInstanceOf(SaveResult.Saved.class);
    }

    @Test
    void aStandbyThatHasReadTheHeadOpensWithOnePut() {
        var owner = yard.owner(1);
        owner.save("one");
        View seen = yard.view();
        yard.takeCalls();

        var opened = (OpenResult.Opened) yard.tryOpen(2, seen.mark(), seen);

        assertThat(opened.unchanged()).isTrue();
        assertThat(yard.takeCalls()).containsExactly("put head");
    }

    @Test
    void anEarlyReadThatIsOlderThanTheRecordedMarkIsNoLoss() {
        var owner = yard.owner(1);
        View seen = yard.view();
        owner.save("since");

        var opened = (OpenResult.Opened) yard.tryOpen(2, owner.volume.mark(), seen);

        assertThat(opened.unchanged()).isFalse();
        assertThat(rootOf(opened.volume())).isEqualTo("since");
    }

    @Test
    void aVolumeThatWasRecordedNeverStartsEmpty() {
        Mark recorded = yard.owner(1).volume.mark();
        yard.world.erase(ID.headKey());

        assertThat(yard.tryOpen(2, recorded, null)).isEqualTo(new Ending.StateLost("volumes/shop/head is missing"));
        assertThat(yard.world.keys(ID.prefix())).isEmpty();
    }

    @Test
    void everyFlippedBitAndEveryShorterHeadIsFoundAndLeftAsItIs() {
        var owner = yard.owner(1);
        owner.add(10);
        owner.snapshot("first");
        byte[] head = yard.world.body(ID.headKey());

        for (int bit = 0; bit < head.length * Byte.SIZE; bit++) {
            byte[] flipped = head.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(head, bit / Byte.SIZE))) {
                yard.world.store(ID.headKey(), damaged);
                assertThat(yard.tryOpen(2, Mark.NEW, null))
                        .isEqualTo(new Ending.StateLost("volumes/shop/head is corrupt"));
                assertThat(yard.world.body(ID.headKey())).isSameAs(damaged);
            }
        }
    }

    @Test
    void anotherVolumesHeadIsNotOpened() {
        yard.world.store(ID.headKey(), Head.NONE.openedBy(1, null, 7).encode(new VolumeId("blog")));

        assertThat(yard.tryOpen(2, Mark.NEW, null))
                .isEqualTo(new Ending.StateLost("volumes/shop/head is that of another volume"));
    }

    @Test
    void aLostObjectEndsTheVolumeByName() {
        var owner = yard.owner(1);
        ObjectId object = owner.add(10);
        owner.save("one");
        yard.settle();
        yard.world.erase(ID.key(object));

        assertThat(yard.fetch(owner.volume, object))
                .isEqualTo(new Ending.StateLost(ID.key(object) + " is missing"))
                .isEqualTo(owner.ending);
    }

    @Test
    void theHeadOfTwentyThousandObjectsAndAllSnapshotsIsSmallAndOpensInThreeRequests() {
        var owner = yard.owner(1);
        for (int snapshot = 0; snapshot < Snapshot.MOST; snapshot++) {
            IntStream.range(0, 313).forEach(_ -> owner.add(1));
            yard.settle();
            assertThat(owner.snapshot("sample-2027-01-01T00-" + snapshot)).isInstanceOf(SaveResult.Saved.class);
        }
        yard.world.runFor(ofMinutes(2));
        owner.save("last");
        assertThat(owner.snapshot("one-more")).isEqualTo(new SaveResult.Refused("a volume keeps at most 64 snapshots"));
        yard.takeCalls();

        var heir = yard.owner(2);

        assertThat(yard.takeCalls()).containsExactlyInAnyOrder("get head", "put head", "get object");
        assertThat(heir.volume.objects()).hasSize(20_032).isEqualTo(owner.volume.objects());
        assertThat(yard.world.body(ID.headKey())).hasSizeLessThan(4096);
    }
}
