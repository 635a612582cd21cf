package lamplighter.drill.run;

import lamplighter.drill.fleet.DrillFailure;
import lamplighter.drill.observe.Observer;
import lamplighter.drill.record.Note;

/** Sets the traffic to a share of the most that the fleet keeps up with at a fixed rate. */
final class ShareOfPeak {
    private ShareOfPeak() {}

    /** Returns that most. */
    static long send(Observer observer, double share, Note.Peak peak, Progress progress) throws InterruptedException {
        long sustained = observer.sustainedRate(peak);
        if (sustained == 0) {
            throw new DrillFailure("the fleet keeps up with no fixed rate near its peak of " + peak.rps());
        }
        progress.say("the fleet keeps up with %,d requests a second".formatted(sustained));
        observer.setRate(share * sustained);
        return sustained;
    }
}
