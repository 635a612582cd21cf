package lamplighter.operator.volumes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.apps.Sealer;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Sender;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of changes that follow a restore, a recovery or a failed deploy. */
class KnownGapsTest extends WithVolumes {
    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;

        Gap(String promise) {
            super(promise);
        }
    }

    private final AppDefinitions definitions = new AppDefinitions(cluster.context, cluster.changes, Sealer.NONE);

    @Test
    @ExpectedToFail(value = "journal/bugs/set-starts-a-half-restored-app.md", withExceptions = Gap.class)
    void aSetDoesNotStartAnAppWhoseRestoreWasInterrupted() {
        backUp();
        replace(SHOP, "later");
        cluster.commit(SHOP, "later");
        for (int calls = 1; text(SHOP).equals("later"); calls++) {
            assertThat(interrupt(calls, context -> restoringApp(context, SHOP, SHOP)))
                    .isTrue();
        }
        assertThat(versions(SHOP).mayRun()).isFalse();

        world.runUntil(definitions.set(SHOP, Map.of("image", "shop:2", "volume", "/data"))::isDone);

        assertThat(text(SHOP)).isEqualTo("first of " + SHOP);
        if (versions(SHOP).mayRun() && "later".equals(cluster.state(SHOP))) {
            throw new Gap("an app never runs with one time's files and another's state");
        }
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/tag-repeats-after-recover.md", withExceptions = Gap.class)
    void noTagThatAnOldDiskForgotMatchesAgain() {
        Runnable putBackTheOldDisk = world.backUp();
        String forgotten = tagAfterSetting("forgotten");
        putBackTheOldDisk.run();
        world.runFor(Duration.ofSeconds(5));
        List.of("a", "b").forEach(cluster::powerOff);
        cluster.recover();
        cluster.startBoxes("a", "b");
        assertThat(versions(SHOP).current().variables()).isEmpty();

        if (tagAfterSetting("another").equals(forgotten)) {
            throw new Gap("a tag stands for one definition");
        }
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/failed-deploys-id-serves-another-change.md", withExceptions = Gap.class)
    void theIdOfAFailedDeployServesNoOtherChange() {
        Context caller = cluster.context.sentBy(Sender.SELF.with(new Conditions(List.of(), "once")));
        var changes = new HostChanges(caller);
        assertThatThrownBy(() -> world.await(new AppDefinitions(caller, changes, Sealer.NONE)
                        .deploy(SHOP, Map.of("command", "broken"), Duration.ofMinutes(3))))
                .hasMessageContaining("it exited");

        var deletion = changes.deleteApp(SHOP);
        world.runUntil(deletion::isDone);

        if (!deletion.isCompletedExceptionally()) {
            throw new Gap("a request id serves one change");
        }
        assertThat(deletion.exceptionNow()).hasMessageContaining("another change");
    }

    private String tagAfterSetting(String value) {
        AppDefinitions.Defined now = world.await(definitions.set(SHOP, Map.of("env.A", value)));
        return AppDefinitions.tagOf(now.app(), now.versions());
    }
}
