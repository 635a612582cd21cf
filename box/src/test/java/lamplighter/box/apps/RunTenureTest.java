package lamplighter.box.apps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.agent.slots.AppTenure;
import org.junit.jupiter.api.Test;

class RunTenureTest {
    private final FakeTenure slot = new FakeTenure();
    private final RunTenure run = slot.run("shop");

    @Test
    void aRunThatHasNotCommittedNeedsNoBucket() {
        slot.app("shop").state = new AppTenure.State.Unavailable();

        assertThat(read()).isEqualTo(new AppTenure.State.Known(null));
    }

    @Test
    void norDoesOneWhoseLastCommitWasSaved() throws InterruptedException {
        byte[] last = {2};
        run.commit(new byte[] {1}, _ -> {});
        run.commit(last, _ -> {});
        var first = slot.nextCommit();
        slot.nextCommit().accept(AppTenure.Commit.SAVED);
        first.accept(AppTenure.Commit.SAVED);
        slot.app("shop").state = new AppTenure.State.Unavailable();

        assertThat(read()).isEqualTo(new AppTenure.State.Known(last));
    }

    @Test
    void aCommitThatLandsAfterItWasCalledUnknownIsRead() throws InterruptedException {
        var landed = new AppTenure.State.Known(new byte[1]);
        slot.saving = true;
        run.commit(landed.bytes(), _ -> {});
        slot.nextCommit().accept(AppTenure.Commit.UNKNOWN);
        assertThat(read()).isNotEqualTo(landed);

        slot.app("shop").state = landed;
        slot.saving = false;

        assertThat(read()).isEqualTo(landed);
    }

    private AppTenure.State read() {
        var state = new CompletableFuture<AppTenure.State>();
        run.readState(state::complete);
        return state.join();
    }
}
