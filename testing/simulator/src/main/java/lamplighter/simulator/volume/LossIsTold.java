package lamplighter.simulator.volume;

import lamplighter.simulator.check.Violation;
import lamplighter.volume.Ending;
import lamplighter.volume.Mark;

/** A volume is called lost only after damage or its deletion. A head that is missing, or older than the recorded mark, is never opened. */
final class LossIsTold {
    private LossIsTold() {}

    static void heard(Site site, String who, Object result) {
        if (result instanceof Ending.StateLost(String reason)) {
            site.count(Outcome.STATE_LOST);
            if (site.isWhole()) {
                throw new Violation(LossIsTold.class, who + " says of a whole volume that " + reason);
            }
        }
    }

    static void opened(Owner owner, Mark floor, Mark mark) {
        if (!floor.isBefore(mark)) {
            throw new Violation(
                    LossIsTold.class, "%s opened at %s, though %s was recorded".formatted(owner, mark, floor));
        }
    }
}
