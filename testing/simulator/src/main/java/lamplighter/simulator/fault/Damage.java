package lamplighter.simulator.fault;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.BackupFolder;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.ObjectTable;
import lamplighter.simulator.store.StoredObject;
import lamplighter.simulator.store.Uplink;
import org.jspecify.annotations.Nullable;

/** The store loses data, and some time later an operator runs {@code recover}. */
public enum Damage implements Fault {
    /** It comes back with a disk from some time ago. */
    OLD_DISK,
    /** The same while every box is stopped. Some lose their {@code --data}, and edges may not write the roster. */
    OLD_DISK_UNDER_NEW_BOXES,
    /** It is restored from a copy of the running fleet, during which an app was deleted. New customers then want its name. */
    MIXED_BACKUP,
    /** One slot forgets its last writes. An operator may then write on top of it, or its owner be told to stop. */
    BINDING_GOES_BACK,
    /** The same for the very next commit, so that one write of an operator's makes up the number. */
    COMMIT_FORGOTTEN,
    /** The catalog forgets a change, and edges may not write the roster. */
    CATALOG_GOES_BACK,
    EMPTY_DISK,
    /** And a backup is restored into it. */
    EMPTY_DISK_RESTORED,
    /** A page of state is lost or corrupted. That needs no {@code recover}, and its apps may get their state from a backup. */
    PAGE_HARMED,
    /** A box sleeps through that and the recovery with its clock stopped, and the hostnames are then imported again. */
    EMPTY_DISK_WHILE_SUSPENDED,
    OBJECT_LOST,
    OBJECT_CORRUPT,
    /** A binding is lost, perhaps after it was written back, and a late copy of the put that created it lands. */
    LOST_UNDER_A_LATE_CREATE,
    /** One key is lost or corrupted again and again. */
    OBJECT_HARMED_AGAIN,
    /** The same for one box's beat, which needs no {@code recover}. The box may lose the bucket at those moments. */
    BEAT_HARMED_AGAIN;

    private static final List<String> PREFIXES = List.of(
            "apps/",
            "apps/",
            "state/",
            "beats/",
            "roster",
            "rosters/",
            "catalog/head",
            "catalog/copy",
            "catalog/pages/",
            "cluster");

