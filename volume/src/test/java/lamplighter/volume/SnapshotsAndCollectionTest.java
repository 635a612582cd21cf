package lamplighter.volume;

import static java.time.Duration.ofMinutes;
import static lamplighter.volume.Yard.ID;
import static lamplighter.volume.Yard.rootOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.VolumeEdit;
import org.junit.jupiter.api.Test;

class SnapshotsAndCollectionTest {
    private final Yard yard = new Yard();
    private final Yard.Owner owner = yard.owner(1);

    @Test
    void whatASaveDropsIsDeletedWithNoListing() {
        ObjectId old = owner.add(10);
        owner.save("one");
        View before = yard.view();
        yard.settle();
        View afterItLanded = viewAfter("two");
        owner.volume.drop(old);
        yard.takeCalls();

        owner.save("three");
        yard.settle();

        assertThat(yard.takeCalls()).containsExactly("put head", "delete object");
        assertThat(yard.storedObjects()).isEmpty();
        assertThat(yard.fetch(before, old)).as("carried").isInstanceOf(FetchResult.Fetched.class);
        assertThat(yard.fetch(afterItLanded, old)).isEqualTo(new FetchResult.Outdated());
    }

    @Test
    void aSnapshotCanBeReadThroughCollectionUntilItIsDropped() {
        ObjectId old = keptOnlyBy("kept");
        View kept =
                ((ReadResult.Found) yard.<ReadResult>await(reply -> yard.view().snapshot("kept", reply))).view();
        assertThat(yard.<Boolean>await(yard.store()::collect)).isTrue();
        assertThat(rootOf(kept)).isEqualTo("old");
        assertThat(yard.fetch(kept, old)).isInstanceOf(FetchResult.Fetched.class);

        owner.volume.dropSnapshot("kept", _ -> {});
        yard.world.runFor(ofMinutes(2));

        assertThat(yard.storedObjects()).isEmpty();
        assertThat(yard.fetch(kept, old)).isEqualTo(new FetchResult.Outdated());
    }

    @Test
    void whileAVolumeChangesEachHourAndEachDayKeepTheVersionBeforeTheirFirstChange() {
        owner.volume.takePeriodicSnapshots(Duration.ofHours(1), owner::changes);
        ObjectId last = owner.add(10);
        owner.save("early in hour 0");
        owner.save("hour 0");
        assertThat(owner.volume.snapshots()).isEmpty();

        for (int hour = 1; hour <= 30; hour++) {
            yard.world.runFor(Duration.ofHours(1));
            owner.volume.drop(last);
            last = owner.add(10);
            owner.save("early in hour " + hour);
            owner.save("hour " + hour);
        }
        yard.world.runFor(Duration.ofDays(3));

        View view = yard.view();
        List<String> kept = view.snapshots().stream()
                .map(one -> one.id().replaceAll("-.*", " of ")
                        + rootOf(((ReadResult.Found) yard.<ReadResult>await(reply -> view.snapshot(one.id(), reply)))
                                .view()))
                .toList();
        assertThat(kept)
                .hasSize(26)
                .startsWith("daily of hour 0", "hourly of hour 5")
                .contains("daily of hour 24")
                .endsWith("hourly of hour 29");
        assertThat(yard.storedObjects()).hasSize(2 * 26 + 1);
    }

    @Test
    void whatAnEditThatLostToAnOpeningHasLeftIsCollected() {
        owner.save("one");
        View seen = yard.view();
        yard.owner(2);

        EditResult lost =
                yard.await(reply -> yard.store().edit(seen, VolumeEdit.taking("late"), new StoreTime(0), reply));
        yard.world.runFor(ofMinutes(2));

        assertThat(lost).isEqualTo(new EditResult.Overtaken());
        assertThat(yard.storedObjects()).isEmpty();
    }

    @Test
    void whatAKilledImportHasLeftIsCollectedAfterADayAndIsNeverPutInPlace() {
        ObjectId kept = owner.add(10);
        owner.save("one");
        Staging staging = yard.store().stage(yard.view());
        StoredObject part = staging.make(new byte[10]);
        yard.world.await(staging.put(part));
        VolumeEdit late = yard.world.await(staging.finish(new byte[1], List.of(part.id()), "undo"));
        var _ = yard.owner(2);
        yard.world.runFor(Duration.ofHours(25));
        assertThat(yard.storedObjects()).contains(part.id());

        Yard.Owner next = yard.owner(3);
        ObjectId before = next.add(10);
        yard.world.runFor(ofMinutes(4));
        ObjectId after = next.add(10);
        assertThat(next.save("two")).isInstanceOf(SaveResult.Saved.class);
        assertThat(yard.<Boolean>await(yard.store()::collect)).isTrue();

        assertThat(yard.storedObjects()).containsExactlyInAnyOrder(kept, before, after);
        assertThat(yard.view().objectionTo(late)).contains("overtaken");
    }

    @Test
    void aRestoreCanBeUndoneAndIsNotDoneTwice() {
        ObjectId old = keptOnlyBy("kept");
        assertThat(restore("kept", "undo")).isInstanceOf(EditResult.Made.class);
        Volume volume = yard.open(yard.world.context("box"), 1);
        assertThat(rootOf(volume)).isEqualTo("old");
        assertThat(volume.objects()).containsExactly(old);

        restore("undo", "redo");
        assertThat(restore("kept", "undo")).isInstanceOf(EditResult.Made.class);
        assertThat(rootOf(yard.view())).isEqualTo("new");
        assertThat(restore("unknown", "other")).isEqualTo(new SaveResult.Refused("there is no snapshot unknown"));
        assertThat(yard.view().snapshots()).extracting(Snapshot::id).containsExactly("kept", "undo", "redo");
    }

