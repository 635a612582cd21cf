package lamplighter.operator.volumes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.apps.AppRestart;
import lamplighter.operator.apps.Sealer;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Sender;
import lamplighter.protocol.state.app.Versions;
import org.junit.jupiter.api.Test;

/** Changes that follow one which was interrupted, has failed, or was forgotten by the store. */
class UnfinishedChangesTest extends WithVolumes {
    private final AppDefinitions definitions = definitionsOf(cluster.context);

    @Test
    void aSetDoesNotStartAnAppWhoseRestoreWasInterrupted() {
        backUp();
        replace(SHOP, "later");
        cluster.commit(SHOP, "later");
        for (int calls = 1; text(SHOP).equals("later"); calls++) {
            assertThat(interrupt(calls, context -> restoringApp(context, SHOP, SHOP)))
                    .isTrue();
        }
        assertThat(versions(SHOP).status()).isEqualTo(Versions.Status.RESTORING);

        assertSetIsRefused();
        recover();
        assertSetIsRefused();

        restoreApp(SHOP);
        assertThat(text(SHOP)).isEqualTo("first of " + SHOP);
        assertThat(cluster.state(SHOP)).isEqualTo("first");
        world.await(definitions.set(SHOP, Map.of("env.A", "1")));
    }

    private void assertSetIsRefused() {
        assertThatThrownBy(() -> world.await(definitions.set(SHOP, Map.of("image", "shop:2", "volume", "/data"))))
                .hasMessageContaining("is being restored");
        assertThat(versions(SHOP).mayRun()).isFalse();
    }

    @Test
    void noTagThatAnOldDiskForgotMatchesAgain() {
        assertNewTagAfterForgettingASet(() -> definitions.set(SHOP, Map.of("env.A", "another")));
    }

    @Test
    void norAfterASuspension() {
        assertNewTagAfterForgettingASet(() -> definitions.suspend(SHOP));
    }

    private void assertNewTagAfterForgettingASet(Supplier<CompletableFuture<AppDefinitions.Defined>> change) {
        for (int recoveries = 0; recoveries < 2; recoveries++) {
            world.await(definitions.resume(SHOP));
            Runnable putBackTheOldDisk = world.backUp();
            String forgotten = tagAfter(definitions.set(SHOP, Map.of("env.B", "forgotten")));
            putBackTheOldDisk.run();
            recover();
            assertThat(versions(SHOP).current().variables()).doesNotContainKey("B");

            assertThat(tagAfter(change.get())).isNotEqualTo(forgotten);
        }
    }

    @Test
    void theIdOfAFailedDeployServesNoOtherChange() {
        assertThatThrownBy(() -> world.await(definitionsOf(withId(cluster.context))
                        .deploy(SHOP, Map.of("command", "broken"), Duration.ofMinutes(3))))
                .hasMessageContaining("it exited");

        assertIdIsUsed();
    }

    @Test
    void norDoesThatOfASetWhichWasInterrupted() {
        interruptOnceItShows(
                context -> definitionsOf(context).set(SHOP, Map.of("env.A", "1")),
                () -> versions(SHOP).changes());

        assertIdIsUsed();
    }

    @Test
    void norOfASuspension() {
        interruptOnceItShows(
                context -> definitionsOf(context).suspend(SHOP),
                () -> versions(SHOP).changes());

        assertIdIsUsed();
    }

    @Test
    void norOfARestart() {
        interruptOnceItShows(
                context -> AppRestart.run(context, SHOP, Duration.ofMinutes(1)),
                () -> cluster.head().version());

        assertIdIsUsed();
    }

    private void interruptOnceItShows(Function<Context, CompletableFuture<?>> change, Supplier<Long> sign) {
        long before = sign.get();
        for (int calls = 1; sign.get() == before; calls++) {
            assertThat(interrupt(calls, context -> change.apply(withId(context))))
                    .isTrue();
        }
    }

    private void assertIdIsUsed() {
        assertThatThrownBy(() -> world.await(new HostChanges(withId(cluster.context)).deleteApp(SHOP)))
                .hasMessageContaining("another change");
    }

    private void recover() {
        world.runFor(Duration.ofSeconds(5));
        List.of("a", "b").forEach(cluster::powerOff);
        cluster.recover();
        cluster.startBoxes("a", "b");
    }

    private String tagAfter(CompletableFuture<AppDefinitions.Defined> change) {
        AppDefinitions.Defined now = world.await(change);
        return AppDefinitions.tagOf(now.app(), now.versions());
    }

    private static Context withId(Context context) {
        return context.sentBy(Sender.SELF.with(new Conditions(List.of(), "once")));
    }

    private static AppDefinitions definitionsOf(Context context) {
        return new AppDefinitions(context, new HostChanges(context), Sealer.NONE);
    }
}