    @Override
    public void strike(FaultSchedule schedule) {
        ObjectTable table = schedule.fleet.store().table();
        switch (this) {
            case OLD_DISK -> {
                Map<String, StoredObject> backup = table.backup();
                schedule.later(schedule.faultLength(0.5, 100), () -> restore(schedule, backup));
            }
            case OLD_DISK_UNDER_NEW_BOXES -> {
                Map<String, StoredObject> backup = table.backup();
                schedule.later(schedule.faultLength(0.5, 60), () -> restoreUnderNewBoxes(schedule, backup));
            }
            case MIXED_BACKUP -> {
                Map<String, StoredObject> older = table.backup();
                String hostname = AppChange.contested(schedule);
                Runnable newCustomer =
                        () -> schedule.fleet.operator().add(List.of(new Assignment(hostname, null)), false);
                schedule.fleet.operator().deleteApp(hostname).then(_ -> {
                    for (int i = 0; i < 6; i++) {
                        schedule.during(schedule.random.seconds(1, 150), newCustomer);
                    }
                });
                schedule.later(schedule.faultLength(0.5, 20), () -> restore(schedule, mix(schedule, older)));
            }
            case BINDING_GOES_BACK -> {
                List<HostRow> rows = schedule.history.catalog().grantedRows();
                HostRow row = rows.isEmpty() ? null : schedule.random.oneOf(rows);
                StoredObject earlier = row == null ? null : table.peek(Binding.key(row.slot()));
                if (row != null && earlier != null) {
                    schedule.later(schedule.faultLength(0.2, 20), () -> putBack(schedule, row, earlier));
                }
            }
            case COMMIT_FORGOTTEN -> table.watch(new NextCommit(schedule));
            case CATALOG_GOES_BACK -> {
                Map<String, StoredObject> backup = table.backup();
                String hostname = SimulatedFleet.hostname(
                        schedule.random.nextInt(schedule.fleet.spec().hostnames()));
                schedule.fleet.operator().remove(List.of(hostname));
                schedule.later(schedule.faultLength(1, 20), () -> {
                    new TreeMap<>(backup).subMap("catalog/", "catalog0").forEach(table::putBack);
                    forbidEdgesTheRoster(schedule);
                    recoverLater(schedule);
                });
            }
            case EMPTY_DISK_RESTORED ->
                OperatorAct.backUp(schedule, folder -> {
                    restore(schedule, Map.of());
                    schedule.fleet.operator().restore(folder, command -> OperatorAct.meddle(schedule, command));
                });
            case PAGE_HARMED -> {
                schedule.fleet.setLargestState(SavedState.MAX_BYTES);
                OperatorAct.backUp(schedule, folder -> harmPages(schedule, folder));
            }
            case EMPTY_DISK -> restore(schedule, Map.of());
            case EMPTY_DISK_WHILE_SUSPENDED -> {
                Duration sleep = schedule.faultLength(50, 120);
                schedule.box().suspend(sleep);
                restore(schedule, Map.of());
                schedule.later(sleep.plus(schedule.random.seconds(0, 10)), () -> importAgain(schedule.fleet));
            }
            case OBJECT_LOST -> someKey(schedule).ifPresent(key -> harm(schedule, key, true));
            case OBJECT_CORRUPT -> someKey(schedule).ifPresent(key -> harm(schedule, key, false));
            case LOST_UNDER_A_LATE_CREATE -> {
                AppRow app = schedule.history.catalog().app(AppChange.contested(schedule));
                String key = Binding.key(app == null ? 0 : app.slot());
                repeat(schedule, () -> {
                    harm(schedule, key, true);
                    if (schedule.random.nextBoolean()) {
                        schedule.during(schedule.random.seconds(0.001, 5), table.copyOfCreate(key));
                    }
                });
            }
            case OBJECT_HARMED_AGAIN ->
                someKey(schedule)
                        .ifPresent(key -> repeat(schedule, () -> harm(schedule, key, schedule.random.chance(0.7))));
            case BEAT_HARMED_AGAIN -> {
                BoxMachine box = schedule.box();
                repeat(schedule, () -> {
                    harm(schedule, Beat.key(box.name()), schedule.random.chance(0.7));
                    if (schedule.random.nextBoolean()) {
                        box.uplink().cut(schedule.faultLength(1, 30));
                    }
                });
            }
        }
    }

    private static void harmPages(FaultSchedule schedule, BackupFolder backup) {
        var random = schedule.random;
        for (String key : schedule.fleet.store().table().keysUnder(StatePage.PREFIX)) {
            if (random.nextBoolean()) {
                harm(schedule, key, random.nextBoolean());
            }
        }
        BoxFault.ROLLING_DEPLOY.strike(schedule); // Or their owners' copies would hide it.
        schedule.during(
                random.seconds(5, 100),
                () -> OperatorAct.meddle(schedule, schedule.fleet.operator().restoreLost(backup)));
    }

    private static void repeat(FaultSchedule schedule, Runnable step) {
        step.run();
        Duration delay = Duration.ZERO;
        for (int more = schedule.random.between(1, 4); more > 0; more--) {
            delay = delay.plus(schedule.random.seconds(0.2, 40));
            schedule.during(delay, step);
        }
    }

    private static void restore(FaultSchedule schedule, Map<String, StoredObject> backup) {
        schedule.note(() -> "the store restarts with " + backup.size() + " objects of old");
        schedule.fleet.store().goAway(schedule.faultLength(0.05, 20), false);
        schedule.fleet.store().table().restore(backup);
        recoverLater(schedule);
    }

    /** The bucket as it is, but for the keys before the catalog's, or those from there on, which were copied earlier. */
    private static Map<String, StoredObject> mix(FaultSchedule schedule, Map<String, StoredObject> older) {
        Map<String, StoredObject> newer = schedule.fleet.store().table().backup();
        boolean ascending = schedule.random.nextBoolean();
        var mixed = new HashMap<>(new TreeMap<>(ascending ? older : newer).headMap("catalog/"));
        mixed.putAll(new TreeMap<>(ascending ? newer : older).tailMap("catalog/"));
        return mixed;
    }

    private static void restoreUnderNewBoxes(FaultSchedule schedule, Map<String, StoredObject> backup) {
        List<BoxMachine> boxes = schedule.liveBoxes();
        boxes.forEach(BoxMachine::powerOff);
        if (schedule.random.nextBoolean()) {
            boxes.forEach(BoxMachine::wipe);
        }
        forbidEdgesTheRoster(schedule);
        restore(schedule, backup);
        boxes.forEach(box -> schedule.later(schedule.random.seconds(0, 10), box::start));
    }

