package lamplighter.apps;

import java.util.Optional;
import java.util.function.Consumer;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.DeployFailure;
import lamplighter.protocol.state.app.Definition;

/**
 * One deploy: it fetches the image while the old version serves, ends the old run at a quiet moment, and tries the new one.
 * The app itself goes back if that does not become ready. An app's deploys take turns.
 */
final class Deployment {
    private final BoxContext box;
    private final SlotApps slot;
    private final AppTenure tenure;
    private final AppUsage usage;
    private final Definition next;
    private final Consumer<Optional<DeployFailure>> outcome;

    Deployment(
            BoxContext box,
            SlotApps slot,
            AppTenure tenure,
            AppUsage usage,
            Definition next,
            Consumer<Optional<DeployFailure>> outcome) {
        this.box = box;
        this.slot = slot;
        this.tenure = tenure;
        this.usage = usage;
        this.next = next;

        this.outcome = outcome;
    }

    void begin() {
        if (usage.app.versions.rejoinTrial(next, this::end)) {
            return;
        }
        String objection = tenure.isSuspended() ? App.IS_SUSPENDED : box.objectionTo(next);
        Preparer preparer = box.host.preparer();
        if (objection != null || usage.app.runs(next)) {
            end(Optional.ofNullable(objection).map(DeployFailure::ofBox));
        } else if (preparer == null || next.image().isEmpty()) {
            changeOver();
        } else {
            preparer.fetchForDeploy(tenure.app(), next, () -> !tenure.hasEnded(), failure -> {
                if (failure.isPresent()) {
                    end(failure.map(DeployFailure::ofBox));
                } else {
                    changeOver();
                }
            });
        }
    }

    private void changeOver() {
        if (!tenure.isOpen() || slot.isLeaving()) {
            return;
        }
        if (usage.app.isReturning()) { // Those who waited through one start are served before another.
            box.host.traffic().after(Start.SAMPLE_GAP, this::changeOver);
        } else {
            slot.atQuietMoment(tenure, () -> {
                usage.app.tryOut(next, this::end);
                usage.app.stopThen(usage.app::standDownIfSuspended);
            });
        }
    }

    private void end(Optional<DeployFailure> failure) {
        outcome.accept(failure);
        box.host.traffic().execute(() -> {
            usage.deploys.remove();
            Optional.ofNullable(usage.deploys.peek()).ifPresent(Deployment::begin);
        });
    }
}
