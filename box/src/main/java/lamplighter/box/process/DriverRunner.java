package lamplighter.box.process;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import lamplighter.box.process.Driver.Done;
import lamplighter.box.process.Driver.Failed;
import lamplighter.box.process.Driver.Outcome;
import lamplighter.protocol.time.Scheduler;

/**
 * Runs {@code --app-driver}, with at most one call in flight for each app.
 *
 * <p>Whatever goes wrong ends in {@code kill}, which is repeated until {@code list} no longer names the app. Only that
 * listing confirms a stop. A freeze cannot wait for a {@code start} or a {@code stop}, so it becomes a kill.
 */
final class DriverRunner implements Runner {
    private static final System.Logger LOG = System.getLogger(DriverRunner.class.getName());
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration FREEZE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration FIRST_RETRY = Duration.ofMillis(50);
    private static final Duration LONGEST_RETRY = Duration.ofSeconds(3);

    private final RunnerSettings settings;
    private final Driver driver;
    private final Scheduler scheduler;
    private final Listener listener;
    private final Map<Integer, Life> lives = new HashMap<>();
    private final DeadMansSwitch lastResort;
    private List<Consumer<Outcome>> awaitingList = new ArrayList<>();
    private boolean listing;
    private int leftoverHunts;
    private boolean frozen;

    DriverRunner(RunnerSettings settings, Driver driver, Scheduler scheduler, Listener listener) {
        this.settings = settings;
        this.driver = driver;
        this.scheduler = scheduler;
        this.listener = listener;
        lastResort = DeadMansSwitch.ofDriver(settings);
    }

    @Override
    public void start(Run run) {
        try {
            lastResort.arm();
        } catch (IOException e) {
            listener.gone(run.id(), "could not be started: " + e.getMessage());
            return;
        }
        track(run).start(address -> listener.started(run.id(), address));
    }

    @Override
    public void adopt(Run run) {
        track(run);
    }

    private Life track(Run run) {
        var life = new Life(run.app(), run.environment(), why -> {
            lives.remove(run.id());
            disarmIfIdle();
            listener.gone(run.id(), why);
        });
        lives.put(run.id(), life);
        return life;
    }

    private void disarmIfIdle() {
        if (lives.isEmpty() && leftoverHunts == 0) {
            lastResort.disarm();
        }
    }

    @Override
    public void stop(int run) {
        Life life = lives.get(run);
        if (life != null) {
            life.stop();
        }
    }

    @Override
    public void kill(int run) {
        Life life = lives.get(run);
        if (life != null) {
            life.kill("killed");
        }
    }

    @Override
    public void confirm(int run, Consumer<Boolean> stillRuns) {
        awaitingList.add(outcome -> {
            Life life = lives.get(run);
            boolean listed = life != null && outcome instanceof Done(List<String> apps) && apps.contains(life.app);
            if (life != null && !listed && outcome instanceof Done && life.wish == Wish.RUN) {
                life.kill("the driver no longer lists it");
            }
            stillRuns.accept(listed);
        });
        listForWaiting();
    }

    /** Questions share a listing, but only one that began after them. */
    private void listForWaiting() {
        if (listing || awaitingList.isEmpty()) {
            return;
        }
        listing = true;
        List<Consumer<Outcome>> asked = awaitingList;
        awaitingList = new ArrayList<>();
        driver.ask("list", settings.environment(), CALL_TIMEOUT, outcome -> {
            listing = false;
            asked.forEach(question -> question.accept(outcome));
            listForWaiting();
        });
    }

    @Override
    public void setFrozen(boolean frozen) {
        this.frozen = frozen;
        lives.values().forEach(Life::proceed);
    }

    @Override
    public void killLeftovers(Runnable done) {
        leftoverHunts++;
        try {
            lastResort.arm();
        } catch (IOException e) {
            LOG.log(WARNING, "nothing would finish killing leftovers if the guard died: " + e.getMessage());
        }
        lastResort.relieveEarlier();
        hunt(() -> {
            leftoverHunts--;
            disarmIfIdle();
            done.run();
        });
    }

    private void hunt(Runnable done) {
        driver.ask("list", settings.environment(), CALL_TIMEOUT, outcome -> {
            switch (outcome) {
                case Failed(String why) -> {
                    LOG.log(WARNING, "no app can start, because leftovers cannot be ruled out: " + why);
                    scheduler.after(LONGEST_RETRY, () -> hunt(done));
                }
                case Done(List<String> apps) -> killUnknown(apps, done);
            }
        });
    }

    private void killUnknown(List<String> listed, Runnable done) {
        Map<String, Life> leftovers = new HashMap<>();
        for (String app : listed) {
            if (lives.values().stream().noneMatch(life -> life.app.equals(app))) {
                var environment = new HashMap<>(settings.environment());
                environment.put("LAMPLIGHTER_APP", app);
                leftovers.put(app, new Life(app, environment, _ -> {
                    leftovers.remove(app);
                    if (leftovers.isEmpty()) {
                        done.run();
                    }
                }));
            }
        }
        if (leftovers.isEmpty()) {
            done.run();
        } else {
            LOG.log(WARNING, "killing " + leftovers.size() + " apps that an earlier agent left running");
            leftovers.values().forEach(life -> life.kill("left over"));
        }
    }

    @Override
    public Duration freezeTime() {
        return Duration.ofMillis(750);
    }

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

    private final class Life {
        private final String app;
        private final Map<String, String> environment;
        private final Consumer<String> gone;
        private Wish wish = Wish.RUN;
        private Call call = Call.NONE;
        private Runnable abortCall = () -> {};
        private boolean isFrozen;
        private String why = "stopped";

        Life(String app, Map<String, String> environment, Consumer<String> gone) {
            this.app = app;
            this.environment = environment;
            this.gone = gone;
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
            if (wish != Wish.KILL) {
                wish = Wish.KILL;
                why = cause;
                abortCall.run();
                proceed();
            }
        }

        /** Makes the next call, if one is due. */
        void proceed() {
            if (frozen && call == Call.SLOW) {
                kill("killed, as the lease lapsed while it was starting or stopping");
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
            driver.tell("kill", environment, CALL_TIMEOUT, _ -> confirm(retry));
        }

        private void confirm(Duration retry) {
            call = Call.ENDING;
            driver.ask("list", settings.environment(), CALL_TIMEOUT, outcome -> {
                if (outcome instanceof Done(List<String> apps) && !apps.contains(app)) {
                    gone.accept(why);
                    return;
                }
                String obstacle = outcome instanceof Failed(String cause) ? cause : "the driver still lists it";
                LOG.log(WARNING, "the stop of app " + app + " is not confirmed: " + obstacle);
                Duration longer = retry.compareTo(LONGEST_RETRY) < 0 ? retry.multipliedBy(2) : retry;
                scheduler.after(retry, () -> killAndConfirm(longer));
            });
        }
    }
}
