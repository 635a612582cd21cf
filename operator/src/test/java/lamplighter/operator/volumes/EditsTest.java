package lamplighter.operator.volumes;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.apps.Sealer;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.status.AppReport;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Sender;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.volume.Retention;
import lamplighter.volume.Snapshot;
import lamplighter.volume.Staging;
import lamplighter.volume.VolumeId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EditsTest extends WithVolumes {
    @Test
    void aSnapshotOfASleepingAppIsRestoredAndThatIsUndone() {
        String first = world.await(commands(SHOP).snapshot());
        replace(SHOP, "second");

        String undo = world.await(commands(SHOP).restore(first));
        collect(SHOP);
        assertThat(text(SHOP)).isEqualTo("first of " + SHOP);

        world.await(commands(SHOP).restore(undo));
        collect(SHOP);
        assertThat(text(SHOP)).isEqualTo("second");
        assertThat(text(BLOG)).isEqualTo("first of " + BLOG);
    }

    @Test
    void aSleepingAppsOwnerIsToldTheSizeAfterAnImportOrARestore() {
        cluster.volumeBytesRecorded.clear();
        String snapshot = world.await(commands(SHOP).snapshot());
        assertThat(cluster.volumeBytesRecorded).isEmpty();

        replace(SHOP, "second");
        assertThat(cluster.volumeBytesRecorded.remove(SHOP)).isEqualTo(2_200_000);

        world.await(commands(SHOP).restore(snapshot));
        assertThat(cluster.volumeBytesRecorded).containsExactly(Map.entry(SHOP, 2_200_000L));
    }

    @Test
    void aBusyOwnerTakesASnapshotAndGoesOn() {
        Writer writer = new Writer(SHOP).takingOrders();
        writer.count();
        world.runUntil(() -> writer.confirmed > 3);

        String snapshot = world.await(commands(SHOP).snapshot());
        int atLatest = writer.confirmed + 1;
        world.runUntil(() -> writer.confirmed > atLatest + 3);
        assertThat(writer.ending).isNull();

        String undo = world.await(commands(SHOP).restore(snapshot));
        assertThat(Integer.parseInt(text(SHOP))).isBetween(4, atLatest);
        cluster.volumeEditor = (_, done) -> done.run();
        world.await(commands(SHOP).restore(undo));
        assertThat(Integer.parseInt(text(SHOP))).isBetween(writer.confirmed, writer.confirmed + 1);
    }

    @Test
    void aCommandThatBeganBeforeTheFirstOpeningPutsNoEmptyVolumeInPlaceOfALostOne() {
        AppVolume volume = volumeOf(SHOP);
        var asFirstRead = new AppVolume(volume.id(), volume.bucket(), 0);
        String head = new VolumeId(volume.id()).headKey();
        world.erase(head);

        var snapshot = Session.once(
                cluster.context,
                session -> new AppAtHand(session, cluster.changes, SHOP, null)
                        .edit(asFirstRead, VolumeEdit.taking("manual-1")));

        assertThatThrownBy(() -> world.await(snapshot)).hasMessageContaining("head is missing");
        assertThat(world.keys(head)).isEmpty();
    }

    @Test
    void anUploadOutlastsCollectorsAndNewOwners() {
        var uploaded = new CompletableFuture<Void>();
        var goOn = new CompletableFuture<Void>();
        var replaced = commands(SHOP)
                .replace(_ -> staging -> uploadOf("imported").into(staging).thenCompose(result -> {
                    uploaded.complete(null);
                    return goOn.thenApply(_ -> result);
                }));
        world.await(uploaded);
        for (int owner = 0; owner < 3; owner++) {
            new Writer(SHOP).takingOrders().save("of owner " + owner);
            collect(SHOP);
        }

        goOn.complete(null);
        String undo = world.await(replaced).orElseThrow();
        collect(SHOP);

        assertThat(text(SHOP)).isEqualTo("imported");
        world.await(commands(SHOP).restore(undo));
        assertThat(text(SHOP)).isEqualTo("of owner 2");
    }

    @Test
    void anImportThatWasPausedThroughAnotherChangesNothing() {
        var goOn = new CompletableFuture<Void>();
        var paused = commands(SHOP)
                .replace(_ -> staging -> uploadOf("late").into(staging).thenCombine(goOn, (result, _) -> result));
        world.runFor(ofSeconds(5));
        replace(SHOP, "newer");
        new Writer(SHOP).save("newest");
        collect(SHOP);

        goOn.complete(null);

        assertThatThrownBy(() -> world.await(paused)).hasMessageContaining("overtaken");
        assertThat(text(SHOP)).isEqualTo("newest");
    }

    /** To be told to repeat it would put the archive into the volume of the name's next owner. */
    @Test
    void anImportWhoseAppIsDeletedMeanwhileSaysSo() {
        var goOn = new CompletableFuture<Void>();
        var paused = commands(SHOP)
                .replace(_ -> staging -> uploadOf("late").into(staging).thenCombine(goOn, (result, _) -> result));
        world.runFor(ofSeconds(5));
        giveTheNameToAnother();

        goOn.complete(null);

        assertThatThrownBy(() -> world.await(paused))
                .hasMessageContaining("was deleted while this ran")
                .matches(failure -> OperatorException.is(OperatorException.Kind.NOT_FOUND, failure));
        assertThat(text(SHOP)).isEqualTo("another customer's");
    }

    @Test
    void anExportForOneAppGetsNothingOfTheNextOfThatName() {
        String id =
                world.await(AppReport.ofApp(cluster.context, SHOP)).app().id().text();
        Context caller = cluster.context.sentBy(Sender.SELF.with(new Conditions(List.of(id), null)));
        Supplier<Export> export = () -> world.await(Export.of(caller, SHOP, new InMemory(), false, Progress.NONE));
        assertThat(text(export.get().copy())).isEqualTo("first of " + SHOP);

        giveTheNameToAnother();

        assertThatThrownBy(export::get)
                .matches(failure -> OperatorException.is(OperatorException.Kind.PRECONDITION_FAILED, failure));
    }

    private void giveTheNameToAnother() {
        world.await(cluster.changes.deleteApp(SHOP));
        cluster.add(SHOP, SHOP);
        define(SHOP);
        replace(SHOP, "another customer's");
    }

    @Test
    void aPausedOwnerEditsNoHeirsVolume() {
        String first = world.await(commands(SHOP).snapshot());
        var paused = new Writer(SHOP);
        var heir = new Writer(SHOP);
        heir.save("the heir's");

        var done = new CompletableFuture<Void>();
        paused.volume.closeAndEdit(new VolumeEdit("undo-late", first, null), () -> done.complete(null));
        world.await(done);

        assertThat(text(SHOP)).isEqualTo("the heir's");
        heir.save("and it goes on");
    }

    @Test
    void anImportThatIsInterruptedAnywhereIsWholeOrAbsent() {
        String before = text(SHOP);
        for (int calls = 1; ; calls += 2) {
            String next = "try " + calls;
            boolean wasInterrupted =
                    interrupt(calls, context -> commands(context, SHOP).replace(_ -> uploadOf(next)));
            collect(SHOP);
            String now = text(SHOP);
            assertThat(now).isIn(before, next);
            before = now;
            if (!wasInterrupted) {
                assertThat(now).isEqualTo(next);
                return;
            }
        }
    }

    @Test
    void aRefusedUploadLeavesNothing() {
        List<String> keys = keysOf(volumeOf(SHOP));

        var refused = commands(SHOP)
                .replace(_ -> staging -> uploadOf("bad").into(staging).thenApply(_ -> {
                    throw OperatorException.conflict("it is bad");
                }));

        assertThatThrownBy(() -> world.await(refused)).hasMessageContaining("it is bad");
        assertThat(keysOf(volumeOf(SHOP))).isEqualTo(keys);
    }

    @Test
    void aRepeatUnderARequestIdRestoresNoSecondTime() {
        String first = world.await(commands(SHOP).snapshot());
        Context caller = cluster.context.sentBy(Sender.SELF.with(new Conditions(List.of(), "once")));
        String undo = world.await(commands(caller, SHOP).restore(first));
        new Writer(SHOP).save("later");

        assertThat(world.await(commands(caller, SHOP).restore(first))).isEqualTo(undo);
        assertThat(text(SHOP)).isEqualTo("later");
    }

    @Test
    void aStaleTagOrAnUnknownSnapshotChangesNothing() {
        List<String> before = snapshots(SHOP);
        Context stale = cluster.context.sentBy(Sender.SELF.with(new Conditions(List.of("abc.1"), null)));

        assertThatThrownBy(() -> world.await(commands(stale, SHOP).snapshot()))
                .matches(failure -> OperatorException.is(OperatorException.Kind.PRECONDITION_FAILED, failure));
        assertThatThrownBy(() -> world.await(commands(SHOP).restore("none"))).hasMessageContaining("has no snapshot");
        assertThat(snapshots(SHOP)).isEqualTo(before);
    }

    @Test
    void aLostVolumeIsReportedAndAnImportGivesTheAppANewOne() {
        AppVolume lost = volumeOf(SHOP);
        world.erase(new VolumeId(lost.id()).headKey());
        assertThat(world.await(VolumeReport.of(cluster.context, SHOP)).damage()).endsWith("is missing");
        assertThatThrownBy(() -> world.await(commands(SHOP).snapshot())).hasMessageContaining("is missing");

        assertThat(replace(SHOP, "imported")).isEmpty();

        assertThat(text(SHOP)).isEqualTo("imported");
        assertThat(volumeOf(SHOP).id()).isNotEqualTo(lost.id());
        assertThat(cluster.restarted).contains(SHOP);
    }

    @Test
    void eachKindOfSnapshotPushesOutOnlyItsOwnOldest() {
        String undo = snapshots(SHOP).getFirst();
        var taken = new ArrayList<String>();
        for (int i = 0; i < 17; i++) {
            taken.add(world.await(commands(SHOP).snapshot()));
        }

        taken.set(1, undo);
        assertThat(snapshots(SHOP)).isEqualTo(taken.subList(1, 17));
        assertThat(Stream.of(Retention.values()).mapToInt(Retention::kept).sum())
                .isLessThanOrEqualTo(Snapshot.MOST);
    }

    @Test
    void aRequestIdCoversTheArchive() {
        Context caller =
                cluster.context.sentBy(new Sender(() -> true, () -> Duration.ZERO, new Conditions(List.of(), "once")));
        Optional<String> undo = world.await(commands(caller, SHOP).replace(_ -> archiveOf("monday")));

        assertThatThrownBy(() -> world.await(commands(caller, SHOP).replace(_ -> archiveOf("tuesday"))))
                .hasMessageContaining("another archive");
        assertThat(world.await(commands(caller, SHOP).replace(_ -> archiveOf("monday"))))
                .isEqualTo(undo);
        assertThat(text(SHOP)).isEqualTo("monday");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesTheRepeatOfAnImportThatWasKilledAfterItsEdit(boolean firstHadNoDigest) {
        var once = new Sender(() -> true, () -> Duration.ZERO, new Conditions(List.of(), "once"));
        TestWorld.Machine killed = world.machine("killed");
        Upload first = firstHadNoDigest ? uploadOf("monday") : archiveOf("monday");
        int before = snapshots(SHOP).size();
        String key = new VolumeId(volumeOf(SHOP).id()).headKey();
        byte[] head = world.body(key);
        var _ = commands(killed.context().sentBy(once), SHOP).replace(_ -> first);
        world.runUntil(() -> !Arrays.equals(world.body(key), head));
        killed.kill();
        VolumeCommands caller = commands(cluster.context.sentBy(once), SHOP);

        if (!firstHadNoDigest) {
            assertThatThrownBy(() -> world.await(caller.replace(_ -> archiveOf("tuesday"))))
                    .hasMessageContaining("another archive");
        }
        for (int repeats = 0; repeats < 2; repeats++) {
            world.await(caller.replace(_ -> archiveOf("monday")));
        }

        assertThat(snapshots(SHOP)).hasSize(before + 1);
        assertThat(text(SHOP)).isEqualTo("monday");
    }

    private static Upload archiveOf(String text) {
        return new Upload() {
            @Override
            public CompletableFuture<Result> into(Staging staging) {
                return uploadOf(text).into(staging);
            }

            @Override
            public CompletableFuture<String> digest() {
                return CompletableFuture.completedFuture(text);
            }
        };
    }

    @Test
    void theIdOfAChangeToADefinitionServesNoOtherChange() {
        Context caller =
                cluster.context.sentBy(new Sender(() -> true, () -> Duration.ZERO, new Conditions(List.of(), "once")));
        var definitions = new AppDefinitions(caller, new HostChanges(caller), Sealer.NONE);
        world.await(definitions.set(SHOP, Map.of("env.A", "1")));

        assertThatThrownBy(() -> world.await(new HostChanges(caller).deleteApp(SHOP)))
                .hasMessageContaining("another change");
        assertThatThrownBy(() -> world.await(definitions.suspend(SHOP))).hasMessageContaining("another change");
        assertThatThrownBy(() -> world.await(definitions.set(BLOG, Map.of("env.A", "1"))))
                .hasMessageContaining("another change");
        world.await(definitions.set(SHOP, Map.of("env.A", "1")));
    }
}
