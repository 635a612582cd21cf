package lamplighter.box.process;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import lamplighter.box.process.Driver.Outcome;

/** Asks the driver which apps run. */
final class DriverListings {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final Driver driver;
    private final RunnerSettings settings;
    private List<Consumer<Outcome>> waiting = new ArrayList<>();
    private boolean listing;

    DriverListings(Driver driver, RunnerSettings settings) {
        this.driver = driver;
        this.settings = settings;
    }

    /** Begins a listing now, for this question alone. */
    void ask(Consumer<Outcome> question) {
        driver.ask("list", settings.environment(), TIMEOUT, question);
    }

    /** Questions share a listing, but only one that began after them. */
    void share(Consumer<Outcome> question) {
        waiting.add(question);
        listForWaiting();
    }

    private void listForWaiting() {
        if (listing || waiting.isEmpty()) {
            return;
        }
        listing = true;
        List<Consumer<Outcome>> asked = waiting;
        waiting = new ArrayList<>();
        ask(outcome -> {
            listing = false;
            asked.forEach(question -> question.accept(outcome));
            listForWaiting();
        });
    }
}
