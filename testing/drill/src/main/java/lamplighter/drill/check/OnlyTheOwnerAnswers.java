package lamplighter.drill.check;

import lamplighter.drill.history.AppGenerations.Stay;
import lamplighter.drill.history.OwnershipHistory;
import lamplighter.drill.history.Run;
import lamplighter.drill.history.Span;
import lamplighter.drill.history.Tenure;
import lamplighter.drill.record.Exchange;
import lamplighter.drill.record.Exchange.Answer;
import lamplighter.drill.record.Note;

/**
 * No request is given to the wrong box. Every answer comes from the hostname's app, on a box and at the generation of a tenure
 * that the store had acknowledged and that had not ended when the request was sent. The app was then in that slot.
 * The same holds of what a box says it would serve.
 */
final class OnlyTheOwnerAnswers extends Checker {
    OnlyTheOwnerAnswers(Run run, OwnershipHistory history) {
        super("only_the_owner_answers", run, history);
    }

    @Override
    public void note(Note note) {
        if (note instanceof Note.Serving serving) {
            var asked = new Span(serving.asked(), serving.done());
            serving.generations()
                    .forEach((hostname, generation) -> check("offered", serving.box(), hostname, generation, asked));
        }
    }

    @Override
    public void exchange(Exchange exchange) {
        Answer answer = exchange.answer();
        if (!answer.ok()) {
            return;
        }
        if (answer.app().equals(exchange.hostname())) {
            var asked = new Span(exchange.sent(), exchange.done());
            check("served", answer.box(), exchange.hostname(), answer.generation(), asked);
        } else {
            require(false, exchange.done(), "the app '%s' answered for %s", answer.app(), exchange.hostname());
        }
    }

    private void check(String verb, String box, String hostname, long generation, Span asked) {
        Integer slot = run.slotOf(hostname);
        if (slot == null) {
            return; // Added in the run's last moments, or not by this drill.
        }
        long tolerance = run.setup().clockTolerance();
        var about = new Span(asked.from() - tolerance, asked.to() + tolerance);
        for (Tenure tenure : history.tenuresOf(slot)) {
            if (tenure.owner().box().equals(box)
                    && tenure.mayServe().overlaps(about.from(), about.to())
                    && tenure.nextClaimAt() > asked.to()) {
                history.generations().answered(hostname, tenure, generation);
            }
        }
        for (Stay stay : history.generations().staysOf(hostname, slot)) {
            for (Tenure tenure : history.tenuresOf(stay.slot())) {
                var allowed = new Span(
                        Math.max(tenure.mayServe().from(), stay.during().from()),
                        Math.min(tenure.mayServe().to(), stay.during().to()));
                if (tenure.owner().box().equals(box)
                        && stay.generationIn(tenure) == generation
                        && allowed.from() <= allowed.to()) {
                    require(
                            allowed.overlaps(about.from(), about.to()),
                            asked.to(),
                            "%s %s %s at generation %d when asked at %.3f s, but owned it only from %.3f s to %.3f s",
                            box,
                            verb,
                            hostname,
                            generation,
                            run.second(asked.from()),
                            run.second(allowed.from()),
                            run.second(Math.min(allowed.to(), run.end())));
                    return;
                }
            }
        }
        require(
                false,
                asked.to(),
                "%s %s %s at generation %d, a binding that the store never acknowledged",
                box,
                verb,
                hostname,
                generation);
    }
}
