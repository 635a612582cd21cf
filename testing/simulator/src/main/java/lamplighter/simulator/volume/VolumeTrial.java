package lamplighter.simulator.volume;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import lamplighter.simulator.check.Violation;
import lamplighter.simulator.kernel.SeededRandom;
import lamplighter.simulator.kernel.Timeline;
import lamplighter.simulator.kernel.VirtualProcess;
import lamplighter.simulator.kernel.World;
import lamplighter.simulator.store.RequestFault;
import lamplighter.simulator.store.StoreQuirk;

/**
 * One seed: a volume, two minutes of faults, and calm until the last late write has landed. A last owner then reads all of it, and
 * nothing else may be left in the bucket.
 */
public final class VolumeTrial {
    private static final double FAULTY_SECONDS = 120;
    private static final double LONGEST_FAULT_SECONDS = 120;

    /** An early look, a pause, a fault of the bucket and a late write may follow one another. */
    private static final Duration CALM = ofMinutes(12);

    /** How the key of every object but the head begins. */
    private static final String OBJECTS = Site.VOLUME.prefix() + "0";

    private final World world;
    private final SeededRandom random;
    private final Site site;
    private final Workload workload;
    private Owner owner;
    private boolean hasImported;

    public VolumeTrial(World world) {
        this.world = world;
        random = world.forkRandom();
        site = new Site(world, Set.copyOf(random.someOf(List.of(StoreQuirk.values()), random.between(0, 3))));
        boolean large = random.chance(0.1);
        workload = new Workload(
                random.oneOf(large ? List.of(3, 100) : List.of(1, 3, 10, 40, 300)),
                random.oneOf(large ? List.of(4.0) : List.of(0.3, 1.0, 4.0)),
                large ? 0.5 : 0,
                (long) (FAULTY_SECONDS * Timeline.SECOND));
        owner = site.newOwner(++site.generation, workload);
    }

    public void run() {
        world.trace("SEED", workload::toString);
        owner.open();
        boolean harmful = random.chance(0.25);
        List<VolumeFault> kinds = random.someOf(
                Stream.of(VolumeFault.values())
                        .filter(kind -> harmful || !kind.harms())
                        .toList(),
                random.between(3, 12));
        for (int left = random.between(5, 40); left > 0; left--) {
            VolumeFault kind = random.oneOf(kinds);
            world.timeline()
                    .at(
                            random.nextLong(random.chance(0.05) ? Timeline.SECOND / 5 : workload.until()),
                            () -> strike(kind));
        }
        site.runFor(ofSeconds((long) FAULTY_SECONDS).plus(CALM));
        checkAnswered();

        if (site.isDeleted()) {
            site.delete(true);
        } else {
            site.actors.forEach(actor -> actor.process.kill());
            openAndTidy();
        }
        site.runFor(ofMinutes(4));
        checkAnswered();
        if (site.isWhole() || site.isDeleted()) {
            NothingLeft.check(site);
        }
    }

    /** Only an import gets past what an interrupted one has left. */
    private void openAndTidy() {
        if (hasImported) {
            new Editor(site).importTree(Duration.ZERO);
            site.runFor(ofMinutes(1));
        }
        owner = site.newOwner(++site.generation, Workload.IDLE);
        owner.open();
        site.runFor(ofMinutes(1));
        if (owner.hasOpened()) {
            owner.tidy();
        } else if (site.isWhole()) {
            throw new Violation(AllAnswered.class, "the last owner could not open the volume");
        }
    }

    private void checkAnswered() {
        site.actors.stream()
                .filter(actor -> actor.process.isAlive())
                .forEach(actor -> actor.calls.check(actor.toString()));
    }

