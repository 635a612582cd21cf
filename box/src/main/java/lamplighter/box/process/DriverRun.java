package lamplighter.box.process;

import static java.lang.System.Logger.Level.WARNING;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.box.process.Driver.Done;
import lamplighter.box.process.Driver.Failed;
import lamplighter.box.process.Driver.Outcome;
import lamplighter.protocol.time.Scheduler;

/**
 * One run of one app under {@code --app-driver}, with at most one call in flight.
 *
 * <p>Whatever goes wrong ends in {@code kill}, which is repeated until {@code list} no longer names the app. Only that
 * listing confirms a stop. A freeze cannot wait for a {@code start} or a {@code stop}, so it becomes a kill.
 */
final class DriverRun {
    /** All lines about the driver are logged under one name. */
    private static final System.Logger LOG = System.getLogger(DriverRunner.class.getName());

    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration FREEZE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration FIRST_RETRY = Duration.ofMillis(50);
    private static final Duration LONGEST_RETRY = Duration.ofSeconds(3);

    private enum Wish {
        RUN,
        STOP,
        KILL
    }

    private enum Call {
        NONE,
        /** A start or a stop: the app runs meanwhile. */
        SLOW,
        FREEZE_OR_THAW,
        /** The kills and listings from which there is no way back. */
        ENDING
    }

    private final String app;
    private final Map<String, String> environment;
    private final RunnerSettings settings;
    private final Driver driver;
    private final DriverListings listings;
    private final Scheduler scheduler;
    private final BooleanSupplier boxIsFrozen;
    private final Consumer<Ending> gone;
    private Wish wish = Wish.RUN;
    private Call call = Call.NONE;
    private Runnable abortCall = () -> {};
    private boolean isFrozen;
    private Ending ending = Ending.other("stopped");

    DriverRun(
            String app,
            Map<String, String> environment,
            RunnerSettings settings,
            Driver driver,
            DriverListings listings,
            Scheduler scheduler,
            BooleanSupplier boxIsFrozen,
            Consumer<Ending> gone) {
        this.app = app;
        this.environment = environment;
        this.settings = settings;
        this.driver = driver;
        this.listings = listings;
        this.scheduler = scheduler;
        this.boxIsFrozen = boxIsFrozen;
        this.gone = gone;
    }

    String app() {
        return app;
    }

    /** Whether nobody has asked it to stop, and nothing has gone wrong. */
    boolean isWanted() {
        return wish == Wish.RUN;
    }

    void start(Consumer<String> started) {
        call = Call.SLOW;
        abortCall = driver.ask("start", environment, settings.startTimeout(), orKill(lines -> {
            if (lines.isEmpty()) {
                kill("the driver's start printed no address");
            } else {
                started.accept(lines.getLast());
            }
        }));
    }

    void stop() {
        if (wish == Wish.RUN) {
            wish = Wish.STOP;
            proceed();
        }
    }

    void kill(String cause) {
        kill(Ending.other(cause));
    }

    private void kill(Ending cause) {
        if (wish != Wish.KILL) {
            wish = Wish.KILL;
            ending = cause;
            abortCall.run();
            proceed();
        }
    }

    /** Makes the next call, if one is due. */
    void proceed() {
        boolean frozen = boxIsFrozen.getAsBoolean();
        if (frozen && call == Call.SLOW) {
            kill(Ending.interrupted("killed, as the lease lapsed while it was starting or stopping"));
        } else if (call == Call.NONE && wish == Wish.KILL) {
            killAndConfirm(FIRST_RETRY);
        } else if (call == Call.NONE && isFrozen != frozen) {
            isFrozen = frozen;
            call = Call.FREEZE_OR_THAW;
            abortCall = driver.tell(frozen ? "freeze" : "thaw", environment, FREEZE_TIMEOUT, orKill(_ -> {}));
        } else if (call == Call.NONE && wish == Wish.STOP && !frozen) {
            call = Call.SLOW;
            abortCall = driver.tell("stop", environment, settings.stopTimeout(), orKill(_ -> confirm(FIRST_RETRY)));
        }
    }

    private Consumer<Outcome> orKill(Consumer<List<String>> succeeded) {
        return outcome -> {
            call = Call.NONE;
            abortCall = () -> {};
            switch (outcome) {
                case Done(List<String> lines) -> succeeded.accept(lines);
                case Failed(String cause) -> kill(cause);
            }
            proceed();
        };
    }

    private void killAndConfirm(Duration retry) {
        call = Call.ENDING;
        driver.tell("kill", environment, KILL_TIMEOUT, _ -> confirm(retry));
    }

    private void confirm(Duration retry) {
        call = Call.ENDING;
        listings.ask(outcome -> {
            if (outcome instanceof Done(List<String> apps) && !apps.contains(app)) {
                gone.accept(ending);
                return;
            }
            String obstacle = outcome instanceof Failed(String cause) ? cause : "the driver still lists it";
            LOG.log(WARNING, "the stop of app " + app + " is not confirmed: " + obstacle);
            Duration longer = retry.compareTo(LONGEST_RETRY) < 0 ? retry.multipliedBy(2) : retry;
            scheduler.after(retry, () -> killAndConfirm(longer));
        });
    }
}
