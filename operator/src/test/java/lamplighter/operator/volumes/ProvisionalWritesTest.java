package lamplighter.operator.volumes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.volume.SaveResult;
import org.junit.jupiter.api.Test;

/** What commands make of the writes of a version that has yet to serve. */
class ProvisionalWritesTest extends WithVolumes {
    @Test
    void anExportAndABackupLeaveThemOut() {
        migrateAs(2);

        assertThat(text(SHOP)).isEqualTo("first of " + SHOP);
        backUp();
        restoreApp(SHOP);
        var _ = new Writer(SHOP);
        assertThat(text(SHOP)).isEqualTo("first of " + SHOP);
    }

    @Test
    void theyHaveThemOnceTheyStay() {
        confirm(migrateAs(2));

        assertThat(text(SHOP)).isEqualTo("migrated");
    }

    @Test
    void aFailedDeploySaysThatThoseOfAnEarlierTryStay() {
        long version = versions(SHOP).latest() + 1;
        confirm(migrateAs(version));

        assertThat(failAfterADeath())
                .contains("it exited with 1", "snapshot deploy-" + version + "-at-1 is from before");
    }

    @Test
    void butNotIfTheyWereTakenBack() {
        migrateAs(versions(SHOP).latest() + 1);
        var _ = new Writer(SHOP);

        assertThat(failAfterADeath()).endsWith("it exited with 1");
    }

    private Writer migrateAs(long version) {
        var writer = new Writer(SHOP);
        String checkpoint = "deploy-" + version + "-at-1";
        var taken = new CompletableFuture<SaveResult>();
        writer.volume.snapshot(checkpoint, taken::complete);
        world.await(taken);
        writer.volume.beginProvisional(checkpoint);
        writer.save("migrated");
        return writer;
    }

    private void confirm(Writer writer) {
        var confirmed = new CompletableFuture<Boolean>();
        writer.volume.confirm(() -> confirmed.complete(true));
        world.await(confirmed);
    }

    private String failAfterADeath() {
        String box = cluster.explain(SHOP).slotStatus().server().box();
        var deploy = new AppDefinitions(cluster.context, cluster.changes, (_, id, _, _) -> "key:" + id)
                .deploy(SHOP, Map.of("command", "broken"), Duration.ofMinutes(3));
        world.runUntil(() -> !cluster.deployed.isEmpty());
        cluster.powerOff(box);
        return catchThrowable(() -> world.await(deploy)).getMessage();
    }
}