    private void strike(VolumeFault kind) {
        world.counters().add(kind);
        world.trace("FAULT", kind::toString);
        Actor victim = random.nextBoolean() ? owner : random.oneOf(site.actors);
        switch (kind) {
            case TAKEOVER -> takeOver(++site.generation);
            case RESTORE -> restore();
            case EDIT -> reopenAfter(new Editor(site).restore(), Duration.ZERO);
            case IMPORT -> {
                hasImported = true;
                Duration upload = someTime();
                reopenAfter(new Editor(site).importTree(upload), upload);
            }
            case RIVAL_OPENERS -> {
                site.generation++;
                for (int left = random.between(2, 3); left > 0; left--) {
                    open(site.newOwner(site.generation - random.between(0, 1), workload));
                }
            }
            case RESTART -> {
                if (random.nextBoolean()) {
                    owner.close();
                } else {
                    owner.process.kill();
                }
                takeOver(site.generation);
            }
            case PAUSE -> pause(victim);
            case LAPSE -> owner.lapse(someTime());
            case CUT -> victim.uplink.cut(someTime());
            case LATE_WRITES -> {
                String point =
                        random.oneOf(List.of("put ", "put " + Site.VOLUME.headKey(), "put " + OBJECTS, "delete "));
                if (random.nextBoolean()) {
                    victim.uplink.delayRequests(point, someTime(), random.seconds(0.1, 20));
                } else {
                    victim.uplink.delayReplies(point, someTime(), random.seconds(0.1, 20));
                }
            }
            case COLLECTION -> perhapsPause(new Bystander(site, "collector").collect());
            case COLLECTION_ACROSS_A_RESTORE -> {
                VirtualProcess collector = new Bystander(site, "collector").collect().process;
                collector.trap(
                        point -> point.startsWith("get " + OBJECTS) && world.now() < workload.until(),
                        () -> collector.pause(random.seconds(60, LONGEST_FAULT_SECONDS)));
                restore();
            }
            case BACKUP -> perhapsPause(new Bystander(site, "backup").backUp());
            case OUTAGE -> site.store.goAway(random.seconds(0.5, 30), random.nextBoolean());
            case THROTTLING -> site.store.throttle(random.between(2, 30), random.seconds(1, 60));
            case MISHAPS ->
                site.store.suffer(
                        random.oneOf(List.of(RequestFault.values())),
                        random.oneOf(List.of(0.05, 0.2, 0.5)),
                        someTime());
            case LISTED_KEY_MISSING -> site.store.hide(someKey(), random.seconds(0.5, 30));
            case DELETION -> site.delete(false);
            case DAMAGE -> damage(someKey());
            case HEAD_GOES_BACK -> {
                var head = site.table().peek(Site.VOLUME.headKey());
                if (head != null) {
                    world.timeline()
                            .after(random.seconds(0.1, 30), () -> site.table().putBack(Site.VOLUME.headKey(), head));
                }
            }
        }
    }

    private void restore() {
        perhapsPause(owner);
        owner.restore(this::reopen);
    }

    private void reopenAfter(Editor editor, Duration time) {
        perhapsPause(editor);
        world.timeline().after(time.plus(random.seconds(0.1, 5)), this::reopen);
    }

    private void reopen() {
        if (world.now() < workload.until()) {
            takeOver(site.generation);
        }
    }

    private void takeOver(long generation) {
        Owner heir = site.newOwner(generation, workload);
        if (random.nextBoolean()) {
            heir.lookEarly();
            world.timeline().after(random.seconds(0.05, 10), () -> open(heir));
        } else {
            open(heir);
        }
    }

    private void open(Owner heir) {
        if (!site.isDeleted()) {
            owner = heir;
            heir.open();
            perhapsPause(heir);
        }
    }

    private void perhapsPause(Actor actor) {
        if (random.chance(0.3)) {
            pause(actor);
        }
    }

    private void pause(Actor actor) {
        Duration length = someTime();
        String point = random.oneOf(List.of("", "put ", "put " + Site.VOLUME.headKey(), "get ", "list ", "delete "));
        if (point.isEmpty()) {
            actor.process.pause(length);
        } else {
            actor.process.trap(
                    reached -> reached.startsWith(point) && world.now() < workload.until(),
                    () -> actor.process.pause(length));
        }
    }

    private void damage(String key) {
        var object = site.table().peek(key);
        var other = site.table().peek(someKey());
        if (object == null || other == null || object.body().length == 0) {
            return;
        }
        byte[] body = object.body().clone();
        int at = random.nextInt(body.length);
        body[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        switch (random.nextInt(4)) {
            case 0 -> site.table().lose(key);
            case 1 -> site.table().corrupt(key, body);
            case 2 -> site.table().corrupt(key, Arrays.copyOf(body, at));
            default -> site.table().corrupt(key, other.body());
        }
    }

    private String someKey() {
        List<String> keys = site.table().keysUnder(Site.VOLUME.prefix());
        return keys.isEmpty() || random.chance(0.3) ? Site.VOLUME.headKey() : random.oneOf(keys);
    }

    private Duration someTime() {
        return random.seconds(0.1, LONGEST_FAULT_SECONDS);
    }
}
