package lamplighter.volume;

import static lamplighter.volume.Yard.rootOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.VolumeEdit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes that nobody has seen are taken back by the next opening, whoever makes it. */
class CheckpointTest {
    private final Yard yard = new Yard();
    private final Yard.Owner owner = yard.owner(1);
    private ObjectId old;

    @BeforeEach
    void beginTrial() {
        old = owner.add(10);
        owner.save("old");
        owner.snapshot("deploy-2");
        owner.volume.beginProvisional("deploy-2");
    }

    @Test
    void anHeirFindsTheOldFilesAndTheNewOnesInASnapshot() {
        owner.volume.drop(old);
        owner.save("migrated");
        assertThat(owner.volume.confirmed()).isOne();

        Volume heir = yard.owner(2).volume;
        assertThat(yard.<Boolean>await(yard.store()::collect)).isTrue();

        assertThat(rootOf(heir)).isEqualTo("old");
        assertThat(yard.fetch(heir, old)).isInstanceOf(FetchResult.Fetched.class);
        var undo =
                (ReadResult.Found) yard.<ReadResult>await(reply -> yard.view().snapshot("undo-2", reply));
        assertThat(rootOf(undo.view())).isEqualTo("migrated");
    }

    @Test
    void thatHappensOnlyOnce() {
        owner.save("migrated");
        yard.owner(2).save("served");

        assertThat(rootOf(yard.owner(3).volume)).isEqualTo("served");
    }

    @Test
    void whatWasConfirmedStaysEvenForAnHeirThatHadReadTheHeadBefore() {
        owner.save("migrated");
        View before = yard.view();
        yard.<Boolean>await(reply -> owner.volume.confirm(() -> reply.accept(true)));
        assertThat(owner.volume.confirmed()).isEqualTo(2);

        var heir = (OpenResult.Opened) yard.tryOpen(2, Mark.NEW, before);

        assertThat(rootOf(heir.volume())).isEqualTo("migrated");
    }

    @Test
    void anOwnerThatWasTakenBackConfirmsNothing() {
        owner.save("migrated");
        var _ = yard.owner(2);

        owner.volume.confirm(() -> {});
        yard.settle();

        assertThat(owner.volume.confirmed()).isOne();
        assertThat(owner.ending).isInstanceOf(Ending.Superseded.class);
    }

    @Test
    void aRunThatChangedNothingLeavesNoSnapshot() {
        owner.save("old");

        assertThat(ids(yard.owner(2).volume)).containsExactly("deploy-2");
    }

    @Test
    void anOperatorsSnapshotLeavesTheCheckpoint() {
        owner.save("migrated");
        edit(VolumeEdit.taking("manual-1"));

        assertThat(rootOf(yard.owner(2).volume)).isEqualTo("old");
    }

    @Test
    void noOtherSnapshotHasWhatMayBeTakenBack() {
        owner.volume.drop(old);
        owner.save("migrated");
        owner.snapshot("manual-1");
        edit(VolumeEdit.taking("manual-2"));
        edit(new VolumeEdit("undo-1", "manual-1", null));
        Volume heir = yard.owner(2).volume;
        heir.dropSnapshot("deploy-2", _ -> {});
        yard.settle();
        assertThat(yard.<Boolean>await(yard.store()::collect)).isTrue();

        for (String id : List.of("manual-1", "manual-2", "undo-1")) {
            var kept = (ReadResult.Found)
                    yard.<ReadResult>await(reply -> yard.view().snapshot(id, reply));
            assertThat(rootOf(kept.view())).as(id).isEqualTo("old");
            assertThat(yard.fetch(kept.view(), old)).isInstanceOf(FetchResult.Fetched.class);
        }
    }

    @Test
    void anOperatorsRestoreIsNotTakenBack() {
        yard.<Boolean>await(reply -> owner.volume.confirm(() -> reply.accept(true)));
        owner.save("wanted");
        owner.snapshot("manual-1");
        owner.save("later");
        owner.snapshot("deploy-3");
        owner.volume.beginProvisional("deploy-3");
        owner.save("migrated");
        edit(new VolumeEdit("undo-1", "manual-1", null));

        assertThat(rootOf(yard.owner(2).volume)).isEqualTo("wanted");
    }

    @Test
    void aLostCheckpointStopsNoRestore() {
        yard.<Boolean>await(reply -> owner.volume.confirm(() -> reply.accept(true)));
        owner.save("later");
        owner.snapshot("deploy-3");
        yard.settle();
        owner.volume.beginProvisional("deploy-3");
        owner.save("migrated");
        yard.world.erase(Yard.ID.key(owner.volume.snapshots().getLast().object()));

        edit(new VolumeEdit("undo-1", "deploy-2", null));

        assertThat(rootOf(yard.owner(2).volume)).isEqualTo("old");
    }

    @Test
    void aCrashLoopCrowdsOutNoOtherSnapshot() {
        Yard.Owner next = owner;
        for (int round = 0; round < 10; round++) {
            next.save("migrated");
            next = yard.owner(2);
            next.snapshot("deploy-2-again-" + round);
            next.volume.beginProvisional("deploy-2-again-" + round);
        }

        assertThat(ids(next.volume)).containsExactly("deploy-2", "undo-2", "undo-2-again-8", "deploy-2-again-9");
    }

    private void edit(VolumeEdit edit) {
        View seen = yard.view();
        assertThat(yard.<EditResult>await(reply -> yard.store().edit(seen, edit, new StoreTime(0), reply)))
                .isInstanceOf(EditResult.Made.class);
    }

    private static List<String> ids(Volume volume) {
        return volume.snapshots().stream().map(Snapshot::id).toList();
    }
}