    @Test
    void aVolumeThatHasLostAnObjectCanBeRestoredToASnapshot() {
        keptOnlyBy("kept");
        ObjectId lost = owner.add(10);
        yard.settle();
        owner.save("damaged");
        yard.world.erase(ID.key(lost));

        assertThat(restore("kept", "undo")).isInstanceOf(EditResult.Made.class);

        assertThat(rootOf(yard.view())).isEqualTo("old");
    }

    @Test
    void soCanOneThatHasLostItsListOfObjectsAndTheUndoSnapshotHasAllThatWasSaved() {
        ObjectId old = keptOnlyBy("kept");
        var saved = IntStream.range(0, 200).mapToObj(_ -> owner.add(10)).toList();
        owner.save("the head carries the base");
        yard.settle();
        owner.save("with a base");
        yard.world.erase(ID.key(yard.view().head().manifest().base()));
        assertThat(yard.tryOpen(2, Mark.NEW, null)).isInstanceOf(Ending.StateLost.class);

        assertThat(restore("kept", "undo")).isInstanceOf(EditResult.Made.class);

        Volume restored = yard.open(yard.world.context("box"), 3);
        assertThat(rootOf(restored)).isEqualTo("old");
        assertThat(restored.objects()).containsExactly(old);
        yard.world.runFor(ofMinutes(2));
        restore("undo", "redo");
        Volume undone = yard.open(yard.world.context("box"), 4);
        assertThat(rootOf(undone)).isEqualTo("with a base");
        assertThat(undone.objects()).containsAll(saved);
        assertThat(saved).allMatch(id -> yard.fetch(undone, id) instanceof FetchResult.Fetched);
    }

    @Test
    void aLostSnapshotKeepsOnlyWhatIsOlderFromBeingCollected() {
        ObjectId old = keptOnlyBy("lost");
        yard.world.erase(ID.key(owner.volume.snapshots().getFirst().object()));
        ObjectId later = keptOnlyBy("dropped");

        owner.volume.dropSnapshot("dropped", _ -> {});
        yard.world.runFor(ofMinutes(2));

        assertThat(yard.storedObjects()).contains(old).doesNotContain(later);
    }

    @Test
    void aCollectorThatSleptThroughARestoreDeletesNothing() {
        ObjectId old = keptOnlyBy("kept");
        var path = new HeldCalls(yard.world.context("collector"));
        path.hold("get " + ID.key(owner.volume.snapshots().getFirst().object()));
        CompletableFuture<Boolean> collection = Yard.start(new VolumeStore(path.context(), ID)::collect);
        yard.world.runUntil(path::holdsAny);
        restore("kept", "undo");
        Volume volume = yard.open(yard.world.context("box"), 2);
        volume.dropSnapshot("kept", _ -> {});
        yard.world.runFor(ofMinutes(2));

        path.release();

        assertThat(yard.world.await(collection)).isFalse();
        assertThat(yard.storedObjects()).contains(old);
    }

    @Test
    void anOwnerThatClosesRightAfterCleaningLeavesNoGarbage() {
        var objects = IntStream.range(0, 50).mapToObj(_ -> owner.add(10)).toList();
        owner.save("one");
        yard.settle();
        objects.forEach(owner.volume::drop);
        owner.save("cleaned");

        yard.<Boolean>await(reply -> owner.volume.closeAndTidy(() -> reply.accept(true)));

        assertThat(yard.storedObjects()).isEmpty();
    }

    @Test
    void aDeletionEndsTheOwnerAndASecondOneTakesItsLatePut() {
        keptOnlyBy("kept");
        yard.world.store("volumes/shop-2/head", new byte[1]);
        delete();
        owner.add(10);

        assertThat(owner.save("late")).isEqualTo(new Ending.StateLost("volumes/shop/head is missing"));
        assertThat(yard.storedObjects()).hasSize(1);
        delete();
        assertThat(yard.world.keys("")).containsExactly("volumes/shop-2/head");
    }

    @Test
    void aSnapshotsIdIsChecked() {
        assertThat(owner.snapshot("../é")).isInstanceOf(SaveResult.Refused.class);
        assertThat(yard.view().snapshots()).isEmpty();
    }

    private ObjectId keptOnlyBy(String snapshot) {
        ObjectId old = owner.add(10);
        owner.save("old");
        owner.snapshot(snapshot);
        yard.settle();
        owner.volume.drop(old);
        owner.save("new");
        return old;
    }

    private View viewAfter(String text) {
        owner.save(text);
        return yard.view();
    }

    private EditResult restore(String snapshot, String undo) {
        View seen = yard.view();
        return yard.await(
                reply -> yard.store().edit(seen, new VolumeEdit(undo, snapshot, null), new StoreTime(0), reply));
    }

    private void delete() {
        yard.<Boolean>await(reply -> {
            var _ = Tombstone.over(yard.store())
                    .thenCompose(stone -> stone.bury().thenCompose(_ -> stone.remove()))
                    .thenRun(() -> reply.accept(true));
        });
    }
}