    private static void forbidEdgesTheRoster(FaultSchedule schedule) {
        Duration length = schedule.faultLength(60, 90);
        schedule.fleet.edges().forEach(edge -> edge.uplink().forbidRoster(length));
    }

    private static void putBack(FaultSchedule schedule, HostRow row, StoredObject earlier) {
        IncarnationHistory owner = schedule.history.owner(row.slot());
        schedule.note(() -> Binding.key(row.slot()) + " goes back");
        schedule.fleet.store().table().putBack(Binding.key(row.slot()), earlier);
        recoverLater(schedule);
        if (schedule.random.nextBoolean()) {
            for (int writes = schedule.random.between(1, 3); writes > 0; writes--) {
                schedule.fleet.operator().restartApp(row.app());
            }
        } else if (owner != null && schedule.random.nextBoolean()) {
            BoxMachine box = owner.agent().machine();
            box.uplink().delayRequests("put roster", schedule.random.seconds(0, 10), schedule.faultLength(1, 20));
            box.terminate(() -> schedule.later(schedule.random.seconds(0, 10), box::start));
        }
    }

    private static final class NextCommit implements ObjectTable.Watcher {
        private final FaultSchedule schedule;
        private boolean seen;

        NextCommit(FaultSchedule schedule) {
            this.schedule = schedule;
        }

        @Override
        public void written(Uplink writer, String key, @Nullable StoredObject before, @Nullable StoredObject after) {
            if (seen || before == null || after == null || !key.startsWith(Binding.PREFIX)) {
                return;
            }
            int slot = Integer.parseInt(key.substring(Binding.PREFIX.length()));
            Map<AppId, Long> old = countsIn(slot, before);
            Map<AppId, Long> saved = countsIn(slot, after);
            Predicate<AppId> committed = app -> saved.getOrDefault(app, 0L) > old.getOrDefault(app, 0L);
            if (saved.keySet().stream().noneMatch(committed)) {
                return; // Going through the catalog at each of thousands of claims would take many minutes.
            }
            for (HostRow row : schedule.history.catalog().grantedRows()) {
                if (!seen
                        && row.slot() == slot
                        && committed.test(
                                requireNonNull(schedule.history.catalog().app(row.app()))
                                        .id())) {
                    seen = true;
                    schedule.during(schedule.random.seconds(0.1, 1), () -> putBack(schedule, row, before));
                }
            }
        }

        @Override
        public void damaged(String key, @Nullable StoredObject after) {}

        private Map<AppId, Long> countsIn(int slot, StoredObject stored) {
            return Binding.decode(slot, stored.body())
                    .<Map<AppId, Long>>map(schedule.history.states()::countsIn)
                    .orElse(Map.of());
        }
    }

    private static void importAgain(SimulatedFleet fleet) {
        fleet.operator()
                .add(
                        IntStream.range(0, fleet.spec().hostnames())
                                .mapToObj(number -> new Assignment(SimulatedFleet.hostname(number), null))
                                .toList(),
                        false);
    }

    private static Optional<String> someKey(FaultSchedule schedule) {
        List<String> keys = schedule.fleet.store().table().keysUnder(schedule.random.oneOf(PREFIXES));
        return keys.isEmpty() ? Optional.empty() : Optional.of(schedule.random.oneOf(keys));
    }

    private static void harm(FaultSchedule schedule, String key, boolean lose) {
        ObjectTable table = schedule.fleet.store().table();
        StoredObject stored = table.peek(key);
        if (stored == null) {
            return;
        }
        schedule.note(() -> (lose ? "loses " : "corrupts ") + key);
        if (lose) {
            table.lose(key);
        } else {
            table.corrupt(key, Arrays.copyOf(stored.body(), stored.body().length / 2));
        }
        if (schedule.history.isDamaged()) {
            recoverLater(schedule);
        }
    }

    private static void recoverLater(FaultSchedule schedule) {
        var operator = schedule.fleet.operator();
        operator.noteDamage();
        // A bucket that has forgotten what it issued has only its clock to go by, so recover assumes a sound one.
        schedule.fleet.store().table().mendClock();
        schedule.later(
                schedule.faultLength(2, 90), () -> operator.recover(command -> OperatorAct.meddle(schedule, command)));
    }
}
