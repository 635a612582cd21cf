package lamplighter.volume;

import static java.time.Duration.ofMillis;
import static lamplighter.volume.Yard.ID;
import static lamplighter.volume.Yard.rootOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import lamplighter.protocol.HeldCalls;
import org.junit.jupiter.api.Test;

class SavingTest {
    private final Yard yard = new Yard();

    @Test
    void aSmallSaveIsOnePut() {
        var owner = yard.owner(1);
        yard.takeCalls();

        assertThat(owner.save("one")).isEqualTo(new SaveResult.Saved(new Mark(2)));

        assertThat(yard.takeCalls()).containsExactly("put head");
        assertThat(rootOf(yard.view())).isEqualTo("one");
    }

    @Test
    void thoseWhoComeDuringASaveShareTheNext() {
        var owner = yard.owner(1);
        yard.takeCalls();
        var first = owner.write("first");
        yard.world.runFor(ofMillis(1));

        var later =
                IntStream.range(0, 31).mapToObj(n -> owner.write("later " + n)).toList();
        yard.world.await(first);
        assertThat(later).noneMatch(CompletableFuture::isDone);
        yard.world.await(later.getFirst());

        assertThat(later).allMatch(CompletableFuture::isDone);
        assertThat(yard.takeCalls()).containsExactly("put head", "put head");
    }

    @Test
    void anObjectThatNeverLandedReachesTheHeirInTheHead() {
        var path = new HeldCalls(yard.world.context("old"));
        var old = yard.new Owner(yard.open(path.context(), 1));
        path.hold("put " + ID.key(nextObject(old, 1 << 20)));
        ObjectId object = old.add(1 << 20);
        assertThat(old.save("with it")).isInstanceOf(SaveResult.Saved.class);
        assertThat(yard.storedObjects()).doesNotContain(object);

        var heir = yard.owner(2);

        assertThat(yard.fetch(heir.volume, object)).isInstanceOf(FetchResult.Fetched.class);
        yard.settle();
        heir.save("later");
        assertThat(yard.storedObjects()).contains(object);
        assertThat(yard.world.body(ID.headKey())).hasSizeLessThan(200);
    }

    @Test
    void aSaveWaitsForWhatTheHeadCannotCarryButNotForCleaning() {
        var path = new HeldCalls(yard.world.context("box"));
        var owner = yard.new Owner(yard.open(path.context(), 1));
        path.hold("put " + ID.key(nextObject(owner, 2 << 20)));
        var landed = new AtomicBoolean();
        owner.volume.addInBackground(new byte[2 << 20], () -> landed.set(true));
        assertThat(owner.save("beside cleaning")).isInstanceOf(SaveResult.Saved.class);
        assertThat(landed).isFalse();
        path.release();
        yard.world.runUntil(landed::get);

        path.hold("put " + ID.key(nextObject(owner, 2 << 20)));
        owner.add(2 << 20);
        var large = owner.write("large");
        yard.settle();
        assertThat(large).isNotDone();
        path.release();
        assertThat(yard.world.await(large)).isInstanceOf(SaveResult.Saved.class);
    }

    @Test
    void writersWaitForRoomWhileTheBucketIsAway() {
        var owner = yard.owner(1);
        yard.world.failUnder(ID.prefix());
        IntStream.range(0, 16).forEach(_ -> owner.add(1 << 20));
        var room = new AtomicBoolean();
        owner.volume.awaitRoom(() -> room.set(true));
        yard.settle();
        assertThat(room).isFalse();

        yard.world.failUnder(null);

        yard.world.runUntil(room::get);
        assertThat(owner.volume.hasRoom()).isTrue();
    }

    @Test
    void aSaveWaitsWhileTheLeaseHasLapsed() {
        var owner = yard.owner(1);
        yard.takeCalls();
        yard.leaseRunning = false;
        var save = owner.write("late");
        yard.settle();
        assertThat(yard.takeCalls()).isEmpty();

        yard.leaseRunning = true;

        assertThat(yard.world.await(save)).isInstanceOf(SaveResult.Saved.class);
    }

    @Test
    void aPausedOwnersSaveNeitherLandsNorDeletesAnything() {
        var path = new HeldCalls(yard.world.context("old"));
        var old = yard.new Owner(yard.open(path.context(), 1));
        ObjectId object = old.add(10);
        old.save("confirmed");
        yard.settle();
        path.hold("put " + ID.headKey());
        old.volume.drop(object);
        var late = old.write("never confirmed");
        yard.world.runUntil(path::holdsAny);

        var heir = yard.owner(2);
        path.release();

        assertThat(yard.world.await(late)).isInstanceOf(Ending.Superseded.class).isEqualTo(old.ending);
        yard.settle();
        assertThat(rootOf(yard.view())).isEqualTo("confirmed");
        assertThat(yard.fetch(heir.volume, object)).isInstanceOf(FetchResult.Fetched.class);
    }

    @Test
    void aHeadThatWentBackUnderItsOwnerIsLost() {
        var owner = yard.owner(1);
        Runnable goBack = yard.world.backUp();
        owner.save("confirmed");
        goBack.run();

        assertThat(owner.save("next")).isEqualTo(new Ending.StateLost("volumes/shop/head went back from save 2 to 1"));
    }

    /** Leaves a small object behind, to learn the opening's token. */
    private ObjectId nextObject(Yard.Owner owner, int length) {
        ObjectId last = owner.add(1);
        yard.settle();
        return new ObjectId(last.opening(), last.serial() + 1, last.token(), length);
    }
}
